package recovery

import (
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// minRetransmissionTimeout is the least timeout of a request once other peers have answered theirs.
const minRetransmissionTimeout = 500 * time.Millisecond

type requestKey struct {
	peer coin.ServerIndex
	mode wire.CompareMode
}

// openRequests holds the unanswered requests of an attempt that needs every peer. A new attempt would need
// all replies again, and so rarely end on a lossy link. A nil openRequests records nothing.
type openRequests struct {
	table flow.Requests[requestKey, *wire.Compare]
	// answered is the latest request whose first transmission was answered since the last tick, or nil.
	answered *flow.Request[requestKey, *wire.Compare]
	// replyDelay is 0, or the longest that such a request has taken.
	replyDelay time.Duration
	// openedAt is the time of the latest first transmission.
	openedAt time.Duration
}

func (o *openRequests) add(peer coin.ServerIndex, request *wire.Compare, now time.Duration) {
	if o != nil {
		o.table.Open(requestKey{peer, request.Mode}, request, now, minRetransmissionTimeout)
		o.openedAt = now
	}
}

func (o *openRequests) remove(peer coin.ServerIndex, mode wire.CompareMode) {
	if o == nil {
		return
	}
	request := o.table.Close(requestKey{peer, mode})
	if request != nil && request.SendCount == 1 {
		o.answered = request
	}
}

func (o *openRequests) isEmpty() bool { return o == nil || o.table.Len() == 0 }

// retransmit sends each request again whose timeout has passed. That timeout follows the other peers' replies.
func (o *openRequests) retransmit(s *step.Step) {
	if o.answered != nil {
		o.replyDelay, o.answered = max(o.replyDelay, s.Now-o.answered.SentAt, 1), nil
	}
	backoff := flow.Backoff{Min: minRetryTimeout, Max: maxRetryTimeout}
	if o.replyDelay != 0 {
		backoff.Min = min(max(4*o.replyDelay, minRetransmissionTimeout), maxRetryTimeout)
	}
	if s.Now < o.openedAt+backoff.Min {
		return
	}
	for request := o.table.PopDue(s.Now); request != nil; request = o.table.PopDue(s.Now) {
		s.SendTo(request.Key.peer, request.Value, step.SendBulk)
		o.table.Resend(request, s.Now, backoff.ComputeDelay(request.SendCount))
	}
}
