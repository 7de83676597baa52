package daemon

import (
	"testing"
	"time"
)

func TestBootClockCountsEachSuspendWithFewSystemCalls(t *testing.T) {
	var clock bootClock
	now, bootTime, callCount := clockReading{wall: time.Hour}, time.Minute, 0
	readKernel := func() time.Duration {
		callCount++
		return bootTime
	}
	for index, step := range []struct {
		running, suspended, wallStep time.Duration
		expectedCallCount            int
	}{
		{expectedCallCount: 1},
		{running: maxReferenceAge / 2, expectedCallCount: 1},
		{suspended: time.Minute, expectedCallCount: 2},
		{suspended: time.Minute, wallStep: -time.Hour, expectedCallCount: 3},
		{wallStep: time.Hour, expectedCallCount: 4},
		{running: maxReferenceAge, suspended: time.Minute, wallStep: -time.Minute, expectedCallCount: 5},
	} {
		now.monotonic += step.running
		now.wall += step.running + step.suspended + step.wallStep
		bootTime += step.running + step.suspended
		actual := clock.getTime(func() clockReading { return now }, readKernel)
		if actual != bootTime || callCount != step.expectedCallCount {
			t.Errorf("step %d: time %v after %d system calls, expected %v after %d",
				index, actual, callCount, bootTime, step.expectedCallCount)
		}
	}
}

func BenchmarkBootClock(b *testing.B) {
	for name, read := range map[string]func() time.Duration{"kernel": readKernelBootClock, "derived": readBootClock} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
