package store

import (
	"errors"
	"sync"
	"syscall"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// gatedFS runs beforeOpen before it opens a file for writing, as the load of a segment does.
type gatedFS struct {
	vfs.FS
	beforeOpen func(path string) error
}

func (g gatedFS) OpenReadWrite(path string) (vfs.File, error) {
	if err := g.beforeOpen(path); err != nil {
		return nil, err
	}
	return g.FS.OpenReadWrite(path)
}

// openLoading returns a store whose background load waits at segment 0 until resume is called.
func openLoading(t *testing.T, fileSystem *memfs.FS) (s *Store, resume func()) {
	t.Helper()
	gate := make(chan struct{})
	options := newOptions(gatedFS{fileSystem, func(path string) error {
		if path == "/data/segment-00000000" {
			<-gate
		}
		return nil
	}})
	options.LoadsAsync, options.BootID = true, "boot-2"
	resume = sync.OnceFunc(func() { close(gate) })
	t.Cleanup(resume)
	return mustOpen(t, options), resume
}

func TestAsyncLoadServesAccessesOutOfOrder(t *testing.T) {
	f := newServedStore(t)
	fileSystem, expected := f.fs.Clone(true), f.batches.getLast()
	s, resume := openLoading(t, fileSystem)
	if !s.HasBlocks(0, 1) || s.HasBlocks(2*segmentBlockCount, 3*segmentBlockCount) || s.BlockCount() <= 3*segmentBlockCount {
		t.Errorf("%d blocks, expected to cover segments 0 and 3 but not 2 before they load", s.BlockCount())
	}
	if id := testIDs[len(testIDs)-1]; s.Get(id) != expected.states[id] {
		t.Errorf("coin %d is %+v, expected %+v", id, s.Get(id), expected.states[id])
	}
	expected.states[segmentSize] = computeMintedState(1)
	s.Put(segmentSize, expected.states[segmentSize])
	mustFlush(t, s)
	expected.position = s.Position()
	expected.requireEqual(t, mustOpen(t, newOptions(fileSystem.Clone(false))))
	resume()
	requireNoError(t, errors.Join(s.Checkpoint(t.Context()), s.WaitLoaded()))
	expected.requireEqual(t, s)
	expected.requireEqual(t, mustOpen(t, newOptions(fileSystem.Clone(false))))
}

func TestValidWitnessLoadsBeforeOpenReturns(t *testing.T) {
	f := newServedStore(t)
	f.options.LoadsAsync = true
	flipByte(t, f.fs, "/data/segment-00000003", 30)
	if s := f.restart(t); s.GetIntactIncarnation() != 0 || s.GetDamage() == nil {
		t.Fatalf("incarnation %d and damage %v, expected 0 and the damaged segment", s.GetIntactIncarnation(), s.GetDamage())
	}
}

func TestDamageFoundByAsyncLoadSuspendsFlushesUntilItIsDropped(t *testing.T) {
	f := newServedStore(t)
	flipByte(t, f.fs, "/data/segment-00000001", 50)
	for operationNumber, isFinished := 1, false; !isFinished; operationNumber++ {
		fileSystem := f.fs.Clone(true)
		s, resume := openLoading(t, fileSystem)
		s.PutStamp(99)
		mustFlush(t, s)
		durablePosition := s.Position()
		if state := s.Get(segmentSize); state.Record.Generation != 0 || s.Position() == durablePosition {
			t.Fatalf("a coin of the damaged segment is %+v at position %d, expected no coin and a later position", state, s.Position())
		}
		s.Put(segmentSize, computeMintedState(1))
		s.PutStamp(100)
		s.SetWitness(testIncarnation)
		resume()
		_, flushErr := s.Flush()
		for _, err := range []error{flushErr, s.WaitLoaded(), s.Checkpoint(t.Context()), s.Snapshot("/snapshot")} {
			if !errors.Is(err, ErrDamaged) {
				t.Fatalf("error %v, expected ErrDamaged", err)
			}
		}
		fileSystem.CrashAt(operationNumber)
		expected := f.batches.getLast().dropDamage(func(index int) bool { return index == 1 })
		if isFinished = s.DropDamage() == nil; isFinished {
			expected.position = s.Position()
			if expected.requireEqual(t, s); !errors.Is(s.GetDamage(), ErrDamaged) || s.WaitLoaded() != nil {
				t.Fatalf("damage %v and load error %v, expected ErrDamaged and none", s.GetDamage(), s.WaitLoaded())
			}
		}
		fileSystem.Crash(newRandom(operationNumber))
		s.options.LoadsAsync = false
		s = mustOpen(t, s.options)
		expected.position = s.Position()
		if expected.requireEqual(t, s); s.GetIntactIncarnation() != 0 {
			t.Fatalf("the witness passed after a crash at operation %d", operationNumber)
		}
	}
}

func TestReadErrorOfAsyncLoadDropsNothing(t *testing.T) {
	f := newServedStore(t)
	options := newOptions(gatedFS{f.fs, func(path string) error {
		if path == "/data/segment-00000001" {
			return syscall.EIO
		}
		return nil
	}})
	options.LoadsAsync, options.BootID = true, "boot-2"
	f.fs.Kill()
	s := mustOpen(t, options)
	for _, err := range []error{s.DropDamage(), s.Checkpoint(t.Context()), s.Close()} {
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("error %v, expected EIO", err)
		}
	}
	f.batches.getLast().requireEqual(t, f.restart(t))
}
