package wallet

import (
	"cmp"
	"time"
)

// A batch should take its consumer twice as long as its fastest one did, within these bounds.
// The first is below the timeout of common gateways, and the second below that of a webhook.
const minTargetDuration, maxTargetDuration = 10 * time.Second, 20 * time.Second

// batchLimit is the most events in the next batch of [EventLog.Deliver]. Every
// success lets it grow, so neither a fixed latency nor a passing fault keeps it low.
type batchLimit struct {
	eventCount int
	// wasRefused means that a batch was too large since the consumer last had no backlog.
	wasRefused bool
	// minDuration is that of the fastest batch since the last one that left no backlog, or 0 before the first.
	minDuration time.Duration
}

func (l *batchLimit) recordRefusal(eventCount int) { l.eventCount, l.wasRefused = eventCount/2, true }

// recordSuccess follows a batch of eventCount events that took duration.
func (l *batchLimit) recordSuccess(eventCount int, duration time.Duration, hasBacklog bool) {
	l.minDuration = min(cmp.Or(l.minDuration, duration), duration)
	target := min(max(2*l.minDuration, minTargetDuration), maxTargetDuration)
	fittingCount := min(int64(eventCount)*int64(target)/int64(max(duration, 1)), MaxEventBatchSize)
	nextCount := min(max(int(fittingCount), eventCount+1), MaxEventBatchSize)
	if !hasBacklog {
		l.wasRefused, l.minDuration = false, duration
	}
	if l.wasRefused {
		nextCount = min(nextCount, l.eventCount+l.eventCount/8+1)
	}
	l.eventCount = nextCount
}
