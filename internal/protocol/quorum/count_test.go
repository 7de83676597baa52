package quorum

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

// The reference functions of this file enumerate subsets
// instead of counting, so they share no logic with the package.

const (
	tagCount        = 3
	roundCount      = 2
	generationLimit = 4
)

func makeRecord(generation coin.Generation, tag int) Record {
	return Record{Generation: generation, Tag: coin.Tag{byte(tag + 1)}}
}

// drawReports returns at most size reports, most of which repeat the fields of one template.
func drawReports(random *rand.Rand, size Size) []Report {
	var template [6]int
	reports := make([]Report, int(size)-random.IntN(2)*random.IntN(3))
	variation, voteVariation := random.Float64()*0.4, random.Float64()
	for index := range reports {
		draw := func(field, limit int, probability float64) int {
			if index == 0 {
				template[field] = random.IntN(limit)
			} else if random.Float64() < probability {
				return random.IntN(limit)
			}
			return template[field]
		}
		reports[index] = Report{
			Record:  makeRecord(coin.Generation(1+draw(0, 2, variation)), draw(1, tagCount, variation/2)),
			Round:   Round(draw(2, roundCount, variation)),
			HasVote: draw(3, 4, variation) > 0,
			Fenced:  random.Float64() < variation/4,
		}
		if reports[index].HasVote {
			report := &reports[index]
			report.Vote, report.VoteRound = makeRecord(0, draw(4, tagCount, voteVariation)).Tag, report.Round
			if report.HasLock = draw(5, 2, variation) > 0; report.HasLock {
				report.LockRound = report.Round
			}
		}
	}
	return reports
}

// hasSubset reports whether some subsetSize of the reports are all unfenced and satisfy predicate.
func hasSubset(reports []Report, subsetSize int, predicate func(Report) bool) bool {
	if subsetSize == 0 || len(reports) == 0 {
		return subsetSize == 0
	}
	return !reports[0].Fenced && predicate(reports[0]) && hasSubset(reports[1:], subsetSize-1, predicate) ||
		hasSubset(reports[1:], subsetSize, predicate)
}

func isVote(report Report, record Record, round Round) bool {
	return report.HasVote && report.VoteRound == round && report.Vote == record.Tag && report.Record.Generation == record.Generation-1
}

func listRecords() []Record {
	var records []Record
	for generation := range coin.Generation(generationLimit) {
		for tag := range tagCount {
			records = append(records, makeRecord(generation, tag))
		}
	}
	return records
}

// compareWithReference calls compare on random report lists. compare returns
// whether the property held, which must be true for some lists and false for others.
func compareWithReference(t *testing.T, compare func(Size, []Report) bool) {
	t.Helper()
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []Size{5, 7, 9} {
		outcomeCounts := map[bool]int{}
		for range 3000 {
			outcomeCounts[compare(size, drawReports(random, size))]++
		}
		if min(outcomeCounts[true], outcomeCounts[false]) < 20 {
			t.Errorf("%d servers: outcomes = %v, expected at least 20 of each", size, outcomeCounts)
		}
	}
}

func TestFindDecidedRecordMatchesReference(t *testing.T) {
	fastQuorums := map[Size]int{5: 4, 7: 5, 9: 7}
	compareWithReference(t, func(size Size, reports []Report) bool {
		const after = 1
		var certified []Record
		for _, record := range listRecords() {
			for round := range Round(roundCount) {
				supports := func(r Report) bool { return r.Record == record || isVote(r, record, round) }
				isLocked := func(r Report) bool { return r.Record == record || isVote(r, record, round) && r.HasLock }
				isDecided := hasSubset(reports, fastQuorums[size], supports) || hasSubset(reports, int(size)/2+2, isLocked)
				if record.Generation > after && isDecided {
					certified = append(certified, record)
				}
			}
		}
		actual, found := size.Thresholds().FindDecidedRecord(reports, after)
		if found != (len(certified) > 0) || found && actual != certified[len(certified)-1] {
			t.Fatalf("FindDecidedRecord(%+v) = %v, %t, expected the last of %v", reports, actual, found, certified)
		}
		return found
	})
}

func TestDecisionBoundariesWith25Servers(t *testing.T) {
	spent, next := makeRecord(1, 0), makeRecord(2, 0)
	vote := Report{Record: spent, HasVote: true, Vote: next.Tag}
	lock, laterVote, fenced, rejoined, departed := vote, vote, vote, vote, vote
	lock.HasLock = true
	laterVote.Round, laterVote.VoteRound = 1, 1
	fenced.Fenced = true
	rejoined.Fenced, rejoined.Rejoined = true, true
	departed.Round, departed.Permit = 1, PermitNone
	oldLock, rejoinedLater := laterVote, departed
	oldLock.HasLock = true
	rejoinedLater.Fenced, rejoinedLater.Rejoined = true, true
	for name, test := range map[string]struct {
		common      Report
		commonCount int
		last        Report
		expected    bool
	}{
		"18 votes":                          {vote, 17, vote, false},
		"19 votes":                          {vote, 18, vote, true},
		"19 votes of two rounds":            {vote, 18, laterVote, false},
		"19 votes, one voter has left":      {vote, 18, departed, true},
		"19 votes, one fenced":              {vote, 18, fenced, false},
		"19 votes, one rejoined":            {vote, 18, rejoined, true},
		"19 votes, one rejoined later":      {vote, 18, rejoinedLater, false},
		"18 votes and a holder":             {vote, 18, Report{Record: next}, true},
		"13 locks and a vote":               {lock, 13, vote, false},
		"14 locks":                          {lock, 13, lock, true},
		"13 locks and a holder":             {lock, 13, Report{Record: next}, true},
		"13 locks and a fenced holder":      {lock, 13, Report{Record: next, Fenced: true}, false},
		"14 later votes with earlier locks": {oldLock, 13, oldLock, false},
	} {
		reports := append(slices.Repeat([]Report{test.common}, test.commonCount), test.last)
		if _, isDecided := Size(25).Thresholds().FindDecidedRecord(reports, spent.Generation); isDecided != test.expected {
			t.Errorf("%s: isDecided = %t", name, isDecided)
		}
	}
}
