package recovery

import (
	"log/slog"
	"maps"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
)

// conflictLogInterval is the least time between two log lines about conflicts.
const conflictLogInterval = 10 * time.Second

// Conflicts holds the own versions for which a peer shows a newer record that too few servers back.
type Conflicts struct {
	open      map[coin.Version]openConflict
	nextLogAt time.Duration
	count     uint64
	logger    *slog.Logger
}

// NewConflicts returns an empty Conflicts.
func NewConflicts(logger *slog.Logger) *Conflicts {
	return &Conflicts{open: map[coin.Version]openConflict{}, logger: logger}
}

// Reset forgets the open conflicts.
func (c *Conflicts) Reset() { c.open, c.nextLogAt = map[coin.Version]openConflict{}, 0 }

// GetCount returns the number of confirmed conflicts since the process started.
func (c *Conflicts) GetCount() uint64 { return c.count }

type openConflict struct {
	seenAt    time.Duration
	isCounted bool
}

// removeReplaced forgets the versions that coins no longer holds.
func (c *Conflicts) removeReplaced(coins *store.Store) {
	maps.DeleteFunc(c.open, func(version coin.Version, _ openConflict) bool {
		generation, _, _ := coins.GetSummary(version.Coin)
		return generation != version.Generation
	})
}

// Confirm records a conflict over the own version in reports that were requested at askedAt. It returns
// true if earlier reports showed it too, since a transfer between two peers' reports looks the same. It counts and logs each once.
func (c *Conflicts) Confirm(version coin.Version, askedAt, now time.Duration) bool {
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
	if c.count++; now >= c.nextLogAt {
		c.nextLogAt = now + conflictLogInterval
		c.logger.Error("rollback bound exceeded: a peer holds a newer record that too few servers back",
			"coin", version.Coin, "coins_so_far", c.count)
	}
	return true
}
