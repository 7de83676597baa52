// Package delay holds messages back for a given time, with one timer for all of them.
package delay

import (
	"context"
	"math"
	"sync"
	"time"
)

// lineResolution is about how late a Go timer fires. Rounding times down to it offsets that.
const lineResolution = time.Millisecond

// Line delivers items after their delays, give or take a millisecond. Items with
// equal delays stay in order. It is safe for concurrent use.
type Line[T any] struct {
	origin     time.Time
	timer      *time.Timer
	resolution time.Duration

	mutex   sync.Mutex
	buckets map[int64][]T
	// firstTick is the lowest key of buckets, or math.MaxInt64.
	firstTick int64
	maxLag    time.Duration
}

// NewLine returns a Line that calls deliver, from one goroutine, until ctx ends.
func NewLine[T any](ctx context.Context, deliver func(T)) *Line[T] {
	return NewBatchLine(ctx, func(items []T) {
		for _, item := range items {
			deliver(item)
		}
	})
}

// NewBatchLine is [NewLine] with one call of deliver for all items of a millisecond.
func NewBatchLine[T any](ctx context.Context, deliver func([]T)) *Line[T] {
	return newLine(ctx, lineResolution, deliver)
}

func newLine[T any](ctx context.Context, resolution time.Duration, deliver func([]T)) *Line[T] {
	line := &Line[T]{resolution: resolution, origin: time.Now(), timer: time.NewTimer(0), buckets: map[int64][]T{}, firstTick: math.MaxInt64}
	go func() {
		for {
			select {
			case <-line.timer.C:
				if items := line.takeFirstBucket(); len(items) > 0 {
					deliver(items)
				}
			case <-ctx.Done():
				return
			}
		}
	}()
	return line
}

// Add queues item and never blocks.
func (l *Line[T]) Add(delay time.Duration, item T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tick := int64((time.Since(l.origin) + delay) / l.resolution)
	l.buckets[tick] = append(l.buckets[tick], item)
	if tick < l.firstTick {
		l.setFirstTick(tick)
	}
}

func (l *Line[T]) setFirstTick(tick int64) {
	l.firstTick = tick
	l.timer.Reset(time.Duration(tick)*l.resolution - time.Since(l.origin))
}

// getLag returns how long the earliest items are overdue.
func (l *Line[T]) getLag() time.Duration {
	if len(l.buckets) == 0 {
		return 0
	}
	return time.Since(l.origin) - time.Duration(l.firstTick)*l.resolution
}

// TakeMaxLag returns the longest that an item was overdue since its last call.
func (l *Line[T]) TakeMaxLag() time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	lag := max(l.maxLag, l.getLag())
	l.maxLag = 0
	return lag
}

// takeFirstBucket returns the earliest items if they are due.
func (l *Line[T]) takeFirstBucket() (items []T) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	tick := l.firstTick
	if tick <= int64(time.Since(l.origin)/l.resolution) {
		items, l.maxLag = l.buckets[tick], max(l.maxLag, l.getLag())
		delete(l.buckets, tick)
	}
	if l.firstTick = math.MaxInt64; len(l.buckets) > 0 {
		for l.buckets[tick] == nil {
			tick++
		}
		l.setFirstTick(tick)
	}
	return items
}
