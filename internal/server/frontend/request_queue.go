package frontend

import (
	"slices"
	"sync/atomic"

	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/workqueue"
)

// requestQueue holds the requests that are too slow to open on a goroutine that reads a socket.
type requestQueue struct {
	workers *workqueue.Queue
	// Further requests are dropped while queuedBytes exceeds maxBytes.
	maxBytes    int64
	queuedBytes atomic.Int64
}

// queueRequests copies the frames of requests, and has a worker of queue call serve with them.
func (f *Frontend) queueRequests(b *requestBatch, queue *requestQueue, requests []route.Request, serve func(*requestBatch, []route.Request)) {
	if queue.queuedBytes.Load() > queue.maxBytes {
		b.counters.RateLimitedFrames += uint64(len(requests))
		return
	}
	size := 0
	for index := range requests {
		size += len(requests[index].Frame)
	}
	queue.queuedBytes.Add(int64(size))
	queued := f.newRequestBatch()
	queued.copies, queued.frames = append(queued.copies[:0], requests...), slices.Grow(queued.frames[:0], size)
	for index, frames := 0, queued.frames; index < len(requests); index++ {
		frames = append(frames, requests[index].Frame...)
		queued.copies[index].Frame, frames = frames, frames[len(frames):]
	}
	queue.workers.Push(func() {
		serve(queued, queued.copies)
		f.finishRequestBatch(queued)
		queue.queuedBytes.Add(-int64(size))
	})
}
