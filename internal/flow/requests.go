package flow

import (
	"container/heap"
	"time"
)

// Request is an entry of Requests.
type Request[K comparable, V any] struct {
	Key   K
	Value V
	// SentAt is the time of the first transmission. Only the reply to a request
	// with a SendCount of 1 is a sample of the round trip.
	SentAt    time.Duration
	SendCount int

	dueAt time.Duration
	// index is that in the heap, or -1 after PopDue.
	index int
}

// Requests is a table of unanswered requests, each with a timeout of its own. A request stays open
// until Close, however often it times out. The order of timeouts is deterministic. The zero value is empty.
type Requests[K comparable, V any] struct {
	open      map[K]*Request[K, V]
	deadlines deadlineHeap[K, V]
}

// Len returns the number of open requests.
func (t *Requests[K, V]) Len() int { return len(t.open) }

// Get returns the open request with key, or nil.
func (t *Requests[K, V]) Get(key K) *Request[K, V] { return t.open[key] }

// Open adds a request that was sent at now and is due after timeout. It replaces an open one with key.
func (t *Requests[K, V]) Open(key K, value V, now, timeout time.Duration) {
	if t.open == nil {
		t.open = map[K]*Request[K, V]{}
	}
	t.Close(key)
	request := &Request[K, V]{Key: key, Value: value, SentAt: now, index: -1}
	t.open[key] = request
	t.Resend(request, now, timeout)
}

// Resend counts a transmission of the open request at now, and makes it due after timeout.
func (t *Requests[K, V]) Resend(request *Request[K, V], now, timeout time.Duration) {
	request.SendCount++
	request.dueAt = now + timeout
	if request.index < 0 {
		heap.Push(&t.deadlines, request)
	} else {
		heap.Fix(&t.deadlines, request.index)
	}
}

// PopDue returns the request that timed out first, or nil if none has by now.
// It stays open, and is not due again before Resend.
func (t *Requests[K, V]) PopDue(now time.Duration) *Request[K, V] {
	if len(t.deadlines) == 0 || t.deadlines[0].dueAt > now {
		return nil
	}
	request := t.deadlines[0]
	heap.Pop(&t.deadlines)
	return request
}

// Close removes the request with key and returns it, or nil if none is open.
func (t *Requests[K, V]) Close(key K) *Request[K, V] {
	request := t.open[key]
	delete(t.open, key)
	if request != nil && request.index >= 0 {
		heap.Remove(&t.deadlines, request.index)
	}
	return request
}

// deadlineHeap implements heap.Interface, with the earliest dueAt first.
type deadlineHeap[K comparable, V any] []*Request[K, V]

func (h *deadlineHeap[K, V]) Len() int { return len(*h) }

func (h *deadlineHeap[K, V]) Less(i, j int) bool { return (*h)[i].dueAt < (*h)[j].dueAt }

func (h *deadlineHeap[K, V]) Swap(i, j int) {
	requests := *h
	requests[i], requests[j] = requests[j], requests[i]
	requests[i].index, requests[j].index = i, j
}

func (h *deadlineHeap[K, V]) Push(element any) {
	request, _ := element.(*Request[K, V])
	request.index, *h = len(*h), append(*h, request)
}

func (h *deadlineHeap[K, V]) Pop() any {
	last := len(*h) - 1
	request := (*h)[last]
	request.index, (*h)[last] = -1, nil
	*h = (*h)[:last]
	return request
}
