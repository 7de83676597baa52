package capacity

// memoryPerPendingCoin is three times the size of a stored intent, which leaves the rest of the memory to requests and running transfers.
const memoryPerPendingCoin = 3072

// CheckPendingCoins returns an error that wraps ErrBusy if coinCount more intents would exceed the memory limit. It admits
// a call whose cost reflects its size, since the backlog bounds those, and any call while the pending intents take
// at most an eighth of their memory, so that a few undecidable ones stop no call.
func (l *Limiter) CheckPendingCoins(coinCount int) error {
	if l == nil || l.GetMemoryLimit == nil || ComputeCost(coinCount) < maxCost {
		return nil
	}
	pendingCount, maxCount := l.pendingCoinCount.Load(), l.GetMemoryLimit()/memoryPerPendingCoin
	if pendingCount > maxCount/8 && pendingCount+int64(coinCount) > maxCount {
		return errBacklogFull
	}
	return nil
}

// AddPendingCoins adds count, which may be negative, to the number of intents without an outcome.
func (l *Limiter) AddPendingCoins(count int) {
	if l != nil {
		l.pendingCoinCount.Add(int64(count))
	}
}
