package admission

// CoinWindow is the most coins in the large transfers that run at once. Each takes about 14 KB until it has an outcome.
const CoinWindow = 4096

type coinWaiter struct {
	count      int
	onAcquired func()
}

// AcquireCoins takes count of CoinWindow and returns true if that fits and nobody waits. Otherwise
// a later ReleaseCoins takes it for the caller and calls onAcquired, which must not block.
func (l *Limiter) AcquireCoins(count int, onAcquired func()) bool {
	if l == nil {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.coinWaiters.Len() > 0 || l.coinCount+count > CoinWindow {
		l.coinWaiters.Push(coinWaiter{count, onAcquired})
		return false
	}
	l.coinCount += count
	return true
}

// ReleaseCoins frees count of CoinWindow, and passes it to the oldest waiters.
func (l *Limiter) ReleaseCoins(count int) {
	if l == nil || count == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.coinCount -= count; l.coinWaiters.Len() > 0 && l.coinCount+l.coinWaiters.At(0).count <= CoinWindow; {
		waiter := l.coinWaiters.Pop()
		l.coinCount += waiter.count
		waiter.onAcquired()
	}
}
