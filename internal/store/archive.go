package store

import (
	"fmt"
	"path/filepath"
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
