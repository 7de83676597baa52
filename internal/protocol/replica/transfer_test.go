package replica

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestCastVote(t *testing.T) {
	passing, adopted := makePassing(secondRecord), makeAdopted(secondRecord)
	token := getNumber(secondRecord).DeriveToken()
	for name, test := range map[string]struct {
		before   State
		ballot   Ballot
		expected bool
	}{
		"valid token":                {passing, Ballot{Generation: 2, Token: token}, true},
		"current later round":        {passing.withRound(2), Ballot{Generation: 2, Round: 2, Token: token}, true},
		"invalid token":              {passing, Ballot{Generation: 2, Token: coin.SpendToken{9}}, false},
		"AN as token":                {passing, Ballot{Generation: 2, Token: coin.SpendToken(getNumber(secondRecord))}, false},
		"older generation":           {passing, Ballot{Generation: 1, Token: token}, false},
		"newer generation":           {passing, Ballot{Generation: 3, Token: token}, false},
		"higher round":               {passing, Ballot{Generation: 2, Round: 1, Token: token}, false},
		"lower round":                {passing.withRound(1), Ballot{Generation: 2, Token: token}, false},
		"already voted":              {passing.withVote(rivalRecord), Ballot{Generation: 2, Token: token}, false},
		"fenced":                     {passing.withFence(), Ballot{Generation: 2, Token: token}, false},
		"no AN, valid path":          {adopted, Ballot{Generation: 2, TokenRoot: new(secondRecord.Tag.GetRoot())}, true},
		"no AN, invalid path":        {adopted, Ballot{Generation: 2, TokenRoot: new(firstRecord.Tag.GetRoot())}, false},
		"no AN, token of a zero AN":  {adopted, Ballot{Generation: 2, Token: coin.AuthenticityNumber{}.DeriveToken()}, false},
		"signed mint":                {State{}, Ballot{HasMintSignature: true}, true},
		"unsigned mint":              {State{}, Ballot{TokenRoot: &coin.Root{}}, false},
		"signed mint, minted coin":   {passing, Ballot{HasMintSignature: true}, false},
		"mint signature for a spend": {passing, Ballot{Generation: 2, HasMintSignature: true}, false},
	} {
		state, expectedState := test.before, test.before
		if test.expected {
			expectedState = test.before.withVote(thirdRecord)
		}
		test.ballot.Tag, test.ballot.Number = thirdRecord.Tag, getNumber(thirdRecord)
		if actual := state.CastVote(&test.ballot); actual != test.expected {
			t.Errorf("%s: CastVote = %t", name, actual)
		}
		checkState(t, name, state, expectedState)
	}
}

func TestConfirm(t *testing.T) {
	passing := makePassing(secondRecord)
	for name, test := range map[string]struct{ before, expected State }{
		"own vote keeps its AN":          {passing.withRound(2).withVote(thirdRecord), makePassing(thirdRecord)},
		"rival vote leaves no AN":        {passing.withVote(rivalRecord), makeAdopted(thirdRecord)},
		"no vote leaves no AN":           {passing, makeAdopted(thirdRecord)},
		"same tag of another generation": {makePassing(firstRecord).withVote(thirdRecord), makeAdopted(thirdRecord)},
		"repeated":                       {makePassing(thirdRecord).withRound(1), makePassing(thirdRecord).withRound(1)},
		"other final record":             {makePassing(rivalRecord), makePassing(rivalRecord)},
		"fenced":                         {passing.withFence(), passing.withFence()},
	} {
		state := test.before
		if changed := state.Confirm(thirdRecord); changed != (test.before != test.expected) {
			t.Errorf("%s: Confirm = %t", name, changed)
		}
		checkState(t, name, state, test.expected)
	}
}

func TestResolveUnfencedCoin(t *testing.T) {
	idle := makePassing(secondRecord)
	voted, rival, other := idle.withVote(thirdRecord), idle.withVote(rivalRecord), idle.withVote(otherRival)
	type groups = [][]quorum.Report
	checkResolveCases(t, map[string]resolveCase{
		"own vote completes a certificate": {voted, groups{voted.repeatReport(12)}, makePassing(thirdRecord)},
		"12 votes in all":                  {voted, groups{voted.repeatReport(11)}, voted},
		"a fenced vote does not count":     {voted, groups{voted.repeatReport(11), voted.withFence().repeatReport(1)}, voted},
		"rival certificate":                {voted, groups{rival.repeatReport(13)}, makeAdopted(rivalRecord)},
		"12/12 split waits":                {voted, groups{voted.repeatReport(11), rival.repeatReport(12)}, voted},
		"dead round":                       {other, groups{voted.repeatReport(12), rival.repeatReport(12)}, idle.withRound(1)},
		"proof of an earlier dead round": {voted.withRound(1),
			groups{voted.repeatReport(8), rival.repeatReport(8), other.repeatReport(8)}, voted.withRound(1)},
		"one peer in a higher round":                {voted, groups{idle.withRound(3).repeatReport(1)}, voted},
		"two peers in higher rounds":                {voted, groups{idle.withRound(3).repeatReport(1), idle.withRound(9).repeatReport(1)}, idle.withRound(3)},
		"12/12 split with a peer in a higher round": {voted, groups{voted.repeatReport(11), rival.repeatReport(12), idle.withRound(3).repeatReport(1)}, idle.withRound(1)},
		"fenced peer in a higher round":             {voted, groups{idle.withRound(3).withFence().repeatReport(2)}, voted},
		"higher round of an older record":           {voted, groups{makePassing(firstRecord).withRound(3).repeatReport(2)}, voted},
		"higher round of a newer record":            {voted, groups{makePassing(thirdRecord).withRound(3).repeatReport(2)}, voted},
		"certificate, then a higher round":          {makePassing(firstRecord), groups{idle.withRound(2).repeatReport(13)}, makeAdopted(secondRecord).withRound(2)},
	})
}
