package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// openFracturedWallet erases the ANs of the first coinCount coins on servers. It returns a wallet
// that knows this, and also owns the next coin. The wallet is not started.
func (f *walletFleet) openFracturedWallet(coinCount int, servers quorum.Set) *testWallet {
	entries := f.listSavedEntries(coin.ID(coinCount))
	for id := range coin.ID(coinCount) {
		entries = append(entries, client.Entry{Kind: client.EntrySaved, Version: coin.Version{Coin: id, Generation: 1}, UnconfirmedServers: servers})
		for server := range servers.Members() {
			coins := f.drivers[server].node.store
			state := coins.Get(id)
			state.HasNumber, state.Number = false, coin.AuthenticityNumber{}
			coins.Put(id, state)
		}
	}
	return f.openWallet(entries)
}

// findRelays returns the servers that have received an OpCollect.
func (f *walletFleet) findRelays() (relays quorum.Set) {
	for _, driver := range f.drivers {
		if driver.node.GetStatus().Counters.Requests[wire.OpCollect] > 0 {
			relays = relays.With(driver.self)
		}
	}
	return relays
}

func (w *testWallet) isConfirmed() bool {
	for _, entry := range w.GetEntries() {
		if entry.UnconfirmedServers != 0 {
			return false
		}
	}
	return true
}

// awaitRepair starts w, and runs until it has every server's confirmation of its coins.
func (f *walletFleet) awaitRepair(w *testWallet, timeout time.Duration) {
	f.tb.Helper()
	w.Start()
	repairTime := f.waitUntil("every coin is healed and confirmed", timeout, func() bool { return f.countMissingNumbers(f.size.All()) == 0 && w.isConfirmed() })
	if f.tb.Logf("repaired in %v with the request counts %v", repairTime, w.requestCounts); repairTime == 0 {
		f.tb.Fatal("no coin was fractured")
	}
}

// A repair has two polls, their answers and echoes, the request, the tickets, the fix and the result.
func TestRepairSurvivesTheLossOrDuplicationOfEachPacket(t *testing.T) {
	t.Parallel()
	const packetCount = 10
	f := newWalletFleet(t, 2, time.Millisecond)
	for _, copyCount := range []int{0, 2} {
		for faultyIndex := range packetCount {
			w, index := f.openFracturedWallet(1, 1<<repairTarget), -1
			w.carryPacket = func(_ coin.ServerIndex, _ int, deliver func()) {
				if index++; index != faultyIndex {
					deliver()
					return
				}
				for range copyCount {
					deliver()
				}
			}
			f.awaitRepair(w, time.Second)
			if w.Close(); index < faultyIndex {
				t.Fatalf("the repair had %d packets, expected at least %d", index+1, packetCount)
			}
		}
	}
}

func TestWalletLeavesARelayThatBecomesSilent(t *testing.T) {
	t.Parallel()
	for _, coinCount := range []int{1, 2000} {
		f := newWalletFleet(t, coinCount+1, time.Millisecond)
		w := f.openFracturedWallet(coinCount, 1<<repairTarget)
		var silent quorum.Set
		w.carryPacket = func(server coin.ServerIndex, _ int, deliver func()) {
			if silent == 0 && w.requestCounts[wire.OpFix] > 0 {
				silent = silent.With(server)
			}
			if !silent.Has(server) {
				deliver()
			}
		}
		if f.awaitRepair(w, 3*time.Second); w.expiredTicketCount == 0 {
			t.Errorf("%d coins: the wallet discarded no ticket of the silent relay", coinCount)
		}
	}
}

// The first notices leave before the relays have told each other that they reach the target.
func TestLargeWalletStreamsThroughSeveralRelays(t *testing.T) {
	t.Parallel()
	const coinCount = 5000
	f := newWalletFleet(t, coinCount, 20*time.Millisecond)
	f.startWallets(coinCount)
	f.wipeTarget()
	f.awaitHeal(3 * time.Second)
	w := f.wallets[0]
	if relayCount, fixCount := f.findRelays().Len(), w.requestCounts[wire.OpFix]; relayCount < 2 || fixCount > coinCount/wire.MaxSmallRepairCoins || w.expiredTicketCount > 0 {
		t.Errorf("%d relays, %d fixes and %d unused tickets, expected several relays, large fixes and no waste", relayCount, fixCount, w.expiredTicketCount)
	}
}

func TestIssuersWithoutTheNumberGiveTicketsForMerklePaths(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 2, time.Millisecond)
	// The coin passes on a bare quorum, of which the last server is cut off from its peers.
	f.isDropped = func(from, to coin.ServerIndex, _ []byte) bool { return max(from, to) == coin.MaxServers-1 }
	f.runFor(3 * time.Second)
	w := f.openFracturedWallet(1, f.size.All().Select(f.size.Quorum()-1, 0))
	if f.awaitRepair(w, 3*time.Second); w.requestCounts[wire.OpTicket] == 0 {
		t.Error("the wallet sent no Merkle path")
	}
}

// Each of the two targets needs a proof at the other, whose packets are lost for some time.
func TestSingleProofIsRepeatedSoonAfterItsIssuerReturns(t *testing.T) {
	t.Parallel()
	const targets quorum.Set = 0b11
	const lossDuration = 11 * time.Second
	f := newWalletFleet(t, 2, time.Millisecond)
	f.isDropped = func(from, to coin.ServerIndex, _ []byte) bool { return int(max(from, to)) > f.size.Quorum() }
	f.runFor(3 * time.Second)
	w := f.openFracturedWallet(1, targets)
	returnTime := f.now + lossDuration
	w.carryPacket = func(server coin.ServerIndex, _ int, deliver func()) {
		if !targets.Has(server) || f.now >= returnTime {
			deliver()
		}
	}
	w.Start()
	f.runFor(lossDuration)
	if w.requestCounts[wire.OpTicket] < 3 {
		t.Fatalf("the wallet sent %d proofs, expected several", w.requestCounts[wire.OpTicket])
	}
	f.awaitRepair(w, 4*time.Second)
}

// The whole transfer takes longer than a ticket lives.
func TestNoTicketExpiresOnASlowLink(t *testing.T) {
	t.Parallel()
	const coinCount, bytesPerSecond = 2048, 8000
	f := newWalletFleet(t, coinCount+1, time.Millisecond)
	w := f.openFracturedWallet(coinCount, 1<<repairTarget)
	w.carryPacket = func(_ coin.ServerIndex, size int, deliver func()) {
		w.linkIdleAt = max(w.linkIdleAt, f.now) + time.Duration(size)*time.Second/bytesPerSecond
		f.startTimer(w.linkIdleAt-f.now, deliver)
	}
	if f.awaitRepair(w, time.Minute); w.expiredTicketCount > 0 || w.requestCounts[wire.OpCheck] > 0 {
		t.Errorf("the wallet discarded %d tickets and sent %d checks, expected none", w.expiredTicketCount, w.requestCounts[wire.OpCheck])
	}
}

func TestFixThatLosesAnIssuerIsRetriedWithoutACheck(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 2, time.Millisecond)
	w := f.openFracturedWallet(1, 1<<repairTarget)
	var silent quorum.Set
	f.isDropped = func(from, _ coin.ServerIndex, message []byte) bool {
		parsed, _ := wire.ParsePeerMessage(message)
		_, isVerdict := parsed.(*wire.TicketCheckReply)
		if isVerdict && silent == 0 {
			silent = silent.With(from)
		}
		return isVerdict && silent.Has(from)
	}
	if f.awaitRepair(w, 5*time.Second); w.requestCounts[wire.OpFix] != 2 || w.requestCounts[wire.OpCheck] != 0 {
		t.Errorf("request counts = %v, expected 2 fixes and no check", w.requestCounts)
	}
}

func TestNewCoinsDoNotWaitForALostResult(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 3, time.Millisecond)
	w := f.openWallet(f.listSavedEntries(0, 1, 2))
	f.isDropped = func(from, _ coin.ServerIndex, message []byte) bool {
		return from == repairTarget && wire.IsRelayed(message)
	}
	w.Start()
	for _, id := range []coin.ID{1, 2} {
		f.setTargetNumber(id, false)
		w.Repair([]coin.ID{id}, 0, nil, func(client.RepairResult, error) {})
		f.awaitHeal(300 * time.Millisecond)
	}
	if w.isConfirmed() {
		t.Error("no result was lost")
	}
}
