package wallets

import (
	"testing"
	"time"
)

func TestPreludeWindowFollowsLatency(t *testing.T) {
	const share = 100
	window := newPreludeWindow(10000, 0)
	for _, step := range []struct {
		latency       time.Duration
		expectedCount int
	}{{maxPreludeLatency, share}, {2 * maxPreludeLatency, burstSize}} {
		for range 1000 {
			window.addLatency(step.latency, share)
		}
		if count := window.countFreeSlots(0); count != step.expectedCount {
			t.Errorf("%d slots are free at a latency of %v, expected %d", count, step.latency, step.expectedCount)
		}
	}
	if count := window.countFreeSlots(1); count != 0 {
		t.Errorf("%d payments may start, expected none until a burst of %d fits", count, burstSize)
	}
}

func TestPreludeWindowIdlesOnlyBelowOneBurst(t *testing.T) {
	window := newPreludeWindow(10000, 0)
	for share, expected := range map[float64]time.Duration{burstSize / 4: 3 * time.Second, burstSize: 0, 2 * burstSize: 0} {
		if idleTime := window.computeIdleTime(time.Second, share); idleTime != expected {
			t.Errorf("the idle time is %v for a share of %v, expected %v", idleTime, share, expected)
		}
	}
}
