package subscription

import "time"

// A server lags if its queued grants take over maxLag, and is idle if they have taken under idleDelay for that long.
// Most grants of an assisting server go to wallets that have already repaired, so a short lag is not worth them.
const maxLag, idleDelay = 2 * time.Second, 200 * time.Millisecond

// countBacklog returns the number of grants that wait for this server alone, and not for their target to return.
func (v *Service) countBacklog() (count int) {
	for target := range v.reach.Own.Members() {
		count += v.unsent[target].countWaiting(priorityNormal)
	}
	return count
}

// IsLagging reports whether the wallets' backups should help with this server's grants.
func (v *Service) IsLagging() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.pacer.EstimateDelay(v.countBacklog()) > maxLag
}

// assistLaggingPeers queues grants for the backup subscriptions of lagging peers, once this
// server has few of its own. Otherwise the slowest machine would decide the heal time.
func (v *Service) assistLaggingPeers(now time.Duration) {
	v.assisted &= v.reach.Lagging
	added := v.reach.Lagging &^ v.assisted
	if added == 0 || v.pacer.EstimateDelay(v.countBacklog()) > idleDelay {
		// A peer may hear of a recovery first, so it must lag for some time while this server is idle.
		v.assistedAt = now
	}
	if now-v.assistedAt < idleDelay {
		return
	}
	v.assisted |= added
	for _, s := range v.subscriptions.all {
		if s.isBackup && added.Has(s.partner) {
			v.queueGrants(s, priorityUncertain)
		}
	}
}
