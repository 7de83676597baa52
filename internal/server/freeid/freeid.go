// Package freeid tells a minting wallet which coin IDs have neither a record nor a vote. Its answer reserves nothing.
package freeid

import (
	"math"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// readBudget bounds the work of one request to a few milliseconds. Reading a block costs 1.
	readBudget = 2048
	// votesPerCost is the number of votes whose look-up costs 1.
	votesPerCost = 32
	// idLimit is above every ID that a mint may take. It keeps each run within 32 bits.
	idLimit = math.MaxUint32
)

// Finder answers wire.OpFreeIDs from one store. Its zero value is ready, and it is safe for concurrent use.
type Finder struct {
	mutex sync.Mutex
	// fullBlocks holds the blocks in which every coin was seen with a record. No coin is ever destroyed.
	fullBlocks bitset.BitSet
}

// ListRuns returns the wire.Reply.IDRuns for request. They end early at a block that is still being loaded.
// A fence or a round makes no ID used, because one faulty peer can cause either.
func (f *Finder) ListRuns(coins *store.Store, request wire.FreeIDsRequest) []uint32 {
	runs := runBuilder{end: uint64(request.Start), runs: []uint32{0}}
	var unminted, active []coin.ID
	for cost := 0; cost < readBudget && runs.freeCount < request.Count && runs.end < idLimit; cost++ {
		index := f.skipFullBlocks(int(runs.end / store.BlockSize))
		if !runs.extend(uint64(index)*store.BlockSize, false) || runs.end == idLimit || coins.IsBlockLoading(index) {
			break
		}
		if next := coins.FindNextBlock(index); next > index {
			if !runs.extend(uint64(next)*store.BlockSize, true) {
				break
			}
			continue
		}
		unminted, active = coins.AppendUnminted(index, unminted[:0]), active[:0]
		if len(unminted) == 0 {
			f.markFull(index)
		} else {
			active = coins.AppendActive(index, active)
		}
		cost += len(active) / votesPerCost
		for _, id := range unminted {
			_, isActive := slices.BinarySearch(active, id)
			isFree := !isActive || isUnclaimed(coins, id)
			if isFree && (!runs.extend(uint64(id), false) || !runs.extend(uint64(id)+1, true)) {
				return runs.runs
			}
		}
		if !runs.extend(uint64(index+1)*store.BlockSize, false) {
			break
		}
	}
	return runs.runs
}

func isUnclaimed(coins *store.Store, id coin.ID) bool {
	state := coins.Get(id)
	return state.Record.Generation == 0 && !state.HasVote
}

// skipFullBlocks returns the first block from index on that is not known to be full.
func (f *Finder) skipFullBlocks(index int) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if next, exists := f.fullBlocks.NextClear(uint(index)); exists {
		return int(next)
	}
	return max(index, int(f.fullBlocks.Len()))
}

func (f *Finder) markFull(index int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.fullBlocks.Set(uint(index))
}

// runBuilder holds the runs of the IDs up to end. The first run is of used IDs.
type runBuilder struct {
	runs      []uint32
	end       uint64
	freeCount uint32
}

// extend adds the IDs from b.end up to end, if there are any. It reports false if they would need one run too many.
func (b *runBuilder) extend(end uint64, isFree bool) bool {
	end = min(end, idLimit)
	if end <= b.end {
		return true
	}
	if isLastFree := len(b.runs)%2 == 0; isLastFree != isFree {
		if len(b.runs) == wire.MaxIDRuns {
			return false
		}
		b.runs = append(b.runs, 0)
	}
	b.runs[len(b.runs)-1] += uint32(end - b.end)
	if isFree {
		b.freeCount += uint32(end - b.end)
	}
	b.end = end
	return true
}
