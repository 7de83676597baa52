package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"example.com/lodestone/internal/vfs"
)

// An archive is written in two steps. The first starts a new log and leaves a marker file with that log's number.
// The earlier files then stay as they are until the next checkpoint, before which the second step links them.
const (
	// archiveName is the subdirectory of the data directory that holds the archive.
	archiveName         = "discarded"
	archiveMarkerPrefix = "discarded-before-log-"
)

// GetArchiveDirectory returns the directory of the archive, which [Restore] accepts as a snapshot.
func (s *Store) GetArchiveDirectory() string {
	return filepath.Join(s.options.DataDirectory, archiveName)
}

// RequestArchive asks BeginArchive to preserve the store's content. It does no I/O.
func (s *Store) RequestArchive() { s.isArchiveRequested.Store(true) }

// IsArchiveRequested reports whether a write would still become part of the requested archive.
func (s *Store) IsArchiveRequested() bool { return s.isArchiveRequested.Load() }

// BeginArchive durably reserves the flushed content for the archive, if one is requested.
// It does not wait for a background load. During a Checkpoint, or the start of a Snapshot, it does nothing; call it again.
func (s *Store) BeginArchive() error {
	if !s.IsArchiveRequested() || !s.checkpointMutex.TryLock() {
		return nil
	}
	defer s.checkpointMutex.Unlock()
	marker, err := s.options.FS.Create(filepath.Join(s.options.DataDirectory, formatFileName(archiveMarkerPrefix, s.logSequence+1)))
	if err == nil {
		// Creating the log syncs the directory.
		err = errors.Join(marker.Close(), s.switchLog(func() error {
			s.archiveEnd = s.durable
			return s.flushErr
		}))
	}
	if err != nil {
		return fmt.Errorf("reserve the discarded data of %s: %w", s.options.DataDirectory, err)
	}
	s.archiveLogEnd.Store(s.logSequence)
	s.isArchiveRequested.Store(false)
	return nil
}

// resumeArchive finds, among the names of the data directory, an archive that an earlier process began.
// It removes a marker whose log was never created, which a later log of that number would make valid.
func (s *Store) resumeArchive(names []string) (err error) {
	fileSystem, directory := s.options.FS, s.options.DataDirectory
	for _, name := range names {
		if sequence, isMarker := parseFileName(name, archiveMarkerPrefix); isMarker && sequence <= s.logSequence {
			s.archiveLogEnd.Store(sequence)
		} else if isMarker {
			err = errors.Join(err, fileSystem.Remove(filepath.Join(directory, name)), fileSystem.SyncDirectory(directory))
		}
	}
	return err
}

// FinishArchive waits for the load, and replaces the archive with hard links to the content that BeginArchive
// reserved, if there is any. Checkpoint and Close do so too.
func (s *Store) FinishArchive() error {
	if s.archiveLogEnd.Load() == 0 {
		return nil
	}
	s.lockFiles()
	defer s.checkpointMutex.Unlock()
	return s.finishArchiveLocked()
}

func (s *Store) finishArchiveLocked() error {
	logEnd := s.archiveLogEnd.Load()
	if logEnd == 0 {
		return nil
	}
	err := s.linkFiles(s.GetArchiveDirectory(), logEnd)
	if err == nil {
		err = removeArchiveMarkers(s.options.FS, s.options.DataDirectory)
	}
	if err != nil {
		return fmt.Errorf("keep a copy of the discarded data: %w; to do without one, delete %s* in %s and restart", err, archiveMarkerPrefix, s.options.DataDirectory)
	}
	s.archiveLogEnd.Store(0)
	return nil
}

// linkFiles links the segments, and the logs before logEnd. None of them changes in place.
func (s *Store) linkFiles(destination string, logEnd uint64) error {
	fileSystem, source := s.options.FS, s.options.DataDirectory
	current, err := readManifest(fileSystem, source)
	if err != nil {
		return err
	}
	names, err := fileSystem.List(source)
	if err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(destination); err != nil {
		return err
	}
	if err := removeStore(fileSystem, destination); err != nil {
		return err
	}
	for _, name := range names {
		if sequence, isLog := parseFileName(name, logPrefix); isLog && sequence >= logEnd || name == manifestName || !current.refersTo(name) {
			continue
		}
		if err := fileSystem.Link(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	if err := writeLogEnd(fileSystem, destination, current, s.archiveEnd); err != nil {
		return err
	}
	return current.write(fileSystem, destination)
}

func removeArchiveMarkers(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if _, isMarker := parseFileName(name, archiveMarkerPrefix); isMarker {
			err = errors.Join(err, fileSystem.Remove(filepath.Join(directory, name)), fileSystem.SyncDirectory(directory))
		}
	}
	return err
}

// isLinkedToArchive reports whether the segments of current, the manifest of directory, are also the archive's.
// Replacing or removing them then frees no space.
func isLinkedToArchive(fileSystem vfs.FS, directory string, current *manifest) bool {
	archived, err := readManifest(fileSystem, filepath.Join(directory, archiveName))
	return err == nil && archived.start == current.start
}

// removeArchiveIfSpaceIsLow removes the archive if the disk could otherwise fill up by the end of the next checkpoint.
func (s *Store) removeArchiveIfSpaceIsLow() error {
	fileSystem, directory := s.options.FS, s.options.DataDirectory
	if names, _ := fileSystem.List(s.GetArchiveDirectory()); len(names) == 0 {
		return nil
	}
	plan, err := planCopy(fileSystem, directory)
	if isDamage(err) {
		return nil // The store starts empty.
	}
	if err != nil {
		return err
	}
	neededBytes := s.computeGrowthBytes(plan)
	if isLinkedToArchive(fileSystem, directory, plan.manifest) {
		neededBytes += sumSizes(plan.sizes)
	}
	if err := plan.checkSpace(directory, neededBytes); !errors.Is(err, ErrNoSpace) {
		return err
	}
	return removeStore(fileSystem, s.GetArchiveDirectory())
}
