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
	// DefaultSendCount is how often an exchange transmits a request.
	DefaultSendCount = 4
	// One in streamSendPeriod transmissions of a large request goes by TCP. The Driver does not notice a path that drops only large datagrams.
	streamSendPeriod = 3
	// A timeout allows for latencyFactor times the queueing of its exchange's latest reply, up to about a second more
	// than that reply took, so a longer queue gets fewer retransmissions.
	latencyFactor = 4
)

// Exchange sends requests to some servers and retransmits the unanswered ones.
type Exchange struct {
	Caller *Caller
	// OnReply receives each reply with StatusOK.
	OnReply func(k *Call, reply *wire.Reply)
	// OnUnavailable, if not nil, runs for each other reply.
	OnUnavailable func(server coin.ServerIndex)
	// OnEnd runs once, when every call is answered, the last timeout or a grace
	// period has passed, or End is called. It does not run after Close.
	OnEnd func()
	// EndsAtTimeout, if not nil, runs at each timeout, and returns true to end instead of retransmitting.
	EndsAtTimeout func() bool
	// PostponesTimeout, if not nil, runs before that, and returns true to wait for another Timeout.
	PostponesTimeout func() bool
	// DefersRetransmission, if not nil, runs after both. If it returns true, the exchange waits for Retransmit.
	DefersRetransmission func() bool
	// MaxSendCount is DefaultSendCount if zero.
	MaxSendCount int
	// MaxTimeout ends the doubling of the timeout, but never lowers it. It is defaultMaxTimeout if zero.
	MaxTimeout time.Duration

	calls        []*Call
	missingCount int
	// Replied holds the servers that have sent a reply of any status.
	Replied           quorum.Set
	via               Path
	startedAt, sentAt time.Duration
	// earliestRetryAt follows from latencyFactor.
	earliestRetryAt time.Duration
	// Timeout is the first retransmission timeout. Add raises it, and the caller may change it before Start.
	Timeout    time.Duration
	sendCount  int
	retryTimer *engine.Timer
	graceTimer *engine.Timer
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
		e.Timeout = max(e.Timeout, e.Caller.GetTimeout()+serverTimeout+time.Duration(len(request.Coins))*timeoutPerCoin)
	}
}

// Start transmits the requests, of which there must be at least one. A relayed exchange is retransmitted
// through a relay again: a fallback to direct packets would add load exactly when a server is overloaded.
func (e *Exchange) Start(via Path) {
	e.startedAt, e.via = e.Caller.Engine.Now(), via
	if via.UseRelay {
		// The request and its reply may each wait on a peer link.
		e.Timeout, e.MaxSendCount = e.Timeout+2*maxQueueing, 2
	}
	e.MaxSendCount = cmp.Or(e.MaxSendCount, DefaultSendCount)
	e.MaxTimeout = min(max(cmp.Or(e.MaxTimeout, defaultMaxTimeout), e.Timeout), defaultMaxTimeout)
	e.transmit()
}

func (e *Exchange) transmit() {
	c, via := e.Caller, e.via
	if e.sendCount%streamSendPeriod == streamSendPeriod-1 && !via.UseRelay {
		for index, k := range e.calls {
			c.Transmit(e.calls[index:index+1], Path{UseStream: via.UseStream || mayExceedMTU(k)})
		}
	} else {
		c.Transmit(e.calls, via)
	}
	e.retryTimer, e.sentAt = c.Engine.StartTimer(c.Engine.ComputeBackoff(e.Timeout, e.MaxTimeout, e.sendCount), e.retry), c.Engine.Now()
	e.sendCount++
}

// retry handles a timeout. One that a slow transfer explains does not count.
func (e *Exchange) retry() {
	c := e.Caller
	if remaining := e.earliestRetryAt - c.Engine.Now(); remaining > 0 {
		e.retryTimer = c.Engine.StartTimer(remaining, e.retry)
		return
	}
	if e.FindUnansweredStreams(c.Engine.GetSlowStreams()) != 0 || e.PostponesTimeout != nil && e.PostponesTimeout() {
		e.retryTimer = c.Engine.StartTimer(e.Timeout, e.retry)
		return
	}
	if e.sendCount >= e.MaxSendCount || e.EndsAtTimeout != nil && e.EndsAtTimeout() {
		e.End()
		return
	}
	if e.DefersRetransmission == nil || !e.DefersRetransmission() {
		e.Retransmit()
	}
}

// Retransmit sends the unanswered requests again, after a timeout for which DefersRetransmission returned true.
func (e *Exchange) Retransmit() {
	if c := e.Caller; e.via.UseRelay {
		e.via = cmp.Or(c.ChooseRelay(quorum.Set(0).With(e.via.Relay)), e.via)
		// The last transmission of a large bundle goes by TCP, unless an overload or servers that do not serve explain the timeout.
		missing := slices.DeleteFunc(slices.Clone(e.calls), func(k *Call) bool { return k.isAnswered || !c.Serving.Has(k.Server) })
		e.via.UseStream = e.via.UseStream || !c.Load.NeedsAdmission && mayExceedMTU(missing...)
	}
	e.transmit()
}

func (e *Exchange) handleReply(k *Call, reply *wire.Reply) {
	e.missingCount--
	roundTrip := min(e.Caller.GetMinRoundTrip(), e.GetSendAge())
	e.earliestRetryAt = e.sentAt + roundTrip + min(latencyFactor*(e.GetSendAge()-roundTrip), 2*maxQueueing+e.GetSendAge())
	e.Replied = e.Replied.With(k.Server)
	if reply != nil && reply.Status == wire.StatusOK {
		e.OnReply(k, reply)
	} else if e.OnUnavailable != nil {
		e.OnUnavailable(k.Server)
	}
	if e.missingCount == 0 {
		e.End()
	}
}

// FindUnansweredStreams returns the servers that owe a reply to a request on the TCP connection to one of streams.
func (e *Exchange) FindUnansweredStreams(streams quorum.Set) (servers quorum.Set) {
	for _, k := range e.calls {
		if !k.isAnswered && k.getLatest().isOnStream(streams) {
			servers = servers.With(k.Server)
		}
	}
	return servers
}

// RetransmitOutside sends the unanswered requests again by TCP, except to excluded. It neither counts as a transmission nor restarts the timeout.
func (e *Exchange) RetransmitOutside(excluded quorum.Set) {
	e.Caller.Transmit(slices.DeleteFunc(slices.Clone(e.calls), func(k *Call) bool { return excluded.Has(k.Server) }), Path{UseStream: true})
}

// FindUnanswered returns the servers that owe a reply.
func (e *Exchange) FindUnanswered() (servers quorum.Set) {
	for _, k := range e.calls {
		if !k.isAnswered {
			servers = servers.With(k.Server)
		}
	}
	return servers
}

// CountCalls returns the number of added requests.
func (e *Exchange) CountCalls() int { return len(e.calls) }

// LimitRetransmissions cancels the grace period, and allows one more retransmission.
func (e *Exchange) LimitRetransmissions() {
	e.graceTimer.Stop()
	e.MaxSendCount, e.MaxTimeout = min(e.MaxSendCount, e.sendCount+1), e.Timeout
}

// GetElapsed returns the time since Start.
func (e *Exchange) GetElapsed() time.Duration { return e.Caller.Engine.Now() - e.startedAt }

// GetSendAge returns the time since the latest transmission.
func (e *Exchange) GetSendAge() time.Duration { return e.Caller.Engine.Now() - e.sentAt }

// EndAfter makes the exchange end after grace at the latest. It replaces an earlier grace period.
func (e *Exchange) EndAfter(grace time.Duration) {
	if e.graceTimer.Stop(); e.OnEnd != nil {
		e.graceTimer = e.Caller.Engine.StartTimer(grace, e.End)
	}
}

// End stops retransmitting and runs OnEnd. Late replies reach OnReply until Close.
func (e *Exchange) End() {
	e.retryTimer.Stop()
	e.graceTimer.Stop()
	if onEnd := e.OnEnd; onEnd != nil {
		e.OnEnd = nil
		onEnd()
	}
}

// Close ignores all further replies. e may be nil.
func (e *Exchange) Close() {
	if e == nil {
		return
	}
	e.OnEnd = nil
	e.End()
	for _, k := range e.calls {
		e.Caller.CloseCall(k)
	}
}
