package recovery

import (
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

var retransmissionBackoff = flow.Backoff{Min: minRetryTimeout, Max: maxRetryTimeout}

type requestKey struct {
	peer coin.ServerIndex
	mode wire.CompareMode
}

// openRequests holds the unanswered requests of an attempt that needs every peer. A new attempt would need
// all replies again, and so rarely end on a lossy link. A nil openRequests records nothing.
type openRequests struct {
	table flow.Requests[requestKey, *wire.Compare]
}

func (o *openRequests) add(peer coin.ServerIndex, request *wire.Compare, now time.Duration) {
	if o != nil {
		o.table.Open(requestKey{peer, request.Mode}, request, now, retransmissionBackoff.ComputeDelay(0))
	}
}

func (o *openRequests) remove(peer coin.ServerIndex, mode wire.CompareMode) {
	if o != nil {
		o.table.Close(requestKey{peer, mode})
	}
}

func (o *openRequests) isEmpty() bool { return o == nil || o.table.Len() == 0 }

// retransmit sends each request again whose timeout has passed.
func (o *openRequests) retransmit(s *step.Step) {
	for request := o.table.PopDue(s.Now); request != nil; request = o.table.PopDue(s.Now) {
		s.SendTo(request.Key.peer, request.Value, step.SendBulk)
		o.table.Resend(request, s.Now, retransmissionBackoff.ComputeDelay(request.SendCount))
	}
}
