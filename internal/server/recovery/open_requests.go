package recovery

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// minRetransmissionTimeout is the least timeout of a request once other peers have answered theirs.
const minRetransmissionTimeout = 500 * time.Millisecond

// openRequests holds the unanswered requests of an attempt that needs every peer. A new attempt would need
// all replies again, and so rarely end on a lossy link. A nil openRequests records nothing.
type openRequests struct {
	// requests is indexed by peer and mode.
	requests [coin.MaxServers][wire.CompareFull + 1]*wire.Compare
	// timeout counts from sentAt. It doubles with each retransmission, up to maxRetryTimeout.
	sentAt, timeout time.Duration
	// hasNewReply means that a first transmission was answered since the last tick.
	hasNewReply, isRetransmitted bool
}

func (o *openRequests) add(peer coin.ServerIndex, request *wire.Compare, now time.Duration) {
	if o != nil {
		o.requests[peer][request.Mode], o.sentAt, o.timeout = request, now, minRetryTimeout
		o.hasNewReply, o.isRetransmitted = false, false
	}
}

func (o *openRequests) remove(peer coin.ServerIndex, mode wire.CompareMode) {
	if o != nil {
		o.requests[peer][mode], o.hasNewReply = nil, !o.isRetransmitted
	}
}

func (o *openRequests) isEmpty() bool { return o == nil || o.requests == openRequests{}.requests }

// retransmit sends every request again, once the timeout has passed. The first one follows the other peers' replies.
func (o *openRequests) retransmit(s *step.Step) {
	if o.hasNewReply {
		o.hasNewReply, o.timeout = false, min(max(4*(s.Now-o.sentAt), minRetransmissionTimeout), maxRetryTimeout)
	}
	if s.Now-o.sentAt <= o.timeout {
		return
	}
	o.sentAt, o.timeout, o.isRetransmitted = s.Now, min(2*o.timeout, maxRetryTimeout), true
	for peer := range coin.ServerIndex(len(o.requests)) {
		for _, request := range o.requests[peer] {
			if request != nil {
				s.SendTo(peer, request, step.SendBulk)
			}
		}
	}
}
