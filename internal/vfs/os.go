package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"

	"github.com/gofrs/flock"
)

// OS is the file system of the operating system.
var OS FS = osFS{}

type osFS struct{}

type osFile struct{ *os.File }

func openOSFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(filepath.Clean(path), flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

// Create never reuses an existing file, whose owner, mode and links would expose the new content.
func (osFS) Create(path string) (File, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return openOSFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

func (osFS) Open(path string) (File, error) { return openOSFile(path, os.O_RDONLY) }

func (osFS) OpenReadWrite(path string) (File, error) { return openOSFile(path, os.O_RDWR) }

func (osFS) OpenVolatile(path string) (File, error) { return openOSFile(path, os.O_RDWR|os.O_CREATE) }

func (osFS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

func (osFS) Link(oldPath, newPath string) error { return os.Link(oldPath, newPath) }

func (osFS) Remove(path string) error { return os.Remove(path) }

func (osFS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (fs osFS) MkdirAll(directory string) error {
	directory = filepath.Clean(directory)
	parent := filepath.Dir(directory)
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) || parent == directory {
		return os.MkdirAll(directory, 0o700)
	}
	if err := fs.MkdirAll(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return fs.SyncDirectory(parent)
}

func (osFS) SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory that is open for reading.
	}
	file, err := os.Open(filepath.Clean(directory))
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (osFS) Lock(path string) (io.Closer, error) {
	lock := flock.New(path)
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = ErrLocked
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return lock, nil
}

func (f osFile) Size() (int64, error) {
	info, err := f.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}
