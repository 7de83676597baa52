package store

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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
		isFinished = Restore(newOptions(fileSystem), "/snapshot") == nil
		fileSystem.Crash(newRandom(operationNumber))
		interrupted := mustOpen(t, newOptions(fileSystem.Clone(true)))
		f.batches.find(t, interrupted.Position()).requireEqual(t, interrupted)
		if !isFinished {
			requireNoError(t, Restore(newOptions(fileSystem), "/snapshot"))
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
		"truncated log":   {"/snapshot", func(t *testing.T, f *servedStore) { truncateLastBatch(t, f.fs, "/snapshot/log-00000003") }, ErrDamaged},
		"running source": {"/other", func(t *testing.T, f *servedStore) {
			f.options.DataDirectory = "/other"
			f.restart(t)
		}, vfs.ErrLocked},
		"other server": {"/other", func(t *testing.T, f *servedStore) {
			f.options.DataDirectory, f.options.Server = "/other", 9
			requireNoError(t, f.restart(t).Close())
		}, ErrWrongIdentity},
		"other server onto an empty disk": {"/other", func(t *testing.T, f *servedStore) {
			f.options.DataDirectory, f.options.Server = "/other", 9
			requireNoError(t, errors.Join(f.restart(t).Close(), removeStore(f.fs, "/data")))
		}, ErrWrongIdentity},
		"other fleet onto an empty disk": {"/other", func(t *testing.T, f *servedStore) {
			f.options.DataDirectory, f.options.Fleet[0] = "/other", 9
			requireNoError(t, errors.Join(f.restart(t).Close(), removeStore(f.fs, "/data")))
		}, ErrWrongIdentity},
		"onto another server's data": {"/snapshot", func(t *testing.T, f *servedStore) {
			requireNoError(t, removeStore(f.fs, "/data"))
			f.options.Server = 9
			requireNoError(t, f.restart(t).Close())
		}, ErrWrongIdentity},
		"full disk": {"/snapshot", func(t *testing.T, f *servedStore) {
			requireNoError(t, f.fs.Remove("/data/segment-00000000"))
			setAvailableBytes(t, f.fs, 0)
		}, ErrNoSpace},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			f, _ := newStoreWithSnapshot(t)
			test.change(t, f)
			before := dumpDirectory(t, f.fs, "/data")
			if err := Restore(newOptions(f.fs), test.source); !errors.Is(err, test.expected) {
				t.Fatalf("error %v, expected %v", err, test.expected)
			}
			if !bytes.Equal(dumpDirectory(t, f.fs, "/data"), before) {
				t.Fatal("the refused Restore changed the data directory")
			}
		})
	}
}

// truncateLastBatch removes the end of the last batch of the log at path, which has no padding.
func truncateLastBatch(t *testing.T, fileSystem vfs.FS, path string) {
	t.Helper()
	content := mustReadFile(t, fileSystem, path)
	requireNoError(t, vfs.WriteFile(fileSystem, path, content[:len(content)-2]))
}

func TestRestoreAcceptsTheTornTailOfACrashedServer(t *testing.T) {
	f, _ := newStoreWithSnapshot(t)
	truncateLastBatch(t, f.fs, "/snapshot/log-00000003")
	requireNoError(t, vfs.WriteFile(f.fs, "/snapshot/"+lockName, nil))
	requireNoError(t, f.fs.Remove("/snapshot/"+logEndName))
	requireNoError(t, Restore(f.options, "/snapshot"))
	restored := f.restart(t)
	f.batches.find(t, restored.Position()).requireEqual(t, restored)
}

func setAvailableBytes(t *testing.T, fileSystem *memfs.FS, byteCount int64) {
	t.Helper()
	space, err := fileSystem.GetSpace("/")
	requireNoError(t, err)
	fileSystem.Capacity += byteCount - space.AvailableBytes
}

// mountedFS reports the space of another file system for the directory /snapshot.
type mountedFS struct {
	vfs.FS
	space vfs.Space
}

func (m mountedFS) GetSpace(directory string) (vfs.Space, error) {
	if directory == "/snapshot" {
		return m.space, nil
	}
	return m.FS.GetSpace(directory)
}

func TestSnapshotLeavesSpaceForTheRunningServer(t *testing.T) {
	const copyBytes, growthBytes = 1 << 20, 2*minDefaultCheckpointLogBytes + segmentSize*bytesPerCoin
	for name, test := range map[string]struct {
		availableBytes int64
		isOtherDisk    bool
		expected       error
	}{
		"space for the copy only":    {copyBytes, false, ErrNoSpace},
		"space for the copy and log": {copyBytes + growthBytes, false, nil},
		"other disk, too small":      {100, true, ErrNoSpace},
		"other disk, for the copy":   {copyBytes, true, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newServedStore(t)
			if test.isOtherDisk {
				f.options.FS = mountedFS{f.fs, vfs.Space{TotalBytes: copyBytes, AvailableBytes: test.availableBytes}}
				f.restart(t)
			}
			setAvailableBytes(t, f.fs, test.availableBytes)
			writeCount := 0
			f.fs.SetHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.OperationWrite && filepath.Dir(path) == "/snapshot" {
					writeCount++
				}
				return nil
			})
			if err := f.store.Snapshot("/snapshot"); !errors.Is(err, test.expected) || (writeCount == 0) != (err != nil) {
				t.Fatalf("error %v after %d writes, expected %v, and writes only without an error", err, writeCount, test.expected)
			}
		})
	}
}

func TestFailedSnapshotLeavesNoFile(t *testing.T) {
	for operationNumber := 1; ; operationNumber++ {
		f, operationCount := newServedStore(t), 0
		f.fs.SetHook(func(_ memfs.Operation, path string) error {
			if strings.HasPrefix(path, "/snapshot") {
				if operationCount++; operationCount == operationNumber {
					return syscall.ENOSPC
				}
			}
			return nil
		})
		err := f.store.SnapshotWithFiles("/snapshot", map[string][]byte{"first.toml": {1}, "second.toml": {2}})
		if operationCount < operationNumber && operationNumber > 1 {
			requireNoError(t, err)
			return
		}
		if paths := listDataFiles(t, f.fs, "/snapshot"); !errors.Is(err, syscall.ENOSPC) || len(paths) > 0 {
			t.Fatalf("operation %d: error %v and files %q, expected ENOSPC and no file", operationNumber, err, paths)
		}
		requireNoError(t, f.store.Snapshot("/snapshot"))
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
		err := f.store.SnapshotWithFiles("/snapshot", map[string][]byte{"extra.toml": {1}})
		if isFinished = err == nil; !isFinished && !errors.Is(err, memfs.ErrCrashed) {
			t.Fatal(err)
		}
		f.fs.Crash(newRandom(operationNumber))
		if err := Restore(f.options, "/snapshot"); err != nil && (isFinished || !errors.Is(err, ErrDamaged)) {
			t.Fatalf("operation %d: %v", operationNumber, err)
		} else if _, readErr := vfs.ReadFile(f.fs, "/snapshot/extra.toml"); err == nil && readErr != nil {
			t.Fatalf("operation %d: a snapshot without its extra file was restored: %v", operationNumber, readErr)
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

// stalledFS blocks the creation of a log file in /snapshot until isResumed is closed.
type stalledFS struct {
	vfs.FS
	isStalled, isResumed chan struct{}
}

func (f stalledFS) Create(path string) (vfs.File, error) {
	if strings.HasPrefix(path, "/snapshot/"+logPrefix) {
		close(f.isStalled)
		<-f.isResumed
	}
	return f.FS.Create(path)
}

func TestStalledSnapshotBlocksNeitherAnOverdueCheckpointNorClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newServedStore(t)
		size, _ := f.store.getLogSize()
		stalled := stalledFS{f.fs, make(chan struct{}), make(chan struct{})}
		f.options.FS, f.options.CheckpointLogBytes = stalled, size
		s, snapshotResult, checkpointResult := f.restart(t), make(chan error), make(chan error, 1)
		go func() { snapshotResult <- s.Snapshot("/snapshot") }()
		<-stalled.isStalled
		if !s.checkpointMutex.TryLock() {
			t.Fatal("the stalled snapshot holds checkpointMutex")
		}
		s.checkpointMutex.Unlock()
		go func() { checkpointResult <- s.Checkpoint(t.Context()) }()
		if time.Sleep(time.Minute); len(checkpointResult) > 0 {
			t.Fatal("a checkpoint at the log's limit did not wait for the snapshot")
		}
		f.batches.commitBatches(t, s, newRandom(3), 20)
		requireNoError(t, errors.Join(<-checkpointResult, s.Close()))
		close(stalled.isResumed)
		if err := <-snapshotResult; !errors.Is(err, ErrSnapshotTooSlow) || len(listDataFiles(t, f.fs, "/snapshot")) > 0 {
			t.Fatalf("error %v, expected ErrSnapshotTooSlow and no file", err)
		}
		f.batches.getLast().requireEqual(t, f.restart(t))
	})
}
