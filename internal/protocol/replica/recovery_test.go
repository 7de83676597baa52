package replica

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
)

func TestResolveFencedCoin(t *testing.T) {
	older, idle, newer := makePassing(firstRecord), makePassing(secondRecord), makePassing(thirdRecord)
	fenced, voted, adopted := idle.withFence(), idle.withVote(thirdRecord), makeAdopted(thirdRecord)
	type groups = [][]quorum.Report
	checkResolveCases(t, map[string]resolveCase{
		"clear on 13 reliable reports":          {fenced, groups{idle.repeatReport(13), voted.repeatReport(5)}, idle},
		"12 reliable of 17 reports":             {fenced, groups{idle.repeatReport(12), fenced.repeatReport(5)}, fenced},
		"clear on 18 fenced reports":            {fenced, groups{fenced.repeatReport(18)}, idle},
		"clear keeps round and vote":            {voted.withRound(1).withFence(), groups{idle.repeatReport(13)}, voted.withRound(1)},
		"older votes are ignored":               {fenced, groups{older.withRound(2).withVote(secondRecord).repeatReport(13)}, idle},
		"clear in a round without votes":        {fenced, groups{voted.repeatReport(11), idle.withRound(1).repeatReport(2)}, idle.withRound(1)},
		"a vote in that round is not clean":     {fenced, groups{idle.withRound(1).repeatReport(12), voted.withRound(1).repeatReport(11)}, fenced},
		"a higher round is not clean":           {fenced, groups{idle.repeatReport(12), idle.withRound(1).repeatReport(1)}, fenced},
		"adopt from 7 holders":                  {fenced, groups{newer.repeatReport(7), idle.repeatReport(6)}, adopted},
		"6 holders are not adopted":             {fenced, groups{newer.repeatReport(6), idle.repeatReport(12)}, fenced},
		"adopt from a holder and 6 votes":       {fenced, groups{newer.repeatReport(1), voted.withRound(1).repeatReport(6)}, adopted.withFence()},
		"adopt from 6 holders and the own vote": {voted.withFence(), groups{newer.repeatReport(6), idle.repeatReport(7)}, newer},
		"adopt from 13 votes":                   {fenced, groups{voted.repeatReport(13)}, adopted},
		"13 votes of two rounds":                {fenced, groups{voted.repeatReport(12), voted.withRound(1).repeatReport(1)}, fenced},
		"adoption keeps a voted AN":             {voted.withFence(), groups{newer.repeatReport(13)}, newer},
		"adopt the newest record":               {older.withFence(), groups{newer.repeatReport(7), idle.repeatReport(7)}, adopted},
		"adoption does not clear the fence": {older.withFence(),
			groups{voted.repeatReport(12), idle.repeatReport(11)}, makeAdopted(secondRecord).withFence()},
		"rejoin keeps the own vote": {voted.withFence(), groups{voted.repeatReport(12), idle.repeatReport(12)}, voted},
		"rejoin takes the second-highest round": {voted.withFence(),
			groups{voted.withRound(1).repeatReport(12), idle.repeatReport(11), idle.withRound(2).repeatReport(1)}, idle.withRound(1)},
		"no rejoin below a newer record": {fenced,
			groups{idle.withVote(rivalRecord).repeatReport(12), idle.repeatReport(11), newer.repeatReport(1)}, fenced},
	})
}

func TestRecoverBeyondTheRollbackBound(t *testing.T) {
	idle, newer, rival := makePassing(secondRecord), makePassing(thirdRecord), makePassing(rivalRecord)
	fenced, adopted := idle.withFence(), makeAdopted(thirdRecord)
	type groups = [][]quorum.Report
	for name, test := range map[string]struct {
		reports     groups
		expected    State
		hasConflict bool
	}{
		"two newer records outweigh 13 clean reports":    {groups{idle.repeatReport(13), newer.repeatReport(2)}, fenced, true},
		"one newer record keeps no fence":                {groups{idle.repeatReport(13), newer.repeatReport(1)}, idle, true},
		"one newer record in a later round":              {groups{idle.withRound(1).repeatReport(13), newer.repeatReport(1)}, idle.withRound(1), true},
		"one holder after a total power loss":            {groups{fenced.repeatReport(23), newer.repeatReport(1)}, idle, false},
		"one holder is never adopted":                    {groups{fenced.withVote(rivalRecord).repeatReport(12), fenced.repeatReport(11), newer.repeatReport(1)}, fenced, true},
		"a clean quorum disproves a holder with 6 votes": {groups{idle.repeatReport(13), idle.withVote(thirdRecord).repeatReport(6), newer.repeatReport(1)}, idle, true},
		"another owner of the same generation":           {groups{newer.repeatReport(18), rival.repeatReport(6)}, adopted, true},
		"too few reports are no conflict":                {groups{idle.repeatReport(12), newer.repeatReport(1)}, fenced, false},
		"6 holders and 7 fenced servers":                 {groups{newer.repeatReport(6), fenced.repeatReport(6), idle.repeatReport(12)}, adopted, true},
		"6 holders and 6 fenced servers":                 {groups{newer.repeatReport(6), fenced.repeatReport(5), idle.repeatReport(13)}, fenced, true},
		"one peer is missing":                            {groups{newer.repeatReport(5), fenced.repeatReport(18)}, fenced, true},
		"the rival has fewer holders":                    {groups{rival.repeatReport(2), newer.repeatReport(3), fenced.repeatReport(19)}, adopted, true},
		"7 holders are within the bound":                 {groups{newer.repeatReport(7), idle.repeatReport(17)}, adopted, false},
	} {
		state, reports := fenced, slices.Concat(test.reports...)
		state.Recover(fleetSize, reports)
		if hasConflict := state.HasConflict(fleetSize, reports); hasConflict != test.hasConflict {
			t.Errorf("%s: hasConflict = %t, expected %t", name, hasConflict, test.hasConflict)
		}
		state.AdoptSurvivingRecord(fleetSize, reports)
		checkState(t, name, state, test.expected)
	}
}

func TestDiscardedVoteKeepsItsNumberOnlyForItsRecord(t *testing.T) {
	for record, expected := range map[quorum.Record]State{
		thirdRecord: makePassing(thirdRecord), rivalRecord: makeAdopted(rivalRecord), secondRecord: makePassing(secondRecord),
	} {
		state := makePassing(secondRecord).withVote(thirdRecord)
		state.CatchUp(fleetSize, makePassing(record).repeatReport(13), true)
		checkState(t, "discarded disk", state, expected)
	}
}
