package walletnet

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestExpiredTimersWaitForTheBacklogAtMostMaxTimerDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timerCount = 1000
		var isBacklogged atomic.Bool
		var runCount atomic.Int32
		queue := TimerQueue{IsBacklogged: isBacklogged.Load}
		addTimers := func() {
			isBacklogged.Store(true)
			for range timerCount {
				queue.Add(func() { runCount.Add(1) })
			}
		}
		requireRunCount := func(delay time.Duration, expected int32) {
			t.Helper()
			if time.Sleep(delay); runCount.Load() != expected {
				t.Fatalf("%d timers ran, expected %d", runCount.Load(), expected)
			}
		}
		addTimers()
		requireRunCount(maxTimerDelay/2, 0)
		isBacklogged.Store(false)
		requireRunCount(5*time.Millisecond, timerCount)
		addTimers()
		requireRunCount(maxTimerDelay+5*time.Millisecond, 2*timerCount)
	})
}
