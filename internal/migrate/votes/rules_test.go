package votes

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestFindFinalRecord(t *testing.T) {
	spent := quorum.Record{Generation: 1, Tag: coin.Tag{'o'}}
	next, rival := quorum.Record{Generation: 2, Tag: coin.Tag{'p'}}, quorum.Record{Generation: 2, Tag: coin.Tag{'r'}}
	listHolders := func(count int, record quorum.Record) []quorum.Report {
		return slices.Repeat([]quorum.Report{{Record: record}}, count)
	}
	listVoters := func(count int, round quorum.Round) []quorum.Report {
		voter := quorum.Report{Record: spent, Round: round, VoteRound: round, HasVote: true, Vote: next.Tag}
		return slices.Repeat([]quorum.Report{voter}, count)
	}
	listFenced := func(count int) []quorum.Report {
		return slices.Repeat([]quorum.Report{{Record: spent, Fenced: true}}, count)
	}
	type groups = [][]quorum.Report
	for name, test := range map[string]struct {
		groups   groups
		expected quorum.Record
	}{
		"13 votes":               {groups{listVoters(13, 1), listHolders(12, spent)}, next},
		"12 votes":               {groups{listVoters(12, 1), listFenced(13)}, spent},
		"13 votes of two rounds": {groups{listVoters(12, 1), listVoters(1, 0), listFenced(12)}, spent},
		"1 holder and 12 voters": {
			groups{listHolders(1, next), listVoters(6, 0), listVoters(6, 1), listHolders(12, spent)}, next,
		},
		"1 holder and 11 voters": {groups{listHolders(1, next), listVoters(11, 0), listFenced(13)}, spent},
		"1 holder that 13 refute": {
			groups{listHolders(1, next), listVoters(11, 0), listHolders(13, spent)}, spent,
		},
		"7 holders that 18 refute":     {groups{listHolders(7, next), listHolders(18, spent)}, next},
		"6 holders that 13 refute":     {groups{listHolders(6, next), listHolders(13, spent), listFenced(6)}, spent},
		"2 holders after 11 rollbacks": {groups{listHolders(2, next), listHolders(12, spent), listFenced(11)}, next},
		"13 holders against 12":        {groups{listHolders(13, next), listHolders(12, rival)}, next},
		"7 holders against 13 votes":   {groups{listHolders(7, rival), listVoters(13, 0), listFenced(5)}, rival},
		"6 holders against 13 votes":   {groups{listHolders(6, rival), listVoters(13, 0), listFenced(6)}, next},
		"1 holder of an unminted coin": {
			groups{listHolders(1, spent), listHolders(24, quorum.Record{})}, quorum.Record{},
		},
	} {
		reports, random := slices.Concat(test.groups...), rand.New(rand.NewPCG(1, 0))
		for range 20 {
			random.Shuffle(len(reports), func(a, b int) { reports[a], reports[b] = reports[b], reports[a] })
			if actual := findFinalRecord(25, reports).record; actual != test.expected {
				t.Fatalf("%s: record %+v, expected %+v", name, actual, test.expected)
			}
		}
	}
}
