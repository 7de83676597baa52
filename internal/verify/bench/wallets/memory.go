package wallets

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/verify/bench/control"
)

// The memory may grow to heapGrowthFactor times the live heap, plus minMemoryLimit. A collection scans
// all wallets of the shard, and delays their payments as that of a single wallet's heap would not.
const heapGrowthFactor, minMemoryLimit = 9, 128 << 20

// configureCollector leaves collections to the memory limit. With a GC percentage, the runtime
// also collects two minutes after the last collection, which is at the same time in all shards.
func configureCollector() {
	updateMemoryLimit(control.DescribeMachine().MemoryBytes * 3 / 4)
	debug.SetGCPercent(-1)
}

// updateMemoryLimit sets the limit, up to maxLimit, now and after each collection.
func updateMemoryLimit(maxLimit int64) {
	debug.SetMemoryLimit(min(computeMemoryLimit(), maxLimit))
	runtime.AddCleanup(new([64]byte), updateMemoryLimit, maxLimit)
}

func computeMemoryLimit() int64 {
	return heapGrowthFactor*readMetric("/gc/heap/live:bytes") + minMemoryLimit
}

func countCollections() int { return int(readMetric("/gc/cycles/total:gc-cycles")) }

func readMetric(name string) int64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64())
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
	blocks := make([][]byte, max(min(computeMemoryLimit()-minMemoryLimit, limit)-int64(statistics.HeapInuse), 0)/blockSize)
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
