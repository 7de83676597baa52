package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// storeWrongNumbers changes the AN of coin id on servers, as its owner can with a fix.
func (f *walletFleet) storeWrongNumbers(id coin.ID, servers quorum.Set) {
	for server := range servers.Members() {
		coins := f.drivers[server].node.store
		state := coins.Get(id)
		state.Number[0]++
		coins.Put(id, state)
	}
}

// countRightNumbers returns how many of servers store the AN that seed derives for version.
func (f *walletFleet) countRightNumbers(seed coin.Seed, version coin.Version, servers quorum.Set) (count int) {
	for server := range servers.Members() {
		state := f.drivers[server].node.store.Get(version.Coin)
		if state.Record.Generation == version.Generation && state.Number == seed.DeriveNumber(version, server) {
			count++
		}
	}
	return count
}

// openPayee returns a started wallet with seed and no coin, which reaches only servers.
func (f *walletFleet) openPayee(seed coin.Seed, servers quorum.Set) *testWallet {
	w := f.addWallet(f.listSavedEntries())
	w.carryPacket = func(server coin.ServerIndex, _ int, deliver func()) {
		if servers.Has(server) {
			deliver()
		}
	}
	config := w.buildConfig()
	config.Seed = seed
	w.Client = client.New(config, slices.Values(w.entries))
	w.handleEnvelope = w.HandleEnvelope
	w.Start()
	return w
}

// receiveOffer returns the outcome of offer, which must arrive within timeout.
func (w *testWallet) receiveOffer(offer client.Offer, timeout time.Duration) client.Outcome {
	var results []client.TransferResult
	w.Receive([]client.Offer{offer}, 1, time.Minute, func(received []client.TransferResult, err error) {
		w.fleet.requireNoError(err)
		results = received
	})
	w.fleet.waitUntil(fmt.Sprintf("coin %d has an outcome", offer.Coin), timeout, func() bool { return results != nil })
	return results[0].Outcome
}

// Coin id has wrong ANs on wrongCounts[id] servers, which leaves a count of votes on either side of each threshold.
func TestPayeeGetsItsVerdictDespiteThePayersWrongANs(t *testing.T) {
	t.Parallel()
	wrongCounts := []int{1, 4, 5, 6, 7, 11, 12, 13, coin.MaxServers}
	for _, runningCount := range []int{14, 18, coin.MaxServers} {
		f := newWalletFleet(t, len(wrongCounts), time.Millisecond)
		running := quorum.Set(1)<<runningCount - 1
		f.isDropped = func(from, to coin.ServerIndex, _ []byte) bool { return !running.Has(from) || !running.Has(to) }
		f.runFor(2 * time.Second)
		for id, wrongCount := range wrongCounts {
			version, seed := coin.Version{Coin: coin.ID(id), Generation: 1}, coin.Seed{2, byte(id)}
			f.storeWrongNumbers(version.Coin, quorum.Set(1)<<wrongCount-1)
			payee := f.openPayee(seed, running)
			offer := client.Offer{Version: version, Tokens: f.seed.DeriveTokens(version, coin.MaxServers)}
			altered := client.Offer{Version: version, Tokens: slices.Clone(offer.Tokens)}
			altered.Tokens[0] = f.drivers[0].node.store.Get(version.Coin).Number.DeriveToken()
			name := fmt.Sprintf("%d wrong ANs with %d running servers", wrongCount, runningCount)
			if outcome := payee.receiveOffer(altered, 2*time.Second); outcome != client.OutcomeInvalid {
				t.Fatalf("%s: the token of a wrong AN has outcome %v, expected invalid", name, outcome)
			}
			if outcome := payee.receiveOffer(offer, 2*time.Second); outcome != client.OutcomeSaved {
				t.Fatalf("%s: the outcome is %v, expected saved", name, outcome)
			}
			f.waitUntil("every running server has the payee's AN after "+name, 5*time.Second, func() bool {
				return f.countRightNumbers(seed, version.Next(), running) == runningCount
			})
			payee.Close()
		}
	}
}

// A box opens only with the right AN of every coin in it, and no issuer knows which AN is wrong.
func TestTenantWithWrongANsOnlyDelaysTheOtherAccounts(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, wrongCoin, maxLoadedCount = 256, 128, 3, 4
	for _, wrongCount := range []int{1, 11, 12, coin.MaxServers - 1} {
		f, h := newHostFleet(t, coinCount, accountCount)
		f.storeWrongNumbers(wrongCoin, (quorum.Set(1)<<wrongCount-1)<<1)
		f.wipeTarget()
		f.runFor(time.Second)
		h.start()
		f.waitUntil(fmt.Sprintf("the other accounts heal beside %d wrong ANs", wrongCount), 2*time.Second,
			func() bool {
				for id := range coin.ID(coinCount) {
					version := coin.Version{Coin: id, Generation: 1}
					isOfOther := id%accountCount != wrongCoin
					if isOfOther && f.countRightNumbers(f.getSeed(id), version, 1<<repairTarget) == 0 {
						return false
					}
				}
				return true
			})
		f.waitUntil(fmt.Sprintf("the coin with %d wrong ANs heals", wrongCount), 10*time.Second, func() bool {
			return f.countRightNumbers(f.getSeed(wrongCoin), coin.Version{Coin: wrongCoin, Generation: 1}, 1<<repairTarget) == 1
		})
		if count := len(h.listLoadedAccounts()); count > maxLoadedCount {
			t.Errorf("%d wrong ANs made the host load %d accounts, expected at most %d",
				wrongCount, count, maxLoadedCount)
		}
	}
}

// awaitRightNumbers runs until every server has the owner's AN of each of ids.
func (f *walletFleet) awaitRightNumbers(timeout time.Duration, ids ...coin.ID) {
	f.tb.Helper()
	f.waitUntil(fmt.Sprintf("the coins %d have 25 right ANs", ids), timeout, func() bool {
		return !slices.ContainsFunc(ids, func(id coin.ID) bool {
			return f.countRightNumbers(f.getSeed(id), coin.Version{Coin: id, Generation: 1}, f.size.All()) < int(f.size)
		})
	})
}

// Coin 0 is the wallet's key coin, and keeps its ANs. wrongServers has an element for each later coin.
func TestCheckShowsWrongANsAndRepairReplacesThem(t *testing.T) {
	t.Parallel()
	const first12, all = quorum.Set(1)<<12 - 1, quorum.Set(1)<<coin.MaxServers - 1
	randomSets, random := make([]quorum.Set, 400), rand.New(rand.NewPCG(1, 2))
	for index := range randomSets {
		for _, server := range random.Perm(coin.MaxServers)[:12] {
			randomSets[index] |= 1 << server
		}
	}
	for name, wrongServers := range map[string][]quorum.Set{
		"1 wrong": {1}, "12 wrong": {first12}, "13 wrong": {all &^ first12}, "25 wrong": {all},
		"no box of any part opens": randomSets,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, ids := newWalletFleet(t, 1+len(wrongServers), time.Millisecond), []coin.ID{0}
			for index, servers := range wrongServers {
				ids = append(ids, coin.ID(index+1))
				f.storeWrongNumbers(coin.ID(index+1), servers)
			}
			var statuses []client.CoinStatus
			f.openWallet(f.listSavedEntries(ids...)).Check(ids[1:], time.Minute, func(result []client.CoinStatus, err error) {
				f.requireNoError(err)
				statuses = result
			})
			f.waitUntil("the check ends", time.Minute, func() bool { return statuses != nil })
			for index, expected := range wrongServers {
				if status := &statuses[index]; status.Health != client.HealthFractured || status.FindFailingServers() != expected {
					t.Errorf("coin %d is %v and fails on %v, expected fractured on %v",
						status.Coin, status.Health, status.FindFailingServers(), expected)
				}
			}
			var result *client.RepairResult
			f.openWallet(f.listSavedEntries(ids...)).Repair(nil, time.Minute, nil, func(repaired client.RepairResult, err error) {
				f.requireNoError(err)
				result = &repaired
			})
			f.waitUntil("the repair ends", 2*time.Second, func() bool { return result != nil })
			if f.awaitRightNumbers(0, ids...); result.FixedCount != len(wrongServers) || len(result.Unhealthy) > 0 {
				t.Errorf("the repair fixed %d coins and left %d unhealthy, expected %d and 0",
					result.FixedCount, len(result.Unhealthy), len(wrongServers))
			}
		})
	}
}

func TestRunningWalletReplacesWrongANs(t *testing.T) {
	t.Parallel()
	for name, trigger := range map[string]func(*walletFleet){
		"wipe": (*walletFleet).wipeTarget,
		"audit": func(f *walletFleet) {
			f.advanceStamp(findAuditStamp(f.wallets[0].entries))
			f.restartWallet(f.wallets[0], f.wallets[0].entries)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newWalletFleet(t, 2, time.Millisecond)
			f.startWallets(2)
			f.storeWrongNumbers(1, (1<<12-1)<<1)
			trigger(f)
			f.awaitRightNumbers(2*wire.PollInterval, 0, 1)
		})
	}
}

func TestHostAuditReplacesWrongANs(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, wrongCoin = 64, 8, 21
	f, h := newHostFleet(t, coinCount, accountCount)
	h.start()
	f.storeWrongNumbers(wrongCoin, 1<<12-1)
	h.restartWithDueAudit()
	f.awaitRightNumbers(10*time.Second, wrongCoin)
}

func TestScanFindsCoinsWithWrongANs(t *testing.T) {
	t.Parallel()
	f, seed := newWalletFleet(t, 3, time.Millisecond), coin.Seed{2}
	var expected []coin.Version
	// A transfer gives each coin the seed's label.
	payee := f.openPayee(seed, f.size.All())
	for id, wrongServers := range []quorum.Set{1<<12 - 1, (1<<12 - 1) << 13, f.size.All()} {
		version := coin.Version{Coin: coin.ID(id), Generation: 1}
		payee.receiveOffer(client.Offer{Version: version, Tokens: f.seed.DeriveTokens(version, coin.MaxServers)}, time.Second)
		f.waitUntil("every server has the payee's AN", 5*time.Second, func() bool {
			return f.countRightNumbers(seed, version.Next(), f.size.All()) == coin.MaxServers
		})
		f.storeWrongNumbers(version.Coin, wrongServers)
		expected = append(expected, version.Next())
	}
	payee.Close()
	var found []coin.Version
	isDone := false
	f.openPayee(seed, f.size.All()).Scan(false, time.Minute, nil, func(versions []coin.Version, err error) {
		f.requireNoError(err)
		found, isDone = versions, true
	})
	if f.waitUntil("the scan ends", time.Minute, func() bool { return isDone }); !slices.Equal(found, expected) {
		t.Errorf("the scan found %v, expected %v", found, expected)
	}
}

// checkCoins returns once c has stored that ids are fractured.
func (f *walletFleet) checkCoins(c *client.Client, ids ...coin.ID) {
	var statuses []client.CoinStatus
	c.Check(ids, time.Minute, func(result []client.CoinStatus, err error) {
		f.requireNoError(err)
		statuses = result
	})
	f.waitUntil("the check ends", time.Minute, func() bool { return statuses != nil })
	for _, status := range statuses {
		if status.Health != client.HealthFractured {
			f.tb.Fatalf("coin %d is %v, expected fractured", status.Coin, status.Health)
		}
	}
}

// With 13 unconfirmed servers, a new process checks the coin before it repairs it.
func TestRestartedWalletReplacesStoredWrongANs(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 2, time.Millisecond)
	f.storeWrongNumbers(1, 1<<13-1)
	w := f.openWallet(f.listSavedEntries(0, 1))
	f.checkCoins(w.Client, 1)
	f.restartWallet(w, w.entries)
	f.awaitRightNumbers(10*time.Second, 0, 1)
}

func TestHostReplacesWrongANsThatARepairFinds(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, wrongCoin = 64, 8, 21
	f, h := newHostFleet(t, coinCount, accountCount)
	f.storeWrongNumbers(wrongCoin, (1<<12-1)<<1)
	f.wipeTarget()
	f.runFor(time.Second)
	h.start()
	f.awaitRightNumbers(10*time.Second, wrongCoin)
}

func TestRestartedHostReplacesStoredWrongANs(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, wrongCoin, wrongServers = 64, 8, 21, 1<<13 - 1
	f, h := newHostFleet(t, coinCount, accountCount)
	f.storeWrongNumbers(wrongCoin, wrongServers)
	account := h.accounts[wrongCoin%accountCount]
	account.entries = append(account.entries, client.Entry{
		Kind: ledger.EntryUnconfirmed, Version: coin.Version{Coin: wrongCoin, Generation: 1}, UnconfirmedServers: wrongServers,
	})
	h.syncedCounts[wrongCoin%accountCount]++
	h.start()
	f.awaitRightNumbers(10*time.Second, wrongCoin)
}
