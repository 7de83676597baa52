package gateway

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/flowcontrol"
)

// Without assistance, the slowest relay would decide the heal time. A relay serves its subscriptions in the order of
// their groups, which a wallet's primary and backup both know. It announces how many of the last groups it will not
// reach soon. An idle peer claims those for the wallets whose backup it is, and the primary then postpones them.
const (
	// groupCount leaves one bit of standingQueue.used for each priority.
	groupCount = 60
	// A group lags if the relay needs over maxLag to finish it.
	maxLag = 300 * time.Millisecond
	// A relay is idle once its queues have taken under idleDelay for that long.
	idleDelay = 100 * time.Millisecond
	// claimTime is how long a primary leaves a claimed repair to the backup alone.
	claimTime = 2 * time.Second
	// maxMeasuredDelay bounds the estimate for a queue that has stopped.
	maxMeasuredDelay = 4 * time.Second
	// drainTimeConstant is the time over which a relay's rate of standing repairs is averaged.
	drainTimeConstant = 250 * time.Millisecond
)

// assistance is a relay's state as a lagging primary and as an assisting backup.
type assistance struct {
	// drainRate is the number of standing repairs a second that leave the queues while others wait.
	// It includes the first measuredCount of Counts.NoticesIssued, up to measuredAt.
	drainRate     float64
	measuredCount uint64
	measuredAt    time.Duration
	// ownClaims holds the number of groups that this relay has claimed from each peer,
	// and peerClaims the number that each peer has claimed from it.
	ownClaims, peerClaims [coin.MaxServers]uint8
	// busyAt is the latest time at which the relay could claim nothing.
	busyAt time.Duration
}

// getGroup returns the group of s, from its wallet's random ID.
func (s *subscription) getGroup() uint8 { return uint8(s.subscriber % groupCount) }

// isAmongLast reports whether s belongs to one of the last count groups.
func (s *subscription) isAmongLast(count uint8) bool { return groupCount-s.getGroup() <= count }

// countBacklog returns the number of standing repairs up to priority lowest that wait for this relay alone,
// and not for their target to return.
func (g *Gateway) countBacklog(lowest priority) (count int) {
	for target := range g.reach.own.With(g.self).Members() {
		count += g.targets[target].queue.standing.countUpTo(lowest)
	}
	return count
}

// measureDrainRate follows the start of a Tick's repairs. The pacer's rate would not do,
// since stalls, repetitions and the target's room also hold the queues back.
func (g *Gateway) measureDrainRate(now time.Duration) {
	a := &g.assistance
	elapsed := max(now-a.measuredAt, 1)
	sample := float64(g.counts.NoticesIssued-a.measuredCount) / elapsed.Seconds()
	if g.countBacklog(priorityUncertain) == 0 {
		sample = g.pacer.GetRate()
	}
	a.drainRate += (sample - a.drainRate) * min(float64(elapsed)/float64(drainTimeConstant), 1)
	a.measuredCount, a.measuredAt = g.counts.NoticesIssued, now
}

// estimateQueueDelay returns how long count standing repairs take to leave.
func (g *Gateway) estimateQueueDelay(count int) time.Duration {
	measured := time.Duration(float64(count) / max(g.assistance.drainRate, 1) * float64(time.Second))
	return max(g.pacer.EstimateDelay(float64(count)), min(measured, maxMeasuredDelay))
}

// countLaggingGroups returns how many of the last groups the wallets' backups should claim.
func (g *Gateway) countLaggingGroups() uint8 {
	limit := int(g.assistance.drainRate * maxLag.Seconds())
	if g.countBacklog(priorityRepeated-1) <= limit {
		return 0
	}
	group := priority(0)
	for g.countBacklog(priorityNormal+group) <= limit {
		group++
	}
	return uint8(groupCount - group)
}

// assistLaggingPeers claims the lagging groups of the peers once this relay is idle, and withdraws the claims on peers
// that no longer lag. If most peers lag, the target is the limit, and a target needs its time for the fixes.
func (g *Gateway) assistLaggingPeers(links *flowcontrol.Links, now time.Duration) {
	a, laggingCount, hasNewLag := &g.assistance, 0, false
	var claims [coin.MaxServers]uint8
	a.peerClaims = claims
	for peer := range g.view.Serving.Without(g.self).Members() {
		status := &links[peer].Repair
		a.peerClaims[peer] = status.ClaimedGroups
		if status.LaggingGroups > 0 {
			claims[peer], laggingCount = a.ownClaims[peer], laggingCount+1
			hasNewLag = hasNewLag || status.LaggingGroups > claims[peer]
		}
	}
	a.ownClaims = claims
	if !hasNewLag || 2*laggingCount >= g.view.Serving.Len() || g.isPulling || len(g.unswept) > 0 ||
		float64(g.countBacklog(priorityUncertain)) > a.drainRate*idleDelay.Seconds() {
		a.busyAt = now
	}
	if now-a.busyAt < idleDelay {
		return
	}
	a.busyAt = now
	for _, s := range g.subscriptions.all {
		if !s.isBackup || s.pending&^s.claimed == 0 || !g.view.Serving.Has(s.partner) {
			continue
		}
		// A relay that has not heard of the recovery finds no such subscription, and must claim nothing.
		if count := links[s.partner].Repair.LaggingGroups; s.isAmongLast(count) {
			a.ownClaims[s.partner] = max(a.ownClaims[s.partner], count)
			g.extendClaim(s, s.pending)
			g.queueSubscription(s, priorityNormal)
		}
	}
}

// extendClaim makes this relay responsible for the repairs of s on targets, if it has claimed the group of s.
func (g *Gateway) extendClaim(s *subscription, targets quorum.Set) {
	if s.isBackup && !s.isRestored && g.size.All().Has(s.partner) && s.isAmongLast(g.assistance.ownClaims[s.partner]) {
		s.claimed |= targets
	}
}

// postponedEntry is a standing repair that a backup has claimed.
type postponedEntry struct {
	standingEntry
	postponedAt time.Duration
}

// postponeClaimed takes the next standing repair on target, which is that of s, from the queue if the wallet's backup
// has claimed it, and reports whether it did.
func (g *Gateway) postponeClaimed(s *subscription, target coin.ServerIndex, now time.Duration) bool {
	t := &g.targets[target]
	next := t.queue.standing.findNextPriority()
	if next < priorityNormal || next >= priorityRepeated || s.isBackup || !g.size.All().Has(s.partner) ||
		!s.isAmongLast(g.assistance.peerClaims[s.partner]) {
		return false
	}
	s.pushable, s.claimed = s.pushable.Without(target), s.claimed.With(target)
	t.postponed.Push(postponedEntry{t.queue.standing.pop(), now})
	return true
}

// resumePostponed queues plain notices for the claimed repairs whose backups have had claimTime,
// since a backup may be unable to reach the wallet.
func (t *target) resumePostponed(now time.Duration) {
	for t.postponed.Len() > 0 && now-t.postponed.At(0).postponedAt >= claimTime {
		t.queue.standing.push(priorityUncertain, t.postponed.Pop().standingEntry)
	}
}

// isClaimedByBackup reports whether the wallet of s can rely on a repair on target that its backup has begun.
func (g *Gateway) isClaimedByBackup(s *subscription, target coin.ServerIndex) bool {
	return !s.isBackup && s.claimed.Has(target) && g.view.Serving.Has(s.partner) && !g.hasPartnerRestarted(s)
}
