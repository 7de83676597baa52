package replica

import (
	"fmt"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const fleetSize = quorum.Size(25)

var thresholds = fleetSize.Thresholds()

// One coin's history, and two rivals for its third generation.
var (
	firstRecord  = quorum.Record{Generation: 1, Tag: coin.Tag{1}}
	secondRecord = quorum.Record{Generation: 2, Tag: coin.Tag{2}}
	thirdRecord  = quorum.Record{Generation: 3, Tag: coin.Tag{3}}
	rivalRecord  = quorum.Record{Generation: 3, Tag: coin.Tag{4}}
	otherRival   = quorum.Record{Generation: 3, Tag: coin.Tag{5}}
)

func getNumber(record quorum.Record) coin.AuthenticityNumber {
	return coin.AuthenticityNumber{0xa0, record.Tag[0]}
}

func makeAdopted(record quorum.Record) State { return State{Report: quorum.Report{Record: record}} }

func makePassing(record quorum.Record) State {
	return State{Report: quorum.Report{Record: record, HasNumber: true}, Number: getNumber(record)}
}

// withVote adds a ballot's vote in the round of s.
func (s State) withVote(record quorum.Record) State {
	s.SetVoteNumber(getNumber(record))
	return s.withCompletion(record)
}

// withCompletion adds a vote without a ballot in the round of s.
func (s State) withCompletion(record quorum.Record) State {
	s.HasVote, s.Vote, s.VoteRound = true, record.Tag, s.Round
	return s
}

func (s State) withLock() State {
	s.HasLock, s.LockRound = true, s.Round
	return s
}

// withPendingRound moves s to round, without a permit.
func (s State) withPendingRound(round quorum.Round) State {
	s.Round, s.Permit = round, quorum.PermitNone
	return s
}

func (s State) withPermit(round quorum.Round, record quorum.Record) State {
	s.Round, s.Permit, s.Vote = round, quorum.PermitOne, record.Tag
	return s
}

func (s State) withRejoinedFence() State {
	s.Fenced, s.Rejoined = true, true
	return s
}

func (s State) withRound(round quorum.Round) State {
	s.Round = round
	return s
}

func (s State) withFence() State {
	s.Fenced = true
	return s
}

func (s State) repeatReport(count int) []quorum.Report {
	return slices.Repeat([]quorum.Report{s.Report}, count)
}

func checkState(t *testing.T, name string, actual, expected State) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: state = %+v, expected %+v", name, actual, expected)
	}
}

type groups = [][]quorum.Report

func TestFormattedStateShowsNoNumber(t *testing.T) {
	state := makePassing(secondRecord).withVote(thirdRecord)
	for _, verb := range []string{"%v", "%+v", "%#v", "%x"} {
		if actual, expected := fmt.Sprintf(verb, &state), fmt.Sprintf(verb, state.Report); actual != expected {
			t.Errorf("%s prints %s, expected %s", verb, actual, expected)
		}
	}
}

// resolveCase is a state before and after Resolve with the concatenated reports.
type resolveCase struct {
	before   State
	reports  groups
	expected State
}

func checkResolveCases(t *testing.T, cases map[string]resolveCase) {
	t.Helper()
	for name, test := range cases {
		state := test.before
		state.Resolve(thresholds, &Evidence{PeerReports: slices.Concat(test.reports...)})
		checkState(t, name, state, test.expected)
	}
}
