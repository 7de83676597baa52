package store_test

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
)

func TestOccupiedBlocksOmitEmptySegments(t *testing.T) {
	var state replica.State
	state.Record.Generation = 1
	coins := storetest.OpenBuilt(t, memfs.New(), "/", store.BlockSize+1, func(coin.ID) replica.State { return state })
	coins.Put(1<<31, state)
	if count := coins.CountOccupiedBlocks(); count != 3 {
		t.Errorf("CountOccupiedBlocks() = %d with BlockCount() = %d, expected 3", count, coins.BlockCount())
	}
}
