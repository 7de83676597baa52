//go:build linux || darwin

package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// readFileStatus describes the file path, and its file system.
func readFileStatus(path string) (status unix.Stat_t, fileSystem unix.Statfs_t, err error) {
	if err = unix.Stat(path, &status); err != nil {
		err = &os.PathError{Op: "stat", Path: path, Err: err}
	} else if err = unix.Statfs(path, &fileSystem); err != nil {
		err = &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	return status, fileSystem, err
}
