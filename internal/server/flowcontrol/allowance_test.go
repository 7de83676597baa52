package flowcontrol

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

// fluidTarget installs up to capacity coins a second. Other traffic queues on its links for about otherQueueing,
// which varies too much to count as a route.
type fluidTarget struct {
	capacity      float64
	otherQueueing time.Duration
	// isLinkBound means that fixes above the capacity wait on the links, and not for the installer.
	isLinkBound bool
}

// runHeal returns the mean share of the capacity that a long heal uses, and the mean queueing of its own fixes.
func (f fluidTarget) runHeal() (utilization float64, meanQueueing time.Duration) {
	const duration, tickCount = 30 * time.Second, 3000
	links := buildLinks(relay.LinkDelay{Repair: wire.RepairStatus{HeldCoins: 100_000}})
	allowance, random := NewAllowance(), rand.New(rand.NewPCG(1, 2))
	var load Load
	for now := tickInterval; now <= duration; now += tickInterval {
		shares, _ := allowance.Update(load, &links, peers, now)
		coinCount := float64(int(shares[1]) * peers.Len())
		other := time.Duration(float64(f.otherQueueing) * (0.9 + 0.2*random.Float64()))
		path := other + batchingDelay/2
		rate := min(coinCount/path.Seconds(), f.capacity)
		queueing := time.Duration(coinCount/rate*float64(time.Second)) - path
		if f.isLinkBound {
			load = Load{OwnRatio: float64(other+queueing) / float64(maxOwnQueueing)}
		} else {
			load = Load{OwnRatio: float64(other) / float64(maxOwnQueueing), InstallerQueueing: queueing}
		}
		allowance.AddInstalled(int(rate * tickInterval.Seconds()))
		utilization, meanQueueing = utilization+rate/f.capacity/tickCount, meanQueueing+queueing/tickCount
	}
	return utilization, meanQueueing
}

func TestAllowanceKeepsATargetBusyBehindAShortQueue(t *testing.T) {
	for _, test := range []struct {
		target         fluidTarget
		minUtilization float64
		maxQueueing    time.Duration
	}{
		{fluidTarget{capacity: 300_000}, 0.95, 50 * time.Millisecond},
		{fluidTarget{capacity: 300_000, isLinkBound: true}, 0.95, 50 * time.Millisecond},
		{fluidTarget{capacity: 120_000, otherQueueing: 400 * time.Millisecond}, 0.8, 125 * time.Millisecond},
		{fluidTarget{capacity: 120_000, otherQueueing: 400 * time.Millisecond, isLinkBound: true}, 0.2, 50 * time.Millisecond},
	} {
		utilization, queueing := test.target.runHeal()
		t.Logf("%+v: utilization %.2f, queueing %v", test.target, utilization, queueing)
		if utilization < test.minUtilization || queueing > test.maxQueueing {
			t.Errorf("expected a utilization of at least %.2f, and a queueing of at most %v",
				test.minUtilization, test.maxQueueing)
		}
	}
}
