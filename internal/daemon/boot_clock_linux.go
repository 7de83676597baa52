package daemon

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxClockDrift is the change of the wall clock against the monotonic one from which a suspend is assumed.
	maxClockDrift = time.Millisecond
	// maxReferenceAge bounds the error if the wall clock is set back by just the time of a suspend.
	maxReferenceAge = 100 * time.Millisecond
)

// bootClock follows CLOCK_BOOTTIME without a system call for each reading. That clock is the monotonic
// one plus the time in suspend, which also advances the wall clock. time.Now reads both through the vDSO.
type bootClock struct {
	reference atomic.Pointer[clockReference]
}

// clockReference is one reading of all three clocks.
type clockReference struct {
	wallAndMonotonic clockReading
	// offset is at most the boot clock minus the monotonic one, and never decreases.
	offset time.Duration
}

type clockReading struct{ wall, monotonic time.Duration }

var (
	processClock bootClock
	clockOrigin  = time.Now()
)

// readBootClock returns CLOCK_BOOTTIME. Go's monotonic clock stops during
// suspend, which would extend the life of tickets.
func readBootClock() time.Duration {
	return processClock.getTime(readProcessClocks, readKernelBootClock)
}

func readProcessClocks() clockReading {
	now := time.Now()
	return clockReading{time.Duration(now.UnixNano()), now.Sub(clockOrigin)}
}

func readKernelBootClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic(err) // Every kernel that Go supports has this clock.
	}
	return time.Duration(now.Nano())
}

func (c *bootClock) getTime(readClocks func() clockReading, readKernel func() time.Duration) time.Duration {
	for {
		reference, now := c.reference.Load(), readClocks()
		if reference != nil && reference.isValidAt(now) {
			return now.monotonic + reference.offset
		}
		// A suspend after now invalidates the new reference too. A delay only lowers the offset.
		bootTime := readKernel()
		next := &clockReference{now, bootTime - readClocks().monotonic}
		if reference != nil {
			next.offset = max(next.offset, reference.offset)
		}
		c.reference.CompareAndSwap(reference, next)
	}
}

func (r *clockReference) isValidAt(now clockReading) bool {
	age := now.monotonic - r.wallAndMonotonic.monotonic
	return age < maxReferenceAge && (now.wall-r.wallAndMonotonic.wall-age).Abs() < maxClockDrift
}
