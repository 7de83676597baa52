package servers

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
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
		} else if info, err := os.Stat(filepath.Join(source, name)); err == nil && info.IsDir() {
			duplicate = copyDataDirectory
		}
		if err := duplicate(filepath.Join(source, name), filepath.Join(destination, name)); err != nil {
			return err
		}
	}
	return nil
}

// syncSnapshot syncs each file of directory and, if isEvicted, evicts it from the page cache.
func syncSnapshot(directory string, isEvicted bool) error {
	names, err := vfs.OS.List(directory)
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, name := range names {
		group.Go(func() error { return syncFile(filepath.Join(directory, name), isEvicted) })
	}
	return errors.Join(err, group.Wait())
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
