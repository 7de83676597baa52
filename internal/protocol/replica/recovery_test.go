package replica

import (
	"fmt"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestResolveFencedCoin(t *testing.T) {
	older, idle, newer := makePassing(firstRecord), makePassing(secondRecord), makePassing(thirdRecord)
	fenced, voted, adopted := idle.withFence(), idle.withVote(thirdRecord), makeAdopted(thirdRecord)
	rejoined := idle.withPendingRound(1).withRejoinedFence()
	laterIdle := idle.withRound(1)
	checkResolveCases(t, map[string]resolveCase{
		"clear on 13 reliable reports":      {fenced, groups{idle.repeatReport(13), voted.repeatReport(5)}, idle},
		"12 reliable of 17 reports":         {fenced, groups{idle.repeatReport(12), fenced.repeatReport(5)}, fenced},
		"clear on 18 fenced reports":        {fenced, groups{fenced.repeatReport(18)}, idle},
		"clear keeps round and vote":        {laterIdle.withVote(thirdRecord).withFence(), groups{idle.repeatReport(13)}, laterIdle.withVote(thirdRecord)},
		"older votes are ignored":           {fenced, groups{older.withRound(2).withVote(secondRecord).repeatReport(13)}, idle},
		"clear in a round without votes":    {fenced, groups{laterIdle.repeatReport(13)}, laterIdle},
		"a new round needs its permit":      {fenced, groups{voted.repeatReport(11), laterIdle.repeatReport(2)}, rejoined},
		"votes need the next round":         {fenced, groups{idle.repeatReport(12), voted.repeatReport(12)}, rejoined},
		"13 votes are not adopted":          {fenced, groups{voted.repeatReport(13)}, rejoined},
		"rejoining keeps the own vote":      {voted.withFence(), groups{voted.repeatReport(13)}, voted.withPendingRound(1).withRejoinedFence()},
		"one peer has left the round":       {fenced, groups{idle.repeatReport(12), laterIdle.repeatReport(1)}, rejoined},
		"one peer has left two rounds":      {fenced, groups{idle.repeatReport(12), idle.withRound(2).repeatReport(1)}, fenced},
		"adopt from 7 holders":              {fenced, groups{newer.repeatReport(7), idle.repeatReport(6)}, adopted},
		"6 holders are not adopted":         {fenced, groups{newer.repeatReport(6), idle.repeatReport(12)}, fenced},
		"one holder is not adopted":         {fenced, groups{newer.repeatReport(1), voted.repeatReport(11)}, fenced},
		"adopt from 2 holders and 5 votes":  {fenced, groups{newer.repeatReport(2), voted.repeatReport(5)}, adopted.withFence()},
		"adopt from 6 holders and own vote": {voted.withFence(), groups{newer.repeatReport(6), idle.repeatReport(7)}, newer},
		"decide on 19 votes":                {fenced, groups{voted.repeatReport(19)}, adopted},
		"the own vote is not the 19th":      {voted.withFence(), groups{voted.repeatReport(18)}, voted.withPendingRound(1).withRejoinedFence()},
		"adoption keeps a voted AN":         {voted.withFence(), groups{newer.repeatReport(13)}, newer},
		"19 votes of two rounds": {fenced,
			groups{voted.repeatReport(18), laterIdle.withVote(thirdRecord).repeatReport(1)}, rejoined},
		"a vote in the shared round is not clean": {fenced,
			groups{laterIdle.repeatReport(12), laterIdle.withVote(thirdRecord).repeatReport(11)},
			idle.withPendingRound(2).withRejoinedFence()},
		"rejoin takes the second-highest round": {fenced,
			groups{idle.repeatReport(12), laterIdle.repeatReport(1), idle.withRound(9).repeatReport(1)}, rejoined},
		"no rejoin below two newer records": {fenced,
			groups{idle.withVote(rivalRecord).repeatReport(12), idle.repeatReport(10), newer.repeatReport(2)}, fenced},
		"adopt the newest record": {older.withFence(), groups{newer.repeatReport(7), idle.repeatReport(7)}, adopted},
		"adoption does not clear the fence": {older.withFence(),
			groups{voted.repeatReport(12), idle.repeatReport(11)}, makeAdopted(secondRecord).withPendingRound(1).withRejoinedFence()},
		"a new record ends rejoining": {rejoined, groups{newer.repeatReport(7)}, adopted.withFence()},
		"complete after a reboot of all": {voted.withFence(), groups{voted.withPendingRound(1).withRejoinedFence().repeatReport(23)},
			idle.withPermit(1, thirdRecord).withVote(thirdRecord).withRejoinedFence()},
	})
}

func TestNewerRecordsOfAnotherEpochKeepTheFence(t *testing.T) {
	idle := makePassing(secondRecord)
	for holderCount, expected := range []State{idle, idle, idle.withFence()} {
		state := idle.withFence()
		generations := slices.Repeat([]coin.Generation{thirdRecord.Generation}, holderCount)
		state.Resolve(thresholds, &Evidence{PeerReports: idle.repeatReport(13), OtherGenerations: generations})
		checkState(t, fmt.Sprintf("%d holders", holderCount), state, expected)
	}
}

func TestCatchUpEndsRejoining(t *testing.T) {
	state := makePassing(secondRecord).withPendingRound(1).withRejoinedFence()
	state.CatchUp(thresholds, nil, false)
	checkState(t, "no reports", state, makePassing(secondRecord).withPendingRound(1).withFence())
}

// Among five servers those two peers are more than a recovery quorum can do without.
func TestOneHolderAndOneLeadingPeerPreventNoRejoining(t *testing.T) {
	fenced := makePassing(secondRecord).withFence()
	voter := fenced.withVote(thirdRecord)
	reports := slices.Concat(voter.repeatReport(21), fenced.repeatReport(1), makePassing(thirdRecord).repeatReport(1),
		voter.withPendingRound(2).withRejoinedFence().repeatReport(1))
	state := voter
	if state.Resolve(thresholds, &Evidence{PeerReports: reports}); !state.Rejoined {
		t.Errorf("state = %+v, expected one that has rejoined", state)
	}
}

func TestRecoverBeyondTheRollbackBound(t *testing.T) {
	idle, newer, rival := makePassing(secondRecord), makePassing(thirdRecord), makePassing(rivalRecord)
	fenced, adopted := idle.withFence(), makeAdopted(thirdRecord)
	for name, test := range map[string]struct {
		reports     groups
		expected    State
		hasConflict bool
	}{
		"two newer records outweigh 13 clean reports":    {groups{idle.repeatReport(13), newer.repeatReport(2)}, fenced, true},
		"one newer record keeps no fence":                {groups{idle.repeatReport(13), newer.repeatReport(1)}, idle, true},
		"one newer record in a later round":              {groups{idle.withRound(1).repeatReport(13), newer.repeatReport(1)}, idle.withRound(1), true},
		"one holder after a total power loss":            {groups{fenced.repeatReport(23), newer.repeatReport(1)}, idle, false},
		"one holder is never adopted":                    {groups{fenced.withVote(rivalRecord).repeatReport(12), fenced.repeatReport(11), newer.repeatReport(1)}, idle.withPendingRound(1).withRejoinedFence(), false},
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
		evidence := &Evidence{PeerReports: reports}
		state.Resolve(thresholds, evidence)
		if hasConflict := state.HasConflict(thresholds, reports); hasConflict != test.hasConflict {
			t.Errorf("%s: hasConflict = %t, expected %t", name, hasConflict, test.hasConflict)
		}
		state.AdoptSurvivingRecord(thresholds, evidence)
		checkState(t, name, state, test.expected)
	}
}

func TestDiscardedVoteKeepsItsNumberOnlyForItsRecord(t *testing.T) {
	for record, expected := range map[quorum.Record]State{
		thirdRecord: makePassing(thirdRecord), rivalRecord: makeAdopted(rivalRecord), secondRecord: makePassing(secondRecord),
	} {
		state := makePassing(secondRecord).withVote(thirdRecord)
		state.CatchUp(thresholds, makePassing(record).repeatReport(13), true)
		checkState(t, "discarded disk", state, expected)
	}
}

func TestCatchUpMarksARefutedRecordUntilAMajorityHoldsIt(t *testing.T) {
	older, newer := makePassing(firstRecord), makePassing(secondRecord)
	refuted := newer
	refuted.IsRefuted = true
	for name, test := range map[string]struct {
		stored   State
		reports  [][]quorum.Report
		expected bool
	}{
		"13 refute":      {newer, [][]quorum.Report{older.repeatReport(13)}, true},
		"12 refute":      {newer, [][]quorum.Report{older.repeatReport(12), older.withFence().repeatReport(12)}, false},
		"13 have voted":  {newer, [][]quorum.Report{older.withVote(secondRecord).repeatReport(13)}, false},
		"adopted record": {older, [][]quorum.Report{older.repeatReport(13), newer.repeatReport(7)}, false},
		"12 holders":     {refuted, [][]quorum.Report{older.withFence().repeatReport(13), newer.repeatReport(11)}, true},
		"13 holders":     {refuted, [][]quorum.Report{older.repeatReport(12), newer.withFence().repeatReport(12)}, false},
	} {
		state := test.stored
		state.CatchUp(thresholds, slices.Concat(test.reports...), false)
		if state.Record != secondRecord || state.IsRefuted != test.expected {
			t.Errorf("%s: the state is %+v, expected the second record with IsRefuted = %t", name, state, test.expected)
		}
	}
}
