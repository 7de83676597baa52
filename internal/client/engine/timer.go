package engine

import (
	"time"
)

// Timer is a Driver timer whose callback runs under the lock, and never after Stop or Close.
type Timer struct {
	// DueAt is the time of the callback.
	DueAt     time.Duration
	handle    DriverTimer
	isStopped bool
}

// StartTimer calls callback after delay.
func (e *Engine) StartTimer(delay time.Duration, callback func()) *Timer {
	t := &Timer{DueAt: e.Now() + delay}
	t.handle = e.Config.Driver.AfterFunc(delay, func() {
		e.Lock()
		defer e.Unlock()
		if !t.isStopped && e.closeError == nil {
			t.isStopped = true
			callback()
		}
	})
	return t
}

// IsPending reports whether t, which may be nil, will still fire.
func (t *Timer) IsPending() bool { return t != nil && !t.isStopped }

// Stop cancels t, which may be nil.
func (t *Timer) Stop() {
	if t.IsPending() {
		t.isStopped = true
		t.handle.Stop()
	}
}

// RunUnlocked calls work soon, outside the lock, and afterwards then, under the lock and unless e has closed.
func (e *Engine) RunUnlocked(work, then func()) {
	e.Config.Driver.AfterFunc(0, func() {
		work()
		e.Lock()
		defer e.Unlock()
		if e.closeError == nil {
			then()
		}
	})
}
