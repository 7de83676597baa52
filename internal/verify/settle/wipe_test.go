package settle

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// wipeResult describes the time since the wipe of stormTarget.
type wipeResult struct {
	healedShare float64
	// dropsPerWallet counts what the full queues of all servers have dropped.
	requestsPerWallet, dropsPerWallet float64
}

// measureWipe wipes stormTarget under walletCount idle wallets, and runs for duration or until all coins are healed.
// The servers are slowed from the wipe on, so that a few thousand wallets stand for millions.
func measureWipe(t *testing.T, walletCount int, duration time.Duration) (result wipeResult) {
	const coinsPerWallet, slowdown = 4, 200
	load := &workload.Workload{
		Seed:    1,
		Network: workload.Network{RoundTrip: 2},
		Faults:  []workload.Fault{{Kind: workload.Wipe, Servers: []int{stormTarget}, Duration: 0.5}},
	}
	limits := &capacity{slowdown: 1, syncTime: time.Millisecond, socketLimit: 50}
	w := newWorld(t, load, scale{walletCount, coinsPerWallet}, limits)
	w.runUntil(warmUpTime)
	limits.slowdown, w.overflowCount, w.requestCounts = slowdown, 0, [wire.OpCount]int{}
	w.scheduleFault(0)
	for w.now < warmUpTime+duration && result.healedShare < 1 {
		w.runUntil(w.now + time.Second)
		healedCount := 0
		for id := range w.coins {
			if w.machines[stormTarget].store.Get(coin.ID(id)).HasNumber {
				healedCount++
			}
		}
		result.healedShare = float64(healedCount) / float64(len(w.coins))
	}
	if w.disruptionCount == 0 {
		t.Fatal("the wipe did not take effect")
	}
	for _, count := range w.requestCounts {
		result.requestsPerWallet += float64(count) / float64(walletCount)
	}
	result.dropsPerWallet = float64(w.overflowCount) / float64(walletCount)
	t.Logf("%d wallets after %v: %+v", walletCount, w.now-warmUpTime, result)
	return result
}

// This is an expected failure: twice the wallets should take twice the time, but their retries saturate the servers.
func TestWipeUnderManyWalletsEndsInCongestionCollapse(t *testing.T) {
	t.Parallel()
	const walletCount, healTime = 3000, 20 * time.Second
	if control := measureWipe(t, walletCount, healTime); control.healedShare < 1 {
		t.Fatalf("%d wallets: %+v after %v, expected all coins healed", walletCount, control, healTime)
	}
	if result := measureWipe(t, 2*walletCount, 2*healTime); result.healedShare > 0.5 || result.dropsPerWallet < 5 {
		t.Errorf("%d wallets: %+v, expected a collapse; if that is fixed, remove the known issue", 2*walletCount, result)
	}
}
