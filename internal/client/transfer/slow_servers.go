package transfer

import "time"

// Each transmission to slow servers waits slowWaitFactor times as long as the previous one, up to maxSlowReplyWait.
const (
	slowWaitFactor   = 4
	maxSlowReplyWait = time.Minute
)

// stalledSendCount transmissions keep the calls of a stalled, partly answered transfer open for about a minute, since
// the missing servers may only be slow. A transfer that may need admission asks for it again after the usual number.
// The first passes of a stall are short too, since only a new pass takes a new round's ballots to the servers that answer.
const stalledSendCount = 64

// awaitSlowServers runs at each timeout of a pass by TCP. It reports whether to keep waiting, because the quorum
// needs silent servers that have read their requests. A retransmission would only lengthen their queues, and
// a later pass would close the calls before their replies come. An outage ends the connections, and with them the wait.
func (t *transfer) awaitSlowServers() bool {
	if t.awaitsDistantServers() {
		return true
	}
	p, e := t.pass, t.manager.engine
	slowServers := p.FindUnansweredStreams(e.Config.Fleet.GetLiveStreams())
	// Fewer than 13 may hang for good while the others return. Those must then all be in this pass, and still get their requests.
	isMinority := slowServers.Len() < e.Size.PaymentQuorum()
	isNeeded := !isMinority || (slowServers|p.answered).Len() >= e.Size.PaymentQuorum() && p.answered|p.FindUnanswered() == e.Size.All()
	if t.undecidedCount == 0 || p.hasQuorum() || !isNeeded || t.isAbandoned() {
		t.slowReplyWait = 0
		return false
	}
	if age := p.GetSendAge(); age >= t.slowReplyWait {
		t.slowReplyWait = min(slowWaitFactor*age, maxSlowReplyWait)
		return false
	}
	if t.hasSlowServers = true; isMinority {
		p.RetransmitOutside(slowServers)
	}
	return true
}

// maxDeliveryTime is how long after its outcomes a transfer by TCP waits for servers that serve.
// A new connection needs about six round trips to carry a window of transfers.
const maxDeliveryTime = 3 * time.Second

// awaitsDistantServers reports whether t has its outcomes, and its ballots are probably still on their way to a server.
func (t *transfer) awaitsDistantServers() bool {
	e := t.manager.engine
	return t.pass != nil && t.undecidedCount == 0 && t.usesStream() && e.Now() < t.decidedAt+maxDeliveryTime &&
		(e.Size.All()&^t.answered&^t.pass.unavailable).Len() > int(t.delays.AbsentCount)
}

// A transmission that needs no admission waits for overloaded servers queueingFactor times the mean queueing of the
// recent replies, up to maxQueueingTime. The slowest server's queue is much longer than that mean.
const queueingFactor, maxQueueingTime = 16, 4 * time.Second

// awaitsQueuedServers reports whether the unanswered ballots of t probably wait in the queues of an overloaded fleet.
// No gate would limit their retransmission, and closing their calls would repair coins that the servers are about to
// store. Payments also need admission after an outage, when there is no queue.
func (t *transfer) awaitsQueuedServers() bool {
	c := t.manager.rpc
	queueing := c.GetRoundTrip() - unqueuedRoundTrips*c.GetFarthestRoundTrip()
	return c.Load.NeedsAdmission && t.pass.isAdmitted && (t.usesStream() || t.undecidedCount == 0) &&
		t.pass.GetSendAge() < min(queueingFactor*queueing, maxQueueingTime)
}
