package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// The path drops only the datagrams above its MTU, so no server is silent and the Driver does not fall back to TCP.
// An MTU of 1,000 bytes drops only the fix of 24 coins, and one of 400 the tickets of 8.
func TestRepairUsesTCPOnAPathThatDropsLargeDatagrams(t *testing.T) {
	t.Parallel()
	for mtu, coinCount := range map[int]int{1000: 24, 400: 8} {
		f := newWalletFleet(t, coinCount+1, time.Millisecond)
		w := f.openFracturedWallet(coinCount, 1<<repairTarget)
		w.mtu = mtu
		f.awaitRepair(w, 10*time.Second)
		if w.Close(); w.oversizedCount == 0 {
			t.Errorf("mtu = %d: no datagram was dropped", mtu)
		}
	}
}

// The outage raises the part's timeout to its maximum, at which three datagrams outlast the part.
func TestRepairUsesTCPInTimeAfterAnOutageOfIt(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 9, 50*time.Millisecond)
	w := f.openFracturedWallet(8, 1<<repairTarget)
	w.mtu, w.isStreamRefused = 400, true
	w.Start()
	if f.runFor(90 * time.Second); w.oversizedCount == 0 || f.countMissingNumbers(f.size.All()) != 8 {
		t.Fatalf("%d datagrams were dropped and %d coins are fractured, expected some and 8", w.oversizedCount, f.countMissingNumbers(f.size.All()))
	}
	w.isStreamRefused = false
	f.waitUntil("every coin is healed", 35*time.Second, func() bool { return f.countMissingNumbers(f.size.All()) == 0 })
}

func TestTransferAndCheckUseTCPOnAPathThatDropsLargeDatagrams(t *testing.T) {
	t.Parallel()
	ids := []coin.ID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17}
	f := newWalletFleet(t, len(ids), time.Millisecond)
	w := f.openWallet(f.listSavedEntries(ids...))
	w.mtu = 400
	isHealthy := false
	w.Repair(ids, 0, nil, func(result client.RepairResult, err error) { isHealthy = err == nil && len(result.Unhealthy) == 0 })
	f.waitUntil("the check has passed", 10*time.Second, func() bool { return isHealthy })
	checkDropCount := w.oversizedCount
	w.Rotate(ids[:8], 0, 0, func([]client.TransferResult, error) {})
	f.waitUntil("the transfer is saved", 10*time.Second, func() bool {
		held, _ := w.GetHolding(0)
		return held.Generation == 2
	})
	if checkDropCount == 0 || w.oversizedCount == checkDropCount {
		t.Errorf("the check lost %d datagrams and the transfer %d, expected some of each", checkDropCount, w.oversizedCount-checkDropCount)
	}
}

// A claim check goes through a relay, in bundles that fill a datagram.
func TestClaimCheckUsesTCPOnAPathThatDropsLargeDatagrams(t *testing.T) {
	t.Parallel()
	f := newWalletFleet(t, 4, time.Millisecond)
	entries := f.listSavedEntries(0, 1, 2, 3)
	claimer := f.openWallet(entries)
	claimer.Rotate([]coin.ID{2, 3}, 0, 0, func([]client.TransferResult, error) {})
	f.waitUntil("the transfer is saved", 10*time.Second, func() bool { return claimer.GetBalance().Rotating == 0 })
	for _, id := range []coin.ID{2, 3} {
		entries = append(entries, client.Entry{Kind: client.EntrySent, Version: coin.Version{Coin: id, Generation: 1}})
	}
	w := f.openWallet(entries)
	w.mtu = 600
	w.Start()
	f.waitUntil("the wallet has no sent coin", 15*time.Second, func() bool { return w.GetBalance().Sent == 0 })
	if w.oversizedCount == 0 {
		t.Errorf("mtu = %d: no datagram was dropped", w.mtu)
	}
}
