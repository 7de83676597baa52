package transfer

import "example.com/lodestone/internal/client/capacity"

// admit adds a call on coinCount coins to the backlog. It returns the cost for complete, or 0 and the refusal.
func (m *Manager) admit(coinCount int) (int, error) {
	cost, isHosted := capacity.ComputeCost(coinCount), m.engine.Config.SharesDatagrams
	limit := m.engine.Config.Limiter.ComputeTransferLimit(isHosted, int(m.backlogCost), cost)
	if err := m.engine.Config.Limiter.CheckPendingCoins(coinCount); err != nil {
		return 0, err
	}
	if err := m.engine.Config.Limiter.Reserve(cost, limit); err != nil {
		return 0, err
	}
	m.backlogCost += int16(cost)
	return cost, nil
}

// CheckBacklog returns the error with which a new transfer of coinCount coins would be refused now, or nil.
func (m *Manager) CheckBacklog(coinCount int) error {
	cost, err := m.admit(coinCount)
	m.complete(cost)
	return err
}

// complete removes cost from the backlog, unless ReleaseLimiter has done so.
func (m *Manager) complete(cost int) {
	cost = min(cost, int(m.backlogCost))
	m.backlogCost -= int16(cost)
	m.engine.Config.Limiter.Complete(cost)
}

// setUndecided sets whether the Limiter counts the cost of pending as undecided.
func (m *Manager) setUndecided(pending *intent, isUndecided bool) {
	if pending.isUndecided == isUndecided {
		return
	}
	if pending.isUndecided = isUndecided; isUndecided {
		m.engine.Config.Limiter.AddUndecidedCost(pending.cost)
	} else {
		m.engine.Config.Limiter.AddUndecidedCost(-pending.cost)
	}
}

// completeIntent removes pending from the backlog and from the Limiter's pending coins.
func (m *Manager) completeIntent(pending *intent) {
	m.setUndecided(pending, false)
	if m.complete(pending.cost); pending.isCounted {
		pending.isCounted = false
		m.addPendingCoins(-1)
	}
}

// addPendingCoins adds count to the Limiter's pending coins. A negative count removes none that ReleaseLimiter has removed.
func (m *Manager) addPendingCoins(count int32) {
	count = max(count, -m.pendingCoinCount)
	m.pendingCoinCount += count
	m.engine.Config.Limiter.AddPendingCoins(int(count))
}

// ReleaseLimiter leaves the backlog, pending coins, slots and coin windows of a wallet that has closed to the others.
func (m *Manager) ReleaseLimiter() {
	for _, pending := range m.intents {
		m.setUndecided(pending, false)
	}
	m.complete(int(m.backlogCost))
	m.addPendingCoins(-m.pendingCoinCount)
	for kind := range capacity.WindowKindCount {
		m.releaseCoins(kind, int(m.windowCoinCounts[kind]))
	}
	for ; m.queue.activeCount > 0; m.queue.activeCount-- {
		m.engine.Config.Limiter.ReleaseSlot()
	}
}
