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
