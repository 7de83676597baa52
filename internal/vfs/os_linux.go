package vfs

import (
	"errors"
	"os"
	"syscall"
)

// Sync uses fdatasync, which needs no journal commit if only timestamps changed.
func (f osFile) Sync() error {
	err := error(syscall.EINTR)
	for errors.Is(err, syscall.EINTR) {
		err = syscall.Fdatasync(int(f.Fd()))
	}
	if err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}

func (osFS) GetSpace(directory string) (Space, error) {
	var status syscall.Statfs_t
	if err := syscall.Statfs(directory, &status); err != nil {
		return Space{}, &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	blockSize := uint64(status.Frsize)
	return Space{TotalBytes: int64(status.Blocks * blockSize), AvailableBytes: int64(status.Bavail * blockSize)}, nil
}
