package flow

import "time"

const (
	// A route change shows as stableIntervalCount intervals in a row, each at least
	// baselineInterval long, whose lowest samples agree. A queue's delay does not stay that constant.
	baselineInterval    = 250 * time.Millisecond
	stableIntervalCount = 4
	// They agree if they differ by at most maxRouteSpread, and by the step above the baseline over routeSpreadDivisor.
	maxRouteSpread     = 10 * time.Millisecond
	routeSpreadDivisor = 8
	// minRouteStep is the least step that counts as a route change.
	minRouteStep = 2 * time.Millisecond
	// Any other sample is forgotten after one or two times baselineLifetime.
	baselineLifetime = time.Minute
)

// Baseline estimates a path's round trip without queueing. It falls with the first shorter sample, and rises
// about a second after a route change. The zero Baseline has no sample.
type Baseline struct {
	// current is the lowest sample of the lifetime that ends at expiresAt, and previous that of the one before.
	current, previous, expiresAt time.Duration
	// intervalMinimum is the lowest sample of the interval that ends at intervalEnd.
	intervalMinimum, intervalEnd time.Duration
	// The lowest samples of the last stableCount intervals lie from stableLow to stableHigh.
	stableLow, stableHigh time.Duration
	stableCount           int
}

// Get returns the round trip without queueing, or 0 without a sample.
func (b *Baseline) Get() time.Duration { return min(b.current, b.previous) }

// AddSample adds a round trip that ended at now, and returns its queueing.
func (b *Baseline) AddSample(sample, now time.Duration) (queueing time.Duration) {
	sample = max(sample, 1)
	switch {
	case b.current == 0 || now >= b.expiresAt+baselineLifetime:
		*b = Baseline{current: sample, previous: sample, expiresAt: now + baselineLifetime}
	case now >= b.expiresAt:
		b.current, b.previous, b.expiresAt = sample, b.current, now+baselineLifetime
	default:
		b.current = min(b.current, sample)
	}
	if b.intervalMinimum != 0 && now < b.intervalEnd {
		b.intervalMinimum = min(b.intervalMinimum, sample)
		return sample - b.Get()
	}
	b.endInterval(sample)
	b.intervalMinimum, b.intervalEnd = sample, now+baselineInterval
	return sample - b.Get()
}

// endInterval raises the baseline if the interval before nextSample completes a route change.
func (b *Baseline) endInterval(nextSample time.Duration) {
	low, high := min(b.stableLow, b.intervalMinimum), max(b.stableHigh, b.intervalMinimum)
	step := low - b.Get()
	if step < minRouteStep || high-low > min(step/routeSpreadDivisor, maxRouteSpread) {
		b.stableLow, b.stableHigh, b.stableCount = b.intervalMinimum, b.intervalMinimum, 1
		return
	}
	b.stableLow, b.stableHigh, b.stableCount = low, high, b.stableCount+1
	if b.stableCount >= stableIntervalCount {
		b.current, b.previous = min(low, nextSample), min(low, nextSample)
	}
}
