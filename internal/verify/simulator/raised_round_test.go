package simulator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// This is an expected failure. Once S4 is corrupt, the states are those of lone_higher_round_vote_blocks_split, whose round must end.
func TestRoundRaisedBy1GivesTwoRecordsWithADelayedCertificate(t *testing.T) {
	// The reports for S0 are delayed from before the corruption until the others have ended the round.
	trace := newTrace("raised_round", 5,
		vote(walletA, 0, s0|s1|s4), vote(walletB, 0, s2|s3), wait(settleTime),
		hold(kindQueryReply, allOf5, s0), allowQueries(s0), resolve(s0), wait(settleTime), dropQueries(s0), corruptCoin(s4, flipRoundBit),
		allowQueries(s1|s2|s3), resolve(s1|s2|s3), awaitStates("P1>A P1/1 P1/1 P1/1 P1/1>A"),
		dropQueries(s2|s3), vote(walletB, 1, s1|s2|s3), wait(settleTime), resolve(s1), wait(settleTime), release(kindQueryReply, s0), wait(time.Second))
	if err, expected := Run(&trace, nil).Err, "S0 attests A2 for coin 0, but B2 was saved"; !errors.Is(err, ErrSafety) || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the run gave %v, expected the known violation %q", err, expected)
	}
}

func TestRaisedVoteExemptsOnlyItsOwnUninstalledCertificate(t *testing.T) {
	const epoch = 7
	first, second := quorum.Record{Generation: 2, Tag: coin.Tag{1}}, quorum.Record{Generation: 2, Tag: coin.Tag{2}}
	for name, test := range map[string]struct {
		edit     func(*coinHistory, *hiddenVote)
		isExempt bool
	}{
		"the known history":         {func(*coinHistory, *hiddenVote) {}, true},
		"query in another epoch":    {func(_ *coinHistory, vote *hiddenVote) { vote.epoch++ }, false},
		"vote from another round":   {func(_ *coinHistory, vote *hiddenVote) { vote.Round++ }, false},
		"rival in the same round":   {func(h *coinHistory, _ *hiddenVote) { h.voters[1].round = 0 }, false},
		"quorum of correct voters":  {func(h *coinHistory, _ *hiddenVote) { h.voters[0].servers |= s2 }, false},
		"first record is installed": {func(h *coinHistory, _ *hiddenVote) { addToTally(&h.attestations, tallyKey{record: first}, 0) }, false},
	} {
		w := newWorld(Layout{Size: 5}, 0, nil)
		w.faulty.everFaulty = s4
		history, vote := &w.checker.coins[0], hiddenVote{quorum.Proposal{Record: first, Round: 1}, epoch}
		history.attestations = []tally{{tallyKey{first, true, 0, epoch}, s0 | s1 | s4}}
		history.voters = []tally{{tallyKey{record: first}, s0 | s1 | s4}, {tallyKey{record: second, round: 1}, s1 | s2 | s3}}
		test.edit(history, &vote)
		w.checker.hiddenVotes = map[hiddenVote]bool{vote: true}
		if isExempt := w.checker.restsOnRaisedVote(0, first, second, epoch); isExempt != test.isExempt {
			t.Errorf("%s: restsOnRaisedVote = %t, expected %t", name, isExempt, test.isExempt)
		}
	}
}
