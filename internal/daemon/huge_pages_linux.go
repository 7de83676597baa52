package daemon

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseHugePages makes the next byteCount bytes of the Go heap use huge pages, without touching them.
// The advice outlasts the block, whose addresses the runtime reuses.
func adviseHugePages(byteCount int) {
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	debug.FreeOSMemory()
}
