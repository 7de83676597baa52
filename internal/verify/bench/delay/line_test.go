package delay

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestLineDeliversEachItemAfterItsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type delivery struct {
			item int
			at   time.Duration
		}
		start, deliveries := time.Now(), make(chan delivery)
		line := NewLine(t.Context(), func(item int) { deliveries <- delivery{item, time.Since(start)} })
		for item, delay := range []time.Duration{time.Second, 5 * time.Millisecond, time.Second, 0} {
			line.Add(delay, item)
		}
		actual := []delivery{<-deliveries, <-deliveries, <-deliveries, <-deliveries}
		line.Add(time.Second, 4)
		expected := []delivery{{3, 0}, {1, 5 * time.Millisecond}, {0, time.Second}, {2, time.Second}, {4, 2 * time.Second}}
		if actual = append(actual, <-deliveries); !slices.Equal(actual, expected) {
			t.Errorf("deliveries are %v, expected %v", actual, expected)
		}
	})
}

func TestTimerFiresAfterItsDelayUnlessStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 103 * time.Millisecond
		start, timers, firings := time.Now(), NewTimers(t.Context()), make(chan time.Duration)
		stopped := timers.AfterFunc(delay/2, func() { t.Error("a stopped timer fired") })
		fired := timers.AfterFunc(delay, func() { firings <- time.Since(start) })
		if !stopped.Stop() {
			t.Error("Stop of a pending timer returned false")
		}
		if at := <-firings; at < delay || at > delay+timerResolution || fired.Stop() {
			t.Errorf("the timer fired after %v, expected once after %v", at, delay)
		}
	})
}
