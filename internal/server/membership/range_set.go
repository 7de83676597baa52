package membership

import (
	"slices"
	"sort"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// rangeSet holds the bounds of runs of ranges, as in wire.Heartbeat.EmptyRanges.
type rangeSet []uint16

func (s rangeSet) has(index int) bool {
	return sort.Search(len(s), func(position int) bool { return int(s[position]) > index })%2 == 1
}

// findEmptyRanges returns the ranges below the last block of coins that have no block. It is never nil.
func findEmptyRanges(coins *store.Store) rangeSet {
	empty := rangeSet{}
	for index := 0; ; index++ {
		block := coins.FindNextBlock(index * wire.MaxComparedBlocks)
		if block == wire.BlockLimit {
			return empty
		}
		if end := block / wire.MaxComparedBlocks; end > index {
			empty, index = append(empty, uint16(index), uint16(end)), end
		}
	}
}

// CountOccupiedBlocks returns the number of blocks below the BlockCount of peer that are outside its empty ranges.
func (t *Table) CountOccupiedBlocks(peer coin.ServerIndex) int {
	heartbeat := &t.peers.heartbeats[peer]
	count := int(heartbeat.BlockCount)
	for run := range slices.Chunk(heartbeat.EmptyRanges, 2) {
		count -= int(run[1]-run[0]) * wire.MaxComparedBlocks
	}
	return max(count, 0)
}

// IsRangeEmpty reports whether the latest heartbeat of peer shows no coin in range index.
func (t *Table) IsRangeEmpty(peer coin.ServerIndex, index int) bool {
	heartbeat := &t.peers.heartbeats[peer]
	//safeguard:replace catch-up-skips-only-empty-ranges rangeSet(heartbeat.EmptyRanges).has(index) => index != 0
	return index*wire.MaxComparedBlocks >= int(heartbeat.BlockCount) || rangeSet(heartbeat.EmptyRanges).has(index)
}
