package server

import (
	"math"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

func TestCatchUpSkipsRangesThatNobodyStores(t *testing.T) {
	const ownCoin, votedCoin, lastCoin coin.ID = 1 << 30, 1 << 31, math.MaxUint32
	f := newCatchUpFleet(t, catchUpTestSize, func(server coin.ServerIndex) *store.Store {
		coins := storetest.OpenBuilt(t, memfs.New(), "/", 10, computeCurrentState)
		coins.Put(lastCoin, computeIdleState(lastCoin, 1))
		if server <= 2 {
			var voted replica.State
			voted.HasVote = true
			coins.Put(votedCoin, voted)
		}
		return coins
	})
	comparedRanges := map[uint32]bool{}
	f.isDropped = func(_, to coin.ServerIndex, data []byte) bool {
		if request := parseAs[*wire.Compare](data); to == 1 && request != nil {
			for _, asked := range request.Blocks {
				comparedRanges[asked.Block/wire.MaxComparedBlocks] = true
			}
		}
		return parseAs[*wire.Query](data) != nil
	}
	own := f.openEmptyStore(0)
	own.Put(ownCoin, computeIdleState(ownCoin, 1))
	f.startNode(0, own).writer.members.GetLineage().Discarded = true
	f.runUntilServing(time.Second)
	if len(comparedRanges) != 4 {
		t.Errorf("the target compared %d ranges, expected the 4 that hold a coin or a vote", len(comparedRanges))
	}
	if own.Get(lastCoin).Record.Generation != 1 || own.Get(ownCoin).Record.Generation != 0 {
		t.Errorf("the last coin is %+v and the discarded one %+v, expected generations 1 and 0", own.Get(lastCoin).Report, own.Get(ownCoin).Report)
	}
}
