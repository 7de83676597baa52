package simulator

import (
	"errors"
	"testing"
)

// startWorldBeforeStaleVote saves B with the replacement of S4, and resumes the first process of S4, whose vote would complete A's quorum in the first epoch.
func startWorldBeforeStaleVote(t *testing.T) *world {
	return startWorld(t, newTrace("stale_vote", 5,
		vote(walletA, 0, s0|s1), vote(walletB, 0, s2|s3), wait(settleTime),
		failOver(s4), start(s4), allowQueries(allOf5), awaitStates("P1>A P1>A P1>B P1>B P1?"),
		vote(walletB, 0, s4), wait(settleTime), resolve(allOf5), awaitStates("B2? B2? B2 B2 B2"),
		drop(allKinds&^walletKinds, allOf5, s4), wait(settleTime), failBack(s4), start(s4)))
}

func TestStaleVoteInAnEpochThatAllPeersHaveLeftDecidesNothing(t *testing.T) {
	w := startWorldBeforeStaleVote(t)
	w.executeAll([]Step{vote(walletA, 0, s4), wait(settleTime), resolve(s4), expectStatesAfter(stallTime, "B2? B2? B2 B2 P1>A")})
	if w.converge(); w.err != nil || w.describeFleet(0) != repeatState("B2", 5) {
		t.Errorf("states are %s, expected B2 on every server; error: %v", w.describeFleet(0), w.err)
	}
}

func TestStaleVoteIsAViolationWhileAPeerIsInItsEpoch(t *testing.T) {
	w := startWorldBeforeStaleVote(t)
	w.machines[0].crash(crashProcess)
	w.machines[0].history.lineage = w.machines[4].history.lineage
	if w.executeAll([]Step{vote(walletA, 0, s4), wait(settleTime)}); !errors.Is(w.err, ErrSafety) {
		t.Errorf("the run gave %v, expected %v", w.err, ErrSafety)
	}
}
