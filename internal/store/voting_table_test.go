package store

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func TestVotingFillsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(voting{}); size != 64 {
		t.Errorf("a voting has %d bytes, expected 64", size)
	}
}

func TestVotingTableMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table votingTable
	// Small tables wrap around often, and large ones grow and shrink.
	for _, idCount := range []int{3, 12, 100, 5000, 7} {
		expected, ids := map[coin.ID]quorum.Round{}, random.Perm(segmentSize)[:idCount]
		for range 20000 {
			id := coin.ID(ids[random.IntN(idCount)])
			round, exists := expected[id]
			if exists && table.get(id).round != round {
				t.Fatalf("coin %d has round %d, expected %d", id, table.get(id).round, round)
			}
			if exists && random.IntN(2) == 0 {
				table.remove(id)
				delete(expected, id)
			} else {
				expected[id] = 1 + quorum.Round(random.IntN(1000))
				slot := table.findOrAdd(id)
				slot.round, slot.hasVote = expected[id], true
			}
		}
		if table.count != len(expected) || table.countVotes() != len(expected) {
			t.Fatalf("the table counts %d entries and %d votes, expected %d", table.count, table.countVotes(), len(expected))
		}
		for _, id := range ids {
			if round, exists := expected[coin.ID(id)]; exists {
				if actual := table.get(coin.ID(id)).round; actual != round {
					t.Fatalf("coin %d has round %d during the removals, expected %d", id, actual, round)
				}
				table.remove(coin.ID(id))
			}
		}
		if slotCount := len(table.getSlots()); table.countVotes() != 0 || slotCount > 512 {
			t.Fatalf("the emptied table has %d votes in %d slots, expected 0 in at most 512", table.countVotes(), slotCount)
		}
	}
}
