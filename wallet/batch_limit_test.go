package wallet

import (
	"testing"
	"time"
)

func TestBatchLimitDrainsABacklogAtEachKindOfReceiver(t *testing.T) {
	const backlog = 10_000
	for name, receiver := range map[string]struct {
		limit                  batchLimit
		latency, eventDuration time.Duration
		maxEventCount          int
		maxRequestCount        int
	}{
		"a latency of 6 s":          {batchLimit{eventCount: 1}, 6 * time.Second, 0, MaxEventBatchSize, 20},
		"a latency of 25 s":         {batchLimit{eventCount: 1}, 25 * time.Second, 0, MaxEventBatchSize, 150},
		"40 ms for each event":      {batchLimit{eventCount: 1}, 0, 40 * time.Millisecond, MaxEventBatchSize, 45},
		"a gateway that has failed": {batchLimit{eventCount: 1, wasRefused: true}, 200 * time.Millisecond, 0, MaxEventBatchSize, 60},
		"a limit of 100 events":     {batchLimit{eventCount: MaxEventBatchSize}, time.Millisecond, 0, 100, 180},
	} {
		requestCount := 0
		for limit, remainingCount := receiver.limit, backlog; remainingCount > 0; requestCount++ {
			eventCount := min(limit.eventCount, remainingCount)
			duration := receiver.latency + time.Duration(eventCount)*receiver.eventDuration
			// A receiver whose latency allows it may be behind a gateway with a timeout of 15 s.
			if timeout := max(15*time.Second, receiver.latency); duration > timeout {
				t.Fatalf("%s: a batch of %d events took %v, expected at most %v", name, eventCount, duration, timeout)
			} else if eventCount > receiver.maxEventCount {
				limit.recordRefusal(eventCount)
				continue
			}
			remainingCount -= eventCount
			limit.recordSuccess(eventCount, duration, remainingCount > 0)
		}
		if requestCount > receiver.maxRequestCount {
			t.Errorf("%s: %d events took %d requests, expected at most %d", name, backlog, requestCount, receiver.maxRequestCount)
		}
	}
}

func TestBatchLimitFollowsALatencyThatRises(t *testing.T) {
	limit := batchLimit{eventCount: MaxEventBatchSize}
	limit.recordSuccess(1, time.Millisecond, false)
	limit.recordSuccess(1, 10*time.Second, false)
	if limit.recordSuccess(8, 10*time.Second, true); limit.eventCount != 16 {
		t.Errorf("the limit after 8 events in a latency of 10 s is %d, expected 16", limit.eventCount)
	}
}
