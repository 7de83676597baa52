package wallets

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/verify/bench/control"
)

// garbageCollectorPercent trades memory for fewer collections. One scans all wallets of
// the shard, and delays their payments as that of a single wallet's heap would not.
const garbageCollectorPercent = 800

func configureCollector() {
	debug.SetGCPercent(garbageCollectorPercent)
	debug.SetMemoryLimit(control.DescribeMachine().MemoryBytes * 3 / 4)
}

func countCollections() int {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// prepareHeap collects garbage and maps the pages that the heap will grow into, so that the timed
// load takes no page faults. It maps at most half of the machine's memory for the shard's cores.
func prepareHeap() {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	limit := control.DescribeMachine().MemoryBytes * int64(getCoreCount()) / int64(runtime.NumCPU()) / 2
	// Small blocks also fill the gaps of the existing heap.
	const blockSize = 4 << 20
	blocks := make([][]byte, max(min(int64(statistics.NextGC), limit)-int64(statistics.HeapInuse), 0)/blockSize)
	runInParallel(len(blocks), func(index int) {
		blocks[index] = make([]byte, blockSize)
		_ = unix.Madvise(blocks[index], unix.MADV_HUGEPAGE) // Without huge pages, this function only takes longer.
		for offset := 0; offset < blockSize; offset += os.Getpagesize() {
			blocks[index][offset] = 1
		}
	})
	clear(blocks)
	runtime.GC()
}
