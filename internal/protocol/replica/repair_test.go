package replica

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestApplyFixFollowsTheFixTable(t *testing.T) {
	passing, older := makePassing(secondRecord), makePassing(firstRecord)
	otherTag := makePassing(quorum.Record{Generation: 2, Tag: coin.Tag{9}})
	for name, test := range map[string]struct {
		before, expectedState State
		expectedResult        Result
	}{
		"unminted":                   {State{}, passing, ResultPass},
		"older record":               {older, passing, ResultPass},
		"older record with a vote":   {older.withRound(2).withVote(rivalRecord), passing, ResultPass},
		"same record without AN":     {makeAdopted(secondRecord), passing, ResultPass},
		"same record keeps a round":  {makeAdopted(secondRecord).withRound(1), passing.withRound(1), ResultPass},
		"repeated fix":               {passing, passing, ResultPass},
		"same record with a vote":    {makeAdopted(secondRecord).withVote(thirdRecord), makeAdopted(secondRecord).withVote(thirdRecord), ResultTransferPending},
		"newer record":               {makePassing(thirdRecord), makePassing(thirdRecord), ResultSuperseded},
		"same generation, other tag": {otherTag, otherTag, ResultSuperseded},
		"fenced":                     {older.withFence(), passing.withFence(), ResultFenced},
	} {
		state := test.before
		if result := state.ApplyFix(secondRecord, getNumber(secondRecord)); result != test.expectedResult {
			t.Errorf("%s: result = %s, expected %s", name, result, test.expectedResult)
		}
		checkState(t, name, state, test.expectedState)
	}
}

func TestAuthorizeTicket(t *testing.T) {
	passing, adopted, number := makePassing(secondRecord), makeAdopted(secondRecord), getNumber(secondRecord)
	for name, test := range map[string]struct {
		state    State
		number   coin.AuthenticityNumber
		root     *coin.Root
		expected Result
	}{
		"valid AN":               {passing, number, nil, ResultPass},
		"invalid AN":             {passing, getNumber(firstRecord), nil, ResultBadProof},
		"other AN, valid path":   {passing, getNumber(firstRecord), new(secondRecord.Tag.GetRoot()), ResultPass},
		"other AN, invalid path": {passing, getNumber(firstRecord), new(firstRecord.Tag.GetRoot()), ResultBadProof},
		"no AN, valid path":      {adopted, number, new(secondRecord.Tag.GetRoot()), ResultPass},
		"no AN, invalid path":    {adopted, coin.AuthenticityNumber{}, new(firstRecord.Tag.GetRoot()), ResultBadProof},
		"no AN, no path":         {adopted, coin.AuthenticityNumber{}, nil, ResultNoNumber},
		"vote":                   {passing.withVote(thirdRecord), number, nil, ResultTransferPending},
		"vote, no AN":            {adopted.withVote(thirdRecord), number, new(secondRecord.Tag.GetRoot()), ResultTransferPending},
		"fence":                  {passing.withFence(), number, nil, ResultFenced},
		"older record":           {makePassing(firstRecord), number, new(secondRecord.Tag.GetRoot()), ResultOlder},
		"newer record":           {makePassing(thirdRecord), number, new(secondRecord.Tag.GetRoot()), ResultSuperseded},
	} {
		if actual := test.state.AuthorizeTicket(2, test.number, test.root); actual != test.expected {
			t.Errorf("%s: result = %s, expected %s", name, actual, test.expected)
		}
	}
	if new(State).AuthorizeTicket(0, coin.AuthenticityNumber{}, &coin.Root{}) == ResultPass {
		t.Error("an unminted coin got a ticket")
	}
}
