package recovery

import (
	"testing"
	"time"

	"example.com/lodestone/internal/wire"
)

// fillWindow acquires shares until none fits, and returns their number of blocks.
func fillWindow(w *comparisonWindow, isStored bool) (blockCount int) {
	for {
		share, isFitting := w.planShare(wire.MaxComparedBlocks, isStored)
		if !isFitting {
			return blockCount
		}
		w.acquireShare(&share)
		blockCount += share.blockCount
	}
}

func TestFirstWindowAcrossContinentsCoversSixMillionCoins(t *testing.T) {
	const coinCount = 6_000_000
	blockCount := fillWindow(newComparisonWindow(320*time.Millisecond), true)
	if blockCount*wire.BlockSize < coinCount {
		t.Errorf("the first window has %d blocks, expected at least %d coins", blockCount, coinCount)
	}
}

// Several servers that recover together change the epoch several times within a round trip.
func TestOnlySlowRangesLetANewEpochShrinkTheWindow(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	w := newComparisonWindow(roundTrip)
	initialCount := fillWindow(w, false)
	w.interruptShares(0, roundTrip)
	if blockCount := fillWindow(w, false); blockCount != initialCount {
		t.Errorf("%d blocks fit after an interruption within a round trip, expected %d", blockCount, initialCount)
	}
	w.interruptShares(roundTrip, 10*roundTrip)
	if blockCount := fillWindow(w, false); blockCount != 1 {
		t.Errorf("%d blocks fit after an epoch in which no range finished, expected 1", blockCount)
	}
}

// A faulty source may repeat its list any number of times before the quorum replies.
func TestRepeatedListsLeaveRoomForABlock(t *testing.T) {
	w := newComparisonWindow(0)
	share, _ := w.planShare(1, true)
	w.acquireShare(&share)
	w.releaseShare(&share, 10_000*wire.BlockSize, 0, time.Millisecond)
	w.endShare(&share)
	w.restart(0)
	if fillWindow(w, true) == 0 {
		t.Error("no block fits the smallest window while none is in flight")
	}
}
