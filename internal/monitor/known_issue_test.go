package monitor

import (
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
)

// This is an expected failure. One corrupt server's record causes the conflict, and only replacing it helps.
func TestConflictAdvisesToStartServersThatAllServe(t *testing.T) {
	for conflictCount, hasAdvice := range []bool{false, true} {
		status := &FleetStatus{
			ServingCount: fleet.ServerCount, Quorum: 14, SafeANCount: 19, IsComplete: true, FencedCoins: 1,
			Servers: make([]ServerSummary, fleet.ServerCount),
		}
		status.Servers[0] = ServerSummary{RollbackConflicts: uint64(conflictCount), FencedCoins: 1}
		problems := listProblems(status)
		isAdvice := func(problem Problem) bool { return strings.Contains(problem.Text, "start all servers") }
		if slices.ContainsFunc(problems, isAdvice) != hasAdvice {
			t.Errorf("with %d conflicts the problems are %+v, expected the advice to start all servers: %t; "+
				"if that is fixed, remove the known issue", conflictCount, problems, hasAdvice)
		}
	}
}
