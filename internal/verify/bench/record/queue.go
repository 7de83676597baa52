package record

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/verify/checker"
)

const (
	// applyInterval is how long events wait to be applied together.
	applyInterval = 10 * time.Millisecond
	// maxQueuedCount is the number of events at which their producers apply them.
	maxQueuedCount = 1 << 16
)

// Queue takes events from under the wallets' locks, and applies them to a Recorder on
// another goroutine, in the order of their times. It is safe for concurrent use.
type Queue struct {
	recorder *Recorder
	wakeup   chan struct{}

	mutex   sync.Mutex
	pending []Event

	// applyMutex is held while a batch is applied. It guards spare, whose elements keep the memory of their lists.
	applyMutex sync.Mutex
	spare      []Event
}

// Add queues the event base, as completed by fill, at the current time. fill must not block.
func (q *Queue) Add(base checker.Event, fill func(*Event)) {
	q.mutex.Lock()
	count := len(q.pending) + 1
	q.pending = slices.Grow(q.pending, 1)[:count]
	e := &q.pending[count-1]
	e.reset(&base, q.recorder.GetTime())
	fill(e)
	q.mutex.Unlock()
	if count >= maxQueuedCount {
		q.Drain()
	} else if count == 1 {
		select {
		case q.wakeup <- struct{}{}:
		default:
		}
	}
}

// Drain returns once the rules and the tracker have had every event that was added before.
func (q *Queue) Drain() {
	q.applyMutex.Lock()
	defer q.applyMutex.Unlock()
	q.mutex.Lock()
	q.pending, q.spare = q.spare[:0], q.pending
	q.mutex.Unlock()
	for index := range q.spare {
		q.recorder.apply(q.spare[index].complete())
	}
}

// Run applies events until ctx ends.
func (q *Queue) Run(ctx context.Context) {
	for {
		select {
		case <-q.wakeup:
			time.Sleep(applyInterval)
			q.Drain()
		case <-ctx.Done():
			return
		}
	}
}
