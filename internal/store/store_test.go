package store

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

func TestBlockAccessors(t *testing.T) {
	options := newOptions(memfs.New())
	s := mustOpen(t, options)
	var fenced, inRound replica.State
	fenced.Fenced, inRound.Round = true, 1
	minted := computeMintedState(9)
	s.Put(BlockSize+2, minted)
	revision := s.GetBlockRevision(1)
	s.Put(BlockSize+500, fenced)
	s.Put(BlockSize+70, inRound)
	minted.Number[0]++
	s.Put(BlockSize+2, minted)
	if revision == 0 || s.GetBlockRevision(1) != revision {
		t.Errorf("revision %d, then %d, expected a change only with a record", revision, s.GetBlockRevision(1))
	}
	minted.Record.Tag[0]++
	if s.Put(BlockSize+2, minted); s.GetBlockRevision(1) == revision {
		t.Error("a new tag did not change the revision")
	}
	requireNoError(t, errors.Join(s.Checkpoint(t.Context()), s.Close()))
	for _, s := range []*Store{s, mustOpen(t, options)} {
		view := s.ViewBlock(1)
		generations, tags := view.Generations, view.Tags
		if !slices.Equal(generations, []coin.Generation{0, 0, 1}) || !slices.Equal(tags, []coin.Tag{{}, {}, minted.Record.Tag}) {
			t.Errorf("generations %v and tags %v, expected the records up to offset 2", generations, tags)
		}
		if active := s.AppendActive(1, nil); !slices.Equal(active, []coin.ID{BlockSize + 70, BlockSize + 500}) || s.BlockCount() != 2 {
			t.Errorf("active coins %v in %d blocks, expected offsets 70 and 500, and 2 blocks", active, s.BlockCount())
		}
		for _, index := range []int{-1, 0, 2, 1 << 30} {
			if len(s.ViewBlock(index).Generations) > 0 || len(s.AppendActive(index, nil)) > 0 {
				t.Errorf("unwritten block %d is not empty", index)
			}
		}
	}
}

func TestHighestID(t *testing.T) {
	options, state := newOptions(memfs.New()), computeMintedState(1)
	s := mustOpen(t, options)
	if allocationCount := testing.AllocsPerRun(10, func() { s.Get(math.MaxUint32) }); allocationCount != 0 || s.BlockCount() != 0 {
		t.Errorf("Get made %v allocations and %d blocks, expected none", allocationCount, s.BlockCount())
	}
	state.HasVote = true
	s.Put(math.MaxUint32, state)
	requireNoError(t, errors.Join(s.Checkpoint(t.Context()), s.Close()))
	if s = mustOpen(t, options); s.Get(math.MaxUint32) != state || s.BlockCount() != 1<<32/BlockSize {
		t.Errorf("state %+v in %d blocks, expected %+v in the last block", s.Get(math.MaxUint32), s.BlockCount(), state)
	}
}

func TestCheckpointKeepsGenerationsOfEveryWidth(t *testing.T) {
	options, expected := newOptions(memfs.New()), model{states: stateMap{}}
	s := mustOpen(t, options)
	for index, generation := range []coin.Generation{math.MaxUint32, wideGeneration - 1, wideGeneration, 1, wideGeneration + 1, 1 << 16} {
		state := computeMintedState(testIDs[index])
		state.Record.Generation = generation
		s.Put(testIDs[index], state)
		expected.states[testIDs[index]], expected.position = state, s.Position()
	}
	requireNoError(t, errors.Join(s.Checkpoint(t.Context()), s.Close()))
	expected.requireEqual(t, mustOpen(t, options))
}

func TestCheckpointRewritesOnlyChangedSegmentsAndRemovesLogs(t *testing.T) {
	f := newServedStore(t)
	f.options.CheckpointLogBytes = 100
	s := f.restart(t)
	if !s.NeedsCheckpoint() {
		t.Fatal("the replayed log does not count toward the limit")
	}
	requireNoError(t, s.Checkpoint(t.Context()))
	var createdPaths []string
	f.fs.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationCreate && strings.Contains(path, segmentPrefix) {
			createdPaths = append(createdPaths, filepath.Base(path))
		}
		return nil
	})
	if transferCoin(s, segmentSize); s.NeedsCheckpoint() {
		t.Error("NeedsCheckpoint is true below the limit")
	}
	requireNoError(t, s.Checkpoint(t.Context()))
	if paths := listDataFiles(t, f.fs, "/data"); len(paths) != 5 || !slices.Equal(createdPaths, []string{"segment-00000001" + vfs.TemporarySuffix}) {
		t.Errorf("rewrote %q and left %q, expected segment 1, and one log, the manifest and 3 segments", createdPaths, paths)
	}
}

func TestFullDisk(t *testing.T) {
	for operationNumber := 1; ; operationNumber++ {
		f, random := newServedStore(t), newRandom(operationNumber)
		durablePosition, operationCount, failedPath, isFatal := f.store.Position(), 0, "", false
		f.fs.SetHook(func(operation memfs.Operation, path string) error {
			if operationCount++; operationCount != operationNumber {
				return nil
			}
			// A failed write of the witness or the log is fatal. After any other failure, the store continues.
			failedPath = filepath.Base(path)
			_, isLog := parseFileName(failedPath, logPrefix)
			isFatal = failedPath == witnessName || isLog && operation != memfs.OperationRemove
			return syscall.ENOSPC
		})
		f.batches = append(f.batches, f.batches.getLast().applyRandomBatch(f.store, random))
		err := f.store.Checkpoint(t.Context())
		if failedPath == "" {
			return
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("failure at %s: Checkpoint returned %v, expected ENOSPC", failedPath, err)
		}
		if _, err = f.store.Flush(); errors.Is(err, syscall.ENOSPC) != isFatal {
			t.Fatalf("failure at %s: the next Flush returned %v", failedPath, err)
		}
		if err == nil {
			requireNoError(t, f.store.Checkpoint(t.Context()))
			durablePosition = f.store.Position()
		}
		s := f.restart(t)
		if f.batches.find(t, s.Position()).requireEqual(t, s); s.GetDamage() != nil || s.Position() < durablePosition {
			t.Fatalf("failure at %s: damage %v at position %d, expected none and %d", failedPath, s.GetDamage(), s.Position(), durablePosition)
		}
	}
}

func TestConcurrentFlushCheckpointAndSnapshot(t *testing.T) {
	options := newOSOptions(t)
	s, root := mustOpen(t, options), t.TempDir()
	s.SetWitness(testIncarnation)
	const snapshotCount = 5
	var group sync.WaitGroup
	var errs [2]error
	group.Go(func() {
		for range 2 * snapshotCount {
			errs[0] = errors.Join(errs[0], s.Checkpoint(t.Context()))
		}
	})
	group.Go(func() {
		for index := range snapshotCount {
			errs[1] = errors.Join(errs[1], s.Snapshot(filepath.Join(root, strconv.Itoa(index))))
		}
	})
	done := make(chan struct{})
	go func() { group.Wait(); close(done) }()
	batches, random := history{{}}, newRandom(1)
	for isDone := false; !isDone; batches.commitBatches(t, s, random, 1) {
		select {
		case <-done:
			isDone = true
		default:
		}
	}
	requireNoError(t, errors.Join(errs[0], errs[1], s.Close()))
	if _, err := s.Flush(); !errors.Is(err, ErrClosed) {
		t.Errorf("Flush after Close returned %v, expected ErrClosed", err)
	}
	s = mustOpen(t, options)
	if batches.getLast().requireEqual(t, s); s.GetIntactIncarnation() != testIncarnation {
		t.Errorf("incarnation %d, expected %d", s.GetIntactIncarnation(), testIncarnation)
	}
	for index := range snapshotCount {
		requireNoError(t, errors.Join(s.Close(), Restore(options, filepath.Join(root, strconv.Itoa(index)))))
		s = mustOpen(t, options)
		batches.find(t, s.Position()).requireEqual(t, s)
	}
	requireNoError(t, s.Close())
}

func TestBuildManyAndLongLog(t *testing.T) {
	const coinCount = 3*segmentSize + 100
	computeState := func(id coin.ID, server int) replica.State {
		state := computeMintedState(id)
		state.Number[8], state.HasVote, state.Fenced = byte(server), id%1001 == 0, id%777 == 0
		return state
	}
	options := []Options{newOptions(memfs.New()), newOptions(memfs.New())}
	options[0].Parallelism = 2
	requireNoError(t, BuildMany(options, coinCount, func(id coin.ID, states []replica.State) {
		states[0], states[1] = computeState(id, 0), computeState(id, 1)
	}))
	if err := Build(options[0], 1, computeMintedState); !errors.Is(err, fs.ErrExist) {
		t.Errorf("Build over a store returned %v, expected ErrExist", err)
	}
	for server := range options {
		// Replay applies the passes in several steps.
		options[server].pendingBytesLimit = 4 << 20
		const passCount = 4
		s := mustOpen(t, options[server])
		for pass := range passCount {
			for id := range coin.ID(coinCount) {
				if actual := s.Get(id); actual != computeState(id+coin.ID(pass), server) {
					t.Fatalf("server %d, pass %d: coin %d is %+v", server, pass, id, actual)
				}
				s.Put(id, computeState(id+coin.ID(pass)+1, server))
			}
			requireNoError(t, s.Close())
			expectedCounts := s.GetCounts()
			if s = mustOpen(t, options[server]); s.GetCounts() != expectedCounts || expectedCounts.Coins != coinCount {
				t.Fatalf("counts %+v, expected %+v with %d coins", s.GetCounts(), expectedCounts, coinCount)
			}
		}
	}
}

func TestApplyFixLogsOnlyChanges(t *testing.T) {
	const id = 5
	options := newOptions(memfs.New())
	s, expected := mustOpen(t, options), computeMintedState(id)
	older := expected
	s.Put(id, older)
	expected.Record.Generation, expected.Number[15] = 4, 9
	withOtherNumber := expected
	withOtherNumber.Number[15]++
	for _, fix := range []struct {
		state     replica.State
		result    replica.Result
		increase  coin.Generation
		isChanged bool
	}{
		{withOtherNumber, replica.ResultPass, 3, true},
		{expected, replica.ResultPass, 0, true},
		{expected, replica.ResultPass, 0, false},
		{older, replica.ResultSuperseded, 0, false},
	} {
		position := s.Position()
		result, increase := s.ApplyFix(id, fix.state.Record, fix.state.Number)
		if isChanged := s.Position() > position; result != fix.result || increase != fix.increase || isChanged != fix.isChanged {
			t.Errorf("result %v, increase %d and isChanged %t, expected %v, %d and %t",
				result, increase, isChanged, fix.result, fix.increase, fix.isChanged)
		}
	}
	requireNoError(t, s.Close())
	s = mustOpen(t, options)
	if s.Get(id) != expected || s.GetCounts().GenerationSum != 4 {
		t.Errorf("after a restart, the record is %v and the counts %+v, expected generation 4", s.Get(id).Record, s.GetCounts())
	}
}

func TestAdoptRecordsEqualsPut(t *testing.T) {
	adoptingOptions := newOptions(memfs.New())
	adopting, putting := mustOpen(t, adoptingOptions), mustOpen(t, newOptions(memfs.New()))
	for id := coin.ID(BlockSize); id < BlockSize+100; id++ {
		state := computeMintedState(id)
		state.HasNumber = id%2 == 0
		adopting.Put(id, state)
		putting.Put(id, state)
	}
	requireNoError(t, adopting.Checkpoint(t.Context()))
	offsets, revision := []uint16{0, 1, 64, 200, BlockSize - 1}, adopting.GetBlockRevision(1)
	source := Records{make([]coin.Generation, BlockSize), make([]coin.Tag, BlockSize)}
	for _, offset := range offsets {
		source.Generations[offset], source.Tags[offset] = 5, coin.Tag{byte(offset), 1}
		var state replica.State
		state.Record = source.GetRecord(offset)
		putting.Put(BlockSize+coin.ID(offset), state)
	}
	if adopting.AdoptRecords(1, offsets, &source); adopting.GetBlockRevision(1) == revision {
		t.Error("the revision did not change")
	}
	// The table is checked in memory, after a replay, and after a checkpoint.
	for reopenCount := range 3 {
		if actual, expected := adopting.GetBlockChecksum(1), putting.GetBlockChecksum(1); actual != expected {
			t.Errorf("after %d restarts, the checksum is %08x, expected %08x", reopenCount, actual, expected)
		}
		for id := range coin.ID(3 * BlockSize) {
			if adopting.Get(id) != putting.Get(id) || adopting.GetCounts() != putting.GetCounts() {
				t.Fatalf("after %d restarts, coin %d or the counts %+v differ from those of Put", reopenCount, id, adopting.GetCounts())
			}
		}
		if reopenCount == 1 {
			requireNoError(t, adopting.Checkpoint(t.Context()))
		}
		requireNoError(t, adopting.Close())
		adopting = mustOpen(t, adoptingOptions)
	}
}

func TestBuildStoresVotesInEverySegment(t *testing.T) {
	const coinCount, voteInterval = 6 * segmentSize, 100
	options := newOptions(memfs.New())
	requireNoError(t, Build(options, coinCount, func(id coin.ID) replica.State {
		if id%voteInterval == 0 {
			return computeWrittenState(coin.Generation(id))
		}
		return computeMintedState(id)
	}))
	if voteCount := mustOpen(t, options).GetCounts().Votes; voteCount != coinCount/voteInterval+1 {
		t.Errorf("%d votes, expected %d", voteCount, coinCount/voteInterval+1)
	}
}
