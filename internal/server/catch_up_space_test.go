package server

import (
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

// The disk has the documented 4 GB for 60 million coins, and every coin has changed. Each checkpoint starts 10 s after it is due.
func TestCatchUpWaitsForCheckpointsOnASmallDisk(t *testing.T) {
	t.Parallel()
	const rangeCoins, storedCoinSize = wire.MaxComparedBlocks * wire.BlockSize, 41
	const coinCount, checkpointDelay = 6 * rangeCoins, 10 * time.Second
	for _, storedCount := range []int{coinCount, 0} {
		t.Run(fmt.Sprintf("%d stored coins", storedCount), func(t *testing.T) {
			t.Parallel()
			f := newSharedStoreFleet(t, catchUpTestSize, coinCount, func(id coin.ID) replica.State { return computeIdleState(id, 8) })
			disk := memfs.New()
			disk.Capacity = coinCount * 4000 / 60
			own := storetest.OpenBuilt(t, disk, "/", storedCount, computeStaleState)
			target, checkpointCount, checkpointPosition := f.startNode(0, own), 0, own.Position()
			for isServing := false; !isServing && f.now < 10*time.Minute; f.runSteps(1) {
				if isServing = target.GetStatus().Phase == PhaseServing; !own.NeedsCheckpoint() && !isServing {
					continue
				}
				f.runFor(checkpointDelay)
				// A checkpoint ends with the table, a copy of its last segment and the log.
				if peakSize := int64(own.GetCounts().Coins+rangeCoins)*storedCoinSize + int64(own.Position()-checkpointPosition); peakSize > disk.Capacity {
					t.Fatalf("checkpoint %d needs %d bytes, expected at most the disk's %d", checkpointCount, peakSize, disk.Capacity)
				}
				checkpointCount, checkpointPosition = checkpointCount+1, own.Position()
				f.requireNoError(own.Checkpoint(t.Context()))
			}
			if status := target.GetStatus(); status.Phase != PhaseServing || status.Coins.WithoutNumber != coinCount {
				t.Errorf("the target is in phase %v with %+v, expected it to serve %d adopted coins", status.Phase, status.Coins, coinCount)
			}
		})
	}
}
