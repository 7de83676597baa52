package recovery

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// openRequests holds the unanswered requests of an attempt that needs every peer. A new attempt would need
// all replies again, and so rarely end on a lossy link. A nil openRequests records nothing.
type openRequests struct {
	// requests is indexed by peer and mode.
	requests [coin.MaxServers][wire.CompareFull + 1]*wire.Compare
	sentAt   time.Duration
}

func (o *openRequests) add(peer coin.ServerIndex, request *wire.Compare, now time.Duration) {
	if o != nil {
		o.requests[peer][request.Mode], o.sentAt = request, now
	}
}

func (o *openRequests) remove(peer coin.ServerIndex, mode wire.CompareMode) {
	if o != nil {
		o.requests[peer][mode] = nil
	}
}

func (o *openRequests) isEmpty() bool { return o == nil || *o == openRequests{sentAt: o.sentAt} }

// retransmit sends every request again, if the last was sent more than minRetryTimeout ago. It needs
// no backoff: a link that is full delays its heartbeats too, and a peer without heartbeats suspends the catch-up.
func (o *openRequests) retransmit(s *step.Step) {
	if s.Now-o.sentAt <= minRetryTimeout {
		return
	}
	o.sentAt = s.Now
	for peer := range coin.ServerIndex(len(o.requests)) {
		for _, request := range o.requests[peer] {
			if request != nil {
				s.SendTo(peer, request, step.SendBulk)
			}
		}
	}
}
