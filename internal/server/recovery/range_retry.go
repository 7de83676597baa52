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
			// Its missing peers may have answered.
			if r.isQueued.Load() {
				continue
			}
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
		c.queueComparison(r)
	}
}

// interruptComparisons ends the attempts of an earlier epoch. Their unfinished blocks start again in new ranges.
func (c *CatchUp) interruptComparisons(now time.Duration) {
	if len(c.exchanges) > 0 && c.exchanges[0].Epoch != c.members.GetEpoch() {
		c.window.interruptShares(c.comparisons[0].admittedAt, now)
		c.comparisons, c.exchanges, c.superseded, c.nextBlock = nil, nil, nil, c.firstUnfinished
	}
}

// retryComparisons starts another attempt at each range whose latest one has a lost or false source, or has timed out.
func (c *CatchUp) retryComparisons(s *step.Step, peers quorum.Set) {
	live, reachable, blocked := c.members.GetLivePeers(), c.members.FindReachablePeers(), c.findBlockedPeers()
	for _, old := range slices.Clone(c.comparisons) {
		isDue := c.retries.isDue(old.startedAt, s.Now, c.window.bytes.GetInFlight())
		switch {
		case c.isRangeFinished(old.blockRange): // The handler that finished it is about to end it.
		case old.isQueued.Load(): // Another attempt would only lengthen the workers' queue.
		case old.rule.Required == peers && !old.openRequests.isEmpty():
			old.openRequests.retransmit(s)
		case old.unanswered.Has(old.source) && (!reachable.Has(old.source) || old.attempt == 0 && (live&c.stragglers).Has(old.source)):
			c.replaceComparison(s, old, old.attempt+1, peers)
		case c.falseSources.Has(old.source) && peers&^c.falseSources != 0:
			c.replaceComparison(s, old, old.attempt+1, peers)
		case old.isAwaitingPeers(s.Now, blocked) || slices.Contains(c.resumable, old):
		case c.retryAllowance > 0 && isDue:
			c.retryAllowance--
			c.replaceComparison(s, old, old.attempt+1, peers)
		case isDue:
			c.retries.noteRetry(s.Now)
			c.window.noteTimeout()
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
	c.addComparison(c.startComparison(s, old.blockRange, attempt, peers, c.falseSources.With(old.source)))
}
