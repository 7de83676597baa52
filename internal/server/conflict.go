package server

import (
	"maps"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
)

// conflictLogInterval is the least time between two log lines about conflicts.
const conflictLogInterval = 10 * time.Second

// conflictTable holds the own versions for which a peer shows a newer record that too few servers back.
type conflictTable struct {
	open      map[coin.Version]openConflict
	nextLogAt time.Duration
}

type openConflict struct {
	seenAt    time.Duration
	isCounted bool
}

// removeReplaced forgets the versions that coins no longer holds.
func (c *conflictTable) removeReplaced(coins *store.Store) {
	maps.DeleteFunc(c.open, func(version coin.Version, _ openConflict) bool {
		generation, _, _ := coins.GetSummary(version.Coin)
		return generation != version.Generation
	})
}

// confirmConflict records a conflict over the own version in reports that were requested at askedAt. It returns
// true if earlier reports showed it too, since a transfer between two peers' reports looks the same. It counts and logs each once.
func (n *Node) confirmConflict(version coin.Version, askedAt, now time.Duration) bool {
	c := &n.conflicts
	known, isKnown := c.open[version]
	if !isKnown {
		c.open[version] = openConflict{seenAt: now}
	}
	if !isKnown || askedAt <= known.seenAt {
		return false
	}
	if known.isCounted {
		return true
	}
	c.open[version] = openConflict{known.seenAt, true}
	if n.counters.RollbackConflicts++; now >= c.nextLogAt {
		c.nextLogAt = now + conflictLogInterval
		n.config.Logger.Error("rollback bound exceeded: a peer holds a newer record that too few servers back",
			"coin", version.Coin, "coins_so_far", n.counters.RollbackConflicts)
	}
	return true
}
