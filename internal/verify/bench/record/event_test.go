package record

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

// The checker takes each coin of a tickets event for a pass of every issuer.
func TestTicketsEventListsNoOmittedCoin(t *testing.T) {
	var e Event
	e.SetTickets(0, []coin.Version{{Coin: 4, Generation: 1}, {Coin: 5, Generation: 2}}, 1, []wire.Ticket{{Issuer: 1, Omitted: []uint16{0}}}, 0)
	if expected := []checker.Version{{5, 2}}; !slices.Equal(e.event.Coins, expected) {
		t.Errorf("coins = %v, expected %v", e.event.Coins, expected)
	}
}
