package walletapi

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/wallet"
)

const (
	// maxReservedSize bounds the large bodies and payments of all running requests.
	// It admits two of the largest, so that one which waits for the servers does not stop the others.
	maxReservedSize = 2 * wallet.MaxTextSize
	// maxUnreservedSize lets a payment of up to 100 coins pass the queue.
	maxUnreservedSize = 64 << 10
	// paymentSizePerCoin is the number of characters that each coin adds to a payment.
	paymentSizePerCoin = 544
	maxQueueTime       = 2 * time.Minute
)

var errBusy = errors.New("busy")

// memoryBudget is a queue of the requests that hold large texts.
type memoryBudget struct {
	*semaphore.Weighted
	maxQueueTime time.Duration
}

// reserveMemory waits until size bytes are free, and holds them until the response
// is written. It replaces c's earlier reservation, so no call holds one while it waits.
func (c *call) reserveMemory(size int64) error {
	if size <= max(maxUnreservedSize, c.reservedSize) {
		return nil
	}
	c.releaseMemory()
	ctx, cancel := context.WithTimeout(c.request.Context(), c.memory.maxQueueTime)
	defer cancel()
	c.metrics.queuedRequests.Inc()
	defer c.metrics.queuedRequests.Dec()
	if err := c.memory.Acquire(ctx, size); errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%w: other large requests held the memory for %v; nothing was changed, repeat the request", errBusy, c.memory.maxQueueTime)
	} else if err != nil {
		return err
	}
	c.reservedSize = size
	c.metrics.reservedBytes.Add(float64(size))
	return nil
}

func (c *call) reservePayment(coinCount int) error {
	return c.reserveMemory(int64(min(max(coinCount, 0), wallet.MaxPaymentCoins)) * paymentSizePerCoin)
}

func (c *call) releaseMemory() {
	if c.reservedSize > 0 {
		c.metrics.reservedBytes.Sub(float64(c.reservedSize))
		c.memory.Release(c.reservedSize)
		c.reservedSize = 0
	}
}
