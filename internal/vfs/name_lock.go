//go:build linux || darwin

package vfs

import (
	"cmp"
	"errors"
	"hash/crc32"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// nameLock is an open file description lock on one byte of a directory. The offset is the checksum of a file
// name, so that the locks of one directory are independent. A directory cannot be opened for writing and so
// takes only read locks: a process takes one, and then checks that no other process has one.
type nameLock struct {
	directory *os.File
	offset    int64
}

func openNameLock(path string) (*nameLock, error) {
	directory, err := os.Open(filepath.Dir(path))
	return &nameLock{directory, int64(crc32.ChecksumIEEE([]byte(filepath.Base(path))))}, err
}

// runCommand returns the lock type that fcntl reports. A file system without such locks has only the lock of the file.
func (l *nameLock) runCommand(command int, lockType int16) (int16, error) {
	region := unix.Flock_t{Type: lockType, Start: l.offset, Len: 1}
	err := unix.FcntlFlock(l.directory.Fd(), command, &region)
	if errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported) {
		return unix.F_UNLCK, nil
	}
	return region.Type, os.NewSyscallError("fcntl", err)
}

func (l *nameLock) checkFree() error {
	heldType, err := l.runCommand(commandGetLock, unix.F_WRLCK)
	if err == nil && heldType != unix.F_UNLCK {
		return ErrLocked
	}
	return err
}

func (l *nameLock) acquire() error {
	_, err := l.runCommand(commandSetLock, unix.F_RDLCK)
	return cmp.Or(err, l.checkFree())
}

// release unlocks explicitly, because a child process shares the descriptor until its exec.
func (l *nameLock) release() error {
	_, err := l.runCommand(commandSetLock, unix.F_UNLCK)
	return errors.Join(err, l.directory.Close())
}
