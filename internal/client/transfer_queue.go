package client

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
)

const (
	// The window is minPaymentWindow, plus one for each slotInterval of the path's
	// round trip. Distance thus adds little waiting, and queueing opens no slots.
	minPaymentWindow = 2
	maxPaymentWindow = 64
	slotInterval     = 4 * time.Millisecond
)

// transferQueue limits the payments that are undecided and in their first pass.
// Those that arrive meanwhile wait and share one transfer, so that a busy
// merchant's requests grow in size, not in number. The zero value is empty.
type transferQueue struct {
	activeCount int
	waiting     fifo.Queue[*transfer]
	// minRoundTrip is the lowest latency of any reply, or 0 before the first.
	minRoundTrip time.Duration
	// stalled holds the transfers that have timed out without a quorum of replies.
	stalled []*transfer
}

func (q *transferQueue) noteRoundTrip(sample time.Duration) {
	q.minRoundTrip = min(cmp.Or(q.minRoundTrip, sample), sample)
}

// getWindow returns the limit for starting the oldest waiting transfer. One that
// can absorb no further payment gains nothing by waiting, and has a larger limit.
func (q *transferQueue) getWindow() int {
	window := min(minPaymentWindow+int(q.minRoundTrip/slotInterval), maxPaymentWindow)
	if q.waiting.Len() > 1 {
		return max(window, transferWindow)
	}
	return window
}

// submit starts or queues the transfers of one operation, whose intents are
// synced. An operation with several transfers has a window of its own.
func (q *transferQueue) submit(transfers []*transfer) {
	if len(transfers) != 1 {
		startTransfers(transfers)
		return
	}
	if count := q.waiting.Len(); count == 0 || !(*q.waiting.At(count - 1)).absorb(transfers[0]) {
		q.waiting.Push(transfers[0])
	}
	q.startWaiting()
}

func (q *transferQueue) startWaiting() {
	for q.activeCount < q.getWindow() && q.waiting.Len() > 0 {
		t := q.waiting.Pop()
		t.isInWindow = true
		q.activeCount++
		t.start()
	}
}

// release takes t out of the window, if it is there.
func (q *transferQueue) release(t *transfer) {
	if t.isInWindow {
		t.isInWindow = false
		q.activeCount--
		q.startWaiting()
	}
}

// absorb moves the intents of other to t, unless t would be too large or name a
// coin twice. Neither may have started.
func (t *transfer) absorb(other *transfer) bool {
	compareCoins := func(a, b *intent) int { return cmp.Compare(a.entry.Version.Coin, b.entry.Version.Coin) }
	if len(t.intents)+len(other.intents) > maxTransferCoins || slices.ContainsFunc(other.intents, func(pending *intent) bool {
		_, isFound := slices.BinarySearchFunc(t.intents, pending, compareCoins)
		return isFound
	}) {
		return false
	}
	for _, pending := range other.intents {
		index, _ := slices.BinarySearchFunc(t.intents, pending, compareCoins)
		t.intents, pending.transfer = slices.Insert(t.intents, index, pending), t
	}
	return true
}

// markStalled makes the subscriptions report that t waits for a quorum.
func (t *transfer) markStalled() {
	if c := t.client; !t.isStalled {
		t.isStalled, c.transfers.stalled = true, append(c.transfers.stalled, t)
		if t.passAnswered.Len() >= len(c.subscriber.subscriptions) {
			c.serving = t.passAnswered
		}
		c.updateSubscriptions()
	}
}

func (t *transfer) clearStalled() {
	if q := &t.client.transfers; t.isStalled {
		t.isStalled, q.stalled = false, slices.DeleteFunc(q.stalled, func(other *transfer) bool { return other == t })
	}
}

// resumeStalledTransfers starts the next pass of each stalled transfer now, because a quorum serves.
func (c *Client) resumeStalledTransfers() {
	stalled := c.transfers.stalled
	c.transfers.stalled, c.subscriber.isStallReported = nil, false
	for _, t := range stalled {
		t.isStalled = false
		t.backoffTimer.stop()
		t.pass.abandon()
		c.transfers.release(t)
		t.runPass()
	}
}
