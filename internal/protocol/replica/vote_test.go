package replica

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestCastVote(t *testing.T) {
	passing, adopted := makePassing(secondRecord), makeAdopted(secondRecord)
	root := secondRecord.Tag.GetRoot()
	token := getNumber(secondRecord).DeriveToken().BindToRoot(root)
	for name, test := range map[string]struct {
		before   State
		ballot   Ballot
		expected bool
	}{
		"valid token":                       {passing, Ballot{Generation: 2, Token: token}, true},
		"current later round":               {passing.withRound(2), Ballot{Generation: 2, Round: 2, Token: token}, true},
		"invalid token":                     {passing, Ballot{Generation: 2, Token: coin.SpendToken{9}}, false},
		"AN as token":                       {passing, Ballot{Generation: 2, Token: coin.SpendToken(getNumber(secondRecord)).BindToRoot(root)}, false},
		"older generation":                  {passing, Ballot{Generation: 1, Token: token}, false},
		"newer generation":                  {passing, Ballot{Generation: 3, Token: token}, false},
		"higher round":                      {passing, Ballot{Generation: 2, Round: 1, Token: token}, false},
		"lower round":                       {passing.withRound(1), Ballot{Generation: 2, Token: token}, false},
		"already voted":                     {passing.withVote(rivalRecord), Ballot{Generation: 2, Token: token}, false},
		"fenced":                            {passing.withFence(), Ballot{Generation: 2, Token: token}, false},
		"no AN, valid path":                 {adopted, Ballot{Generation: 2, TokenRoot: new(secondRecord.Tag.GetRoot())}, true},
		"no AN, invalid path":               {adopted, Ballot{Generation: 2, TokenRoot: new(firstRecord.Tag.GetRoot())}, false},
		"no AN, token of a zero AN":         {adopted, Ballot{Generation: 2, Token: coin.AuthenticityNumber{}.DeriveToken().BindToRoot(root)}, false},
		"token for another root":            {passing, Ballot{Generation: 2, Token: token.BindToRoot(coin.Root{1})}, false},
		"valid token, path of another root": {passing, Ballot{Generation: 2, Token: token, TokenRoot: &coin.Root{1}}, false},
		"no permit":                         {passing.withPendingRound(1), Ballot{Generation: 2, Round: 1, Token: token}, false},
		"permit for a rival":                {passing.withPermit(1, rivalRecord), Ballot{Generation: 2, Round: 1, Token: token}, false},
		"permit, ballot of any round":       {passing.withPermit(1, thirdRecord), Ballot{Generation: 2, Token: token}, true},
		"permit, invalid token":             {passing.withPermit(1, thirdRecord), Ballot{Generation: 2, Round: 1}, false},
		"rejoined":                          {passing.withPermit(1, thirdRecord).withRejoinedFence(), Ballot{Generation: 2, Token: token}, true},
		"new vote keeps the lock":           {passing.withVote(thirdRecord).withLock().withPermit(1, thirdRecord), Ballot{Generation: 2, Token: token}, true},
		"completed vote takes the AN":       {passing.withPermit(1, thirdRecord).withCompletion(thirdRecord), Ballot{Generation: 2, Token: token}, true},
		"rival's completed vote":            {passing.withPermit(1, rivalRecord).withCompletion(rivalRecord), Ballot{Generation: 2, Token: token}, false},
		"signed mint":                       {State{}, Ballot{HasMintSignature: true}, true},
		"unsigned mint":                     {State{}, Ballot{TokenRoot: &coin.Root{}}, false},
		"signed mint, minted coin":          {passing, Ballot{HasMintSignature: true}, false},
		"mint signature for a spend":        {passing, Ballot{Generation: 2, HasMintSignature: true}, false},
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
		"fenced":                         {passing.withFence(), makeAdopted(thirdRecord).withFence()},
		"rejoined":                       {passing.withRejoinedFence(), makeAdopted(thirdRecord).withFence()},
		"completed vote leaves no AN":    {passing.withCompletion(thirdRecord), makeAdopted(thirdRecord)},
	} {
		state := test.before
		if changed := state.Confirm(thirdRecord); changed != (test.before != test.expected) {
			t.Errorf("%s: Confirm = %t", name, changed)
		}
		checkState(t, name, state, test.expected)
	}
}

func TestApplyCertificate(t *testing.T) {
	idle := makePassing(secondRecord)
	voted, departed := idle.withVote(thirdRecord), idle.withVote(thirdRecord).withPendingRound(1)
	for name, test := range map[string]struct {
		before      State
		certificate Certificate
		expected    State
	}{
		"13 votes":               {voted, Certificate{Count: 13}, voted},
		"14 votes":               {voted, Certificate{Count: 14}, voted.withLock()},
		"18 votes":               {voted, Certificate{Count: 18}, voted.withLock()},
		"19 votes":               {voted, Certificate{Count: 19}, makePassing(thirdRecord)},
		"13 locks":               {voted, Certificate{IsLock: true, Count: 13}, voted},
		"14 locks":               {voted, Certificate{IsLock: true, Count: 14}, makePassing(thirdRecord)},
		"votes of another round": {voted, Certificate{Round: 1, Count: 14}, voted},
		"votes for a rival":      {idle.withVote(rivalRecord), Certificate{Count: 14}, idle.withVote(rivalRecord)},
		"round already left":     {departed, Certificate{Count: 14}, departed},
		"vote of a lower round":  {departed, Certificate{Round: 1, Count: 14}, departed},
		"fenced":                 {voted.withFence(), Certificate{Count: 14}, voted.withFence()},
	} {
		state := test.before
		test.certificate.Record = thirdRecord
		if hasChanged := state.ApplyCertificate(thresholds, &test.certificate); hasChanged != (test.before != test.expected) {
			t.Errorf("%s: ApplyCertificate = %t", name, hasChanged)
		}
		checkState(t, name, state, test.expected)
	}
}
