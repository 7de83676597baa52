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

// journal/hosts-on-machines.md has the measurements behind these limits.
const (
	// sendSlotCount sends run at once. That fills a commit, and leaves the processors to the receives.
	sendSlotCount = 256
	// sendSlotLease frees the slot of a send that waits for the servers, a key or the disk.
	// The queue therefore admits at least 1,024 sends a second, whatever the running ones wait for.
	sendSlotLease = 250 * time.Millisecond
	// maxSendQueueTime also limits each connection to one refusal a second.
	maxSendQueueTime = time.Second
)

// sendQueue limits the rate at which a host starts payments to the rate at which it finishes sends.
// A waiting send has not loaded its wallet. It is safe for concurrent use.
type sendQueue struct {
	slots               *semaphore.Weighted
	lease, maxQueueTime time.Duration
}

func newSendQueue(slotCount int64, lease, maxQueueTime time.Duration) *sendQueue {
	return &sendQueue{semaphore.NewWeighted(slotCount), lease, maxQueueTime}
}

// acquireSlot holds a slot until release or the end of its lease.
// It returns wallet.ErrBusy if none is free within maxQueueTime, or the error of ctx.
func (q *sendQueue) acquireSlot(ctx context.Context) (release func(), err error) {
	if !q.slots.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(ctx, q.maxQueueTime)
		defer cancel()
		err = q.slots.Acquire(ctx, 1)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return nil, fmt.Errorf("%w: the host is overloaded, and did not start the send within %v; repeat the request",
			wallet.ErrBusy, q.maxQueueTime)
	} else if err != nil {
		return nil, err
	}
	expiry := time.AfterFunc(q.lease, func() { q.slots.Release(1) })
	return func() {
		if expiry.Stop() {
			q.slots.Release(1)
		}
	}, nil
}

// sendHostedCoins is sendCoins for the wallet in the request's path.
// It reads the body first, so that a slow client holds no slot.
func (c *call) sendHostedCoins() (wallet.SendResult, error) {
	request, requestErr := c.readSendRequest()
	if requestErr == nil {
		release, err := c.sends.acquireSlot(c.request.Context())
		if err != nil {
			return wallet.SendResult{}, err
		}
		defer release()
	}
	if err := cmp.Or(c.loadWallet(true), requestErr); err != nil {
		return wallet.SendResult{}, err
	}
	return c.runSend(request)
}
