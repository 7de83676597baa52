package flowcontrol

import (
	"slices"
	"time"
)

// A queue stands if it has lasted for standingIntervalCount intervals of standingInterval, the current one included.
const standingInterval, standingIntervalCount = 50 * time.Millisecond, 4

// standingQueue finds the part of a server's queueing that less work would remove. The delay behind a stall of its
// machine is gone soon afterwards, whatever the rate of repairs. The zero standingQueue has seen no queue.
type standingQueue struct {
	// minimums holds the lowest sample of each interval, newest first. That one ends at intervalEnd.
	minimums    [standingIntervalCount]time.Duration
	intervalEnd time.Duration
}

// addSample adds the queueing at now, and returns the lowest of the recent samples.
func (q *standingQueue) addSample(queueing, now time.Duration) time.Duration {
	if now >= q.intervalEnd {
		copy(q.minimums[1:], q.minimums[:])
		q.minimums[0], q.intervalEnd = queueing, now+standingInterval
	}
	q.minimums[0] = min(q.minimums[0], queueing)
	return slices.Min(q.minimums[:])
}
