package store

import (
	"errors"
	"fmt"
	"path/filepath"

	"example.com/lodestone/internal/vfs"
)

// archiveName is the subdirectory of the data directory that holds the archive.
const archiveName = "discarded"

// GetArchiveDirectory returns the directory of the archive, which [Restore] accepts as a snapshot.
func (s *Store) GetArchiveDirectory() string {
	return filepath.Join(s.options.DataDirectory, archiveName)
}

// RequestArchive asks WritePendingArchive for a copy of the store. It does no I/O.
func (s *Store) RequestArchive() { s.isArchivePending.Store(true) }

// IsArchivePending reports whether the requested archive is not durable yet.
func (s *Store) IsArchivePending() bool { return s.isArchivePending.Load() }

// WritePendingArchive replaces the archive with hard links to the store's files, if one is requested.
// It does not wait for a background load. During a Checkpoint or Snapshot it does nothing; call it again.
func (s *Store) WritePendingArchive() error {
	if !s.IsArchivePending() || !s.checkpointMutex.TryLock() {
		return nil
	}
	defer s.checkpointMutex.Unlock()
	if err := s.linkFiles(s.GetArchiveDirectory()); err != nil {
		return fmt.Errorf("keep a copy of the discarded data: %w; to recover without one, move %s away", err, s.options.DataDirectory)
	}
	s.isArchivePending.Store(false)
	return nil
}

// linkFiles starts a new log first. No other file changes in place, so the links keep their content.
func (s *Store) linkFiles(destination string) error {
	fileSystem, source := s.options.FS, s.options.DataDirectory
	if err := s.switchLog(func() error { return s.flushErr }); err != nil {
		return err
	}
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
		if name == manifestName || name == formatFileName(logPrefix, s.logSequence) || !current.refersTo(name) {
			continue
		}
		if err := fileSystem.Link(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	return current.write(fileSystem, destination)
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
