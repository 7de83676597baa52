package daemon

import (
	"os"
	"runtime/debug"
	"sync"
)

const (
	// garbageCollectorPercent is high because the coin table lies outside the Go
	// heap, and the small remainder would otherwise be collected many times a second.
	garbageCollectorPercent = 400
	// heapLimit keeps a server with a 2.4 GB table under 4 GB.
	heapLimit = 1 << 30
	// hugePageHeapSize is about what the heap reaches in a storm. With small pages, its
	// growth took up to a tenth of a restored server's CPU time (journal/quiet-load.md).
	hugePageHeapSize = 768 << 20
	// Huge pages add 60 MB to an idle server, so a table of under four million coins gets none.
	minHugePageBlockCount = 1024
)

var adviseHugePagesOnce = sync.OnceFunc(func() { adviseHugePages(hugePageHeapSize) })

// tuneHeap gives the heap huge pages once the coin table has minHugePageBlockCount blocks.
func tuneHeap(blockCount int) {
	if blockCount >= minHugePageBlockCount {
		adviseHugePagesOnce()
	}
}

// tuneGarbageCollector applies the settings that the environment does not override.
func tuneGarbageCollector() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbageCollectorPercent)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapLimit)
	}
}
