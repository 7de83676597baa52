package transfer

// One operation runs up to MaxWindow transfers at once, but only slowTransferWindow until the first
// is decided and while the link is slow. On a slow link some servers' connections run far ahead of the
// others, and a larger window leaves votes without a quorum until the servers take them to be abandoned.
// With a window of 1, one stalled connection leaves the link idle, so that the operation's timeout is not extended.
const MaxWindow, slowTransferWindow = 8, 2

// sequence starts the transfers of one operation in order.
type sequence struct {
	waiting             []*transfer
	activeCount, window int
}

func startTransfers(transfers []*transfer) {
	(&sequence{waiting: transfers, window: slowTransferWindow}).startWaiting()
}

func (s *sequence) startWaiting() {
	for s.activeCount < s.window && len(s.waiting) > 0 {
		t := s.waiting[0]
		s.waiting, t.sequence = s.waiting[1:], s
		s.activeCount++
		t.resume()
	}
}

// adjustWindow follows a decided transfer of s, which may be nil.
func (s *sequence) adjustWindow(isLinkSlow bool) {
	if s == nil {
		return
	}
	if s.window = MaxWindow; isLinkSlow {
		s.window = slowTransferWindow
	}
	s.startWaiting()
}
