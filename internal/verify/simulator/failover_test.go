package simulator

import "testing"

// The first machine has a foreign disk during the failover, and gets its own back before it starts.
func TestDiskRestoredAfterAFailbackServesOnlyAsAStaleProcess(t *testing.T) {
	result := Run(new(newTrace("restore_after_failback", 5,
		takeSnapshot(s0, 1), restoreForeign(s0), failOver(s0), start(s0), awaitStates("P1? P1 P1 P1 P1"), wait(settleTime),
		failBack(s0), restore(s0, 1), start(s0), wait(settleTime))), nil)
	if staleCount := result.Coverage[pathStaleProcessServed]; result.Err != nil || staleCount == 0 {
		t.Errorf("got error %v and %d stale views, expected no error and some", result.Err, staleCount)
	}
}
