package recovery

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/step"
)

// maxResumedPerTick bounds the time that ResumeComparisons takes from the caller's other timers.
const maxResumedPerTick = 32

// findBlockedPeers returns the peers that only other servers hear, so that their heartbeats may be queued behind a reply.
func (c *CatchUp) findBlockedPeers() quorum.Set {
	return c.members.FindReachablePeers() &^ c.members.GetLivePeers()
}

// getPeerTimeout returns how long r waits for its missing peers after its quorum. quorumDelay
// includes any pause of this process, so it exceeds maxRetryTimeout only for a peer in blocked.
func (r *rangeComparison) getPeerTimeout(blocked quorum.Set) time.Duration {
	if r.missing&blocked != 0 {
		return r.quorumDelay
	}
	return min(r.quorumDelay, maxRetryTimeout)
}

// isAwaitingPeers reports whether r has a quorum, and its missing peers have had neither StragglerTimeout nor getPeerTimeout.
func (r *rangeComparison) isAwaitingPeers(now time.Duration, blocked quorum.Set) bool {
	return r.missing != 0 && now-r.quorumAt <= max(StragglerTimeout, r.getPeerTimeout(blocked))
}

// skipStragglers ends the wait of each attempt for the peers that lag behind its quorum. The replies so far remain valid.
func (c *CatchUp) skipStragglers(now time.Duration) {
	blocked := c.findBlockedPeers()
	for _, attempts := range [][]*rangeComparison{c.superseded, c.comparisons} {
		for _, r := range attempts {
			if !r.isAwaitingPeers(now, blocked) {
				c.stragglers |= r.missing &^ r.skipped
			}
			if r.missing&c.stragglers&^r.skipped != 0 && now-r.quorumAt > r.getPeerTimeout(blocked) {
				r.skipped |= c.stragglers
				c.resumable = append(c.resumable, r)
			}
		}
	}
}

// ResumeComparisons continues the attempts that Tick has freed from stragglers. The caller does not hold the writer lock.
func (c *CatchUp) ResumeComparisons() {
	var resumed []*rangeComparison
	c.runner.RunLocked(func() {
		count := min(len(c.resumable), maxResumedPerTick)
		resumed = slices.Clone(c.resumable[:count])
		c.resumable = slices.Delete(c.resumable, 0, count)
	})
	for _, r := range resumed {
		r.mutex.Lock()
		c.advanceComparison(r)
		r.mutex.Unlock()
	}
}

// interruptComparisons takes the unfinished ranges of other epochs out of flight. If they outnumber the ranges that finished, it halves
// the window and its floor: ranges that share a slow link finish together, so restarting all of them in each epoch could finish none.
func (c *CatchUp) interruptComparisons(now time.Duration) {
	epoch, previousCount := c.members.GetEpoch(), len(c.interrupted)
	c.superseded = slices.DeleteFunc(c.superseded, func(r *rangeComparison) bool { return r.exchange.Epoch != epoch })
	for _, old := range slices.Clone(c.comparisons) {
		if old.exchange.Epoch != epoch && !c.isRangeFinished(old.blockRange) {
			c.removeComparison(slices.Index(c.comparisons, old))
			c.interrupted = append(c.interrupted, old)
		}
	}
	if interruptedCount := len(c.interrupted) - previousCount; interruptedCount > 0 {
		if interruptedCount > c.endedCount {
			c.window, c.rangeFloor = max(c.window/2, 1), c.rangeFloor/2
		}
		c.interruptedAt, c.endedCount = now, 0
	}
}

// retryComparisons starts another attempt at each range whose latest one has lost its source or has timed out.
func (c *CatchUp) retryComparisons(s *step.Step, peers quorum.Set) {
	live, reachable, blocked := c.members.GetLivePeers(), c.members.FindReachablePeers(), c.findBlockedPeers()
	for _, old := range slices.Clone(c.comparisons) {
		isBlocked := old.unanswered&blocked != 0
		switch {
		case c.isRangeFinished(old.blockRange): // The handler that finished it is about to end it.
		case old.rule.Required == peers && !old.openRequests.isEmpty():
			old.openRequests.retransmit(s)
		case old.unanswered.Has(old.source) && (!reachable.Has(old.source) || old.attempt == 0 && (live&c.stragglers).Has(old.source)):
			c.replaceComparison(s, old, old.attempt+1, peers)
		case old.isAwaitingPeers(s.Now, blocked) || slices.Contains(c.resumable, old):
		case c.retryAllowance > 0 && c.retries.isDue(old.startedAt, s.Now, isBlocked):
			c.retryAllowance--
			c.replaceComparison(s, old, old.attempt+1, peers)
		case c.retries.isDue(old.startedAt, s.Now, isBlocked):
			c.retries.noteRetry(s.Now, isBlocked)
			c.window = max(c.window/2, 1)
			c.replaceComparison(s, old, old.attempt+1, peers)
		}
	}
	c.retryAllowance = 0
}

// replaceComparison starts attempt at the range of old, which still accepts replies. The range moves behind the others, which thus are retried first.
func (c *CatchUp) replaceComparison(s *step.Step, old *rangeComparison, attempt int, peers quorum.Set) {
	c.removeComparison(slices.Index(c.comparisons, old))
	c.superseded = slices.DeleteFunc(append(c.superseded, old), func(r *rangeComparison) bool {
		return r.blockRange == old.blockRange && r.attempt <= attempt-maxOpenAttempts
	})
	c.addComparison(c.startComparison(s, old.blockRange, attempt, peers))
}
