package subscription

import (
	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/wire"
)

// priority orders the wallets that wait for a grant.
type priority uint8

const (
	// priorityLarge is for wallets whose repairs take longest, and so must start first.
	// Only a change of view gives it, or wallets that keep asking could starve the others.
	priorityLarge priority = iota
	priorityNormal
	// priorityRepeated is for wallets that ask again, so that one with many key coins does not delay the others.
	priorityRepeated
	// priorityCostly is for wallets that ask again before they have sent a fix, or for more than maxUsualTargetCount targets.
	priorityCostly
	// priorityUncertain is for the subscriptions of an earlier process and those of a lagging peer, many of which need no grant.
	priorityUncertain
	priorityCount
)

const maxUsualTargetCount = 6

// getPriority returns the priority of s, up to highest.
func (s *subscription) getPriority(highest priority) priority {
	switch {
	case s.isRestored:
		return priorityUncertain
	case highest == priorityNormal && (s.hasOpenRepair || s.pending.Len() > maxUsualTargetCount):
		return priorityCostly
	case highest == priorityNormal && s.grantedAt != 0 && s.polledAt-s.grantedAt < wire.PollInterval:
		return priorityRepeated
	case s.isLarge:
		return highest
	default:
		return max(highest, priorityNormal)
	}
}

// grantQueue holds the unsent grants of one target, among some that were removed or sent in the answer to a poll.
type grantQueue struct {
	levels [priorityCount]fifo.CompactingQueue[*grant]
	// recovery is the target's latest one.
	recovery wire.Recovery
}

func (g *grant) isWaiting() bool { return !g.isRemoved && g.sendCount == 0 }

// countWaiting returns about how many grants wait at lowest or a higher priority.
func (q *grantQueue) countWaiting(lowest priority) (count int) {
	for level := range lowest + 1 {
		count += q.levels[level].Len()
	}
	return count
}

// peek returns the next grant, or nil.
func (q *grantQueue) peek() *grant {
	for index := range q.levels {
		for level := &q.levels[index]; level.Len() > 0; level.Pop() {
			if g := *level.At(0); g.isWaiting() {
				return g
			}
		}
	}
	return nil
}

// dropObsolete examines some grants, and drops those that no longer wait. Granting does the same, but not while the target is absent.
func (q *grantQueue) dropObsolete() {
	for index := range q.levels {
		level := &q.levels[index]
		for range min(level.Len(), expiryBatchSize) {
			if g := level.Pop(); g.isWaiting() {
				level.Push(g)
			}
		}
	}
}
