package transfer

import (
	"time"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// minReplyWait is the least time for which a pass with a quorum of replies waits for the others.
	// It doubles with each such pass, up to maxReplyWait.
	minReplyWait, maxReplyWait = 25 * time.Millisecond, 3200 * time.Millisecond
	// unqueuedRoundTrips is how many minimum round trips a reply may take on a path without a queue. A server may first query its peers twice.
	unqueuedRoundTrips = 5
	// maxLossCount is how many passes in a row may end early without a quorum. Further silence is an outage, not a loss.
	maxLossCount = 2
	// maxRelayedCoins is the most coins whose ballots for several servers fit one datagram.
	maxRelayedCoins = 4
	// minFirstTimeout is the least timeout of the first pass, since an early retransmission doubles the load of a busy fleet.
	minFirstTimeout = 500 * time.Millisecond
	minPassDelay    = 10 * time.Millisecond
	// MaxRetryInterval ends the doubling of timeouts and of the delay between passes, so that payments resume soon after an outage.
	MaxRetryInterval = 800 * time.Millisecond
)

// pass sends each server the ballots that it needs, and retransmits them to the silent ones.
type pass struct {
	rpc.Exchange
	// answered holds the servers that have answered with StatusOK before the transfer's last outcome.
	answered quorum.Set
	// unavailable holds those that have answered with another status.
	unavailable quorum.Set
	// assumesLoss means that the replies came without queueing, so that the missing ones are probably lost.
	assumesLoss bool
	// isQueued means that they came as datagrams, and late.
	isQueued   bool
	isAdmitted bool
	// includesSilent means that this final pass replaces the retransmission of ballots that were not admitted.
	includesSilent bool
	// wipedServers lack all of the wallet's key coins, and so probably the payer's ANs too. It is empty for a transfer
	// by TCP: a server that is merely behind on a slow link has no key coin either, and token paths add two thirds to the bytes.
	wipedServers quorum.Set
	// updatedServers are the transfer's before this pass. Any other server may have verified a mint
	// with an earlier key, and still vote for a copy of that ballot, so its refusal does not count.
	updatedServers quorum.Set
	// roundServers are those whose reports set the ballots' round: the previous pass's, if it had a quorum.
	// Two servers that stop in a round which no peer has seen would otherwise make every ballot void.
	roundServers quorum.Set
	// expectedLatency is that of the slowest server, by the replies before this pass.
	expectedLatency time.Duration
}

// close ignores all further replies to p, which may be nil.
func (p *pass) close() {
	if p != nil {
		p.Close()
	}
}

// hasQuorum reports whether enough servers have answered to decide a transfer.
func (p *pass) hasQuorum() bool { return p.answered.Len() >= p.Caller.Engine.Size.PaymentQuorum() }

func computeThird(size quorum.Size) int { return max(int(size)/3, 1) }

// runPass starts the next pass. The first is the fast path. One that follows enough replies also asks
// the servers to collect each other's attestations, which locks or decides their votes, or ends a blocked round.
func (t *transfer) runPass() {
	m, previous := t.manager, t.pass
	if t.items == nil {
		t.items, t.startedAt = make([]transferItem, len(t.intents)), m.engine.Now()
		m.engine.ForEach(len(t.items), func(index int) { m.initializeItem(&t.items[index], t.intents[index]) })
	}
	t.previousPass.close()
	t.isFinalPass = t.undecidedCount == 0
	resolve := !t.isFinalPass && previous != nil && (previous.hasQuorum() || previous.assumesLoss)
	p := &pass{Exchange: rpc.Exchange{Caller: m.rpc, OnEnd: t.endPass, MaxTimeout: MaxRetryInterval}, expectedLatency: m.rpc.GetTimeout(), isAdmitted: t.isAdmitted()}
	p.includesSilent, p.updatedServers = t.isFinalPass && !previous.isAdmitted, t.updatedServers
	p.roundServers = m.engine.Size.All()
	if previous != nil && previous.hasQuorum() {
		p.roundServers = previous.answered
	}
	if keyed := m.rpc.FindKeyedServers(); keyed != 0 && !t.usesStream() {
		p.wipedServers = m.engine.Size.All() &^ keyed
	}
	p.OnReply = func(k *rpc.Call, reply *wire.Reply) {
		t.handleReply(p, k, reply)
		k.ReleaseRequest() // The ballots of two passes are larger than the items.
	}
	p.OnUnavailable = func(server coin.ServerIndex) {
		p.unavailable = p.unavailable.With(server)
		// The silent servers cannot complete a quorum, so their timeout would only delay the next pass.
		if t.undecidedCount > 0 && int(m.engine.Size)-p.unavailable.Len() == m.engine.Size.PaymentQuorum()-1 {
			p.EndAfter(p.GetSendAge())
		}
	}
	// The second pass adds no load to the servers that were too slow for the first. Behind a queue it
	// asks for no query either, since the coordinator's batch has probably confirmed the votes by now.
	servers := m.engine.Size.All()
	if resolve && t.passCount == 1 && !previous.assumesLoss {
		servers, resolve = t.answered, !previous.isQueued
	}
	for server := range servers.Members() {
		t.addRequests(p, server, resolve)
	}
	// A retransmission reaches only the silent servers of this pass. Without a quorum,
	// the next pass must ask those that were recovering, overloaded or left out.
	p.EndsAtTimeout = func() bool {
		if t.undecidedCount == 0 {
			return !p.isAdmitted
		}
		hasOthersToAsk := servers != m.engine.Size.All() || p.Replied.Len() >= m.engine.Size.PaymentQuorum() || m.rpc.Load.NeedsAdmission && !p.isAdmitted
		return !p.hasQuorum() && hasOthersToAsk || t.isAbandoned()
	}
	p.DefersRetransmission = func() bool { return t.awaitAdmission(p.Retransmit) }
	p.PostponesTimeout = func() bool {
		return t.awaitsQueuedServers() ||
			t.usesStream() && m.engine.Config.Fleet.GetLiveStreams != nil && t.awaitSlowServers()
	}
	switch {
	case t.isFinalPass:
		// Giving up on a server with a slow disk would repair each coin there, which only adds to its load.
		p.MaxSendCount, p.Timeout = 1, p.Timeout+t.delays.SlowSyncDelay.GetDuration()
	case previous == nil && m.rpc.IsOverloaded():
		p.Timeout = max(p.Timeout, MaxRetryInterval)
	case previous == nil:
		p.Timeout = max(p.Timeout, minFirstTimeout)
	case t.isStalled():
		if p.Timeout = max(p.Timeout, MaxRetryInterval); t.isPartlyAnswered() && t.lossCount > maxLossCount {
			p.MaxSendCount = stalledSendCount
		}
	}
	t.previousPass, t.pass = previous, p
	t.passCount++
	if p.CountCalls() == 0 {
		t.finish()
		return
	}
	var via rpc.Path
	if m.rpc.Load.PrefersRelay && len(t.items) <= maxRelayedCoins {
		via = m.rpc.ChooseRelay(0)
	}
	p.Start(via)
	if p.MaxSendCount == stalledSendCount && t.usesStream() {
		// Payments by datagrams may still reach a quorum. The coin window bounds the retransmissions of this long pass.
		m.queue.release(t)
	}
}

// isStalled reports whether the latest pass has ended without a quorum, and not for an assumed loss.
func (t *transfer) isStalled() bool { return !t.pass.hasQuorum() && !t.pass.assumesLoss }

// countAnswer adds the reply to k to the current pass. Once a third of the servers have answered
// without queueing, or a quorum has answered, the pass no longer waits for its timeout.
func (t *transfer) countAnswer(k *rpc.Call, reply *wire.Reply) {
	p, size := t.pass, t.manager.engine.Size
	if p.answered.Has(k.Server) {
		return
	}
	p.answered = p.answered.With(k.Server)
	if count := p.answered.Len(); count != size.PaymentQuorum() && (count != computeThird(size) || t.lossCount >= maxLossCount) {
		return
	}
	elapsed, isOverloaded := p.GetSendAge(), t.manager.rpc.Load.NeedsAdmission
	minRoundTrip := t.manager.rpc.GetMinRoundTrip()
	queueing := elapsed - unqueuedRoundTrips*minRoundTrip
	isOutage := int(size)-int(t.delays.AbsentCount) < size.PaymentQuorum()
	// A reply that lacks votes was delayed by its server's wait for them, and shows no queue.
	isPrompt := queueing < minReplyWait || reply.LacksVotes
	p.assumesLoss = isPrompt && k.IsFirstDatagram() && !isOverloaded && (p.hasQuorum() || !isOutage)
	p.isQueued = queueing >= minReplyWait && !t.usesStream()
	p.expectedLatency = max(p.expectedLatency, t.manager.rpc.GetFarthestRoundTrip())
	wait := flow.Backoff{Min: minReplyWait, Max: maxReplyWait}.ComputeDelay(t.quorumPassCount)
	wait = max(wait, min(elapsed/2, minRoundTrip))
	if isOverloaded {
		wait = max(wait, minFirstTimeout)
	}
	switch {
	case !p.hasQuorum() && p.assumesLoss && reply.LacksVotes:
		p.EndAfter(0)
	case !p.hasQuorum() && p.assumesLoss:
		p.EndAfter(max(wait, 2*minReplyWait, p.expectedLatency-elapsed))
	// After an outage, late replies show servers that are starting or connections that are new, not a queue.
	case p.assumesLoss, p.hasQuorum() && t.lossCount > 0 && (!t.usesStream() || t.manager.engine.GetSlowStreams() == 0):
		p.EndAfter(max(wait, min(p.expectedLatency-elapsed, 2*elapsed)))
	case p.hasQuorum():
		p.EndAfter(max(wait, 2*elapsed))
	}
}

func (t *transfer) endPass() {
	m := t.manager
	t.cancelAdmission()
	m.queue.release(t)
	if t.passCount >= 2 && t.pass.hasQuorum() {
		// Coins that a quorum leaves undecided may wait for one server, and must not stop other payments.
		t.startSuccessor()
	}
	if t.isFinalPass || t.undecidedCount > 0 && t.isAbandoned() {
		t.finish()
		return
	}
	if t.pass.hasQuorum() {
		t.quorumPassCount, t.lossCount = t.quorumPassCount+1, 0
	} else {
		t.lossCount++
	}
	// A saved coin gets one more pass, and does not wait for the outcomes of the others.
	//safeguard:drop saved-coin-does-not-wait-for-transfer
	t.releaseSavedCoins(t.passCount - 1)
	switch {
	case t.undecidedCount == 0:
		t.runPass()
	case t.isStalled():
		// The timeouts of the pass count as backoff. The window bounds the retransmissions of all stalled transfers.
		delay := m.engine.ComputeBackoff(minPassDelay, MaxRetryInterval, t.passCount-1) - t.pass.GetElapsed()
		t.hasAdmission = false
		t.backOff(max(delay, 0))
	case t.passCount == 1 || !t.pass.hasQuorum():
		t.runPassIfAdmitted()
	default:
		if t.repairProvisionalCoins(); !t.yieldCoins() {
			// Each run has minPassCount passes in quick succession, so the delay between runs grows to as many intervals.
			t.backOff(m.engine.ComputeBackoff(MaxRetryInterval/2, minPassCount*MaxRetryInterval, t.dropCount))
			t.dropCount++
			return
		}
		t.backOff(m.engine.ComputeBackoff(minPassDelay, MaxRetryInterval, max(t.quorumPassCount-2, 0)))
	}
}

func (t *transfer) backOff(delay time.Duration) {
	t.backoffTimer = t.manager.engine.StartTimer(delay, t.endBackoff)
}

func (t *transfer) endBackoff() {
	switch {
	case t.items == nil:
		t.resume()
	case t.undecidedCount > 0 && t.isStalled():
		t.manager.queue.resubmit(t)
	default:
		t.runPassIfAdmitted()
	}
}

// skipBackoff ends the delay before the next pass, if there is one.
func (t *transfer) skipBackoff() {
	if t.backoffTimer.IsPending() {
		t.backoffTimer.Stop()
		t.endBackoff()
	}
}
