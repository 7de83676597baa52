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

// newSparseFleet starts the peers of server 0 on one store with coinCount coins from ID 0, and one coin near the highest ID.
func newSparseFleet(t *testing.T, coinCount int) *testFleet {
	const highCoin coin.ID = 15 << 28
	coins := storetest.OpenBuilt(t, memfs.New(), "/", coinCount, computeCurrentState)
	coins.Put(highCoin, computeIdleState(highCoin, 1))
	return newCatchUpFleet(t, 9, func(coin.ServerIndex) *store.Store {
		coins.PutMeta(nil) // The previous peer's lineage.
		return coins
	})
}

func TestCatchUpTrafficIsIndependentOfTheHighestCoinID(t *testing.T) {
	t.Parallel()
	const coinCount, recordSize = wire.MaxComparedBlocks * wire.BlockSize, 28
	f := newSparseFleet(t, coinCount)
	link := f.limitLink(125_000, false)
	target := f.startNode(0, f.openEmptyStore(0))
	link.runUntil(coinCount*recordSize, func(status Status) bool { return status.Phase == PhaseServing })
	requireCurrentRecords(t, target, coinCount)
}

func TestCatchUpProgressOmitsEmptyRanges(t *testing.T) {
	t.Parallel()
	const rangeCount = 4
	f := newSparseFleet(t, rangeCount*wire.MaxComparedBlocks*wire.BlockSize)
	f.isDropped = func(_, _ coin.ServerIndex, data []byte) bool { return parseAs[*wire.Compare](data) != nil }
	target := f.startNode(0, f.openEmptyStore(0))
	f.runSteps(int(time.Second / TickInterval))
	const expectedCount = rangeCount*wire.MaxComparedBlocks + 1
	if status := target.GetStatus(); status.Phase != PhaseCatchUp || status.ComparedBlocks != 0 || status.TotalBlocks != expectedCount {
		t.Errorf("phase %v with %d of %d blocks, expected a catch-up with 0 of %d", status.Phase, status.ComparedBlocks, status.TotalBlocks, expectedCount)
	}
	if delay := target.writer.estimateServingDelay(f.now); delay >= wire.MaxRepairWait {
		t.Errorf("the serving delay is %v, expected less than %v, at which relays send no fix", delay, wire.MaxRepairWait)
	}
	f.isDropped = func(_, _ coin.ServerIndex, _ []byte) bool { return false }
	f.runUntilServing(time.Minute)
	if status := target.GetStatus(); status.ComparedBlocks != expectedCount || status.TotalBlocks != expectedCount {
		t.Errorf("the target has compared %d of %d blocks, expected all of %d", status.ComparedBlocks, status.TotalBlocks, expectedCount)
	}
}
