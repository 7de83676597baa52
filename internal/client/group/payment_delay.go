package group

import (
	"sync"
	"time"

	"example.com/lodestone/internal/flow"
)

const (
	// A payment is delayed beyond delayFactor times the quiet average, plus minPaymentSlack.
	delayFactor     = 1.5
	minPaymentSlack = 2 * time.Millisecond
	// quietWeight is the weight of one payment in the quiet average.
	quietWeight = 1.0 / 64
	// maxSampleAge ends the effect of the latest payments.
	maxSampleAge = 500 * time.Millisecond
)

// paymentDelay compares the host's latest payments with those from when it repaired nothing.
type paymentDelay struct {
	mutex     sync.Mutex
	recent    flow.Estimator
	quiet     time.Duration
	sampledAt time.Duration
}

// ObservePayment implements repair.Group.
func (g *Group) ObservePayment(delay time.Duration) {
	p := &g.payments
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// One stalled payment must not stand for many.
	if p.quiet != 0 {
		delay = min(delay, 4*p.quiet)
	}
	p.recent.AddSample(delay)
	p.sampledAt = g.engine.Now()
	switch {
	case g.progressing.Load() != 0:
	case p.quiet == 0:
		p.quiet = delay
	default:
		p.quiet += time.Duration(quietWeight * float64(delay-p.quiet))
	}
}

func (g *Group) hasRecentPayment() bool {
	p := &g.payments
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isRecent(g.engine.Now())
}

func (p *paymentDelay) isRecent(now time.Duration) bool {
	return p.quiet != 0 && now-p.sampledAt < maxSampleAge
}

func (g *Group) isPaymentDelayed() bool {
	p := &g.payments
	p.mutex.Lock()
	defer p.mutex.Unlock()
	limit := time.Duration(delayFactor*float64(p.quiet)) + minPaymentSlack
	return p.isRecent(g.engine.Now()) && p.recent.GetSmoothed() > limit
}
