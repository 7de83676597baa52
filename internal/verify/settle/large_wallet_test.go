package settle

import (
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// Late first parts once ended the doubling of the window for the whole run.
func TestLargeWalletRegainsItsRateAfterLateParts(t *testing.T) {
	t.Parallel()
	const coinCount, stallTime, healLimit = 30_000, 1200 * time.Millisecond, 1300 * time.Millisecond
	load := &workload.Workload{
		Network: workload.Network{RoundTrip: 60},
		Faults:  []workload.Fault{{Kind: workload.Wipe, Servers: []int{0}}},
	}
	w := newWorld(t, load, scale{1, coinCount}, nil)
	w.runUntil(warmUpTime)
	w.scheduleFault(0)
	clear(w.requestCounts[:])
	for w.requestCounts[wire.OpCollect] == 0 && w.now < warmUpTime+stormTimeout {
		w.runUntil(w.now + stepTime)
	}
	w.wallets[0].machine = &walletMachine{busyUntil: w.now + stallTime}
	w.runUntil(w.now + stallTime)
	if count := w.machines[0].countFracturedCoins(0); count != coinCount {
		t.Fatalf("%d coins are fractured at the end of the stall, expected %d", count, coinCount)
	}
	stallEnd := w.now
	for w.machines[0].countFracturedCoins(0) > 0 && w.now < stallEnd+stormTimeout {
		w.runUntil(w.now + 50*time.Millisecond)
	}
	if healTime := w.now - stallEnd; healTime > healLimit {
		t.Errorf("healed %v after the stall, expected at most %v", healTime, healLimit)
	}
}
