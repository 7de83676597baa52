package repair

import (
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

func TestSeparateTicketsAreVerifiedOneByOne(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(request *wire.Request)
		expected quorum.Set
	}{
		"valid tickets":      {func(*wire.Request) {}, 0b110},
		"one altered MAC":    {func(request *wire.Request) { request.Tickets[0].MAC[0]++ }, 0b100},
		"one altered expiry": {func(request *wire.Request) { request.Tickets[1].Expiry++ }, 0b010},
		"another root":       {func(request *wire.Request) { request.Proofs[0].Tag[0]++ }, 0},
		"another memo":       {func(request *wire.Request) { request.Proofs[0].Tag[len(coin.Tag{})-1]++ }, 0},
	} {
		request, view := buildFixRequest()
		test.change(request)
		if fix := newFix(request, view, new(ticket.Claims)); fix.issuers != test.expected || fix.coins[0].ticketed != test.expected {
			t.Errorf("%s: issuers = %b and ticketed = %b, expected %b", name, fix.issuers, fix.coins[0].ticketed, test.expected)
		}
	}
}
