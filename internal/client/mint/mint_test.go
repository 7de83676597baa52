package mint

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const size = quorum.Size(coin.MaxServers)

func listFreeIDs(replies coverage) (ids []uint64) {
	for decided := range replies.listSpans(size.Quorum(), 0) {
		for id := decided.start; decided.isFree && id < decided.end; id++ {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestOneServerChangesNoFreeID(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 0)), []uint64{5, 6, 10, 11, 12}
	for range 1000 {
		var replies coverage
		lie := make([]uint32, random.IntN(6))
		for index := range lie {
			lie[index] = random.Uint32() >> random.IntN(33)
		}
		replies.addReply(0, lie)
		for range size.Quorum() {
			replies.addReply(0, []uint32{5, 2, 3, 3})
		}
		if actual := listFreeIDs(replies); !slices.Equal(actual, expected) {
			t.Fatalf("with the runs %v of one server, the free IDs are %v, expected %v", lie, actual, expected)
		}
	}
}

func TestTwoServersMakeAnIDUsedAndAQuorumMakesItFree(t *testing.T) {
	var replies coverage
	replies.addReply(0, []uint32{2, 1})
	replies.addReply(0, []uint32{1, 2})
	for range size.Quorum() - 3 {
		replies.addReply(0, []uint32{0, 4})
	}
	if actual := listFreeIDs(replies); actual != nil {
		t.Errorf("12 replies give the free IDs %v, expected none", actual)
	}
	replies.addReply(0, []uint32{0, 4})
	if actual, expected := listFreeIDs(replies), []uint64{1, 2}; !slices.Equal(actual, expected) {
		t.Errorf("13 replies give the free IDs %v, expected %v", actual, expected)
	}
}

func TestOnlyAQuorumOfRivalFirstGenerationsLosesARace(t *testing.T) {
	own, rival := coin.Root{1}, coin.Root{2}
	repeat := func(count int, generation coin.Generation, root coin.Root) []quorum.Report {
		record := quorum.Record{Generation: generation, Tag: coin.BuildTag(root, coin.Memo{})}
		return slices.Repeat([]quorum.Report{{Record: record}}, count)
	}
	rivalVotes := slices.Repeat([]quorum.Report{{HasVote: true, Vote: coin.BuildTag(rival, coin.Memo{})}}, 25)
	for name, test := range map[string]struct {
		attestations []quorum.Report
		expected     Race
	}{
		"13 rival records":             {slices.Concat(repeat(13, 1, rival), repeat(12, 2, own)), RaceLost},
		"12 rival records and one lie": {slices.Concat(repeat(12, 1, rival), repeat(1, 2, rival)), RaceUndecided},
		"only votes":                   {rivalVotes, RaceUndecided},
		"a copy's records":             {repeat(25, 1, own), RaceUndecided},
		"13 later records":             {slices.Concat(repeat(12, 1, rival), repeat(13, 2, rival)), RaceUncertain},
	} {
		if actual := DecideRace(size, test.attestations, own); actual != test.expected {
			t.Errorf("%s: the race is %d, expected %d", name, actual, test.expected)
		}
	}
}
