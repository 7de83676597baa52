package repair

import (
	"testing"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

// A merged fix has one deadline and one epoch, so it must not extend another's tickets.
func TestOnlyFixesWithEqualTicketsMerge(t *testing.T) {
	for name, edit := range map[string]func(f *Fix){
		"nothing": func(*Fix) {},
		"view":    func(f *Fix) { f.view = &membership.View{} },
		"issuers": func(f *Fix) { f.issuers = 1 },
		"expiry":  func(f *Fix) { f.expiries[24]++ },
		"size":    func(f *Fix) { f.coins = make([]claimedCoin, wire.MaxRequestCoins) },
	} {
		var first Fix
		if edit(&first); first.Merge(&Fix{}) != (name == "nothing") {
			t.Errorf("with a difference in %s, Merge returned %t", name, name != "nothing")
		}
	}
}

func TestAggregatedTicketsAreValidOnlyTogether(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(tickets []wire.Ticket) []wire.Ticket
		expected quorum.Set
	}{
		"valid tickets":   {func(tickets []wire.Ticket) []wire.Ticket { return tickets }, 0b110},
		"one altered MAC": {func(tickets []wire.Ticket) []wire.Ticket { tickets[0].MAC[0]++; return tickets }, 0},
		"two forged tickets whose MACs cancel": {func(tickets []wire.Ticket) []wire.Ticket {
			return []wire.Ticket{tickets[0], {Issuer: 2}, {Issuer: 2}}
		}, 0},
		"an omitted coin": {func(tickets []wire.Ticket) []wire.Ticket { tickets[1].Omitted = []uint16{1}; return tickets }, 0},
	} {
		request, view := buildFixRequest()
		request.Tickets = test.change(request.Tickets)
		request.AggregateTickets()
		if fix := newFix(request, view, new(ticket.Claims)); fix.issuers != test.expected || fix.coins[0].ticketed != test.expected {
			t.Errorf("%s: issuers = %b and ticketed = %b, expected %b", name, fix.issuers, fix.coins[0].ticketed, test.expected)
		}
	}
}
