package walletcmd

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

const (
	// A busy host allocates several times its live heap each second. It collects once the heap has grown by
	// hostHeapGrowth, but by at least the default of 100% and at most maxGarbagePercent (journal/host-payments.md).
	hostHeapGrowth    = 768 << 20
	minGarbagePercent = 100
	maxGarbagePercent = 400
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
	debug.SetGCPercent(computeGarbagePercent(samples[0].Value.Uint64()))
	runtime.AddCleanup(new([64]byte), updateGarbagePercent, struct{}{})
}

func computeGarbagePercent(liveBytes uint64) int {
	return int(min(max(100*hostHeapGrowth/max(liveBytes, 1), minGarbagePercent), maxGarbagePercent))
}
