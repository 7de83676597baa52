package walletapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/wallet"
)

// A request reserves its size: the bytes of its text, or an equivalent for its coins.
const (
	// maxBudgetSize bounds the sizes of all running requests. It admits two
	// of the largest, so that one which waits for the servers does not stop the others.
	maxBudgetSize = 2 * wallet.MaxTextSize
	// A request takes at most memoryAmplification times its size, and an idle daemon baseMemory (journal/request-memory.md).
	memoryAmplification = 4
	baseMemory          = 16 << 20
	// maxUnreservedSize lets a payment of up to 100 coins pass the queue of the large requests. It uses the memoryPool instead.
	maxUnreservedSize = 64 << 10
	// maxUnpooledSize is covered by memoryPerRequest.
	maxUnpooledSize = 4 << 10
	// minPoolBytes is the capacity of the memoryPool under the lowest memory limits.
	minPoolBytes = 4 << 20
	// paymentSizePerCoin is the number of characters that each coin adds to a payment.
	paymentSizePerCoin = 544
	// workSizePerCoin is the size of a check, repair, rotation or cancellation.
	workSizePerCoin = 192
	// Such a request has up to maxActiveCoins in flight, each of activeSizePerCoin. Its messages to the servers add workBaseSize.
	activeSizePerCoin, maxActiveCoins, workBaseSize = 640, 16 << 10, 8 << 10
	// sizePerOperation and sizePerListedCoin are the sizes of a page's items. A page of the default length is a small request.
	sizePerOperation, sizePerListedCoin, sizePerListedWallet = 640, 128, 128
	// maxWorkSize keeps the check of a very large wallet from stopping its payments.
	maxWorkSize = maxBudgetSize / 4

	// A weight is a size as a fraction of the budget, which follows the memory limit.
	totalWeight = 1 << 30
	// maxTenantWeight leaves room for the largest request of another tenant.
	maxTenantWeight = totalWeight / 2
	maxQueueTime    = 2 * time.Minute
)

// memoryBudget is a queue of the large requests.
type memoryBudget struct {
	*semaphore.Weighted
	maxQueueTime time.Duration
}

// reservation is what one call holds of each of queues.
type reservation struct {
	size, weight int64
	queues       []*semaphore.Weighted
}

// poolReservation is what one call holds of the memoryPool.
type poolReservation struct {
	size    int64
	release func()
}

// updateMemoryLimit reads the memory limit, which is too slow for every request, and stores it in s.memoryLimit.
func (s *service) updateMemoryLimit() int64 {
	limit := s.options.UpdateMemoryLimit()
	s.memoryLimit.Store(limit)
	return limit
}

func computeBudgetSize(memoryLimit int64) int64 {
	return min(max((memoryLimit-baseMemory)/memoryAmplification, 2*maxUnreservedSize), maxBudgetSize)
}

// getMemoryShare returns the largest reservation that c can get.
func (c *call) getMemoryShare() reservation {
	size := computeBudgetSize(c.updateMemoryLimit())
	if c.host == nil {
		return reservation{size, totalWeight, []*semaphore.Weighted{c.memory.Weighted}}
	}
	return reservation{size / (totalWeight / maxTenantWeight), maxTenantWeight, []*semaphore.Weighted{c.tenant.memory, c.memory.Weighted}}
}

// reserveMemory waits until size bytes, or else c's whole share, are free, and holds them until the
// response is written. It replaces c's earlier reservation, so that two calls never wait for each other.
func (c *call) reserveMemory(size int64) error {
	if size <= c.reserved.size {
		return nil
	} else if size <= maxUnreservedSize {
		return c.reservePooledMemory(size)
	}
	share := c.getMemoryShare()
	if size = min(size, share.size); size <= c.reserved.size {
		return nil
	}
	c.releaseMemory()
	// The memory of the open and the small requests is not available, so fewer large ones run beside them.
	availableMemory := c.memoryLimit.Load() - int64(c.tenants.countRequests())*memoryPerRequest - c.pool.getUsedBytes()
	c.reserved.weight = min(size*totalWeight/computeBudgetSize(availableMemory), share.weight)
	if err := c.acquireQueues(share.queues...); err != nil {
		return err
	}
	c.reserved.size = size
	c.metrics.reservedBytes.Add(float64(size))
	return nil
}

// acquireQueues waits until c has its weight of each of queues.
func (c *call) acquireQueues(queues ...*semaphore.Weighted) error {
	ctx, cancel := context.WithTimeout(c.request.Context(), c.memory.maxQueueTime)
	defer cancel()
	c.metrics.queuedRequests.Inc()
	defer c.metrics.queuedRequests.Dec()
	for _, queue := range queues {
		if queue == c.memory.Weighted {
			c.budgetWaiterCount.Add(1)
			defer c.budgetWaiterCount.Add(-1)
		}
		if err := queue.Acquire(ctx, c.reserved.weight); err != nil {
			return convertQueueError(err, c.memory.maxQueueTime)
		}
		c.reserved.queues = append(c.reserved.queues, queue)
	}
	return nil
}

// releaseBudget returns c's weight to the daemon's budget, which is the last of its queues, but not to its tenant's.
func (c *call) releaseBudget() {
	c.reserved.queues = c.reserved.queues[:len(c.reserved.queues)-1]
	c.memory.Release(c.reserved.weight)
}

// reacquireBudget reverses releaseBudget.
func (c *call) reacquireBudget() error { return c.acquireQueues(c.memory.Weighted) }

// reservePooledMemory is reserveMemory for the memoryPool, which has a quarter of the memory limit. Each
// route of a tenant is a holder of its own, so that checks during an outage do not delay its payments. It waits no longer than timeout_ms.
func (c *call) reservePooledMemory(size int64) error {
	if size <= max(maxUnpooledSize, c.pooled.size) {
		return nil
	}
	// A holder of the pool may wait in the queue of the large requests, so the reverse order would deadlock.
	c.releaseMemory()
	c.releasePooledMemory()
	queueTime := c.memory.maxQueueTime
	if timeout, err := c.getTimeout(); err != nil {
		return err
	} else if timeout > 0 {
		queueTime = min(queueTime, timeout)
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), queueTime)
	defer cancel()
	key := c.tenantKey
	key.route = c.request.Pattern
	release, err := c.pool.acquireBytes(ctx, key, size*memoryAmplification, max((c.memoryLimit.Load()-baseMemory)/4, minPoolBytes))
	if errors.Is(err, context.DeadlineExceeded) && queueTime < c.memory.maxQueueTime {
		return fmt.Errorf("other requests held the memory until the timeout of %v (%w); repeat the request", queueTime, err)
	} else if err != nil {
		return convertQueueError(err, queueTime)
	}
	c.pooled = poolReservation{size, release}
	return nil
}

func convertQueueError(err error, queueTime time.Duration) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: other requests held the memory for %v; repeat the request", wallet.ErrBusy, queueTime)
	}
	return err
}

// checkTextSize returns an error that wraps wallet.ErrTooLarge if a text of size bytes exceeds c's share.
// It wraps errResultUnavailable instead if c may repeat a stored request, since a client takes a 4xx status as final.
func (c *call) checkTextSize(size int64) error {
	if size <= maxUnreservedSize {
		return nil
	}
	if share := c.getMemoryShare(); size > share.size {
		if c.mayBeStored() {
			return fmt.Errorf("%w: the idempotency key belongs to a stored operation, but the daemon's memory limit admits a body "+
				"or payment of only %d bytes; raise the limit, and repeat the request", errResultUnavailable, share.size)
		}
		return fmt.Errorf("%w: the daemon's memory limit admits a body or payment of %d bytes, about %d coins; nothing was changed: "+
			"use smaller payments, or raise the limit", wallet.ErrTooLarge, share.size, share.size/paymentSizePerCoin)
	}
	return nil
}

// reservePayment reserves the memory to return a payment of coinCount coins.
func (c *call) reservePayment(coinCount int) error {
	size := int64(min(max(coinCount, 0), wallet.MaxPaymentCoins)) * paymentSizePerCoin
	if err := c.checkTextSize(size); err != nil {
		return err
	}
	return c.reserveMemory(size)
}

// reserveWork reserves the memory to ask the servers about ids or, if there are none, about defaultCount coins.
func (c *call) reserveWork(ids []wallet.CoinID, defaultCount int) error {
	coinCount := int64(cmp.Or(len(ids), defaultCount))
	activeSize := workBaseSize + min(coinCount, maxActiveCoins)*activeSizePerCoin
	if coinCount*workSizePerCoin <= maxUnreservedSize && c.reserved.size == 0 {
		return c.reservePooledMemory(activeSize)
	}
	return c.reserveMemory(min(max(coinCount*workSizePerCoin, activeSize), maxWorkSize))
}

func (c *call) releasePooledMemory() {
	if c.pooled.release != nil {
		c.pooled.release()
	}
	c.pooled = poolReservation{}
}

func (c *call) releaseMemory() {
	for _, queue := range c.reserved.queues {
		queue.Release(c.reserved.weight)
	}
	c.metrics.reservedBytes.Sub(float64(c.reserved.size))
	c.reserved = reservation{}
}
