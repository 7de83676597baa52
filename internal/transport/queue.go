package transport

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// largeBufferLifetime is how long a writer keeps buffers above retainedBufferSize after its last large batch.
const largeBufferLifetime = time.Second

// writeQueue holds the framed messages that wait for one stream's writer.
type writeQueue struct {
	// limit bounds the queued bytes. The writer holds at most as many again.
	limit int
	// totalBytes counts the bytes that are queued or being written, over all queues that share it.
	totalBytes *atomic.Int64
	wakeup     chan struct{}

	mutex  sync.Mutex
	buffer []byte
}

func newWriteQueue(limit int, totalBytes *atomic.Int64) *writeQueue {
	return &writeQueue{limit: limit, totalBytes: totalBytes, wakeup: make(chan struct{}, 1)}
}

// push copies message into q without waking the writer. It returns the number
// of queued bytes, or 0 if message does not fit.
func (q *writeQueue) push(message []byte) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.buffer)+prefixSize+len(message) > q.limit {
		return 0
	}
	q.buffer = appendMessage(q.buffer, message)
	q.totalBytes.Add(int64(prefixSize + len(message)))
	return len(q.buffer)
}

// swap returns the queued bytes and continues with the storage of spare.
func (q *writeQueue) swap(spare []byte) []byte {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	queued := q.buffer
	q.buffer = spare[:0]
	return queued
}

func (q *writeQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.buffer) == 0
}

// discard empties q and returns its bytes.
func (q *writeQueue) discard() []byte {
	queued := q.swap(nil)
	q.totalBytes.Add(-int64(len(queued)))
	return queued
}

// writeBatches passes everything in queue to writer in one call each time it is
// woken, and a last time when ctx ends. It returns the first write error.
func (c *counters) writeBatches(ctx context.Context, queue *writeQueue, writer io.Writer) error {
	var batch []byte
	var usedAt monotonicTime
	for isActive := true; ; {
		if len(batch) > retainedBufferSize {
			usedAt = readClock()
		} else if cap(batch) > retainedBufferSize && readClock()-usedAt > largeBufferLifetime {
			batch = nil
		}
		if batch = queue.swap(batch); len(batch) > 0 {
			_, err := writer.Write(batch)
			queue.totalBytes.Add(-int64(len(batch)))
			if err != nil {
				return err
			}
			c.streamWrites.Add(1)
			c.streamBytesSent.Add(uint64(len(batch)))
		}
		if !isActive {
			return nil
		}
		select {
		case <-queue.wakeup:
		case <-ctx.Done():
			isActive = false
		}
	}
}

// runStream writes queue to writer and runs read, until either fails or ctx
// ends. It then closes connection and waits for read to return.
func (c *counters) runStream(ctx context.Context, connection io.Closer, queue *writeQueue, writer io.Writer, read func()) {
	ctx, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	reader.Go(func() {
		read()
		_ = connection.Close()
		cancel()
	})
	_ = c.writeBatches(ctx, queue, writer) // The peer retransmits whatever a broken stream loses.
	_ = connection.Close()
	reader.Wait()
}

// writerFunc adapts a function that writes a whole batch to io.Writer.
type writerFunc func(batch []byte) error

func (write writerFunc) Write(batch []byte) (int, error) { return len(batch), write(batch) }
