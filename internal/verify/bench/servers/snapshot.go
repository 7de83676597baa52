package servers

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/vfs"
)

// immutableFilePrefix starts the names of the store's files that are never changed in place.
const immutableFilePrefix = "segment-"

// copyDataDirectory copies a data directory that no running process changes. It links the immutable files.
func copyDataDirectory(source, destination string) error {
	names, err := vfs.OS.List(source)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	for _, name := range names {
		duplicate := copyFile
		if strings.HasPrefix(name, immutableFilePrefix) && !strings.HasSuffix(name, vfs.TemporarySuffix) {
			duplicate = os.Link
		}
		if err := duplicate(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	return nil
}

// detachSnapshot replaces each file of directory by a synced copy that shares no
// pages with a running server. Unless isWarm, it then evicts that from the page cache.
func detachSnapshot(directory string, isWarm bool) error {
	names, err := vfs.OS.List(directory)
	for _, name := range names {
		path := filepath.Join(directory, name)
		temporaryPath := directory + vfs.TemporarySuffix
		if err := errors.Join(copyFile(path, temporaryPath), os.Rename(temporaryPath, path), syncFile(path, !isWarm)); err != nil {
			return err
		}
	}
	return err
}

func syncFile(path string, isEvicted bool) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	if err = file.Sync(); err == nil && isEvicted {
		err = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return errors.Join(err, file.Close())
}

func copyFile(sourcePath, destinationPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	destination, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(destination, source)
	return errors.Join(err, destination.Close())
}

// measureDirectory returns the size of the files in directory. It skips those that vanish meanwhile.
func measureDirectory(directory string) (size int64) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}
