package group

import (
	"sync"
	"time"
)

const (
	// A payment is delayed beyond delayFactor times the quiet average, plus minPaymentSlack.
	delayFactor     = 1.5
	minPaymentSlack = 2 * time.Millisecond
	// An average spans its period, or its count of payments if those take longer. On a busy host a count alone
	// would span less than one garbage collection or slow sync.
	quietPeriod, quietCount   = 10 * time.Second, 64
	recentPeriod, recentCount = 200 * time.Millisecond, 8
	// maxSampleAge ends the effect of the latest payments.
	maxSampleAge = 500 * time.Millisecond
)

// paymentDelay compares the host's latest payments with those from when it repaired nothing.
// It is safe for concurrent use.
type paymentDelay struct {
	mutex         sync.Mutex
	recent, quiet time.Duration
	// quietSampleCount makes quiet a plain mean at first, so that the first payment does not dominate it.
	quietSampleCount int
	sampledAt        time.Duration
}

// addSample adds a payment that took delay and ended at now.
func (p *paymentDelay) addSample(delay, now time.Duration, isRepairing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// One stalled payment must not stand for many.
	if p.quiet != 0 {
		delay = min(delay, 4*p.quiet)
	}
	interval := float64(max(now-p.sampledAt, 0))
	p.sampledAt = max(p.sampledAt, now)
	p.recent = computeAverage(p.recent, delay, min(interval/float64(recentPeriod), 1.0/recentCount))
	if !isRepairing {
		p.quietSampleCount++
		weight := min(interval/float64(quietPeriod), 1.0/quietCount)
		p.quiet = computeAverage(p.quiet, delay, max(weight, 1/float64(p.quietSampleCount)))
	}
}

// computeAverage adds sample with weight to average, which is 0 before the first.
func computeAverage(average, sample time.Duration, weight float64) time.Duration {
	if average == 0 {
		return sample
	}
	return average + time.Duration(weight*float64(sample-average))
}

func (p *paymentDelay) isDelayed(now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	limit := time.Duration(delayFactor*float64(p.quiet)) + minPaymentSlack
	return p.quiet != 0 && now-p.sampledAt < maxSampleAge && p.recent > limit
}

// ObservePayment implements repair.Group.
func (g *Group) ObservePayment(delay time.Duration) {
	g.payments.addSample(delay, g.engine.Now(), g.progressing.Load() != 0)
}

func (g *Group) isPaymentDelayed() bool { return g.payments.isDelayed(g.engine.Now()) }
