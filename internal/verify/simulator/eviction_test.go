package simulator

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
)

// An intact, an abandoned and a foreign disk are each older than every incarnation of S0 and S1 that the fleet retains.
func TestDisksAreJudgedAfterTheirIncarnationsWereEvicted(t *testing.T) {
	t.Parallel()
	const rebootCount = replica.MaxIncarnationsPerKey + 2
	w := startWorld(t, newTrace("evicted", 5, takeSnapshot(s1, 1), crash(crashPower, s4)))
	for range rebootCount {
		for _, server := range []quorum.Set{s0, s1} {
			w.executeAll([]Step{crash(crashPower, server), start(server), awaitStates("P1 P1 P1 P1 down"), wait(100 * time.Millisecond)})
		}
	}
	if entryCount, expected := len(w.machines[2].history.lineage.Set), 3+2*replica.MaxIncarnationsPerKey; w.err != nil || entryCount != expected {
		t.Fatalf("the set has %d entries, expected %d; error: %v", entryCount, expected, w.err)
	}
	for _, test := range []struct {
		server   coin.ServerIndex
		steps    []Step
		expected membership.DiscardCause
	}{
		{4, []Step{start(s4), awaitStates("P1 P1 P1 P1 P1")}, ""},
		{1, []Step{restore(s1, 1), start(s1), awaitStates("P1 P1 P1 P1 P1")}, membership.DiscardAbandoned},
		{3, []Step{restoreForeign(s3), start(s3), awaitStates("P1 P1 P1 P1? P1")}, membership.DiscardForeign},
	} {
		if w.executeAll(test.steps); w.err != nil {
			t.Fatalf("S%d: %v", test.server, w.err)
		}
		if cause := w.machines[test.server].process.node.GetStatus().DiscardCause; cause != test.expected {
			t.Errorf("S%d has discard cause %q, expected %q", test.server, cause, test.expected)
		}
	}
}
