package recovery

import (
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
)

const (
	// conflictLogInterval is the least time between two log lines about conflicts.
	conflictLogInterval = 10 * time.Second
	// maxConflictCount limits the conflicts over unfenced coins, of which one peer can cause any number.
	maxConflictCount = 1 << 16
)

// Conflicts holds the own versions for which a peer shows another owner, or a newer record that too few servers back.
type Conflicts struct {
	open map[coin.Version]openConflict
	// latest is the conflict that was confirmed last, and dissenters the peers that still cause it.
	latest     coin.Version
	dissenters quorum.Set
	nextLogAt  time.Duration
	count      uint64
	logger     *slog.Logger
}

// NewConflicts returns an empty Conflicts.
func NewConflicts(logger *slog.Logger) *Conflicts {
	return &Conflicts{open: map[coin.Version]openConflict{}, logger: logger}
}

// Reset forgets the open conflicts.
func (c *Conflicts) Reset() {
	c.open, c.dissenters, c.nextLogAt = map[coin.Version]openConflict{}, 0, 0
}

// GetCount returns the number of confirmed conflicts since the process started.
func (c *Conflicts) GetCount() uint64 { return c.count }

// IsOpen reports whether the conflict that was confirmed last persists.
func (c *Conflicts) IsOpen() bool {
	return c.dissenters != 0 && c.open[c.latest].isCounted
}

type openConflict struct {
	seenAt time.Duration
	// dissenters holds every peer that has caused the conflict.
	dissenters quorum.Set
	isCounted  bool
}

// removeReplaced forgets the versions that coins no longer holds.
func (c *Conflicts) removeReplaced(coins *store.Store) {
	maps.DeleteFunc(c.open, func(version coin.Version, _ openConflict) bool {
		generation, _, _ := coins.GetSummary(version.Coin)
		return generation != version.Generation
	})
}

// Withdraw records that peers do not contradict the own version.
func (c *Conflicts) Withdraw(version coin.Version, peers quorum.Set) {
	if version != c.latest || c.dissenters == 0 {
		return
	}
	// A full table would hide the next fault, and the conflicts that remain are found again.
	if c.dissenters &^= peers; c.dissenters == 0 && len(c.open) >= maxConflictCount {
		c.Reset()
	}
}

// Confirm records that dissenters contradict the own version in reports that were requested at askedAt. It returns
// true if earlier reports did too, since a transfer between two peers' reports looks the same. It counts and logs each conflict once.
func (c *Conflicts) Confirm(version coin.Version, dissenters quorum.Set, isFenced bool, askedAt, now time.Duration) bool {
	known, isKnown := c.open[version]
	if !isKnown {
		if len(c.open) >= maxConflictCount && !isFenced {
			return false
		}
		known.seenAt = now
	}
	isRepeated := askedAt > known.seenAt
	c.open[version] = openConflict{known.seenAt, known.dissenters | dissenters, known.isCounted || isRepeated}
	if !isRepeated {
		return false
	}
	if c.latest, c.dissenters = version, known.dissenters|dissenters; known.isCounted {
		return true
	}
	if c.count++; now >= c.nextLogAt {
		c.nextLogAt = now + conflictLogInterval
		c.logger.Error("rollback bound exceeded, or a server's data is corrupt: peers hold a conflicting record",
			"coin", version.Coin, "peers", fmt.Sprintf("%d", slices.Collect(c.dissenters.Members())), "coins_so_far", c.count)
	}
	return true
}
