package store

import (
	"errors"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// openArchived returns a store that has changed since it wrote its archive, and the content of both.
func openArchived(t *testing.T, fileSystem *memfs.FS) (s *Store, archived, current model) {
	t.Helper()
	s, batches, random := mustOpen(t, newOptions(fileSystem)), history{{}}, newRandom(1)
	batches.commitBatches(t, s, random, 5)
	requireNoError(t, s.Checkpoint(t.Context()))
	for range 2 {
		batches.commitBatches(t, s, random, 5)
		s.RequestArchive()
		requireNoError(t, s.BeginArchive())
	}
	archived = batches.getLast()
	batches.commitBatches(t, s, random, 5)
	return s, archived, batches.getLast()
}

func TestArchiveOutlivesLaterWritesCrashesAndCheckpoints(t *testing.T) {
	fileSystem := memfs.New()
	_, archived, _ := openArchived(t, fileSystem)
	fileSystem.Crash(nil)
	s := mustOpen(t, newOptions(fileSystem))
	requireNoError(t, s.Checkpoint(t.Context()))
	fileSystem.Crash(nil)
	requireNoError(t, Restore(s.options, s.GetArchiveDirectory()))
	archived.requireEqual(t, mustOpen(t, s.options))
}

func TestCheckpointRemovesAnArchiveThatWouldFillTheDisk(t *testing.T) {
	fileSystem := memfs.New()
	s, _, _ := openArchived(t, fileSystem)
	fileSystem.Capacity = minDefaultCheckpointLogBytes
	requireNoError(t, s.Checkpoint(t.Context()))
	if names, err := fileSystem.List(s.GetArchiveDirectory()); err != nil || len(names) > 0 {
		t.Errorf("the archive holds %q with error %v, expected no file", names, err)
	}
}

func TestRestoreDoesNotCountArchivedFilesAsFreeSpace(t *testing.T) {
	fileSystem := memfs.New()
	s, _, current := openArchived(t, fileSystem)
	requireNoError(t, s.Close())
	space, err := fileSystem.GetSpace("/")
	requireNoError(t, err)
	fileSystem.Capacity -= space.AvailableBytes
	if err := Restore(s.options, s.GetArchiveDirectory()); !errors.Is(err, ErrNoSpace) {
		t.Fatalf("Restore returned %v, expected %v", err, ErrNoSpace)
	}
	current.requireEqual(t, mustOpen(t, s.options))
}

func TestMarkerWithoutItsLogReplacesNoArchive(t *testing.T) {
	fileSystem := memfs.New()
	s, archived, _ := openArchived(t, fileSystem)
	requireNoError(t, errors.Join(s.Close(), vfs.WriteFile(fileSystem, "/data/"+formatFileName(archiveMarkerPrefix, s.logSequence+1), nil)))
	for range 2 {
		s = mustOpen(t, s.options)
		requireNoError(t, errors.Join(s.Checkpoint(t.Context()), s.Close()))
	}
	requireNoError(t, Restore(s.options, s.GetArchiveDirectory()))
	archived.requireEqual(t, mustOpen(t, s.options))
}
