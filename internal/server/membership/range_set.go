package membership

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// rangeSet has one bit for each range of wire.MaxComparedBlocks blocks, as in wire.Heartbeat.EmptyRanges.
type rangeSet []byte

func (s rangeSet) has(index int) bool { return index/8 < len(s) && s[index/8]>>(index%8)&1 == 1 }

// findEmptyRanges returns the ranges below the last block of coins that have no block. It is never nil.
func findEmptyRanges(coins *store.Store) rangeSet {
	empty := rangeSet{}
	for index := 0; ; index++ {
		block := coins.FindNextBlock(index * wire.MaxComparedBlocks)
		if block == wire.BlockLimit {
			return empty
		}
		for ; index < block/wire.MaxComparedBlocks; index++ {
			empty = append(empty, make([]byte, max(index/8+1-len(empty), 0))...)
			empty[index/8] |= 1 << (index % 8)
		}
	}
}

// IsRangeEmpty reports whether the latest heartbeat of peer shows no coin in range index.
func (t *Table) IsRangeEmpty(peer coin.ServerIndex, index int) bool {
	heartbeat := &t.peers.heartbeats[peer]
	//safeguard:replace catch-up-skips-only-empty-ranges rangeSet(heartbeat.EmptyRanges).has(index) => index != 0
	return index*wire.MaxComparedBlocks >= int(heartbeat.BlockCount) || rangeSet(heartbeat.EmptyRanges).has(index)
}
