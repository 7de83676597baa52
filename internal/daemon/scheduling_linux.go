package daemon

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// tuneScheduler moves the threads of the process from the default policy to SCHED_BATCH, which later threads inherit.
// They keep their share of the CPU and still take an idle core at once, but preempt no running thread when they wake.
// Go's monitor thread wakes about every 70 µs, and on busy cores its preemptions are a large cost (journal/payment-cpu.md).
func tuneScheduler() {
	// Each error leaves the default policy, which is only slower.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			_ = unix.SchedSetAttr(threadID, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: attributes.Nice}, 0)
		}
	}
}
