package transfer

import "time"

// Each transmission to slow servers waits slowWaitFactor times as long as the previous one, up to maxSlowReplyWait.
const (
	slowWaitFactor   = 4
	maxSlowReplyWait = time.Minute
)

// awaitSlowServers runs at each timeout of a pass by TCP. It reports whether to keep waiting, because 13 silent servers
// have read their requests, so that the others are no quorum. A retransmission would only lengthen their queues, and
// a later pass would close the calls before their replies come. An outage ends the connections, and with them the wait.
func (t *transfer) awaitSlowServers() bool {
	p, e := t.pass, t.manager.engine
	slowServers := p.FindUnansweredStreams(e.Config.Fleet.GetLiveStreams())
	if t.undecidedCount == 0 || p.hasQuorum() || slowServers.Len() < e.Size.Quorum() || t.isAbandoned() {
		t.slowReplyWait = 0
		return false
	}
	if age := p.GetSendAge(); age >= t.slowReplyWait {
		t.slowReplyWait = min(slowWaitFactor*age, maxSlowReplyWait)
		return false
	}
	t.hasSlowServers = true
	return true
}
