package delay

import (
	"context"
	"sync"
	"time"
)

// timerResolution is how late a Timer may fire.
const timerResolution = 5 * time.Millisecond

// Timers runs many callbacks on one goroutine, in groups. A runtime timer would
// start a goroutine and wake a thread for each. It is safe for concurrent use.
type Timers struct{ line *Line[*Timer] }

// Timer is a pending call of [Timers.AfterFunc].
type Timer struct {
	mutex    sync.Mutex
	callback func()
}

// NewTimers returns Timers that fire until ctx ends.
func NewTimers(ctx context.Context) *Timers {
	return &Timers{newLine(ctx, timerResolution, func(timers []*Timer) {
		for _, t := range timers {
			if callback := t.takeCallback(); callback != nil {
				callback()
			}
		}
	})}
}

// AfterFunc calls callback, which must not block, after delay and up to timerResolution more.
func (t *Timers) AfterFunc(delay time.Duration, callback func()) *Timer {
	timer := &Timer{callback: callback}
	t.line.Add(delay+timerResolution, timer)
	return timer
}

// TakeMaxLag returns the longest that a callback was overdue since its last call.
func (t *Timers) TakeMaxLag() time.Duration { return t.line.TakeMaxLag() }

// Stop cancels the call, and reports whether it was still pending.
func (t *Timer) Stop() bool { return t.takeCallback() != nil }

func (t *Timer) takeCallback() (callback func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	callback, t.callback = t.callback, nil
	return callback
}
