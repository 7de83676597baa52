package gateway

import "time"

// A server lags if its queued notices take over maxLag, and is idle if they have taken under idleDelay for that long.
// Most notices of an assisting server go to wallets that have already repaired, so a short lag is not worth them.
const maxLag, idleDelay = 2 * time.Second, 200 * time.Millisecond

// countBacklog returns the number of standing repairs that wait for this server alone,
// and not for their target to return.
func (g *Gateway) countBacklog() (count int) {
	for target := range g.reach.own.Members() {
		count += g.targets[target].queue.countStanding(priorityNormal)
	}
	return count
}

// isLagging reports whether the wallets' backups should help with this relay's queues.
func (g *Gateway) isLagging() bool {
	return g.pacer.EstimateDelay(float64(g.countBacklog())) > maxLag
}

// assistLaggingPeers queues the backup subscriptions of lagging peers, once this
// server has few of its own. Otherwise the slowest machine would decide the heal time.
func (g *Gateway) assistLaggingPeers(now time.Duration) {
	g.assisted &= g.reach.lagging
	added := g.reach.lagging &^ g.assisted
	if added == 0 || g.pacer.EstimateDelay(float64(g.countBacklog())) > idleDelay {
		// A peer may hear of a recovery first, so it must lag for some time while this server is idle.
		g.assistedAt = now
	}
	if now-g.assistedAt < idleDelay {
		return
	}
	g.assisted |= added
	for _, s := range g.subscriptions.all {
		if s.isBackup && added.Has(s.partner) {
			g.queueSubscription(s, priorityUncertain)
		}
	}
}
