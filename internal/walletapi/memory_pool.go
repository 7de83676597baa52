package walletapi

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// memoryPool bounds the memory of small requests and of running backups. A holder gets no more of it than it
// leaves free, so one that is slow or has many requests delays only itself. It is safe for concurrent use.
type memoryPool struct {
	mutex     sync.Mutex
	usedBytes int64
	holders   map[tenantKey]*poolHolder
	// released is closed and replaced at each release.
	released chan struct{}
}

type poolHolder struct {
	usedBytes int64
	// requestCount counts the requests that hold memory or wait for it.
	requestCount int
	// queue orders the waiting requests, of which only the first watches the pool.
	queue *semaphore.Weighted
}

func newMemoryPool() *memoryPool {
	return &memoryPool{holders: map[tenantKey]*poolHolder{}, released: make(chan struct{})}
}

// acquireBytes waits until key may hold byteCount more bytes of capacity, or returns the error of ctx. A request
// counts as at most a quarter of capacity. Without an error, the caller must call release once.
func (p *memoryPool) acquireBytes(ctx context.Context, key tenantKey, byteCount, capacity int64) (release func(), err error) {
	byteCount = min(byteCount, capacity/4)
	holder := p.addRequest(key)
	defer func() {
		if err != nil {
			p.removeRequest(key, 0)
		}
	}()
	if err := holder.queue.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer holder.queue.Release(1)
	for {
		released, isAcquired := p.tryAcquireBytes(holder, byteCount, capacity)
		if isAcquired {
			return func() { p.removeRequest(key, byteCount) }, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (p *memoryPool) tryAcquireBytes(holder *poolHolder, byteCount, capacity int64) (released <-chan struct{}, isAcquired bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if holder.usedBytes+byteCount > capacity-p.usedBytes-byteCount {
		return p.released, false
	}
	holder.usedBytes += byteCount
	p.usedBytes += byteCount
	return nil, true
}

func (p *memoryPool) addRequest(key tenantKey) *poolHolder {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.holders[key] == nil {
		p.holders[key] = &poolHolder{queue: semaphore.NewWeighted(1)}
	}
	p.holders[key].requestCount++
	return p.holders[key]
}

func (p *memoryPool) removeRequest(key tenantKey, heldBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	holder := p.holders[key]
	holder.usedBytes -= heldBytes
	p.usedBytes -= heldBytes
	if holder.requestCount--; holder.requestCount == 0 {
		delete(p.holders, key)
	}
	close(p.released)
	p.released = make(chan struct{})
}

func (p *memoryPool) getUsedBytes() int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.usedBytes
}
