package simulator

import (
	"testing"
)

// startWorldBeforeStaleVote saves B with the replacement of S4, and resumes the first process of S4 in the first
// epoch.
func startWorldBeforeStaleVote(t *testing.T) *world {
	return startWorld(t, newTrace("stale_vote", 5,
		vote(walletA, 0, s0|s1), wait(settleTime), failOver(s4), start(s4), wait(recoveryTime), closeRound(allOf5),
		allowQueries(allOf5), awaitStates("P1/1 P1/1 P1/1 P1/1 P1?/1"),
		vote(walletB, 1, allOf5), wait(settleTime), resolve(allOf5), awaitStates("B2 B2 B2 B2 B2"),
		drop(allKinds&^walletKinds, allOf5, s4), wait(settleTime), failBack(s4), start(s4)))
}

func TestStaleVoteInAnEpochThatAllPeersHaveLeftDecidesNothing(t *testing.T) {
	w := startWorldBeforeStaleVote(t)
	w.executeAll([]Step{vote(walletA, 0, s4), wait(settleTime), resolve(s4),
		expectStatesAfter(stallTime, "B2 B2 B2 B2 P1>A")})
	if w.converge(); w.err != nil || w.describeFleet(0) != repeatState("B2", 5) {
		t.Errorf("states are %s, expected B2 on every server; error: %v", w.describeFleet(0), w.err)
	}
}

// The checker has no exemption for a stale process, so its vote completes a decision in the first epoch.
func TestStaleVoteThatDecidesForARivalIsAViolation(t *testing.T) {
	w := startWorldBeforeStaleVote(t)
	history := &w.checker.coins[0]
	addToTally(&history.attestations, history.attestations[0].tallyKey, 2)
	w.executeAll([]Step{vote(walletA, 0, s4), wait(settleTime)})
	requireViolation(t, w, "a fourth vote for A in round 0")
}
