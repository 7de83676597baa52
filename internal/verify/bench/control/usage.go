package control

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Usage is what a process has consumed since it started.
type Usage struct {
	CPUTime      time.Duration
	PeakRSSBytes int64
}

// GetUsage returns the usage of the calling process.
func GetUsage() Usage { return Usage{GetCPUTime(), readPeakRSS("self")} }

// ReadProcessUsage returns the usage of another process, or zeros if it has ended.
func ReadProcessUsage(processID int) Usage {
	// This is the clock ID that clock_getcpuclockid computes.
	const schedulerClock = 2
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(int32(^processID<<3|schedulerClock), &cpuTime)
	return Usage{time.Duration(cpuTime.Nano()), readPeakRSS(strconv.Itoa(processID))}
}

// readPeakRSS avoids Rusage.Maxrss, which would include the parent's memory at the time of the fork.
func readPeakRSS(process string) int64 {
	status, _ := os.ReadFile(filepath.Join("/proc", process, "status"))
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	var peakKibibytes int64
	_, _ = fmt.Sscan(peak, &peakKibibytes)
	return peakKibibytes << 10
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
