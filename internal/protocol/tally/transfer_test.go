package tally

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

var (
	thresholds  = quorum.Size(25).Thresholds()
	spentRecord = quorum.Record{Generation: 2, Tag: coin.BuildTag(coin.Root{1}, coin.Memo{1})}
	ownRecord   = quorum.Record{Generation: 3, Tag: coin.BuildTag(coin.Root{2}, coin.Memo{2})}
	rivalRecord = quorum.Record{Generation: 3, Tag: coin.BuildTag(coin.Root{3}, coin.Memo{3})}
)

func buildVote(record quorum.Record, round quorum.Round) quorum.Report {
	return quorum.Report{Record: spentRecord, Round: round, VoteRound: round, Vote: record.Tag, HasVote: true, HasVoteNumber: true}
}

func repeatReport(report quorum.Report, count int) []quorum.Report {
	return slices.Repeat([]quorum.Report{report}, count)
}

func TestTransferVerdicts(t *testing.T) {
	vote, rival, idle := buildVote(ownRecord, 0), buildVote(rivalRecord, 0), quorum.Report{Record: spentRecord}
	holder, fractured := quorum.Report{Record: ownRecord, HasNumber: true}, quorum.Report{Record: ownRecord}
	completed, fenced, rivalLock := vote, vote, rival
	completed.HasVoteNumber, fenced.Fenced, rivalLock.HasLock = false, true, true
	fencedHolder := quorum.Report{Record: ownRecord, HasNumber: true, Fenced: true}
	otherRoot := quorum.Report{Record: quorum.Record{Generation: 2, Tag: rivalRecord.Tag}}
	older := quorum.Report{Record: quorum.Record{Generation: 1}}
	creating := quorum.Report{Record: older.Record, HasVote: true, Vote: spentRecord.Tag}
	type groups = [][]quorum.Report
	for name, test := range map[string]struct {
		reports  groups
		expected Verdict
	}{
		"18 votes":                       {groups{repeatReport(vote, 18), repeatReport(idle, 7)}, VerdictPending},
		"19 votes":                       {groups{repeatReport(vote, 19)}, VerdictSaved},
		"19 votes, one fenced":           {groups{repeatReport(vote, 18), {fenced}}, VerdictPending},
		"19 votes of two rounds":         {groups{repeatReport(vote, 18), {buildVote(ownRecord, 1)}}, VerdictPending},
		"19 votes with 13 ANs":           {groups{repeatReport(completed, 6), repeatReport(vote, 13)}, VerdictSaved},
		"19 votes with 12 ANs":           {groups{repeatReport(completed, 7), repeatReport(vote, 12)}, VerdictPending},
		"12 holders and 13 older votes":  {groups{repeatReport(holder, 12), repeatReport(vote, 13)}, VerdictPending},
		"13 holders":                     {groups{repeatReport(holder, 13)}, VerdictSaved},
		"13 holders, one fenced":         {groups{repeatReport(holder, 12), {fencedHolder}}, VerdictPending},
		"25 holders with 12 ANs":         {groups{repeatReport(holder, 12), repeatReport(fractured, 13)}, VerdictPending},
		"18 rival votes":                 {groups{repeatReport(rival, 18), repeatReport(vote, 7)}, VerdictPending},
		"19 rival votes":                 {groups{repeatReport(rival, 19)}, VerdictTaken},
		"13 rival locks":                 {groups{repeatReport(rivalLock, 13), {rival}}, VerdictPending},
		"14 rival locks":                 {groups{repeatReport(rivalLock, 14)}, VerdictTaken},
		"12 rival holders":               {groups{repeatReport(quorum.Report{Record: rivalRecord}, 12), {idle}}, VerdictPending},
		"13 rival holders":               {groups{repeatReport(quorum.Report{Record: rivalRecord}, 13)}, VerdictTaken},
		"25 servers that did not vote":   {groups{repeatReport(idle, 25)}, VerdictPending},
		"12 servers with another root":   {groups{repeatReport(otherRoot, 12), repeatReport(idle, 13)}, VerdictPending},
		"13 servers with another root":   {groups{repeatReport(otherRoot, 13)}, VerdictInvalid},
		"13 servers without the version": {groups{repeatReport(older, 13)}, VerdictInvalid},
		"a vote may create the version":  {groups{repeatReport(older, 12), {creating}}, VerdictPending},
	} {
		transfer := Transfer{Record: ownRecord, SpentRoot: spentRecord.Tag.GetRoot()}
		for server, report := range slices.Concat(test.reports...) {
			transfer.AddReport(coin.ServerIndex(server), 1, report)
		}
		if actual := transfer.Decide(thresholds); actual != test.expected {
			t.Errorf("%s: verdict = %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestVotesOfTwoEpochsSaveNothing(t *testing.T) {
	transfer := Transfer{Record: ownRecord}
	for server := range coin.ServerIndex(25) {
		transfer.AddReport(server, quorum.Epoch(server/18), buildVote(ownRecord, 0))
	}
	if actual := transfer.Decide(thresholds); actual != VerdictPending {
		t.Errorf("verdict = %d with 18 and 7 votes, expected pending", actual)
	}
}

func TestVoteBelowTheDecidingRoundDeliversNoNumber(t *testing.T) {
	transfer := Transfer{Record: ownRecord}
	for server := range coin.ServerIndex(21) {
		transfer.AddReport(server, 1, buildVote(ownRecord, quorum.Round(min(server, 1))))
	}
	if verdict := transfer.Decide(thresholds); verdict != VerdictSaved || transfer.HasDelivered(0) || !transfer.HasDelivered(1) {
		t.Errorf("verdict = %d and holders = %b, expected saved on servers 1 to 20", verdict, transfer.FindNumberHolders())
	}
}

func TestVoteCountsAsDeliveredOnlyAfterAFastQuorumOfItsRound(t *testing.T) {
	for voterCount, expected := range map[coin.ServerIndex]bool{18: false, 19: true} {
		transfer := Transfer{Record: ownRecord}
		for server := range voterCount {
			transfer.AddReport(server, 1, buildVote(ownRecord, 0))
			transfer.Decide(thresholds)
		}
		// The wallet does not see in which round the other servers decided the record.
		for server := coin.ServerIndex(1); server < 25; server++ {
			transfer.AddReport(server, 1, quorum.Report{Record: ownRecord, HasNumber: true})
		}
		verdict := transfer.Decide(thresholds)
		if isDelivered := transfer.HasDelivered(0); verdict != VerdictSaved || isDelivered != expected {
			t.Errorf("%d voters: verdict = %d and HasDelivered = %t, expected saved and %t",
				voterCount, verdict, isDelivered, expected)
		}
	}
}

// drawReports returns 13 to 25 reports on ownRecord's transfer, most of which repeat one template.
func drawReports(random *rand.Rand) []quorum.Report {
	templates := []quorum.Report{
		{Record: ownRecord, HasNumber: true}, buildVote(ownRecord, 0), buildVote(ownRecord, 1),
		buildVote(rivalRecord, 0), {Record: spentRecord},
	}
	reports, variation := repeatReport(templates[random.IntN(3)], 13+random.IntN(13)), random.Float64()/2
	for index := range reports {
		report := &reports[index]
		if random.Float64() < variation {
			*report = templates[random.IntN(len(templates))]
		}
		if random.Float64() < variation/2 {
			report.HasNumber, report.HasVoteNumber = false, false
		}
		report.Fenced = random.Float64() < variation/4
	}
	return reports
}

// isSavedByReference states the rule for reports without locks, and shares no logic with the package:
// 13 holders have the AN, or 19 have voted in one round and 13 keep the AN since that round.
func isSavedByReference(reports []quorum.Report) bool {
	var holderCount int
	var voteCounts, numberCounts [2]int
	for _, report := range reports {
		switch {
		case report.Fenced:
		case report.Record == ownRecord && report.HasNumber:
			holderCount++
		case report.HasVote && report.Vote == ownRecord.Tag:
			voteCounts[report.VoteRound]++
			if report.HasVoteNumber {
				numberCounts[report.VoteRound]++
			}
		}
	}
	return holderCount >= 13 ||
		voteCounts[0] >= 19 && holderCount+numberCounts[0]+numberCounts[1] >= 13 ||
		voteCounts[1] >= 19 && holderCount+numberCounts[1] >= 13
}

func TestSavedVerdictMatchesReference(t *testing.T) {
	random, outcomeCounts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 12000 {
		reports, transfer := drawReports(random), Transfer{Record: ownRecord, SpentRoot: spentRecord.Tag.GetRoot()}
		for server, report := range reports {
			transfer.AddReport(coin.ServerIndex(server), 1, report)
		}
		expected := isSavedByReference(reports)
		if verdict := transfer.Decide(thresholds); (verdict == VerdictSaved) != expected {
			t.Fatalf("verdict = %d for %+v, expected saved to be %t", verdict, reports, expected)
		}
		outcomeCounts[expected]++
	}
	if min(outcomeCounts[true], outcomeCounts[false]) < 1000 {
		t.Errorf("outcomes = %v, expected at least 1000 of each", outcomeCounts)
	}
}

func TestMintIsInvalidOnlyIfNoServerCanCompleteIt(t *testing.T) {
	minted := quorum.Record{Generation: 1, Tag: ownRecord.Tag}
	refuser, laterRefuser := quorum.Report{}, quorum.Report{Round: 1}
	voter := quorum.Report{HasVote: true, Vote: minted.Tag}
	for name, test := range map[string]struct {
		reports  []quorum.Report
		expected Verdict
	}{
		"13 refusals and 12 votes":      {append(repeatReport(refuser, 13), repeatReport(voter, 12)...), VerdictPending},
		"14 refusals in round 0":        {repeatReport(refuser, 14), VerdictInvalid},
		"24 refusals in round 1":        {repeatReport(laterRefuser, 24), VerdictPending},
		"24 of those and a vote":        {append(repeatReport(laterRefuser, 24), voter), VerdictPending},
		"25 refusals in round 1":        {repeatReport(laterRefuser, 25), VerdictInvalid},
		"no permit":                     {repeatReport(quorum.Report{Round: 1, Permit: quorum.PermitNone}, 25), VerdictPending},
		"a permit for a rival":          {repeatReport(quorum.Report{Round: 1, Permit: quorum.PermitOne}, 25), VerdictPending},
		"fenced servers refuse nothing": {repeatReport(quorum.Report{Fenced: true}, 25), VerdictPending},
	} {
		transfer := Transfer{Record: minted}
		for index, report := range test.reports {
			server := coin.ServerIndex(index)
			transfer.AddReport(server, 1, report)
			if transfer.HasIgnoredMint(server, report.Round) {
				transfer.AddRefusal(server)
			}
		}
		if actual := transfer.Decide(thresholds); actual != test.expected {
			t.Errorf("%s: verdict = %d, expected %d", name, actual, test.expected)
		}
	}
}

func buildTransfer(reports ...[]quorum.Report) *Transfer {
	transfer := &Transfer{Record: ownRecord, SpentRoot: spentRecord.Tag.GetRoot()}
	for server, report := range slices.Concat(reports...) {
		transfer.AddReport(coin.ServerIndex(server), 1, report)
	}
	return transfer
}

func TestWinnerIsKnownOnlyFromTwoHoldersOrADecision(t *testing.T) {
	later, rival := quorum.Report{Record: quorum.Record{Generation: 4}}, quorum.Report{Record: rivalRecord}
	for name, test := range map[string]struct {
		transfer *Transfer
		expected bool
	}{
		"no holder": {buildTransfer(repeatReport(later, 25)), false},
		"1 holder":  {buildTransfer(repeatReport(later, 24), repeatReport(rival, 1)), false},
		"2 holders": {buildTransfer(repeatReport(later, 23), repeatReport(rival, 2)), true},
		"19 votes":  {buildTransfer(repeatReport(buildVote(rivalRecord, 0), 19)), true},
	} {
		verdict := test.transfer.Decide(thresholds)
		if actual := test.transfer.HasKnownWinner(thresholds); verdict != VerdictTaken || actual != test.expected {
			t.Errorf("%s: verdict %d and HasKnownWinner %t, expected taken and %t", name, verdict, actual, test.expected)
		}
	}
}

func TestOfferIsEarlyUnlessTwoServersHoldItsGeneration(t *testing.T) {
	older := quorum.Report{Record: quorum.Record{Generation: 1}}
	otherRoot := quorum.Report{Record: quorum.Record{Generation: 2, Tag: rivalRecord.Tag}}
	for holderCount, expected := range []bool{true, true, false} {
		transfer := buildTransfer(repeatReport(older, 20), repeatReport(otherRoot, holderCount))
		verdict := transfer.Decide(thresholds)
		if actual := transfer.IsEarly(thresholds); verdict != VerdictInvalid || actual != expected {
			t.Errorf("%d holders: verdict %d and IsEarly %t, expected invalid and %t", holderCount, verdict, actual, expected)
		}
	}
}
