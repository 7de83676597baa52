package server

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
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
		hasQuorum := coin.MaxServers-1-wrongCount >= f.size.Quorum()
		if isHealed := f.drivers[repairTarget].node.store.Get(wrongCoin).HasNumber; isHealed != hasQuorum {
			t.Errorf("the coin with %d wrong ANs is healed: %t, expected %t", wrongCount, isHealed, hasQuorum)
		}
		if count := len(h.listLoadedAccounts()); count > maxLoadedCount {
			t.Errorf("%d wrong ANs made the host load %d accounts, expected at most %d",
				wrongCount, count, maxLoadedCount)
		}
	}
}
