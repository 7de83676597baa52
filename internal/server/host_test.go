package server

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/repair"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

func (f *walletFleet) countFixes() (passCount int) {
	return int(f.drivers[repairTarget].node.GetStatus().Counters.FixResults[replica.ResultPass])
}

// requestShare returns the key share that issuer gives the owner of coin id for repairTarget.
func (f *walletFleet) requestShare(id coin.ID, issuer coin.ServerIndex) (share ticket.Share) {
	request := f.buildRequest(wire.OpTicket, []coin.ID{id}, issuer)
	session, frame := channel.NewKeyedSession(id, f.deriveNumber(id, issuer), channel.Nonce{}, request.Append(nil))
	w := f.addWallet(nil)
	w.handleEnvelope = func(envelope wire.Envelope) {
		plaintext, err := session.OpenReply(nil, envelope.Frame)
		f.requireNoError(err)
		reply, err := wire.ParseReply(plaintext)
		f.requireNoError(err)
		share = reply.Share
	}
	w.Send(issuer, wire.AppendEnvelope(nil, wire.Envelope{Client: w.id, Server: issuer, Frame: frame}), true)
	f.waitUntil("the issuer gives a share", time.Second, func() bool { return share != ticket.Share{} })
	return share
}

func TestHostRepairsAllAccountsInFullPartsWithoutLoadingAny(t *testing.T) {
	t.Parallel()
	const partCount, accountCount = 3, 500
	f, h := newHostFleet(t, partCount*wire.MaxRequestCoins, accountCount)
	h.start()
	f.wipeTarget()
	f.awaitHeal(time.Second)
	h.awaitSweep()
	if fixCount := h.network.requestCounts[wire.OpFix]; fixCount != partCount {
		t.Errorf("the host sent %d fixes, expected %d", fixCount, partCount)
	}
	if loaded := h.listLoadedAccounts(); len(loaded) > 0 {
		t.Errorf("the host loaded the accounts %v, expected none", loaded)
	}
	// A second process has nothing to repeat.
	h.group.Close()
	h.start()
	f.runFor(time.Second)
	if passCount := f.countFixes(); passCount != len(f.records) {
		t.Errorf("the target passed %d coins, expected %d", passCount, len(f.records))
	}
}

func TestHostPausesOnlyWhileItsPaymentsShareABusyCore(t *testing.T) {
	t.Parallel()
	const preemptedTime = 200 * time.Millisecond
	f, h := newHostFleet(t, 3*wire.MaxRequestCoins, 1)
	h.start()
	for _, test := range []struct{ isPreempted, hasPayments bool }{{true, false}, {false, true}, {true, true}} {
		h.preemptedTime = 0
		if test.isPreempted {
			h.preemptedTime = preemptedTime
		}
		var startTimes []time.Duration
		h.network.onRequest = func(request *wire.Request) {
			if request.Op == wire.OpCollect {
				startTimes = append(startTimes, f.now)
				if test.hasPayments {
					h.group.ObservePayment(time.Millisecond)
				}
			}
		}
		f.wipeTarget()
		f.awaitHeal(2 * time.Second)
		h.awaitSweep()
		elapsed := startTimes[len(startTimes)-1] - startTimes[0]
		if hasPaused := elapsed >= preemptedTime; hasPaused != (test.isPreempted && test.hasPayments) {
			t.Errorf("%+v: the last part started %v after the first", test, elapsed)
		}
	}
}

// The tenant knows its own seed, sees every packet of the host, and may ask the servers whatever it likes.
func TestTenantReadsNothingOfOtherAccounts(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount = 64, 8
	f, h := newHostFleet(t, coinCount, accountCount)
	var frames []wire.Envelope
	h.network.onSend = func(packet []byte) { frames = slices.AppendSeq(frames, wire.ParseEnvelopes(packet)) }
	h.start()
	f.wipeTarget()
	f.awaitHeal(time.Second)
	if h.network.requestCounts[wire.OpFix] == 0 {
		t.Fatal("the host sent no fix")
	}
	// The tenant has the first coin of the part.
	const tenantCoin = repairKeyCoin
	shares := channel.Shares{Target: repairTarget, Version: coin.Version{Coin: tenantCoin, Generation: 1}}
	for issuer := range f.size.All().Without(repairTarget).Members() {
		shares.Values[issuer] = f.requestShare(tenantCoin, issuer)
	}
	for _, envelope := range frames {
		header, _ := channel.ParseHeader(envelope.Frame)
		shares.Issuers = header.Issuers
		_, _, sharesErr := channel.OpenTicketKeyedRequest(nil, envelope.Frame, &shares)
		_, _, keyCoinErr := channel.OpenKeyedRequest(nil, envelope.Frame, f.deriveNumber(header.KeyCoin, envelope.Server))
		if sharesErr == nil || keyCoinErr == nil {
			t.Fatalf("a tenant can open a frame of kind %d for server %d", header.Kind, envelope.Server)
		}
		for id := range coin.ID(coinCount) {
			if number := f.deriveNumber(id, envelope.Server); bytes.Contains(envelope.Frame, number[:]) {
				t.Fatalf("a frame for server %d shows the AN of coin %d", envelope.Server, id)
			}
		}
	}
}

func TestMovingCoinLeavesItsPartAndTheSweepToItsAccount(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, movingCoin = 256, 16, 37
	f, h := newHostFleet(t, coinCount, accountCount)
	f.wipeTarget()
	// Without a stall, the issuers keep these votes for some time.
	for issuer := range f.size.All().Without(repairTarget).Members() {
		f.castVote(issuer, movingCoin)
	}
	hasEnded := false
	h.onStore = func() {
		if h.group.CountSuspect() > 0 || f.countFixes() == 0 || hasEnded {
			return
		}
		hasEnded = true
		if coins := h.listSyncedCoins(hasUnconfirmedServer); len(coins) != 1 || coins[0].Coin != movingCoin {
			t.Errorf("when the sweep ends, the durably unconfirmed coins are %v, expected coin %d", coins, movingCoin)
		}
	}
	h.start()
	f.waitUntil("the sweep's end is stored", time.Minute, func() bool { return hasEnded })
	if passCount, fixCount := f.countFixes(), h.network.requestCounts[wire.OpFix]; passCount != coinCount-1 || fixCount != 1 {
		t.Errorf("%d fixes repaired %d coins, expected 1 and %d", fixCount, passCount, coinCount-1)
	}
	if loaded := h.listLoadedAccounts(); !slices.Equal(loaded, []int{movingCoin % accountCount}) {
		t.Errorf("the host loaded the accounts %v, expected only that of coin %d", loaded, movingCoin)
	}
}

// A busy host has thousands of such coins, and a check by each account would delay its payments.
func TestSweepLeavesClaimedCoinsToTheCheckForClaims(t *testing.T) {
	t.Parallel()
	const earlyPayer, latePayer, payee = 0, 1, 2
	f, h := newHostFleet(t, 4, 4)
	h.start()
	h.payCoin(earlyPayer, payee)
	h.accounts[earlyPayer].Close()
	h.accounts[earlyPayer].Client = nil
	h.onSelect = func() { h.payCoin(latePayer, payee) }
	f.wipeTarget()
	f.awaitHeal(2 * time.Second)
	h.awaitSweep()
	if loaded := h.listLoadedAccounts(); !slices.Equal(loaded, []int{latePayer, payee}) {
		t.Errorf("the loaded accounts are %v, expected only those of the payment during the sweep", loaded)
	}
	if checkCount := h.accounts[latePayer].requestCounts[wire.OpCheck]; checkCount > 0 {
		t.Errorf("the payer during the sweep sent %d checks, expected none", checkCount)
	}
}

// The host opens a box only with the issuer's tag of every coin in it.
func TestCoinWithWrongTagGetsAPartOfItsOwn(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, wrongCoin = 256, 64, 3
	f, h := newHostFleet(t, coinCount, accountCount)
	entries := h.accounts[wrongCoin].entries
	entries[slices.IndexFunc(entries, func(e client.Entry) bool { return e.Version.Coin == wrongCoin })].Memo = coin.Memo{1}
	spoiledParts := map[*wire.Request]bool{}
	h.network.onRequest = func(request *wire.Request) {
		hasWrongCoin := slices.Contains(request.Coins, coin.Version{Coin: wrongCoin, Generation: 1})
		if request.Op == wire.OpCollect && hasWrongCoin && len(request.Coins) > coinCount/accountCount {
			spoiledParts[request] = true
		}
	}
	f.wipeTarget()
	f.runFor(time.Second)
	h.start()
	f.waitUntil("only the coins of that account lack an AN", 10*time.Second, func() bool {
		return f.countMissingNumbers(f.size.All()) <= coinCount/accountCount
	})
	if expected := 1 + repair.MaxSharedRefusalCount; len(spoiledParts) != expected {
		t.Errorf("coin %d was in %d parts with other accounts, expected %d", wrongCoin, len(spoiledParts), expected)
	}
}

func TestRecoveryDuringListingRestartsTheSweep(t *testing.T) {
	t.Parallel()
	f, h := newHostFleet(t, 16, 4)
	h.start()
	hasWipedAgain := false
	h.onPage = func() {
		f.awaitHeal(time.Second)
		// The host repeats a coin whose result is missing, with or without a new listing. An open sweep counts as 1.
		f.waitUntil("the host has every result", time.Second, func() bool { return h.group.CountSuspect() == 1 })
		f.wipeTarget()
		f.runFor(time.Second)
		recoveryCount := h.group.GetView().RecoveryCounts[repairTarget]
		missingCount := f.countMissingNumbers(f.size.All())
		if recoveryCount != 2 || missingCount != len(f.records) {
			t.Errorf("before the last page returns, recoveryCount = %d and missingCount = %d, expected 2 and %d",
				recoveryCount, missingCount, len(f.records))
		}
		hasWipedAgain = true
	}
	f.wipeTarget()
	f.waitUntil("the target is wiped again", time.Minute, func() bool { return hasWipedAgain })
	f.awaitHeal(5 * time.Second)
}

func TestConfirmationFromBeforeRecoveryLeavesCoinUnconfirmed(t *testing.T) {
	t.Parallel()
	f, h := newHostFleet(t, 2, 2)
	const missedCoin = 1
	f.setTargetNumber(missedCoin, false)
	owner := h.accounts[missedCoin]
	owner.entries[len(owner.entries)-1].UnconfirmedServers = quorum.Set(0).With(repairTarget)
	hasVisited := false
	h.onVisit = func() {
		// The host hears of the recovery, and then loses its network.
		h.network.onReply = func(reply *wire.Reply) {
			h.network.isOffline = h.network.isOffline || reply.Notice != nil && len(reply.Notice.Recoveries) > 0
		}
		f.wipeTarget()
		f.waitUntil("the host hears of the recovery", time.Minute, func() bool { return h.network.isOffline })
		hasVisited = true
	}
	h.start()
	f.waitUntil("the account has the confirmation", time.Minute, func() bool { return hasVisited })
	f.requireNoError(h.Sync())
	if coins := h.listSyncedCoins(hasUnconfirmedServer); len(coins) != 1 {
		t.Errorf("the unconfirmed coins are %v, expected coin %d", coins, missedCoin)
	}
}

func TestSweepCoversACoinThatIsNotSyncedYet(t *testing.T) {
	t.Parallel()
	f, h := newHostFleet(t, 4, 4)
	h.start()
	h.syncedCounts[1] = 0
	f.wipeTarget()
	f.awaitHeal(time.Second)
}

// The account has accepted a reply from before the recovery, and appends its coin before it releases its lock.
func TestSweepCoversACoinThatIsBeingSaved(t *testing.T) {
	t.Parallel()
	f, h := newHostFleet(t, 4, 4)
	h.start()
	owner, saved := h.accounts[1], h.accounts[1].entries
	owner.entries, h.syncedCounts[1] = nil, 0
	h.onUnlock = func() {
		if !h.group.GetView().SweptServers.Has(repairTarget) {
			t.Error("the host awaits the locks before the accounts can see the recovery")
		}
		owner.entries = saved
	}
	f.wipeTarget()
	f.awaitHeal(time.Second)
}

// Each process ends after its first stored batch. The batches end inside accounts, of 4,500 coins each.
func TestHostAuditContinuesAfterEachRestart(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, batchCount, lostCoin = 9000, 2, 4, 8999
	f, h := newHostFleet(t, coinCount, accountCount)
	h.start()
	f.setTargetNumber(lostCoin, false)
	checkedCount, storeCount, requests := 0, 0, map[*wire.Request]bool{}
	h.network.onRequest = func(request *wire.Request) {
		if request.Op == wire.OpCheck && !requests[request] {
			requests[request], checkedCount = true, checkedCount+len(request.Coins)
		}
	}
	h.restartWithDueAudit()
	h.onStore = func() { storeCount++ }
	for batch := range batchCount - 1 {
		f.waitUntil("the host stores its cursor", 5*time.Second, func() bool { return storeCount > batch })
		h.group.Close()
		h.start()
	}
	f.awaitHeal(time.Second)
	f.runFor(2 * time.Second)
	// The next audit starts at the first coin again.
	checkedCount = 0
	h.restartWithDueAudit()
	f.waitUntil("the next audit checks every coin", 5*time.Second, func() bool { return checkedCount == coinCount })
}

func TestHostAuditFindsALossThatNoHorizonShows(t *testing.T) {
	t.Parallel()
	const coinCount, accountCount, lostCoin = 64, 8, 21
	f, h := newHostFleet(t, coinCount, accountCount)
	h.start()
	f.setTargetNumber(lostCoin, false)
	f.runFor(2 * time.Second)
	if missingCount := f.countMissingNumbers(f.size.All()); missingCount != 1 {
		t.Fatalf("before the audit, %d ANs are missing, expected 1", missingCount)
	}
	h.restartWithDueAudit()
	f.awaitHeal(5 * time.Second)
	if loaded := h.listLoadedAccounts(); !slices.Equal(loaded, []int{lostCoin % accountCount}) {
		t.Errorf("the audit loaded the accounts %v, expected only that of coin %d", loaded, lostCoin)
	}
}

func TestHostRepairsDespiteARelayThatCallsTheTargetUnreachable(t *testing.T) {
	t.Parallel()
	f, h := newHostFleet(t, 4*wire.MaxRequestCoins, 8)
	f.wipeTarget()
	f.runFor(100 * time.Millisecond)
	requests, hasLied := map[*wire.Request]bool{}, false
	h.network.onRequest = func(request *wire.Request) {
		if request.Op == wire.OpCollect {
			requests[request] = true
		}
	}
	h.network.onReply = func(reply *wire.Reply) {
		if reply.Collect != nil && !hasLied {
			*reply.Collect, hasLied = wire.CollectReply{State: wire.CollectUnreachable}, true
		}
	}
	h.start()
	f.awaitHeal(time.Second)
	if !hasLied || len(requests) != 5 {
		t.Errorf("a relay has lied: %t; the host asked for %d parts, expected 4 and one repetition", hasLied, len(requests))
	}
}
