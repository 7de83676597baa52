package daemon

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTuneSchedulerReplacesOnlyTheDefaultPolicyAndKeepsTheNiceValue(t *testing.T) {
	for policy, expected := range map[uint32]uint32{unix.SCHED_NORMAL: unix.SCHED_BATCH, unix.SCHED_IDLE: unix.SCHED_IDLE} {
		done := make(chan struct{})
		go func() {
			defer close(done)
			runtime.LockOSThread() // The thread ends with this goroutine.
			const nice = 19
			if err := unix.SchedSetAttr(0, &unix.SchedAttr{Policy: policy, Nice: nice}, 0); err != nil {
				t.Error(err)
				return
			}
			tuneScheduler()
			if actual, err := unix.SchedGetAttr(0, 0); err != nil || actual.Policy != expected || policy == unix.SCHED_NORMAL && actual.Nice != nice {
				t.Errorf("policy %d became %+v with error %v, expected policy %d and nice value %d", policy, actual, err, expected, nice)
			}
		}()
		<-done
	}
}
