package store

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs/memfs"
)

// generateFullTable returns the states of segmentCount full segments. Their files stay in memory after a load,
// although the first block of each has no AN, and the last one has only half of its coins.
func generateFullTable(segmentCount int) []replica.State {
	random, states := newRandom(1), make([]replica.State, segmentCount*segmentSize)
	for id := range states {
		state, offset := &states[id], id%segmentSize
		if offset >= segmentSize-BlockSize/2 || random.IntN(100) == 0 {
			continue
		}
		state.Record.Generation = coin.Generation(1 + random.IntN(3*wideGeneration))
		state.Record.Tag = generateTag(random)
		if random.IntN(100) == 0 {
			*state = mutateState(*state, random)
		}
		state.HasNumber, state.Number = offset >= BlockSize, coin.AuthenticityNumber{}
		if state.HasNumber {
			state.Number = generateBytes(random)
		}
	}
	return states
}

func requireTable(t *testing.T, s *Store, expected []replica.State) {
	t.Helper()
	var expectedCounts Counts
	expectedChecksums := make([]uint32, len(expected)/BlockSize)
	for id := range expected {
		if actual := s.Get(coin.ID(id)); actual != expected[id] {
			t.Fatalf("coin %d has %+v, expected %+v", id, actual.Report, expected[id].Report)
		}
		expectedCounts.addState(&expected[id], 1)
		expectedChecksums[id/BlockSize] += uint32(expected[id].Record.Generation) * generationWeights[id%BlockSize]
	}
	if counts := s.GetCounts(); counts != expectedCounts {
		t.Errorf("counts %+v, expected %+v", counts, expectedCounts)
	}
	for index, expectedChecksum := range expectedChecksums {
		if checksum := s.GetBlockChecksum(index); checksum != expectedChecksum {
			t.Errorf("block %d has checksum %08x, expected %08x", index, checksum, expectedChecksum)
		}
	}
}

func TestSegmentsLoadedInPlaceKeepTheirCoinsAndChanges(t *testing.T) {
	// The third segment is outside the Go heap.
	options, states, random := newOptions(memfs.New()), generateFullTable(3), newRandom(2)
	requireNoError(t, Build(options, len(states)-BlockSize/2, func(id coin.ID) replica.State { return states[id] }))
	for round := range 3 {
		s := mustOpen(t, options)
		for index, loaded := range s.table.getSegments() {
			// A copy would start at a cache line.
			tags := viewBytes(loaded.blocks[1].tags)
			if round == 0 && len(alignStart(tags, cacheLineSize)) == len(tags) {
				t.Errorf("the tags of segment %d were copied, expected them in the file's content", index)
			}
		}
		requireTable(t, s, states)
		for range 5000 {
			id := random.IntN(len(states))
			states[id] = mutateState(states[id], random)
			s.Put(coin.ID(id), states[id])
		}
		requireTable(t, s, states)
		if round == 1 {
			requireNoError(t, s.Checkpoint(t.Context()))
		}
		requireNoError(t, s.Close())
	}
}
