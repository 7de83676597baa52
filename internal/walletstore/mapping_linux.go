package walletstore

import "golang.org/x/sys/unix"

// releaseMapping removes a read-only file mapping from the resident set. Its pages stay in the page cache.
func releaseMapping(address uintptr, size int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_DONTNEED) // A failure only costs memory.
}
