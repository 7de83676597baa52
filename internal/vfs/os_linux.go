package vfs

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Sync uses fdatasync, which needs no journal commit if only timestamps changed.
func (f osFile) Sync() error {
	err := error(syscall.EINTR)
	for errors.Is(err, syscall.EINTR) {
		//safeguard:replace bench-sync-calls-fdatasync syscall.Fdatasync(int(f.Fd())) => nil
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

const (
	// minDirectReadSize is above the size from which Go aligns an allocation to a page.
	minDirectReadSize = 256 << 10
	directAlignment   = 4096
)

// ReadOnce reads a large file that is not cached with O_DIRECT. Filling the page
// cache would double the memory that the caller touches (journal/coin-store.md).
func (f osFile) ReadOnce(buffer []byte) ([]byte, error) {
	size, err := f.Size()
	if err != nil || size < minDirectReadSize || f.isCachedAt(size/2) {
		return ReadAll(f, buffer)
	}
	alignedSize := (size + directAlignment - 1) &^ (directAlignment - 1)
	if int64(cap(buffer)) < alignedSize {
		buffer = make([]byte, alignedSize)
	}
	count := 0
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT); err == nil {
		count, _ = unix.Pread(int(f.Fd()), buffer[:alignedSize], 0)
		if _, err := unix.FcntlInt(f.Fd(), unix.F_SETFL, 0); err != nil {
			return nil, &os.PathError{Op: "fcntl", Path: f.Name(), Err: err}
		}
	}
	if int64(count) != size {
		// The file system has no direct reads of this alignment, or ReadAll reports the error.
		return ReadAll(f, buffer)
	}
	return buffer[:size], nil
}

// isCachedAt uses preadv2, because a service's system call filter may not allow mincore or cachestat.
func (f osFile) isCachedAt(offset int64) bool {
	_, err := unix.Preadv2(int(f.Fd()), [][]byte{{0}}, offset, unix.RWF_NOWAIT)
	return !errors.Is(err, unix.EAGAIN)
}
