package server

import (
	"maps"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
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

// add records conflict for the own version, from reports that were requested at askedAt, and
// reports whether to count it. An open conflict counts only when later reports repeat it,
// because a transfer between two peers' reports looks the same.
func (c *conflictTable) add(version coin.Version, conflict replica.Conflict, askedAt, now time.Duration) bool {
	known, isKnown := c.open[version]
	if !isKnown {
		known.seenAt = now
	}
	isNew := !known.isCounted && (conflict == replica.ConflictAdopted || askedAt > known.seenAt)
	known.isCounted = known.isCounted || isNew
	c.open[version] = known
	return isNew
}

// removeReplaced forgets the versions that coins no longer holds.
func (c *conflictTable) removeReplaced(coins *store.Store) {
	maps.DeleteFunc(c.open, func(version coin.Version, _ openConflict) bool {
		generation, _, _ := coins.GetSummary(version.Coin)
		return generation != version.Generation
	})
}

// noteConflict counts and logs, once, that the rollback bound was exceeded for the own version.
func (n *Node) noteConflict(version coin.Version, conflict replica.Conflict, askedAt, now time.Duration) {
	if conflict == replica.ConflictNone || !n.conflicts.add(version, conflict, askedAt, now) {
		return
	}
	n.counters.RollbackConflicts++
	if now >= n.conflicts.nextLogAt {
		n.conflicts.nextLogAt = now + conflictLogInterval
		n.config.Logger.Error("rollback bound exceeded: a peer holds a newer record that too few servers back",
			"coin", version.Coin, "adopted", conflict == replica.ConflictAdopted, "coins_so_far", n.counters.RollbackConflicts)
	}
}
