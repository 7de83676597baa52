package server

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// conflictLogInterval is the least time between two log lines about conflicts.
const conflictLogInterval = 10 * time.Second

// conflictTable holds the fenced coins for which a peer shows a record that too few servers back.
type conflictTable struct {
	open      map[coin.ID]openConflict
	nextLogAt time.Duration
}

type openConflict struct {
	seenAt    time.Duration
	isCounted bool
}

// noteConflict counts and logs each coin once for which the rollback bound was exceeded. The
// reports behind conflict were requested at askedAt. An open conflict counts only when later
// reports repeat it, because a transfer between two peers' reports looks the same.
func (n *Node) noteConflict(id coin.ID, conflict replica.Conflict, askedAt, now time.Duration) {
	c := &n.conflicts
	known, isKnown := c.open[id]
	switch {
	case conflict == replica.ConflictNone:
		return
	case conflict == replica.ConflictOpen && (!isKnown || askedAt <= known.seenAt):
		if !isKnown {
			c.open[id] = openConflict{seenAt: now}
		}
		return
	case conflict == replica.ConflictOpen:
		c.open[id] = openConflict{known.seenAt, true}
	}
	if known.isCounted {
		return
	}
	n.counters.RollbackConflicts++
	if now >= c.nextLogAt {
		c.nextLogAt = now + conflictLogInterval
		n.config.Logger.Error("rollback bound exceeded: a peer holds a newer record that too few servers back",
			"coin", id, "adopted", conflict == replica.ConflictAdopted, "coins_so_far", n.counters.RollbackConflicts)
	}
}
