package recovery

import (
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
)

func TestKeptVoteMayBeAnAbsentPeersRecord(t *testing.T) {
	voted := replica.State{Report: quorum.Report{HasVote: true}}
	for reportCount, expected := range map[int]int64{23: 1, 24: 0} {
		var tally generationTally
		if tally.addDecided(25, &voted, &voted, make([]quorum.Report, reportCount)); tally.undecided != expected {
			t.Errorf("%d reports leave %d undecided generations, expected %d", reportCount, tally.undecided, expected)
		}
	}
}
