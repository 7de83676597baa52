package replica

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const fleetSize = quorum.Size(25)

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

func (s State) withVote(record quorum.Record) State {
	s.HasVote, s.Vote, s.VoteNumber = true, record.Tag, getNumber(record)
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

// resolveCase is a state before and after Resolve with the concatenated reports.
type resolveCase struct {
	before   State
	reports  [][]quorum.Report
	expected State
}

func checkResolveCases(t *testing.T, cases map[string]resolveCase) {
	t.Helper()
	for name, test := range cases {
		state := test.before
		state.Resolve(fleetSize, slices.Concat(test.reports...))
		checkState(t, name, state, test.expected)
	}
}
