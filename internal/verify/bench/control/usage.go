package control

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"syscall"
	"time"
)

// Usage is what a process has consumed since it started.
type Usage struct {
	CPUTime      time.Duration
	PeakRSSBytes int64
}

// GetUsage returns the usage of the calling process.
func GetUsage() Usage {
	// Rusage.Maxrss would include the parent's memory at the time of the fork.
	status, _ := os.ReadFile("/proc/self/status")
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var peakKibibytes int64
	_, _ = fmt.Sscan(peak, &peakKibibytes)
	return Usage{GetCPUTime(), peakKibibytes << 10}
}

// GetCPUTime returns the user and system time of the calling process.
func GetCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// StartProfile writes a CPU profile of the calling process to path until stop is called.
func StartProfile(path string) (stop func(), err error) {
	file, err := os.Create(filepath.Clean(path))
	if err != nil {
		return nil, err
	}
	return func() { pprof.StopCPUProfile(); _ = file.Close() }, pprof.StartCPUProfile(file)
}
