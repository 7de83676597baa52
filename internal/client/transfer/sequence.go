package transfer

import (
	"cmp"
	"time"

	"example.com/lodestone/internal/flow"
)

// One operation runs up to MaxWindow transfers at once. Until the first is decided, and while the link is slow or the
// servers have a queue, it runs up to slowTransferWindow, and starts each only when a quorum has answered the one
// before. On a slow link some servers' connections run far ahead of the others, and an earlier start leaves votes
// without a quorum until the servers take them to be abandoned.
const MaxWindow, slowTransferWindow = 8, 2

// sequence starts the transfers of one operation in order.
type sequence struct {
	waiting     []*transfer
	activeCount int
	// isPrompt means that the latest decided transfer met no timeout. Otherwise window applies.
	isPrompt bool
	// window grows while the transfers take about minLatency, so distant servers do not count as a queue.
	window     flow.Window
	minLatency time.Duration
	// latest is the transfer that started last, or nil.
	latest *transfer
}

func startTransfers(transfers []*transfer) {
	(&sequence{waiting: transfers, window: flow.NewWindow(1, 1, MaxWindow)}).startWaiting()
}

// canStart reports whether the window has room for another transfer.
func (s *sequence) canStart() bool {
	if s.isPrompt {
		return s.activeCount < MaxWindow
	}
	t := s.latest
	hasQuorum := t == nil || t.sequence == nil || t.answered.Len() >= t.manager.engine.Size.PaymentQuorum()
	return s.activeCount < s.window.GetSize() || s.activeCount < slowTransferWindow && hasQuorum
}

// startWaiting starts transfers of s, which may be nil, while the window has room.
func (s *sequence) startWaiting() {
	for s != nil && len(s.waiting) > 0 && s.canStart() {
		t := s.waiting[0]
		s.waiting, s.latest, t.sequence = s.waiting[1:], t, s
		s.activeCount++
		s.window.Acquire(1)
		t.resume()
	}
}

// adjustWindow follows the decision of t. s may be nil.
func (s *sequence) adjustWindow(t *transfer) {
	if s == nil {
		return
	}
	latency, isLinkSlow := t.decidedAt-t.startedAt, t.manager.engine.GetSlowStreams() != 0
	s.minLatency = min(cmp.Or(s.minLatency, latency), latency)
	s.isPrompt = !isLinkSlow && !t.hasSlowServers
	s.window.Release(1, isLinkSlow || latency > s.minLatency*3/2, t.startedAt, t.decidedAt)
}
