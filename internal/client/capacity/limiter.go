// Package capacity bounds the work of the wallets that share a process. Its [Limiter] refuses
// new payments beyond a fixed backlog, and lets only a window of transfers send at once.
package capacity

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"example.com/lodestone/internal/fifo"
)

// ErrBusy means that a call was refused, and changed nothing, because the backlog is full.
var ErrBusy = errors.New("busy")

var errBacklogFull = fmt.Errorf("%w: the limit of unfinished payments is reached; repeat the request later", ErrBusy)

// Limit is a bound on the total cost of the backlog.
type Limit int

// A send is refused first, because it starts a payment and a transfer finishes one.
const (
	SendLimit     Limit = 4096
	TransferLimit Limit = 6144
)

// maxCost is the cost of the largest call.
const maxCost = 32

// ordinaryWalletCost is the part of the backlog up to which a hosted wallet's transfers take precedence over all sends.
const ordinaryWalletCost = int(SendLimit) / 16

// ComputeTransferLimit returns the limit for a transfer of cost by a wallet that has walletCost in the backlog. Beyond
// ordinaryWalletCost, a hosted wallet may take as much as it leaves below SendLimit. Undecided transfers count against all but
// its first maxCost, so that they stop no other wallet.
func (l *Limiter) ComputeTransferLimit(isHosted bool, walletCost, cost int) Limit {
	if l == nil || isHosted && walletCost+cost <= maxCost {
		return TransferLimit
	}
	limit := TransferLimit
	if isHosted && walletCost+cost > ordinaryWalletCost {
		limit = SendLimit - Limit(walletCost+cost)
	}
	return limit - Limit(l.undecidedCost.Load())
}

// AddUndecidedCost adds cost, which may be negative, to the part of the backlog that a quorum has left undecided.
func (l *Limiter) AddUndecidedCost(cost int) {
	if l != nil {
		l.undecidedCost.Add(int64(cost))
	}
}

// ComputeCost returns the share of the backlog that a call on coinCount coins takes.
// It is bounded, because a large call runs only a few transfers at once.
func ComputeCost(coinCount int) int {
	const coinsPerUnit = 8
	return min(1+coinCount/coinsPerUnit, maxCost)
}

// Limiter is safe for concurrent use. The zero value is empty, and a nil Limiter limits nothing.
type Limiter struct {
	// GetMemoryLimit returns the bytes that the process may use. It is nil without a limit, and set before the first call.
	GetMemoryLimit   func() int64
	pendingCoinCount atomic.Int64
	// undecidedCost is the part of backlogCost that may wait for one server.
	undecidedCost atomic.Int64

	mutex       sync.Mutex
	backlogCost int
	slotCount   int
	// waiters receive the slots that are released, in order.
	waiters fifo.Queue[func()]

	coinWindows [WindowKindCount]coinWindow
}

// Reserve adds cost to the backlog, or returns an error that wraps ErrBusy if the sum without the undecided cost would exceed limit.
func (l *Limiter) Reserve(cost int, limit Limit) error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.backlogCost-int(l.undecidedCost.Load())+cost > int(limit) {
		return errBacklogFull
	}
	l.backlogCost += cost
	return nil
}

// Complete removes the cost of admitted work from the backlog.
func (l *Limiter) Complete(cost int) {
	if l == nil || cost == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.backlogCost -= cost
}

// AcquireSlot takes a slot and returns true if fewer than window are taken. Otherwise a later
// ReleaseSlot passes its slot to the caller by calling onAcquired, which must not block.
func (l *Limiter) AcquireSlot(window int, onAcquired func()) bool {
	if l == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.slotCount >= window {
		l.waiters.Push(onAcquired)
		return false
	}
	l.slotCount++
	return true
}

// ReleaseSlot frees a slot, or passes it to the oldest waiter.
func (l *Limiter) ReleaseSlot() {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiters.Len() > 0 {
		l.waiters.Pop()()
	} else {
		l.slotCount--
	}
}
