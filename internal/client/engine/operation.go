package engine

import (
	"slices"
	"time"
)

const (
	// While a slow transfer advances, an operation's timeout is extended in steps of timeoutExtension, to at most
	// maxTimeoutFactor times its length. For a payment, that is enough at about 100 kbit/s.
	timeoutExtension = 5 * time.Second
	maxTimeoutFactor = 25
)

// Cancel ends an operation early, as its timeout would.
type Cancel func()

// Operation is one call of a public method that has not reported yet.
type Operation struct {
	engine *Engine
	timer  *Timer
	// IsEnded means that the operation has reported.
	IsEnded bool
	// report queues the caller's done function. err is nil on completion, timeout and Cancel.
	report func(err error)
}

// StartOperation registers an operation, with no timeout if timeout is 0. On a
// closed Engine the operation has already ended.
func (e *Engine) StartOperation(timeout time.Duration, report func(err error)) *Operation {
	o := &Operation{engine: e, report: report}
	e.operations = append(e.operations, o)
	if e.closeError != nil {
		o.End(e.closeError)
	} else if timeout > 0 {
		o.scheduleTimeout(timeout, e.Now()+maxTimeoutFactor*timeout)
	}
	return o
}

// scheduleTimeout ends o after delay. Slow transfers postpone that until limit.
func (o *Operation) scheduleTimeout(delay, limit time.Duration) {
	e := o.engine
	o.timer = e.StartTimer(delay, func() {
		if e.GetSlowStreams() != 0 && e.Now() < limit {
			o.scheduleTimeout(min(timeoutExtension, limit-e.Now()), limit)
		} else {
			o.End(nil)
		}
	})
}

// End reports o, unless it has already ended.
func (o *Operation) End(err error) {
	if o.IsEnded {
		return
	}
	o.IsEnded = true
	o.timer.Stop()
	e := o.engine
	index := slices.Index(e.operations, o)
	e.operations = slices.Delete(e.operations, index, index+1)
	o.report(err)
}

// Cancel ends o as its timeout would. The caller does not hold the lock.
func (o *Operation) Cancel() {
	o.engine.Lock()
	defer o.engine.Unlock()
	o.End(nil)
}
