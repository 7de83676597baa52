package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// ticketSet holds the tickets over the coins of one part, and the proofs for their target. It needs no lock.
type ticketSet struct {
	scheduler *Scheduler
	size      quorum.Size
	// coins has the versions of details.
	coins   []coin.Version
	details []Coin
	proofs  []wire.Proof
	// tickets has at most one element for each issuer. An Observer may retain it.
	tickets []wire.Ticket
	shares  channel.Shares
	// unopened holds the issuers whose boxes did not open.
	unopened quorum.Set
	// preemptedTime is how long the derivations have waited for a core.
	preemptedTime time.Duration
}

func newTicketSet(scheduler *Scheduler, target coin.ServerIndex, details []Coin) *ticketSet {
	return &ticketSet{
		scheduler: scheduler, size: scheduler.rpc.Engine.Size, coins: listVersions(details), details: details,
		shares: channel.Shares{Target: target},
	}
}

func listVersions(details []Coin) []coin.Version {
	versions := make([]coin.Version, len(details))
	for index := range details {
		versions[index] = details[index].Version
	}
	return versions
}

// replaceTicket takes the ticket of issuer from its reply to an OpTicket, if that has one.
func (t *ticketSet) replaceTicket(issuer coin.ServerIndex, reply *wire.Reply) {
	if slices.Contains(reply.Results, replica.ResultPass) {
		t.tickets = slices.DeleteFunc(slices.Clone(t.tickets), func(held wire.Ticket) bool { return held.Issuer == issuer })
		t.tickets = append(t.tickets, wire.Ticket{Issuer: issuer, Expiry: reply.Ticket.Expiry, MAC: reply.Ticket.MAC, Omitted: wire.FindFailures(reply.Results)})
		t.shares.Values[issuer] = reply.Share
	}
}

// countTickets returns how many tickets cover the coin at index.
func (t *ticketSet) countTickets(index int) (ticketCount int) {
	for ticketIndex := range t.tickets {
		if _, isOmitted := slices.BinarySearch(t.tickets[ticketIndex].Omitted, uint16(index)); !isOmitted {
			ticketCount++
		}
	}
	return ticketCount
}

// findUncovered returns the coins that fewer than a quorum of tickets cover.
func (t *ticketSet) findUncovered() (uncovered []coin.ID) {
	for index, version := range t.coins {
		if t.countTickets(index) < t.size.Quorum() {
			uncovered = append(uncovered, version.Coin)
		}
	}
	return uncovered
}

// countMissing returns the most tickets that any coin lacks for a quorum.
func (t *ticketSet) countMissing() (missingCount int) {
	for index := range t.coins {
		missingCount = max(missingCount, t.size.Quorum()-t.countTickets(index))
	}
	return missingCount
}

// findShares returns the shares that a quorum gave for the same coin, or nil. Each share is for its ticket's first coin.
func (t *ticketSet) findShares() *channel.Shares {
	// The tenant who owns that coin can get the same shares, and would read the ANs of the other accounts.
	//safeguard:false host-fix-is-never-under-key-shares
	if t.scheduler.getHost() != nil {
		return nil
	}
	var earlier quorum.Set
	for index, version := range t.coins {
		t.shares.Version, t.shares.Issuers = version, 0
		for _, held := range t.tickets {
			if !earlier.Has(held.Issuer) && (index >= len(held.Omitted) || int(held.Omitted[index]) != index) {
				t.shares.Issuers = t.shares.Issuers.With(held.Issuer)
			}
		}
		if earlier |= t.shares.Issuers; t.shares.Issuers.Len() >= t.size.Quorum() {
			return &t.shares
		}
	}
	return nil
}

// buildFix aggregates the MACs if the target needs every ticket anyway. With spare tickets, one wrong MAC must not void the others.
func (t *ticketSet) buildFix() *wire.Request {
	fix := &wire.Request{Op: wire.OpFix, Coins: t.coins, Proofs: t.proofs, Tickets: t.tickets}
	if len(t.tickets) == t.size.Quorum() {
		fix.AggregateTickets()
	}
	return fix
}
