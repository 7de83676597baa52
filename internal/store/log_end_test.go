package store

import (
	"bytes"
	"errors"
	"path"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wal"
)

// copyCreators holds a function for each kind of copy. It returns the file system and the copy's directory.
var copyCreators = map[string]func(*testing.T) (*memfs.FS, string){
	"snapshot": func(t *testing.T) (*memfs.FS, string) {
		f, _ := newStoreWithSnapshot(t)
		return f.fs, "/snapshot"
	},
	"restored copy": func(t *testing.T) (*memfs.FS, string) {
		f, _ := newStoreWithSnapshot(t)
		f.options.DataDirectory = "/copy"
		requireNoError(t, Restore(f.options, "/snapshot"))
		return f.fs, "/copy"
	},
	"restored copy of an earlier format": func(t *testing.T) (*memfs.FS, string) {
		fileSystem := loadVersion1Files(t)
		options := newOptions(fileSystem)
		options.DataDirectory = "/copy"
		requireNoError(t, Restore(options, "/snapshot"))
		return fileSystem, "/copy"
	},
	"closed store": func(t *testing.T) (*memfs.FS, string) {
		f := newServedStore(t)
		requireNoError(t, f.store.Close())
		return f.fs, "/data"
	},
	"archive": func(t *testing.T) (*memfs.FS, string) {
		fileSystem := memfs.New()
		s, _, _ := openArchived(t, fileSystem)
		requireNoError(t, s.Close())
		return fileSystem, s.GetArchiveDirectory()
	},
	"archive finished after a crash": func(t *testing.T) (*memfs.FS, string) {
		fileSystem := memfs.New()
		s, _, _ := openArchived(t, fileSystem)
		fileSystem.Crash(nil)
		requireNoError(t, mustOpen(t, s.options).Close())
		return fileSystem, s.GetArchiveDirectory()
	},
}

func TestRestoreRefusesEveryTruncationOfACopy(t *testing.T) {
	for name, createCopy := range copyCreators {
		t.Run(name, func(t *testing.T) {
			fileSystem, directory := createCopy(t)
			options := newOptions(fileSystem)
			options.DataDirectory = "/target"
			requireNoError(t, Restore(options, directory))
			names, err := fileSystem.List(directory)
			requireNoError(t, err)
			logPath := path.Join(directory, formatFileName(logPrefix, findLastLogSequence(names)))
			content := bytes.TrimRight(mustReadFile(t, fileSystem, logPath), "\x00")
			if len(content) <= wal.HeaderSize {
				t.Fatalf("%s has %d bytes, expected at least one batch", logPath, len(content))
			}
			for _, length := range []int{len(content) - 1, len(content) / 2, wal.HeaderSize} {
				requireNoError(t, vfs.WriteFile(fileSystem, logPath, content[:length]))
				if err := Restore(options, directory); !errors.Is(err, ErrDamaged) {
					t.Errorf("%d of %d bytes: error %v, expected ErrDamaged", length, len(content), err)
				}
			}
		})
	}
}

func TestRestoreRefusesASnapshotWithoutItsLogEnd(t *testing.T) {
	f, _ := newStoreWithSnapshot(t)
	requireNoError(t, f.fs.Remove("/snapshot/"+logEndName))
	if err := Restore(f.options, "/snapshot"); !errors.Is(err, ErrDamaged) {
		t.Fatalf("error %v, expected ErrDamaged", err)
	}
}

// An earlier release leaves the file in place when it runs on a restored copy.
func TestRestoreIgnoresALogEndFromBeforeACheckpoint(t *testing.T) {
	f := newServedStore(t)
	requireNoError(t, f.store.Close())
	outdated := mustReadFile(t, f.fs, "/data/"+logEndName)
	s := f.restart(t)
	f.batches.commitBatches(t, s, newRandom(4), 3)
	requireNoError(t, errors.Join(s.Checkpoint(t.Context()), s.Close()))
	requireNoError(t, vfs.WriteFile(f.fs, "/data/"+logEndName, outdated))
	f.options.DataDirectory = "/copy"
	requireNoError(t, Restore(f.options, "/data"))
	f.batches.getLast().requireEqual(t, f.restart(t))
}

// loadTruncatedVersion1Directory returns options for a restore to /target, and has cut the last batch of /data.
func loadTruncatedVersion1Directory(t *testing.T, extraNames ...string) Options {
	t.Helper()
	options := newOptions(loadVersion1Files(t))
	options.DataDirectory = "/target"
	for _, name := range extraNames {
		requireNoError(t, vfs.WriteFile(options.FS, path.Join("/data", name), nil))
	}
	requireNoError(t, Restore(options, "/data"))
	names, err := options.FS.List("/data")
	requireNoError(t, err)
	truncateLastBatch(t, options.FS, path.Join("/data", formatFileName(logPrefix, findLastLogSequence(names))))
	return options
}

func TestRestoreRefusesATruncatedLogOfAStoppedEarlierRelease(t *testing.T) {
	options := loadTruncatedVersion1Directory(t, lockName)
	before := dumpDirectory(t, options.FS, "/target")
	if err := Restore(options, "/data"); !errors.Is(err, ErrDamaged) || !errors.Is(err, wal.ErrIncomplete) {
		t.Errorf("error %v, expected ErrDamaged and wal.ErrIncomplete", err)
	}
	if !bytes.Equal(dumpDirectory(t, options.FS, "/target"), before) {
		t.Error("the refused Restore changed the data directory")
	}
}

func TestRestoreAcceptsTheTornTailOfACrashedEarlierReleaseAndItsCopy(t *testing.T) {
	options := loadTruncatedVersion1Directory(t, lockName, "process-42.lock")
	requireNoError(t, Restore(options, "/data"))
	options.DataDirectory = "/second"
	requireNoError(t, Restore(options, "/target"))
}
