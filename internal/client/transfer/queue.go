package transfer

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
)

const (
	// The window is MinPaymentWindow, plus one for each SlotInterval of the path's
	// round trip. Distance thus adds little waiting, and queueing opens no slots.
	MinPaymentWindow = 2
	maxPaymentWindow = 64
	SlotInterval     = 4 * time.Millisecond
	// The wallets of one capacity.Limiter share a window of SharedWindowFactor times that size.
	SharedWindowFactor = 256
)

// queue limits the payments that are undecided and in their first pass, or stalled.
// Those that arrive meanwhile wait and share one transfer, so that a busy
// merchant's requests grow in size, not in number. The zero value is empty.
type queue struct {
	waiting     fifo.Queue[*transfer]
	activeCount int32
	// awaitsSlot means that the oldest waiting transfer waits for the shared window.
	awaitsSlot bool
}

func computePathWindow(minRoundTrip time.Duration) int {
	return min(MinPaymentWindow+int(minRoundTrip/SlotInterval), maxPaymentWindow)
}

// getWindow returns the limit for starting the oldest waiting transfer. One that
// can absorb no further payment gains nothing by waiting, and has a larger limit.
// A transfer by TCP needs no admission, so in an overload only this limit bounds its share of the servers' queues.
func (q *queue) getWindow(minRoundTrip time.Duration) int {
	if oldest := *q.waiting.At(0); oldest.usesStream() && oldest.manager.rpc.IsOverloaded() {
		return slowTransferWindow
	}
	window := computePathWindow(minRoundTrip)
	if q.waiting.Len() > 1 {
		return max(window, MaxWindow)
	}
	return window
}

// submit starts or queues the transfers of one operation, whose intents are
// synced. An operation with several transfers has a window of its own.
func (q *queue) submit(transfers []*transfer) {
	if len(transfers) != 1 {
		startTransfers(transfers)
		return
	}
	if count := q.waiting.Len(); count == 0 || !(*q.waiting.At(count - 1)).absorb(transfers[0]) {
		q.waiting.Push(transfers[0])
	}
	q.startWaiting()
}

// resubmit queues the next pass of t, which is stalled.
func (q *queue) resubmit(t *transfer) {
	q.waiting.Push(t)
	q.startWaiting()
}

// startWaiting starts transfers while both the wallet's window and the shared one have room.
func (q *queue) startWaiting() {
	for q.waiting.Len() > 0 && !q.awaitsSlot {
		m := (*q.waiting.At(0)).manager
		minRoundTrip := m.rpc.GetMinRoundTrip()
		if int(q.activeCount) >= q.getWindow(minRoundTrip) {
			return
		}
		onAcquired := func() { m.engine.Config.Driver.AfterFunc(0, m.handleSlot) }
		if q.awaitsSlot = !m.engine.Config.Limiter.AcquireSlot(SharedWindowFactor*computePathWindow(minRoundTrip), onAcquired); !q.awaitsSlot {
			q.startOldest()
		}
	}
}

// handleSlot uses a slot of the shared window that another transfer has released. The caller does not hold the lock.
func (m *Manager) handleSlot() {
	m.engine.Lock()
	defer m.engine.Unlock()
	if m.engine.GetCloseError() != nil {
		m.engine.Config.Limiter.ReleaseSlot()
		return
	}
	m.queue.awaitsSlot = false
	m.queue.startOldest()
	m.queue.startWaiting()
}

func (q *queue) startOldest() {
	t := q.waiting.Pop()
	t.isInWindow = true
	q.activeCount++
	t.resume()
}

// release takes t out of the window, if it is there.
func (q *queue) release(t *transfer) {
	if t.isInWindow {
		t.isInWindow = false
		q.activeCount--
		t.manager.engine.Config.Limiter.ReleaseSlot()
		q.startWaiting()
	}
}

// absorb moves the intents of other to t, unless t has started, or would be too large
// or name a coin twice. other must not have started.
func (t *transfer) absorb(other *transfer) bool {
	compareCoins := func(a, b *intent) int { return cmp.Compare(a.entry.Version.Coin, b.entry.Version.Coin) }
	if t.hasStarted || t.isRepeat != other.isRepeat || len(t.intents)+len(other.intents) > MaxCoins || slices.ContainsFunc(other.intents, func(pending *intent) bool {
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

// CountActive returns the number of transfers in the payment window.
func (m *Manager) CountActive() int { return int(m.queue.activeCount) }
