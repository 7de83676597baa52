package client

import (
	"cmp"
	"slices"
	"time"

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
	// relayTimeout is added for a relayed request without a grant, which states the relay's delay.
	relayTimeout = time.Second
	// defaultSendCount is how often an exchange transmits a request.
	defaultSendCount = 4
	// minReorderWindow is the least that a reply may lag behind the others before it counts as lost.
	minReorderWindow = 60 * time.Millisecond
)

// exchange sends requests to some servers and retransmits the unanswered ones.
type exchange struct {
	client *Client
	// onReply receives each reply with StatusOK.
	onReply func(k *call, reply *wire.Reply)
	// onEnd runs once, when every call is answered, the last timeout or a grace
	// period has passed, or end is called. It does not run after close.
	onEnd func()
	// onRetry, if not nil, runs before each retransmission, and may add calls.
	onRetry func()
	// endsAtTimeout, if not nil, runs at each timeout, and returns true to end instead of retransmitting.
	endsAtTimeout func() bool
	// maxSendCount is defaultSendCount if zero.
	maxSendCount int
	// maxTimeout ends the doubling of the timeout, but never lowers it. It is defaultMaxTimeout if zero.
	maxTimeout time.Duration
	// sendBefore, if not zero, is the time after which nothing is retransmitted.
	sendBefore time.Duration
	// fastRetransmitCount, if not zero, is the number of replies to the first transmission that show that the
	// path is not queued. The missing ones then count as lost after a reorder window, as in RFC 9002, section 6.1.
	fastRetransmitCount int

	calls        []*call
	missingCount int
	// replied holds the servers that have sent a reply of any status.
	replied     quorum.Set
	via         path
	startedAt   time.Duration
	timeout     time.Duration
	sendCount   int
	retryTimer  *timer
	retryAt     time.Duration
	graceTimer  *timer
	graceEndsAt time.Duration
	isClosed    bool
	// onCallReply is handleReply, bound once.
	onCallReply func(*call, *wire.Reply)
}

// add seals request for server.
func (e *exchange) add(server coin.ServerIndex, request *wire.Request) {
	e.addKeyed(server, request, new(e.client.chooseKey(server)))
}

func (e *exchange) addKeyed(server coin.ServerIndex, request *wire.Request, key *callKey) {
	if e.onCallReply == nil {
		e.onCallReply = e.handleReply
	}
	e.calls = append(e.calls, e.client.newCall(server, request, key, e.onCallReply))
	if e.missingCount++; e.sendCount == 0 {
		e.timeout = max(e.timeout, e.client.roundTrip.getTimeout()+serverTimeout+time.Duration(len(request.Coins))*timeoutPerCoin)
	}
}

// start transmits the requests, of which there must be at least one. A relayed exchange is retransmitted
// through a relay again: a fallback to direct packets would add load exactly when a server is overloaded.
func (e *exchange) start(via path) {
	e.startedAt, e.via = e.client.now(), via
	if via.useRelay && via.header.FixCount == 0 {
		e.timeout, e.maxSendCount = e.timeout+relayTimeout, 2
	}
	e.maxSendCount = cmp.Or(e.maxSendCount, defaultSendCount)
	e.maxTimeout = min(max(cmp.Or(e.maxTimeout, defaultMaxTimeout), e.timeout), defaultMaxTimeout)
	e.transmit()
}

func (e *exchange) transmit() {
	c, via := e.client, e.via
	c.transmit(e.calls, via)
	// A grant has paid for the job, and a second copy spares it most further timeouts, as in RFC 9002, section 6.2.4.
	if e.sendCount > 0 && via.header.Grant != 0 && !via.useStream {
		c.transmit(e.calls, via)
	}
	e.scheduleRetry(c.computeBackoff(e.timeout, e.maxTimeout, max(e.sendCount-e.countProbes(), 0)))
	e.sendCount++
}

// countProbes returns how many retransmissions precede the first doubling of the timeout.
func (e *exchange) countProbes() int {
	if e.via.header.Grant != 0 {
		return 1
	}
	return 0
}

func (e *exchange) scheduleRetry(delay time.Duration) {
	e.retryTimer.stop()
	e.retryTimer, e.retryAt = e.client.startTimer(delay, e.retry), e.client.now()+delay
}

// retryWithin moves a pending timeout forward, so that it comes within delay.
func (e *exchange) retryWithin(delay time.Duration) {
	if e.retryTimer.isPending() && e.client.now()+delay < e.retryAt {
		e.scheduleRetry(delay)
	}
}

// retry handles a timeout. One that a slow transfer explains does not count.
func (e *exchange) retry() {
	c := e.client
	if slow := c.getSlowStreams(); slow != 0 && slices.ContainsFunc(e.calls, func(k *call) bool { return !k.isAnswered && k.getLatest().isOnStream(slow) }) {
		e.scheduleRetry(e.timeout)
		return
	}
	if e.sendCount >= e.maxSendCount || e.sendBefore != 0 && c.now() >= e.sendBefore || e.endsAtTimeout != nil && e.endsAtTimeout() {
		e.end()
		return
	}
	if e.onRetry != nil {
		e.onRetry()
	}
	// A grant is tied to its relay.
	if e.via.useRelay && e.via.header.FixCount == 0 {
		e.via = cmp.Or(c.chooseRelay(quorum.Set(0).With(e.via.relay)), e.via)
	}
	e.transmit()
}

func (e *exchange) handleReply(k *call, reply *wire.Reply) {
	e.missingCount--
	e.replied = e.replied.With(k.server)
	if reply != nil && reply.Status == wire.StatusOK {
		e.onReply(k, reply)
	}
	if e.missingCount == 0 {
		e.end()
	}
	// A stream loses nothing, but the replies to a grant's bundle arrive together, so a missing one shows a late issuer.
	if len(e.calls)-e.missingCount == e.fastRetransmitCount && e.sendCount == 1 && (!k.getLatest().via.useStream || e.via.header.Grant != 0) {
		e.retryWithin(max(e.getElapsed()*3/4, minReorderWindow))
	}
}

// cancelFastRetransmit restores the full timeout of the first transmission.
func (e *exchange) cancelFastRetransmit() {
	if e.fastRetransmitCount = 0; e.sendCount == 1 && e.retryTimer.isPending() && e.retryAt < e.startedAt+e.timeout {
		e.scheduleRetry(e.startedAt + e.timeout - e.client.now())
	}
}

// getElapsed returns the time since start.
func (e *exchange) getElapsed() time.Duration { return e.client.now() - e.startedAt }

// endWithin makes the exchange end after grace, unless it ends sooner.
func (e *exchange) endWithin(grace time.Duration) {
	endsAt := e.client.now() + grace
	if !e.isClosed && e.onEnd != nil && (!e.graceTimer.isPending() || endsAt < e.graceEndsAt) {
		e.graceTimer.stop()
		e.graceTimer, e.graceEndsAt = e.client.startTimer(grace, e.end), endsAt
	}
}

// end stops retransmitting and runs onEnd. Late replies reach onReply until close.
func (e *exchange) end() {
	e.retryTimer.stop()
	e.graceTimer.stop()
	if onEnd := e.onEnd; onEnd != nil && !e.isClosed {
		e.onEnd = nil
		onEnd()
	}
}

// abandon stops retransmitting without running onEnd. Late replies reach onReply until close.
func (e *exchange) abandon() {
	e.onEnd = nil
	e.end()
}

// close ignores all further replies. e may be nil.
func (e *exchange) close() {
	if e == nil || e.isClosed {
		return
	}
	e.isClosed = true
	e.end()
	for _, k := range e.calls {
		e.client.closeCall(k)
	}
}

// findLargestEpoch returns the largest subset of servers that share an element of epochs.
func findLargestEpoch(servers quorum.Set, epochs *[coin.MaxServers]quorum.Epoch) quorum.Set {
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
