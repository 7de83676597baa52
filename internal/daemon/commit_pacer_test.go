package daemon

import (
	"testing"
	"time"
)

func TestCommitsAreSpacedFurtherWhileTheLogGrowsFast(t *testing.T) {
	var pacer commitPacer
	var position uint64
	var now time.Duration
	// countCommits commits as often as the pacer allows for a second, with syncs of 1 ms.
	countCommits := func(logRate float64) (commitCount int) {
		for end := now + time.Second; now < end; commitCount++ {
			elapsed := pacer.computeDelay(position, now) + time.Millisecond
			now, position = now+elapsed, position+uint64(logRate*elapsed.Seconds())
		}
		return commitCount
	}
	if count := countCommits(busyLogRate / 2); count != 500 {
		t.Errorf("a quiet log had %d commits in a second, expected 500", count)
	}
	if count := countCommits(2 * busyLogRate); count > 230 {
		t.Errorf("a busy log had %d commits in a second, expected about %d", count, time.Second/busyCommitInterval)
	}
	if count := countCommits(busyLogRate / 2); count < 450 {
		t.Errorf("a log that is quiet again had %d commits in a second, expected about 500", count)
	}
	if delay := pacer.computeDelay(position, now+minCommitInterval); delay != 0 {
		t.Errorf("a commit after a pause waits %v, expected 0", delay)
	}
}
