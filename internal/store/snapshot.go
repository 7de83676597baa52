package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wal"
)

const copyBufferSize = 1 << 20

// Snapshot writes a durable copy of the store, with every change made before the
// call, to the directory destination, which must be missing or empty. Puts and
// flushes continue meanwhile; a Checkpoint waits. The copy holds ANs and is secret.
// An interrupted copy has no manifest, and Restore refuses it.
func (s *Store) Snapshot(destination string) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if err := s.snapshotLocked(destination); err != nil {
		return fmt.Errorf("snapshot store %s: %w", s.options.DataDirectory, err)
	}
	return nil
}

func (s *Store) snapshotLocked(destination string) error {
	fileSystem := s.options.FS
	if err := fileSystem.MkdirAll(destination); err != nil {
		return err
	}
	if err := checkEmpty(fileSystem, destination); err != nil {
		return err
	}
	s.flushMutex.Lock()
	_, _, err := s.flushLocked()
	sizeLimits := map[string]int64{formatFileName(logPrefix, s.logSequence): s.log.Size()}
	s.flushMutex.Unlock()
	if err != nil {
		return err
	}
	return copyStore(fileSystem, s.options.DataDirectory, destination, sizeLimits)
}

// copyStore copies the files of the store in source, the manifest last. Of a file
// named in sizeLimits it copies only that many bytes.
func copyStore(fileSystem vfs.FS, source, destination string, sizeLimits map[string]int64) error {
	current, err := readManifest(fileSystem, source)
	if err != nil {
		return err
	}
	names, err := fileSystem.List(source)
	if err != nil {
		return err
	}
	buffer := make([]byte, copyBufferSize)
	for _, name := range names {
		if name == manifestName || !current.refersTo(name) {
			continue
		}
		if err := copyFile(fileSystem, filepath.Join(source, name), filepath.Join(destination, name), sizeLimits[name], buffer); err != nil {
			return err
		}
	}
	return current.write(fileSystem, destination)
}

// copyFile copies the first size bytes of sourcePath, or all if size is 0.
func copyFile(fileSystem vfs.FS, sourcePath, destinationPath string, size int64, buffer []byte) error {
	source, err := fileSystem.Open(sourcePath)
	if err != nil {
		return err
	}
	if size == 0 {
		size, err = source.Size()
	}
	if err == nil {
		err = vfs.ReplaceFile(fileSystem, destinationPath, func(file vfs.File) error {
			_, err := io.CopyBuffer(io.NewOffsetWriter(file, 0), io.NewSectionReader(source, 0, size), buffer)
			return err
		})
	}
	return errors.Join(err, source.Close())
}

// Restore replaces the store in dataDirectory with the one in snapshotDirectory.
// It changes nothing if a server uses either directory ([vfs.ErrLocked]), if the
// snapshot is incomplete or corrupt ([ErrDamaged]), or if the two stores are of
// different servers ([ErrWrongIdentity]). After any other error or a crash,
// dataDirectory holds the old store, the snapshot or no store; call it again.
func Restore(fileSystem vfs.FS, snapshotDirectory, dataDirectory string) error {
	if err := restore(fileSystem, snapshotDirectory, dataDirectory); err != nil {
		return fmt.Errorf("restore %s from %s: %w", dataDirectory, snapshotDirectory, err)
	}
	return nil
}

func restore(fileSystem vfs.FS, snapshotDirectory, dataDirectory string) (err error) {
	if filepath.Clean(snapshotDirectory) == filepath.Clean(dataDirectory) {
		return fmt.Errorf("%w: the snapshot directory is the data directory", fs.ErrInvalid)
	}
	lock, err := lockDirectory(fileSystem, dataDirectory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	snapshotNames, err := fileSystem.List(snapshotDirectory)
	if err != nil {
		return err
	}
	// A directory with a lock file may be in use, or be dataDirectory under another name.
	if slices.Contains(snapshotNames, lockName) {
		snapshotLock, lockErr := lockDirectory(fileSystem, snapshotDirectory)
		if lockErr != nil {
			return lockErr
		}
		defer func() { err = errors.Join(err, snapshotLock.Close()) }()
	}
	snapshot, err := verifySnapshot(fileSystem, snapshotDirectory, snapshotNames)
	if err != nil {
		return err
	}
	if err := removeStore(fileSystem, dataDirectory, snapshot); err != nil {
		return err
	}
	return copyStore(fileSystem, snapshotDirectory, dataDirectory, nil)
}

// verifySnapshot loads the store in directory without changing it, and returns its manifest.
func verifySnapshot(fileSystem vfs.FS, directory string, names []string) (*manifest, error) {
	snapshot, err := readManifest(fileSystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %s has no %s, expected a complete snapshot", ErrDamaged, directory, manifestName)
	}
	if err != nil {
		return nil, err
	}
	loaded := &Store{options: Options{FS: fileSystem, DataDirectory: directory}, logSequence: findLastLogSequence(names)}
	err = loaded.load(snapshot, func(path string, visit func([]byte) error) error { return wal.Read(fileSystem, path, visit) })
	if loaded.damage != nil {
		return nil, fmt.Errorf("nothing restored, because loading the snapshot would give: %w", loaded.damage)
	}
	return snapshot, err
}

// removeStore durably removes the store in directory, the manifest first, unless
// it is of another server than replacement.
func removeStore(fileSystem vfs.FS, directory string, replacement *manifest) error {
	current, err := readManifest(fileSystem, directory)
	if err == nil {
		err = replacement.checkIdentity(current.fleet, current.server)
	}
	if err != nil && !isDamage(err) {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	for _, group := range [][]string{{manifestName}, names} {
		if err := removeUnusedFiles(fileSystem, directory, group, nil); err != nil {
			return err
		}
		if err := fileSystem.SyncDirectory(directory); err != nil {
			return err
		}
	}
	return nil
}
