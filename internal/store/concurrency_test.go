package store

import (
	"sync"
	"sync/atomic"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs/memfs"
)

// computeWrittenState returns a state of which every field depends on writeNumber.
func computeWrittenState(writeNumber coin.Generation) replica.State {
	state := computeMintedState(coin.ID(writeNumber))
	state.Record.Generation = writeNumber
	state.HasVote, state.Vote = true, state.Record.Tag
	state.SetVoteNumber(state.Number)
	return state
}

func TestConcurrentReadsSeeWholeStatesThatPositionCovers(t *testing.T) {
	const writeCount = 100_000
	s := mustOpen(t, newOptions(memfs.New()))
	entrySize := uint64(len(appendCoinEntry(nil, 0, new(replica.State), new(computeWrittenState(1)))))
	var isDone atomic.Bool
	var group sync.WaitGroup
	repeat := func(task func() bool) {
		group.Go(func() {
			for task() && !isDone.Load() {
				continue
			}
		})
	}
	for range 2 {
		repeat(func() bool {
			s.Prefetch(testIDs)
			s.PrefetchSummaries([]coin.Version{{Coin: 300}})
			s.AppendActive(s.BlockCount()-1, nil)
			for _, id := range testIDs {
				summarized, _, _ := s.GetSummary(id)
				state := s.Get(id)
				written, position := state.Record.Generation, s.Position()
				if written < summarized || written > 0 && state != computeWrittenState(written) || position < uint64(written)*entrySize {
					t.Errorf("coin %d is %+v at position %d, expected a whole write of at least %d that the position covers", id, state, position, summarized)
					return false
				}
			}
			return true
		})
	}
	repeat(func() bool {
		err := s.Checkpoint(t.Context())
		if err != nil {
			t.Error(err)
		}
		return err == nil
	})
	expected := model{states: stateMap{}, position: writeCount * entrySize}
	for writeNumber := coin.Generation(1); writeNumber <= writeCount; writeNumber++ {
		// The table grows throughout the run.
		id := testIDs[int(writeNumber)%(1+int(writeNumber-1)*len(testIDs)/writeCount)]
		expected.states[id] = computeWrittenState(writeNumber)
		s.Put(id, expected.states[id])
	}
	isDone.Store(true)
	group.Wait()
	requireNoError(t, s.Close())
	expected.requireEqual(t, mustOpen(t, s.options))
}
