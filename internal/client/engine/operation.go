package engine

import (
	"slices"
	"time"
)

const (
	// An operation outlasts the last sign of a slow transfer by timeoutExtension, in which a stalled connection recovers or is
	// replaced. It lasts at most maxTimeoutFactor times its timeout. For a payment, that is enough at about 100 kbit/s.
	timeoutExtension = 10 * time.Second
	maxTimeoutFactor = 25
	// slowStreamPollInterval is shorter than the time for which Config.GetSlowStreams shows a transfer that has stalled.
	slowStreamPollInterval = 2 * time.Second
)

// Cancel ends an operation early, as its timeout would.
type Cancel func()

// Operation is one call of a public method that has not reported yet.
type Operation struct {
	engine *Engine
	timer  *Timer
	// timeout is 0 if there is none.
	timeout time.Duration
	// isFixed means that slow transfers do not extend timeout.
	isFixed bool
	// IsEnded means that the operation has reported.
	IsEnded bool
	// report queues the caller's done function. err is nil on completion, timeout and Cancel.
	report func(err error)
}

// StartOperation registers an operation, with no timeout if timeout is 0. On a
// closed Engine the operation has already ended.
func (e *Engine) StartOperation(timeout time.Duration, report func(err error)) *Operation {
	o := &Operation{engine: e, timeout: timeout, report: report}
	e.operations = append(e.operations, o)
	if e.closeError != nil {
		o.End(e.closeError)
	}
	o.RestartTimeout()
	return o
}

// RestartTimeout gives o its whole timeout from now on, unless it has ended.
func (o *Operation) RestartTimeout() {
	if o.timeout > 0 && !o.IsEnded {
		o.timer.Stop()
		o.scheduleTimeout(o.engine.Now()+o.timeout, o.engine.Now()+maxTimeoutFactor*o.timeout)
	}
}

// ForbidExtension makes o end at its timeout, also on a slow link.
func (o *Operation) ForbidExtension() { o.isFixed = true }

// scheduleTimeout ends o at deadline. Slow transfers postpone that until limit.
func (o *Operation) scheduleTimeout(deadline, limit time.Duration) {
	e := o.engine
	delay := deadline - e.Now()
	if e.Config.GetSlowStreams != nil {
		delay = min(delay, slowStreamPollInterval)
	}
	o.timer = e.StartTimer(delay, func() {
		if !o.isFixed && e.GetSlowStreams() != 0 {
			deadline = min(max(deadline, e.Now()+timeoutExtension), limit)
		}
		if e.Now() < deadline {
			o.scheduleTimeout(deadline, limit)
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
