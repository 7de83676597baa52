package transfer

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestOnePeerCannotFillTheStallTable(t *testing.T) {
	table := stallTable{stalls: map[votingRound]*stall{}}
	for id := range coin.ID(2 * maxStallsPerPeer) {
		table.getOrAdd(votingRound{version: coin.Version{Coin: id}}, 0, 0)
	}
	if table.getOrAdd(votingRound{round: 1}, 1, stallLifetime); len(table.stalls) != maxStallsPerPeer+1 {
		t.Fatalf("the table has %d stalls, expected %d of one peer and 1 of another", len(table.stalls), maxStallsPerPeer)
	}
	if table.removeExpired(stallLifetime + 1); len(table.stalls) != 1 {
		t.Errorf("%d stalls are left, expected only the latest", len(table.stalls))
	}
}
