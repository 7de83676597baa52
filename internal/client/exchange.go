package client

import (
	"cmp"
	"math"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// The first retransmission timeout is minTimeout, plus twice the round trip,
	// plus timeoutPerCoin for each coin of the largest request. It then doubles.
	minTimeout        = 200 * time.Millisecond
	timeoutPerCoin    = time.Millisecond
	defaultMaxTimeout = time.Minute
	// relayTimeout is added for relayed requests, which wait on two peer links.
	relayTimeout = time.Second
	// defaultSendCount is how often an exchange transmits a request. The last time is over TCP.
	defaultSendCount = 4
	// relayedSendsPerDoubling is how many transmissions through relays share one timeout.
	relayedSendsPerDoubling = 4
	// roundTripTTL is the age after which a shorter sample replaces the round trip. An idle
	// wallet has one sample per poll, and would otherwise remember an overload for minutes.
	roundTripTTL = 5 * time.Second
)

// exchange sends requests to some servers and retransmits the unanswered ones.
type exchange struct {
	client *Client
	// onReply receives each reply with StatusOK.
	onReply func(k *call, reply *wire.Reply)
	// onEnd runs once, when every call is answered, the last timeout or a grace
	// period has passed, or end is called. It does not run after close.
	onEnd func()
	// endsAtTimeout, if not nil, runs at each timeout, and returns true to end instead of retransmitting.
	endsAtTimeout func() bool
	// maxSendCount is defaultSendCount if zero.
	maxSendCount int
	// maxTimeout ends the doubling of the timeout, but never lowers it. It is defaultMaxTimeout if zero.
	maxTimeout time.Duration
	// sendBefore, if not zero, is the time after which nothing is retransmitted.
	sendBefore time.Duration

	calls        []*call
	missingCount int
	// replied holds the servers that have sent a reply of any status.
	replied      quorum.Set
	startedAt    time.Duration
	timeout      time.Duration
	sendCount    int
	retryTimer   *timer
	graceTimer   *timer
	graceEndsAt  time.Duration
	isPersistent bool
	isClosed     bool
}

// add seals request for server.
func (e *exchange) add(server coin.ServerIndex, request *wire.Request) {
	e.calls = append(e.calls, e.client.newCall(server, request, e.handleReply))
	e.missingCount++
	e.timeout = max(e.timeout, minTimeout+2*e.client.roundTrip+time.Duration(len(request.Coins))*timeoutPerCoin)
}

// start transmits the requests, of which there must be at least one. A relayed
// exchange retransmits later, and through a relay again: a fallback to direct
// packets would add load exactly when a server is overloaded. It does so once, or
// until sendBefore if that is set, since relays drop what the server cannot take.
func (e *exchange) start(via path) {
	e.startedAt = e.client.now()
	if via.useRelay {
		e.timeout, e.maxSendCount = e.timeout+relayTimeout, 2
		if e.isPersistent = e.sendBefore != 0 && !e.calls[0].needsStream(); e.isPersistent {
			e.maxSendCount = math.MaxInt
		}
	}
	e.maxSendCount = cmp.Or(e.maxSendCount, defaultSendCount)
	e.maxTimeout = min(max(cmp.Or(e.maxTimeout, defaultMaxTimeout), e.timeout), defaultMaxTimeout)
	e.transmit(via)
}

func (e *exchange) transmit(via path) {
	c := e.client
	c.transmit(e.calls, via)
	doublingCount := e.sendCount
	if e.sendCount++; e.isPersistent {
		doublingCount /= relayedSendsPerDoubling
	}
	e.retryTimer = c.startTimer(c.computeBackoff(e.timeout, e.maxTimeout, doublingCount), func() {
		if e.sendCount >= e.maxSendCount || e.sendBefore != 0 && c.now() >= e.sendBefore || e.endsAtTimeout != nil && e.endsAtTimeout() {
			e.end()
			return
		}
		if via.useRelay {
			e.transmit(c.chooseOtherRelay(via))
			return
		}
		// A wallet that has never had a reply may be behind a firewall that blocks UDP.
		e.transmit(path{useStream: e.sendCount+1 >= defaultSendCount || c.roundTrip == 0})
	})
}

func (e *exchange) handleReply(k *call, reply *wire.Reply) {
	e.missingCount--
	e.replied = e.replied.With(k.server)
	if reply.Status == wire.StatusOK {
		e.onReply(k, reply)
	}
	if e.missingCount == 0 {
		e.end()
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

// addRoundTrip adds sample to the moving average of reply latency.
func (c *Client) addRoundTrip(sample time.Duration) {
	if c.roundTrip == 0 || sample < c.roundTrip && c.now()-c.roundTripAt > roundTripTTL {
		c.roundTrip = sample
	}
	c.roundTrip, c.roundTripAt = c.roundTrip+(sample-c.roundTrip)/8, c.now()
	c.transfers.noteRoundTrip(sample)
}

// chooseRelay returns the path through a random serving server outside excluded, if relays are enabled.
func (c *Client) chooseRelay(excluded quorum.Set) path {
	candidates := c.background.serving &^ excluded
	if c.config.DisableRelay || candidates == 0 {
		return path{}
	}
	return path{useRelay: true, relay: c.chooseServers(candidates, 1).First(), excluded: excluded}
}

// chooseOtherRelay returns a path like via through another relay, or via if there is none.
func (c *Client) chooseOtherRelay(via path) path {
	if other := c.chooseRelay(via.excluded.With(via.relay)); other.useRelay {
		via.relay = other.relay
	}
	return via
}

// chooseServers returns up to count servers of candidates, starting at a random one.
func (c *Client) chooseServers(candidates quorum.Set, count int) quorum.Set {
	return candidates.Select(count, c.getRandomInt(1<<30))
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
