package capacity

import (
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/fifo"
)

// A transfer's state takes about 14 KB for each coin.
const (
	// CoinWindow is the capacity of WindowLargeNew.
	CoinWindow = 4096
	// UndecidedCoinWindow is the capacity of each other window.
	UndecidedCoinWindow = 1024
)

// WindowKind names a bound on the coins of the transfers that have state. Transfers wait only for those of their own kind.
type WindowKind uint8

// The kinds of window.
const (
	// WindowLargeNew is for large transfers in their first passes.
	WindowLargeNew WindowKind = iota
	// WindowLargeUndecided and WindowSmallUndecided are for the transfers that those passes left undecided.
	WindowLargeUndecided
	WindowSmallUndecided
	WindowKindCount
)

// GetCapacity returns the most coins in the window.
func (k WindowKind) GetCapacity() int {
	if k == WindowLargeNew {
		return CoinWindow
	}
	return UndecidedCoinWindow
}

type coinWindow struct {
	// count is the taken part.
	count int
	// owners holds each key of waiters once. They take turns, so that one wallet's many transfers delay another's by one.
	owners  fifo.Queue[any]
	waiters map[any]*fifo.Queue[CoinWaiter]
}

// CoinWaiter is a transfer that waits for its part of a window.
type CoinWaiter struct {
	// Owner identifies its wallet, and must be comparable.
	Owner any
	// OnAcquired must not block.
	OnAcquired func()
	count      int
}

// AcquireCoins takes count of the window kind and returns true if that fits and nobody waits. Otherwise, unless
// waiter is nil, a later ReleaseCoins takes it for waiter and calls its OnAcquired.
func (l *Limiter) AcquireCoins(kind WindowKind, count int, waiter *CoinWaiter) bool {
	if l == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	window := &l.coinWindows[kind]
	if window.owners.Len() == 0 && window.count+count <= kind.GetCapacity() {
		window.count += count
		return true
	}
	if waiter != nil {
		if window.waiters[waiter.Owner] == nil {
			lazymap.Put(&window.waiters, waiter.Owner, new(fifo.Queue[CoinWaiter]))
			window.owners.Push(waiter.Owner)
		}
		window.waiters[waiter.Owner].Push(CoinWaiter{waiter.Owner, waiter.OnAcquired, count})
	}
	return false
}

// ReleaseCoins frees count of the window kind, and passes it to the oldest waiter of each owner in turn.
func (l *Limiter) ReleaseCoins(kind WindowKind, count int) {
	if l == nil || count == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	window := &l.coinWindows[kind]
	for window.count -= count; window.owners.Len() > 0; {
		queue := window.waiters[*window.owners.At(0)]
		if window.count+queue.At(0).count > kind.GetCapacity() {
			return
		}
		owner, waiter := window.owners.Pop(), queue.Pop()
		if queue.Len() > 0 {
			window.owners.Push(owner)
		} else {
			lazymap.Delete(&window.waiters, owner)
		}
		window.count += waiter.count
		waiter.OnAcquired()
	}
}
