package admission

import "example.com/lodestone/internal/fifo"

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
	// count is the taken part, for which waiters wait in order.
	count   int
	waiters fifo.Queue[coinWaiter]
}

type coinWaiter struct {
	count      int
	onAcquired func()
}

// AcquireCoins takes count of the window kind and returns true if that fits and nobody waits. Otherwise, unless
// onAcquired is nil, a later ReleaseCoins takes it for the caller and calls onAcquired, which must not block.
func (l *Limiter) AcquireCoins(kind WindowKind, count int, onAcquired func()) bool {
	if l == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	window := &l.coinWindows[kind]
	if window.waiters.Len() == 0 && window.count+count <= kind.GetCapacity() {
		window.count += count
		return true
	}
	if onAcquired != nil {
		window.waiters.Push(coinWaiter{count, onAcquired})
	}
	return false
}

// ReleaseCoins frees count of the window kind, and passes it to the oldest waiters.
func (l *Limiter) ReleaseCoins(kind WindowKind, count int) {
	if l == nil || count == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	window := &l.coinWindows[kind]
	for window.count -= count; window.waiters.Len() > 0 && window.count+window.waiters.At(0).count <= kind.GetCapacity(); {
		waiter := window.waiters.Pop()
		window.count += waiter.count
		waiter.onAcquired()
	}
}
