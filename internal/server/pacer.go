package server

import "time"

const (
	// minPacedRequests is the number of OpAdmit and OpFix requests in an interval from which queueing is put down to repairs.
	minPacedRequests = 100

	// Notices a second that each peer may give about this server's recovery. The
	// maximum tells 2 million wallets in about 20 s; a higher one slows payments (journal/storm-target.md).
	minNoticeRate     = 100
	initialNoticeRate = 2400
	maxNoticeRate     = 3900
	noticeRateStep    = 150
	decreaseFactor    = 0.9
)

// pacer sets the rate at which peers send wallets to this server. It lowers the
// rate while most peer links queue or slots run out, and raises it otherwise.
type pacer struct {
	noticeRate float64

	// Measurements of the interval that ends at intervalEndsAt.
	intervalEndsAt           time.Duration
	requestCount             int
	sampleCount, queuedCount int
	hasRefused               bool
}

func (p *pacer) addSample(isQueued bool) {
	p.sampleCount++
	if isQueued {
		p.queuedCount++
	}
}

// tick adjusts the rate once per interval.
func (p *pacer) tick(now, interval time.Duration) {
	if now < p.intervalEndsAt {
		return
	}
	rate := min(p.noticeRate+noticeRateStep, maxNoticeRate)
	if p.hasRefused || p.requestCount >= minPacedRequests && 2*p.queuedCount >= p.sampleCount {
		rate = max(p.noticeRate*decreaseFactor, minNoticeRate)
	}
	*p = pacer{noticeRate: rate, intervalEndsAt: now + interval}
}
