package walletcmd

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// A busy host allocates several times its live heap each second. It collects once the heap has grown by
	// hostHeapGrowth, but within minGarbagePercent and maxGarbagePercent (journal/host-payments.md).
	hostHeapGrowth        = 768 << 20
	minGarbagePercent     = 50
	defaultGarbagePercent = 100
	maxGarbagePercent     = 400
	// minTunedMemoryLimit excludes the small limits, which a large request overshoots in a heap that is nearly full.
	minTunedMemoryLimit = 2 * hostHeapGrowth
)

// tuneHostCollector keeps setting the garbage collector's percentage, unless GOGC does. A memory limit still applies.
func tuneHostCollector() {
	if os.Getenv("GOGC") == "" {
		updateGarbagePercent(struct{}{})
	}
}

// updateGarbagePercent runs again after the next collection.
func updateGarbagePercent(struct{}) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	memoryLimit := debug.SetMemoryLimit(-1) // A negative argument only reads the limit.
	debug.SetGCPercent(computeGarbagePercent(samples[0].Value.Uint64(), memoryLimit))
	runtime.AddCleanup(new([64]byte), updateGarbagePercent, struct{}{})
}

func computeGarbagePercent(liveBytes uint64, memoryLimit int64) int {
	if memoryLimit < minTunedMemoryLimit {
		return defaultGarbagePercent
	}
	return int(min(max(100*hostHeapGrowth/max(liveBytes, 1), minGarbagePercent), maxGarbagePercent))
}
