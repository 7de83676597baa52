package walletapi

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// memoryPool bounds the memory of small requests and of running backups. A holder gets no more of it than it
// leaves free, and the holders of a hosted wallet's token share a third of what all others leave. So a client that is
// slow or has many requests delays only itself. It is safe for concurrent use.
type memoryPool struct {
	mutex     sync.Mutex
	usedBytes int64
	holders   map[tenantKey]*poolHolder
	// operatorBytes is the sum over the holders whose access is not accessWallet.
	operatorBytes int64
	// usedBytesByTenant has the sum over the routes of each tenant, unless that is 0.
	usedBytesByTenant map[tenantKey]int64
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

func (k tenantKey) omitRoute() tenantKey {
	k.route = ""
	return k
}

func newMemoryPool() *memoryPool {
	return &memoryPool{holders: map[tenantKey]*poolHolder{}, usedBytesByTenant: map[tenantKey]int64{}, released: make(chan struct{})}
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
		released, isAcquired := p.tryAcquireBytes(key, byteCount, capacity)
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

func (p *memoryPool) tryAcquireBytes(key tenantKey, byteCount, capacity int64) (released <-chan struct{}, isAcquired bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	minFreeBytes := p.holders[key].usedBytes
	if key.walletID != "" {
		// The wallet leaves twice its bytes to the others, and each route leaves its own bytes of that third to the other routes.
		minFreeBytes = 2*p.usedBytesByTenant[key.omitRoute()] + 3*p.holders[key].usedBytes
	}
	// Steady small requests would take each release before a backup fits, so the operator's first quarter may exceed capacity.
	isGuaranteed := key.access != accessWallet && p.operatorBytes+byteCount <= capacity/4
	if !isGuaranteed && minFreeBytes+byteCount > capacity-p.usedBytes-byteCount {
		return p.released, false
	}
	p.addUsedBytesLocked(key, byteCount)
	return nil, true
}

func (p *memoryPool) addUsedBytesLocked(key tenantKey, byteCount int64) {
	p.usedBytes += byteCount
	p.holders[key].usedBytes += byteCount
	if key.access != accessWallet {
		p.operatorBytes += byteCount
	}
	if p.usedBytesByTenant[key.omitRoute()] += byteCount; p.usedBytesByTenant[key.omitRoute()] == 0 {
		delete(p.usedBytesByTenant, key.omitRoute())
	}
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
	p.addUsedBytesLocked(key, -heldBytes)
	holder := p.holders[key]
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
