package store

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// maxRecentChanges is the number of changed records that a segment remembers.
	maxRecentChanges = 32
	// recentStampCount is the number of stamps for which a change is recent: about a second, which
	// exceeds the time between the servers' decisions of one transfer plus the longest one-way delay.
	recentStampCount = 4
)

// recentChanges is a ring of the latest Puts that changed a record in one segment. It is not stored.
type recentChanges struct {
	totalCount uint
	entries    [maxRecentChanges]struct {
		id    coin.ID
		stamp uint32
	}
}

func (r *recentChanges) addChange(id coin.ID, stamp uint32) {
	entry := &r.entries[r.totalCount%maxRecentChanges]
	entry.id, entry.stamp = id, stamp
	r.totalCount++
}

// listOffsets returns, ascending, the offsets in block index whose change is recent at stamp.
func (r *recentChanges) listOffsets(index int, stamp uint32) (offsets []uint16) {
	for _, entry := range r.entries[:min(r.totalCount, maxRecentChanges)] {
		if int(entry.id/BlockSize) == index && stamp < entry.stamp+recentStampCount {
			offsets = append(offsets, uint16(entry.id%BlockSize))
		}
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}
