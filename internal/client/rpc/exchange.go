package rpc

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// The first retransmission timeout is the round trip's, plus serverTimeout, plus
	// timeoutPerCoin for each coin of the largest request. It then doubles.
	serverTimeout     = 200 * time.Millisecond
	timeoutPerCoin    = time.Millisecond
	defaultMaxTimeout = time.Minute
	// RelayTimeout is added for a relayed request.
	RelayTimeout = time.Second
	// DefaultSendCount is how often an exchange transmits a request.
	DefaultSendCount = 4
	// minReorderWindow is the least that a reply may lag behind the others before it counts as lost.
	minReorderWindow = 60 * time.Millisecond
)

// Exchange sends requests to some servers and retransmits the unanswered ones.
type Exchange struct {
	Caller *Caller
	// OnReply receives each reply with StatusOK.
	OnReply func(k *Call, reply *wire.Reply)
	// OnEnd runs once, when every call is answered, the last timeout or a grace
	// period has passed, or End is called. It does not run after Close.
	OnEnd func()
	// EndsAtTimeout, if not nil, runs at each timeout, and returns true to end instead of retransmitting.
	EndsAtTimeout func() bool
	// MaxSendCount is DefaultSendCount if zero.
	MaxSendCount int
	// MaxTimeout ends the doubling of the timeout, but never lowers it. It is defaultMaxTimeout if zero.
	MaxTimeout time.Duration
	// MaxQueueing, if not zero, limits how much late replies can add to the timeout.
	MaxQueueing time.Duration
	// FastRetransmitCount, if not zero, is the number of replies to the first transmission that show that the
	// path is not queued. The missing ones then count as lost after a reorder window, as in RFC 9002, section 6.1.
	FastRetransmitCount int

	calls        []*Call
	missingCount int
	// Replied holds the servers that have sent a reply of any status.
	Replied   quorum.Set
	via       Path
	StartedAt time.Duration
	// Timeout is the first retransmission timeout. Add raises it, and the caller may change it before Start.
	Timeout     time.Duration
	sendCount   int
	retryTimer  *engine.Timer
	retryAt     time.Duration
	graceTimer  *engine.Timer
	graceEndsAt time.Duration
	isClosed    bool
	// roundTripTimeout is the part of Timeout that came from the estimate of the round trip.
	roundTripTimeout time.Duration
	// onCallReply is handleReply, bound once.
	onCallReply func(*Call, *wire.Reply)
}

// Add seals request for server.
func (e *Exchange) Add(server coin.ServerIndex, request *wire.Request) {
	e.AddKeyed(server, request, new(e.Caller.ChooseKey(server)))
}

// AddKeyed is Add under key.
func (e *Exchange) AddKeyed(server coin.ServerIndex, request *wire.Request, key *Key) {
	if e.onCallReply == nil {
		e.onCallReply = e.handleReply
	}
	e.calls = append(e.calls, e.Caller.NewCall(server, request, key, e.onCallReply))
	if e.missingCount++; e.sendCount == 0 {
		e.Timeout = max(e.Timeout, e.getRoundTripTimeout()+serverTimeout+time.Duration(len(request.Coins))*timeoutPerCoin)
	}
}

func (e *Exchange) getRoundTripTimeout() time.Duration {
	if e.MaxQueueing == 0 {
		return e.Caller.GetTimeout()
	}
	return min(e.Caller.GetTimeout(), 2*e.Caller.GetMinRoundTrip()+e.MaxQueueing)
}

// Start transmits the requests, of which there must be at least one. A relayed exchange is retransmitted
// through a relay again: a fallback to direct packets would add load exactly when a server is overloaded.
func (e *Exchange) Start(via Path) {
	e.StartedAt, e.via, e.roundTripTimeout = e.Caller.Engine.Now(), via, e.getRoundTripTimeout()
	if via.UseRelay {
		e.Timeout, e.MaxSendCount = e.Timeout+RelayTimeout, 2
	}
	e.MaxSendCount = cmp.Or(e.MaxSendCount, DefaultSendCount)
	e.MaxTimeout = min(max(cmp.Or(e.MaxTimeout, defaultMaxTimeout), e.Timeout), defaultMaxTimeout)
	e.transmit()
}

func (e *Exchange) transmit() {
	c, via := e.Caller, e.via
	c.Transmit(e.calls, via)
	e.scheduleRetry(c.Engine.ComputeBackoff(e.Timeout, e.MaxTimeout, e.sendCount))
	e.sendCount++
}

func (e *Exchange) scheduleRetry(delay time.Duration) {
	e.retryTimer.Stop()
	e.retryTimer, e.retryAt = e.Caller.Engine.StartTimer(delay, e.retry), e.Caller.Engine.Now()+delay
}

// RetryWithin moves a pending timeout forward, so that it comes within delay.
func (e *Exchange) RetryWithin(delay time.Duration) {
	if e.retryTimer.IsPending() && e.Caller.Engine.Now()+delay < e.retryAt {
		e.scheduleRetry(delay)
	}
}

// retry handles a timeout. One that a slow transfer explains does not count.
func (e *Exchange) retry() {
	c := e.Caller
	if slow := c.Engine.GetSlowStreams(); slow != 0 && slices.ContainsFunc(e.calls, func(k *Call) bool { return !k.isAnswered && k.getLatest().isOnStream(slow) }) {
		e.scheduleRetry(e.Timeout)
		return
	}
	if e.sendCount >= e.MaxSendCount || e.EndsAtTimeout != nil && e.EndsAtTimeout() {
		e.End()
		return
	}
	if e.via.UseRelay {
		e.via = cmp.Or(c.ChooseRelay(quorum.Set(0).With(e.via.Relay)), e.via)
	}
	e.transmit()
}

func (e *Exchange) handleReply(k *Call, reply *wire.Reply) {
	e.missingCount--
	e.Replied = e.Replied.With(k.Server)
	// The replies of servers that were paused inflate the estimate until the next prompt one.
	if current := e.getRoundTripTimeout(); current < e.roundTripTimeout/4 && e.roundTripTimeout > initialTimeout {
		e.Timeout, e.roundTripTimeout = max(e.Timeout-e.roundTripTimeout, 0)+current, current
		e.RetryWithin(e.Timeout)
	}
	if reply != nil && reply.Status == wire.StatusOK {
		e.OnReply(k, reply)
	}
	if e.missingCount == 0 {
		e.End()
	}
	// A stream loses nothing.
	if len(e.calls)-e.missingCount == e.FastRetransmitCount && e.sendCount == 1 && !k.getLatest().via.UseStream {
		e.RetryWithin(max(e.GetElapsed()*3/4, minReorderWindow))
	}
}

// CountCalls returns the number of added requests.
func (e *Exchange) CountCalls() int { return len(e.calls) }

// LimitRetransmissions cancels the grace period, and allows one more retransmission after the full timeout.
func (e *Exchange) LimitRetransmissions() {
	e.graceTimer.Stop()
	e.CancelFastRetransmit()
	e.MaxSendCount, e.MaxTimeout = min(e.MaxSendCount, e.sendCount+1), e.Timeout
}

// CancelFastRetransmit restores the full timeout of the first transmission.
func (e *Exchange) CancelFastRetransmit() {
	if e.FastRetransmitCount = 0; e.sendCount == 1 && e.retryTimer.IsPending() && e.retryAt < e.StartedAt+e.Timeout {
		e.scheduleRetry(e.StartedAt + e.Timeout - e.Caller.Engine.Now())
	}
}

// GetElapsed returns the time since Start.
func (e *Exchange) GetElapsed() time.Duration { return e.Caller.Engine.Now() - e.StartedAt }

// EndWithin makes the exchange end after grace, unless it ends sooner.
func (e *Exchange) EndWithin(grace time.Duration) {
	endsAt := e.Caller.Engine.Now() + grace
	if !e.isClosed && e.OnEnd != nil && (!e.graceTimer.IsPending() || endsAt < e.graceEndsAt) {
		e.graceTimer.Stop()
		e.graceTimer, e.graceEndsAt = e.Caller.Engine.StartTimer(grace, e.End), endsAt
	}
}

// End stops retransmitting and runs OnEnd. Late replies reach OnReply until Close.
func (e *Exchange) End() {
	e.retryTimer.Stop()
	e.graceTimer.Stop()
	if onEnd := e.OnEnd; onEnd != nil && !e.isClosed {
		e.OnEnd = nil
		onEnd()
	}
}

// Abandon stops retransmitting without running OnEnd. Late replies reach OnReply until Close.
func (e *Exchange) Abandon() {
	e.OnEnd = nil
	e.End()
}

// Close ignores all further replies. e may be nil.
func (e *Exchange) Close() {
	if e == nil || e.isClosed {
		return
	}
	e.isClosed = true
	e.End()
	for _, k := range e.calls {
		e.Caller.CloseCall(k)
	}
}

// FindLargestEpoch returns the largest subset of servers that share an element of epochs.
func FindLargestEpoch(servers quorum.Set, epochs *[coin.MaxServers]quorum.Epoch) quorum.Set {
	var largest quorum.Set
	for servers.Len() > largest.Len() {
		var same quorum.Set
		epoch := epochs[servers.First()]
		for server := range servers.Members() {
			if epochs[server] == epoch {
				same = same.With(server)
			}
		}
		if servers &^= same; same.Len() > largest.Len() {
			largest = same
		}
	}
	return largest
}
