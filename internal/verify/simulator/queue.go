package simulator

import (
	"container/heap"
	"time"
)

// event is a callback that runs at a simulated time. It implements client.Timer.
type event struct {
	at       time.Duration
	sequence uint64
	callback func()
}

// Stop cancels e and reports whether it had not run yet.
func (e *event) Stop() bool {
	wasPending := e.callback != nil
	e.callback = nil
	return wasPending
}

// eventHeap orders events by time, and events of one time by creation.
type eventHeap []*event

func (h eventHeap) Len() int { return len(h) }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(x any)   { *h = append(*h, x.(*event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// eventQueue is the true clock of a simulation and everything scheduled on it.
type eventQueue struct {
	now          time.Duration
	lastSequence uint64
	events       eventHeap
}

// schedule runs callback after delay.
func (q *eventQueue) schedule(delay time.Duration, callback func()) *event {
	q.lastSequence++
	scheduled := &event{at: q.now + max(delay, 0), sequence: q.lastSequence, callback: callback}
	heap.Push(&q.events, scheduled)
	return scheduled
}

// runNext runs the first event that is due by deadline. If there is none, it
// advances the clock to deadline and returns false.
func (q *eventQueue) runNext(deadline time.Duration) bool {
	for len(q.events) > 0 && q.events[0].at <= deadline {
		next := heap.Pop(&q.events).(*event)
		if callback := next.callback; callback != nil {
			q.now, next.callback = next.at, nil
			callback()
			return true
		}
	}
	q.now = max(q.now, deadline)
	return false
}
