package daemon

import (
	"testing"
	"time"
)

func TestCommitsAreSpacedOnlyWhileTheLogGrowsFast(t *testing.T) {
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
	if count := countCommits(busyLogRate / 2); count != 1000 {
		t.Errorf("a quiet log had %d commits in a second, expected 1000", count)
	}
	if count := countCommits(2 * busyLogRate); count > 300 {
		t.Errorf("a busy log had %d commits in a second, expected about %d", count, time.Second/busyCommitInterval)
	}
	if count := countCommits(busyLogRate / 2); count < 900 {
		t.Errorf("a log that is quiet again had %d commits in a second, expected about 1000", count)
	}
}
