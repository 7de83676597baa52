package store

import (
	"hash/crc32"
	"runtime"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// Go has no prefetch instruction, so these functions load one value of each cache line. No branch depends
// on a value, so the misses of several coins overlap. KeepAlive stops the compiler from removing the loads.
// The values are discarded, so the loads take no lock and are hidden from the race detector.

// PrefetchSummaries brings what GetSummary reads for versions into the cache.
func (s *Store) PrefetchSummaries(versions []coin.Version) {
	var sum uint64
	for _, version := range versions {
		if found := s.table.findSegment(version.Coin).findLargeCell(version.Coin); found.generation != nil {
			sum += found.loadSummaryLines()
		}
	}
	runtime.KeepAlive(sum)
}

// Prefetch brings what Get reads for ids into the cache.
func (s *Store) Prefetch(ids []coin.ID) {
	var sum uint64
	for _, id := range ids {
		// The segment's load shares a cache line with its mutex.
		if owner := s.table.findSegment(id); owner != nil && !owner.isLoading() {
			sum += owner.findLargeCell(id).loadAllLines()
		}
	}
	runtime.KeepAlive(sum)
}

// PrefetchVotes is Prefetch for coins that have a vote, or are about to get one.
func (s *Store) PrefetchVotes(ids []coin.ID) {
	var sum uint64
	for _, id := range ids {
		if owner := s.table.findSegment(id); owner != nil {
			sum += owner.findLargeCell(id).loadAllLines() + owner.votings.loadHomeLine(id)
		}
	}
	runtime.KeepAlive(sum)
}

// prefetchEntries brings the coins of complete coin entries into the cache.
func (s *segment) prefetchEntries(entries []byte) {
	var sum uint64
	for ; len(entries) > 0; entries = entries[coinEntrySizes[entries[0]]:] {
		sum += s.findLargeCell(parseEntryID(entries)).loadAllLines()
	}
	runtime.KeepAlive(sum)
}

// computeUncachedChecksum returns the CRC-32C of content, which is not in the cache. Package crc32
// alternates between three short runs, which the processor's prefetcher does not follow.
func computeUncachedChecksum(content []byte) (checksum uint32) {
	const partSize = 63 << 10
	var sum byte
	for part := range slices.Chunk(content, partSize) {
		for offset := 0; offset < len(part); offset += cacheLineSize {
			sum += part[offset]
		}
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	runtime.KeepAlive(sum)
	return checksum
}

//go:norace
func (t *votingTable) loadHomeLine(id coin.ID) uint64 {
	slots := t.getSlots()
	if len(slots) == 0 {
		return 0
	}
	return uint64(slots[computeHomeIndex(id, len(slots))].id)
}

//go:norace
func (c cell) loadSummaryLines() uint64 { return uint64(*c.generation) + c.flags.hasNumber }

//go:norace
func (c cell) loadAllLines() uint64 {
	if c.generation == nil {
		return 0
	}
	return c.loadSummaryLines() + uint64(c.tag[0]) + uint64(c.tag[len(c.tag)-1]) + uint64(c.number[0])
}
