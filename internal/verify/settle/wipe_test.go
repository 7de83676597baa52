package settle

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// wipe is the loss of every coin on stormTarget, under idle wallets.
type wipe struct{ *world }

// newWipe returns a wipe at its start. The servers get limits only then, so that a few thousand wallets stand for
// millions.
func newWipe(t *testing.T, size scale, limits capacity) wipe {
	load := &workload.Workload{
		Seed:    *firstSeed,
		Network: workload.Network{RoundTrip: 2},
		Faults:  []workload.Fault{{Kind: workload.Wipe, Servers: []int{stormTarget}, Duration: 0.5}},
	}
	initialLimits := limits
	initialLimits.slowdown = 1
	w := newWorld(t, load, size, &initialLimits)
	w.runUntil(warmUpTime)
	*w.capacity, w.overflowCount, w.requestCounts = limits, 0, [wire.OpCount]int{}
	w.scheduleFault(0)
	w.runUntil(w.now + time.Second)
	if w.disruptionCount == 0 || (wipe{w}).computeHealedShare() > 0.1 {
		t.Fatal("the wipe did not take effect")
	}
	return wipe{w}
}

func (w wipe) computeHealedShare() float64 {
	healedCount := 0
	for id := range w.coins {
		if w.machines[stormTarget].store.Get(coin.ID(id)).HasNumber {
			healedCount++
		}
	}
	return float64(healedCount) / float64(len(w.coins))
}

// requireHealedShare runs w until share of the coins are healed, which must take at most limit from the wipe.
func (w wipe) requireHealedShare(share float64, limit time.Duration) {
	for w.computeHealedShare() < share && w.now < warmUpTime+limit {
		w.runUntil(w.now + time.Second)
	}
	requestCount := 0
	for _, count := range w.requestCounts {
		requestCount += count
	}
	healedShare := w.computeHealedShare()
	w.t.Logf("%d wallets after %v: %.1f%% healed, with %d requests and %d drops for each wallet", len(w.wallets),
		w.now-warmUpTime, 100*healedShare, requestCount/len(w.wallets), w.overflowCount/len(w.wallets))
	if healedShare < share {
		w.t.Fatalf("expected %.0f%% healed within %v", 100*share, limit)
	}
}

// The pacers' first notices already overload these servers, whose sockets are too small to show a queue.
// The retries of 6,000 wallets once kept them saturated, with a fifth of the coins healed after 40 s.
func TestWipeThatOverloadsTheRelaysHeals(t *testing.T) {
	t.Parallel()
	for walletCount, limit := range map[int]time.Duration{3000: 20 * time.Second, 6000: 50 * time.Second} {
		w := newWipe(t, scale{walletCount, 4}, capacity{slowdown: 200, syncTime: time.Millisecond, socketLimit: 50})
		w.requireHealedShare(1, limit)
		if w.overflowCount == 0 {
			t.Errorf("no socket overflowed under %d wallets", walletCount)
		}
	}
}

func TestWipeHealsAfterATemporarySlowdown(t *testing.T) {
	t.Parallel()
	const slowdown, extraSlowdown, slowTime = 100, 5, 8 * time.Second
	w := newWipe(t, scale{10_000, 12}, capacity{slowdown: slowdown, syncTime: time.Millisecond, socketLimit: 250})
	w.requireHealedShare(0.15, 20*time.Second)
	w.capacity.slowdown, w.overflowCount = extraSlowdown*slowdown, 0
	w.runUntil(w.now + slowTime)
	if w.overflowCount == 0 {
		t.Fatal("no socket overflowed during the slowdown")
	}
	w.capacity.slowdown = slowdown
	w.requireHealedShare(1, 75*time.Second)
}
