package store

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// newStoreWithSnapshot returns a closed store that changed after its snapshot in /snapshot, and the snapshot's state.
func newStoreWithSnapshot(t *testing.T) (*servedStore, model) {
	t.Helper()
	f, random := newServedStore(t), newRandom(2)
	expected := f.batches.getLast().applyRandomBatch(f.store, random)
	f.batches = append(f.batches, expected)
	requireNoError(t, f.store.Snapshot("/snapshot"))
	f.batches.commitBatches(t, f.store, random, 3)
	requireNoError(t, errors.Join(f.store.Checkpoint(t.Context()), f.store.Close()))
	f.fs.Crash(nil)
	return f, expected
}

func TestRestoreIsSafeToCrashAndRepeat(t *testing.T) {
	f, expected := newStoreWithSnapshot(t)
	for operationNumber, isFinished := 1, false; !isFinished; operationNumber++ {
		fileSystem := f.fs.Clone(true)
		fileSystem.CrashAt(operationNumber)
		isFinished = Restore(fileSystem, "/snapshot", "/data") == nil
		fileSystem.Crash(newRandom(operationNumber))
		interrupted := mustOpen(t, newOptions(fileSystem.Clone(true)))
		f.batches.find(t, interrupted.Position()).requireEqual(t, interrupted)
		if !isFinished {
			requireNoError(t, Restore(fileSystem, "/snapshot", "/data"))
		}
		s := mustOpen(t, newOptions(fileSystem))
		if expected.requireEqual(t, s); s.GetDamage() != nil || s.GetIntactIncarnation() != 0 {
			t.Fatalf("operation %d: damage %v and incarnation %d, expected none and 0", operationNumber, s.GetDamage(), s.GetIntactIncarnation())
		}
	}
}

func TestRefusedRestoreChangesNothing(t *testing.T) {
	tests := map[string]struct {
		source   string
		change   func(*testing.T, *servedStore)
		expected error
	}{
		"running server":  {"/snapshot", func(t *testing.T, f *servedStore) { f.restart(t) }, vfs.ErrLocked},
		"missing source":  {"/missing", func(*testing.T, *servedStore) {}, fs.ErrNotExist},
		"not a snapshot":  {"/run", func(*testing.T, *servedStore) {}, ErrDamaged},
		"same directory":  {"/data/", func(*testing.T, *servedStore) {}, fs.ErrInvalid},
		"corrupt segment": {"/snapshot", func(t *testing.T, f *servedStore) { flipByte(t, f.fs, "/snapshot/segment-00000001", 30) }, ErrDamaged},
		"corrupt log":     {"/snapshot", func(t *testing.T, f *servedStore) { flipByte(t, f.fs, "/snapshot/log-00000003", 30) }, ErrDamaged},
		"running source": {"/other", func(t *testing.T, f *servedStore) {
			f.options.DataDirectory = "/other"
			f.restart(t)
		}, vfs.ErrLocked},
		"other server": {"/other", func(t *testing.T, f *servedStore) {
			f.options.DataDirectory, f.options.Server = "/other", 9
			requireNoError(t, f.restart(t).Close())
		}, ErrWrongIdentity},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			f, _ := newStoreWithSnapshot(t)
			test.change(t, f)
			before := dumpDirectory(t, f.fs, "/data")
			if err := Restore(f.fs, test.source, "/data"); !errors.Is(err, test.expected) {
				t.Fatalf("error %v, expected %v", err, test.expected)
			}
			if !bytes.Equal(dumpDirectory(t, f.fs, "/data"), before) {
				t.Fatal("the refused Restore changed the data directory")
			}
		})
	}
}

func TestSnapshotRefusesADirectoryWithFiles(t *testing.T) {
	if err := newServedStore(t).store.Snapshot("/data"); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("error %v, expected ErrExist", err)
	}
}

func TestInterruptedSnapshotIsRefusedOrComplete(t *testing.T) {
	for operationNumber, isFinished := 1, false; !isFinished; operationNumber++ {
		f := newServedStore(t)
		f.fs.CrashAt(operationNumber)
		err := f.store.Snapshot("/snapshot")
		if isFinished = err == nil; !isFinished && !errors.Is(err, memfs.ErrCrashed) {
			t.Fatal(err)
		}
		f.fs.Crash(newRandom(operationNumber))
		if err := Restore(f.fs, "/snapshot", "/data"); err != nil && (isFinished || !errors.Is(err, ErrDamaged)) {
			t.Fatalf("operation %d: %v", operationNumber, err)
		}
		f.batches.getLast().requireEqual(t, f.restart(t))
	}
}

func TestUnsyncedCopySurvivesPowerLossOnceOpened(t *testing.T) {
	source, copied := newServedStore(t), memfs.New()
	requireNoError(t, copied.MkdirAll("/data"))
	for _, name := range listDataFiles(t, source.fs, "/data") {
		path := filepath.Join("/data", filepath.Base(name))
		content, err := vfs.ReadFile(source.fs, path)
		requireNoError(t, err)
		file, err := copied.Create(path)
		requireNoError(t, err)
		_, err = file.WriteAt(content, 0)
		requireNoError(t, errors.Join(err, file.Close()))
	}
	options := newOptions(copied)
	mustOpen(t, options)
	copied.Crash(nil)
	reopened := mustOpen(t, options)
	requireNoError(t, reopened.GetDamage())
	source.batches.getLast().requireEqual(t, reopened)
}
