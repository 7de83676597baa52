package transfer

// One operation runs up to MaxWindow transfers at once. Until the first is decided, and while the link or the fleet is slow, it runs
// up to slowTransferWindow, and starts each only when a quorum has answered the one before. On a slow link some servers'
// connections run far ahead of the others, and an earlier start leaves votes without a quorum until the servers take them to be abandoned.
const MaxWindow, slowTransferWindow = 8, 2

// sequence starts the transfers of one operation in order.
type sequence struct {
	waiting     []*transfer
	activeCount int
	isLinkFast  bool
	// latest is the transfer that started last, or nil.
	latest *transfer
}

func startTransfers(transfers []*transfer) { (&sequence{waiting: transfers}).startWaiting() }

// canStart reports whether the window has room for another transfer.
func (s *sequence) canStart() bool {
	if s.isLinkFast {
		return s.activeCount < MaxWindow
	}
	t := s.latest
	return s.activeCount < slowTransferWindow && (t == nil || t.sequence == nil || t.answered.Len() >= t.manager.engine.Size.PaymentQuorum())
}

// startWaiting starts transfers of s, which may be nil, while the window has room.
func (s *sequence) startWaiting() {
	for s != nil && len(s.waiting) > 0 && s.canStart() {
		t := s.waiting[0]
		s.waiting, s.latest, t.sequence = s.waiting[1:], t, s
		s.activeCount++
		t.resume()
	}
}

// adjustWindow follows a decided transfer of s, which may be nil.
func (s *sequence) adjustWindow(isLinkSlow bool) {
	if s != nil {
		s.isLinkFast = !isLinkSlow
	}
}
