package workqueue

import (
	"sync/atomic"
	"time"
)

// Probe measures how long tasks wait in a Queue, by keeping one empty task in it. The zero Probe is ready.
type Probe struct {
	isQueued    atomic.Bool
	latestDelay atomic.Int64
	queuedAt    time.Duration
}

// MeasureDelay returns the wait of the latest empty task that has run, or of the queued one if that is longer.
// Calls must not overlap, and must pass the same queue and clock.
func (p *Probe) MeasureDelay(queue *Queue, readClock func() time.Duration) time.Duration {
	now := readClock()
	if !p.isQueued.Swap(true) {
		p.queuedAt = now
		queue.Push(func() {
			p.latestDelay.Store(int64(readClock() - now))
			p.isQueued.Store(false)
		})
	}
	return max(time.Duration(p.latestDelay.Load()), now-p.queuedAt)
}
