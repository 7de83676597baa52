package replica

import (
	"slices"
	"testing"
)

func TestResolveLocksAndDecides(t *testing.T) {
	idle, holder := makePassing(secondRecord), makePassing(thirdRecord)
	voted, rival := idle.withVote(thirdRecord), idle.withVote(rivalRecord)
	checkResolveCases(t, map[string]resolveCase{
		"13 votes":                       {voted, groups{voted.repeatReport(12)}, voted},
		"14 votes":                       {voted, groups{voted.repeatReport(13)}, voted.withLock()},
		"18 votes":                       {voted, groups{voted.repeatReport(17)}, voted.withLock()},
		"19 votes":                       {voted, groups{voted.repeatReport(18)}, holder},
		"a fenced vote does not count":   {voted, groups{voted.repeatReport(12), voted.withFence().repeatReport(1)}, voted.withPendingRound(1)},
		"own lock is the 14th":           {voted, groups{voted.withLock().repeatReport(13)}, holder},
		"13 locks":                       {voted, groups{voted.withLock().repeatReport(12), voted.repeatReport(1)}, voted.withLock()},
		"19 rival votes":                 {voted, groups{rival.repeatReport(19)}, makeAdopted(rivalRecord)},
		"2 holders and 5 voters":         {voted, groups{holder.repeatReport(2), voted.repeatReport(4)}, holder},
		"2 holders and 4 voters":         {voted, groups{holder.repeatReport(2), voted.repeatReport(3)}, voted},
		"1 holder and 12 voters":         {voted, groups{holder.repeatReport(1), voted.repeatReport(11)}, voted},
		"decision, then a higher round":  {makePassing(firstRecord), groups{idle.withRound(2).repeatReport(13)}, makeAdopted(secondRecord).withRound(2)},
		"decision two generations ahead": {makePassing(firstRecord), groups{voted.repeatReport(19)}, makeAdopted(thirdRecord)},
	})
}

func TestResolveChangesRounds(t *testing.T) {
	idle := makePassing(secondRecord)
	voted, rival, other := idle.withVote(thirdRecord), idle.withVote(rivalRecord), idle.withVote(otherRival)
	departed := voted.withPendingRound(1)
	checkResolveCases(t, map[string]resolveCase{
		"one peer in a higher round": {voted, groups{idle.withRound(3).repeatReport(1)}, voted},
		"two peers in higher rounds": {voted, groups{idle.withRound(3).repeatReport(1), idle.withRound(9).repeatReport(1)}, voted.withPendingRound(3)},
		"two fenced peers in a higher round": {voted,
			groups{idle.withRound(3).withFence().repeatReport(2)}, voted.withPendingRound(3)},
		"a split of an earlier round closes no round": {idle.withRound(1).withVote(thirdRecord),
			groups{voted.repeatReport(8), rival.repeatReport(8), other.repeatReport(8)}, idle.withRound(1).withVote(thirdRecord)},
		"higher round of an older record": {voted, groups{makePassing(firstRecord).withRound(3).repeatReport(2)}, voted},
		"higher round of a newer record":  {voted, groups{makePassing(thirdRecord).withRound(3).repeatReport(2)}, voted},
		"12/12/1 is closed":               {voted, groups{voted.repeatReport(11), rival.repeatReport(12), other.repeatReport(1)}, departed},
		"13/12 is closed":                 {voted, groups{voted.repeatReport(12), rival.repeatReport(12)}, departed},
		"13/11 awaits the last ballot":    {voted, groups{voted.repeatReport(12), rival.repeatReport(11), idle.repeatReport(1)}, voted},
		"7/6 cannot begin another round":  {voted, groups{voted.repeatReport(6), rival.repeatReport(6)}, voted},
		"a corrupt round closes no round": {voted, groups{voted.repeatReport(12), idle.withRound(1 << 20).repeatReport(1)}, voted},
	})
}

func TestResolveSelectsPermits(t *testing.T) {
	idle := makePassing(secondRecord)
	voted, rival := idle.withVote(thirdRecord), idle.withVote(rivalRecord)
	absent, left, rivalLeft := idle.withPendingRound(1), voted.withPendingRound(1), rival.withPendingRound(1)
	locked := voted.withLock().withPendingRound(1)
	permitted := idle.withPermit(1, thirdRecord)
	completed := permitted.withCompletion(thirdRecord)
	superseding := idle.withRound(1).withVote(rivalRecord).withPendingRound(2)
	checkResolveCases(t, map[string]resolveCase{
		"13 servers in the round":     {absent, groups{absent.repeatReport(12), idle.repeatReport(12)}, absent},
		"14 servers without a vote":   {absent, groups{absent.repeatReport(13)}, idle.withRound(1)},
		"older servers do not count":  {absent, groups{absent.repeatReport(12), makePassing(firstRecord).withRound(1).repeatReport(1)}, absent},
		"8 deny a vote":               {left, groups{left.repeatReport(5), absent.repeatReport(8)}, idle.withRound(1)},
		"7 deny a vote":               {absent, groups{left.repeatReport(7), absent.repeatReport(6)}, permitted},
		"a rival's vote is dropped":   {rivalLeft, groups{left.repeatReport(8), rivalLeft.repeatReport(5)}, permitted},
		"7/7 waits":                   {left, groups{left.repeatReport(6), rivalLeft.repeatReport(7)}, left},
		"12/12 permits any":           {left, groups{left.repeatReport(11), rivalLeft.repeatReport(12)}, idle.withRound(1)},
		"13/12 completes the leader":  {rivalLeft, groups{left.repeatReport(13), rivalLeft.repeatReport(11)}, completed},
		"completion keeps the AN":     {left, groups{left.repeatReport(12), absent.repeatReport(1)}, permitted.withVote(thirdRecord)},
		"12 attestations deny a lock": {absent, groups{locked.repeatReport(1), absent.repeatReport(11), absent.withFence().repeatReport(1)}, permitted},
		"13 deny a lock":              {absent, groups{locked.repeatReport(1), absent.repeatReport(12)}, idle.withRound(1)},
		"two locks complete":          {absent, groups{locked.repeatReport(2), absent.repeatReport(11)}, completed},
		"18 fenced servers":           {absent, groups{absent.withFence().repeatReport(17)}, absent},
		"19 fenced servers":           {absent, groups{absent.withFence().repeatReport(18)}, idle.withRound(1)},
		"two later votes supersede":   {absent, groups{locked.withPendingRound(2).repeatReport(11), superseding.repeatReport(2)}, idle.withRound(2)},
		"one later vote does not": {absent, groups{locked.withPendingRound(2).repeatReport(12), superseding.repeatReport(1)},
			idle.withPermit(2, thirdRecord).withCompletion(thirdRecord)},
	})
}

func TestAdoptionGuardsAgainstClonedDisks(t *testing.T) {
	older, newer := makePassing(firstRecord), makePassing(secondRecord)
	for name, test := range map[string]struct {
		holderCount, fencedHolderCount, olderCount, awaitedCount int
		expected                                                 bool
	}{
		"7 holders":                        {7, 0, 12, 0, true},
		"6 holders and 1 fenced holder":    {6, 1, 12, 0, false},
		"7 holders refuted by 13 others":   {7, 0, 13, 0, false},
		"7 holders and 12 that may refute": {7, 0, 6, 6, true},
		"7 holders and 13 that may refute": {7, 0, 6, 7, false},
	} {
		state := older
		state.Resolve(thresholds, &Evidence{AwaitedCount: test.awaitedCount, PeerReports: slices.Concat(
			newer.repeatReport(test.holderCount), newer.withFence().repeatReport(test.fencedHolderCount), older.repeatReport(test.olderCount-1))})
		if isAdopted := state.Record == secondRecord; isAdopted != test.expected {
			t.Errorf("%s: isAdopted = %t", name, isAdopted)
		}
	}
}
