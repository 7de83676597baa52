package simulator

import (
	"errors"
	"strings"
	"testing"
	"time"
)

// This is an expected failure. Once S4 is corrupt, the states are those of lone_higher_round_vote_blocks_split, whose round must end.
func TestRoundRaisedBy1GivesTwoRecordsWithADelayedCertificate(t *testing.T) {
	// The reports for S0 are delayed from before the corruption until the others have ended the round.
	trace := newTrace("raised_round", 5,
		vote(walletA, 0, s0|s1|s4), vote(walletB, 0, s2|s3), wait(settleTime),
		hold(kindQueryReply, allOf5, s0), allowQueries(s0), resolve(s0), wait(settleTime), dropQueries(s0), corruptCoin(s4, flipRoundBit),
		allowQueries(s1|s2|s3), resolve(s1|s2|s3), awaitStates("P1>A P1/1 P1/1 P1/1 P1/1>A"),
		release(kindQueryReply, s0), vote(walletB, 1, s1|s2|s3), wait(settleTime), resolve(s1|s2|s3), wait(time.Second))
	if err, expected := Run(&trace, nil).Err, "two servers hold the final records A2 and B2"; !errors.Is(err, ErrSafety) || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the run gave %v, expected the known violation %q", err, expected)
	}
}
