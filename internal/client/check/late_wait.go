package check

import (
	"math"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
	"example.com/lodestone/internal/wire"
)

const (
	// An operation waits for late servers for 1/lateTimeoutDivisor of its timeout in all, and at most maxLateTimeout.
	// It does not wait in the last such part, which is left for the later batches and for repairs.
	lateTimeoutDivisor = 3
	maxLateTimeout     = 5 * time.Second
	// A wait asks servingPollCount servers who serves, again servingPollInterval after their answers.
	servingPollCount    = 2
	servingPollInterval = 250 * time.Millisecond
)

// LateBudget is how much longer the checks of one operation may wait, beyond
// their grace periods, for silent servers that their peers report as serving.
type LateBudget struct{ remaining, expiresAt time.Duration }

// NewLateBudget returns the budget of an operation that starts at now with timeout, which is 0 if it has none.
func NewLateBudget(now, timeout time.Duration) *LateBudget {
	if timeout == 0 {
		return &LateBudget{maxLateTimeout, math.MaxInt64}
	}
	return &LateBudget{min(timeout/lateTimeoutDivisor, maxLateTimeout), now + timeout - timeout/lateTimeoutDivisor}
}

// getRemaining returns how long a wait that starts at now may take.
func (b *LateBudget) getRemaining(now time.Duration) time.Duration {
	return max(min(b.remaining, b.expiresAt-now), 0)
}

// lateWait ends the exchange of one batch that has a quorum of replies.
type lateWait struct {
	batch *rpc.Exchange
	// asked holds the servers of batch, and set has their replies.
	asked  quorum.Set
	set    *tally.ReportSet
	budget *LateBudget

	// startedAt is the end of the grace period, or 0 before it.
	startedAt time.Duration
	timer     *engine.Timer
	poll      *rpc.Exchange
}

// start ends the batch after grace, or later while the budget lasts and a silent server serves.
func (w *lateWait) start(grace time.Duration) {
	e := w.batch.Caller.Engine
	if w.budget == nil || w.budget.getRemaining(e.Now()+grace) == 0 {
		w.batch.EndAfter(grace)
		return
	}
	// The wait ends the retransmissions. Their backoff is limited, so that it has room for several.
	w.batch.MaxSendCount, w.batch.MaxTimeout = math.MaxInt, 2*w.batch.Timeout
	w.timer = e.StartTimer(grace, func() {
		w.startedAt = e.Now()
		w.batch.EndAfter(w.budget.getRemaining(w.startedAt))
		w.pollServing()
	})
}

// pollServing ends the batch if no silent server serves. Its polls are under the public key, so they subscribe to nothing.
func (w *lateWait) pollServing() {
	c := w.batch.Caller
	var serving quorum.Set
	w.poll = &rpc.Exchange{Caller: c, MaxSendCount: 1, OnReply: func(_ *rpc.Call, reply *wire.Reply) { serving |= reply.Notice.Serving }}
	w.poll.OnEnd = func() {
		if w.poll.Close(); serving != 0 && serving&w.asked&^w.batch.Replied == 0 {
			w.batch.End()
		} else {
			w.timer = c.Engine.StartTimer(servingPollInterval, w.pollServing)
		}
	}
	for server := range c.ChooseServers(w.set.Answered, servingPollCount).Members() {
		w.poll.AddKeyed(server, &wire.Request{Op: wire.OpPoll, Poll: &wire.Poll{}}, &rpc.Key{})
	}
	w.poll.Start(rpc.Path{})
}

// stop follows the end of the batch, and charges the wait to the budget.
func (w *lateWait) stop() {
	w.timer.Stop()
	w.poll.Close()
	if w.startedAt != 0 {
		w.budget.remaining -= w.batch.Caller.Engine.Now() - w.startedAt
	}
}
