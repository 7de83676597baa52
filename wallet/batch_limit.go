package wallet

import "time"

// targetBatchDuration is the time that a batch should take its consumer, within the timeout of a webhook.
const targetBatchDuration = 20 * time.Second

// batchLimit is the most events in the next batch of [EventLog.Deliver]. Every
// success lets it grow, so neither a fixed latency nor a passing fault keeps it low.
type batchLimit struct {
	eventCount int
	// wasRefused means that a batch was too large since the consumer last had no backlog.
	wasRefused bool
}

func (l *batchLimit) recordRefusal(eventCount int) { *l = batchLimit{eventCount / 2, true} }

// recordSuccess follows a batch of eventCount events that took duration.
func (l *batchLimit) recordSuccess(eventCount int, duration time.Duration, hasBacklog bool) {
	fittingCount := min(int64(eventCount)*int64(targetBatchDuration)/int64(max(duration, 1)), MaxEventBatchSize)
	nextCount := min(max(int(fittingCount), eventCount+1), MaxEventBatchSize)
	if l.wasRefused = l.wasRefused && hasBacklog; l.wasRefused {
		nextCount = min(nextCount, l.eventCount+l.eventCount/8+1)
	}
	l.eventCount = nextCount
}
