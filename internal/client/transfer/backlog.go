package transfer

import "example.com/lodestone/internal/client/admission"

// admit adds a call on coinCount coins to the backlog. It returns the cost for complete, or 0 and the refusal.
func (m *Manager) admit(coinCount int) (int, error) {
	cost, limit := admission.ComputeCost(coinCount), admission.TransferLimit
	if isHosted := m.engine.Config.SharesDatagrams; isHosted {
		limit = admission.ComputeShareLimit(int(m.backlogCost), cost)
	}
	if err := m.engine.Config.Limiter.Admit(cost, limit); err != nil {
		return 0, err
	}
	m.backlogCost += int32(cost)
	return cost, nil
}

// complete removes cost from the backlog, unless ReleaseLimiter has done so.
func (m *Manager) complete(cost int) {
	cost = min(cost, int(m.backlogCost))
	m.backlogCost -= int32(cost)
	m.engine.Config.Limiter.Complete(cost)
}

// ReleaseLimiter leaves the backlog, slots and coin window of a wallet that has closed to the others.
func (m *Manager) ReleaseLimiter() {
	m.complete(int(m.backlogCost))
	m.releaseCoins(int(m.windowCoinCount))
	for ; m.queue.activeCount > 0; m.queue.activeCount-- {
		m.engine.Config.Limiter.ReleaseSlot()
	}
}
