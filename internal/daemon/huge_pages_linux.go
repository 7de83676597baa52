package daemon

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviceBlockSize is small, because the runtime clears the whole of a block that overlaps memory it has used before.
const adviceBlockSize = 16 << 20

// adviseHugePages makes the next byteCount bytes of the Go heap use huge pages, without touching them.
// The advice outlasts the blocks, whose addresses the runtime reuses.
func adviseHugePages(byteCount int) {
	blocks := make([][]byte, byteCount/adviceBlockSize)
	for index := range blocks {
		blocks[index] = make([]byte, adviceBlockSize)
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // A kernel without huge pages is only slower.
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}
