package repair

import (
	"slices"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// ticketSet holds the issuers' replies on the coins of one part.
type ticketSet struct {
	// answered holds the issuers of the epoch in which most have replied.
	answered, replied quorum.Set
	replies           [coin.MaxServers]*wire.Reply
	epochs            [coin.MaxServers]quorum.Epoch
}

func (t *ticketSet) add(issuer coin.ServerIndex, reply *wire.Reply) {
	t.replied, t.replies[issuer], t.epochs[issuer] = t.replied.With(issuer), reply, reply.Epoch
	if t.answered != 0 && t.epochs[t.answered.First()] == reply.Epoch {
		t.answered = t.answered.With(issuer)
	} else {
		t.answered = rpc.FindLargestEpoch(t.replied, &t.epochs)
	}
}

// findUncovered returns those of coins that fewer than a quorum of tickets cover.
func (t *ticketSet) findUncovered(size quorum.Size, coins []coin.Version) (uncovered []coin.ID) {
	for index, version := range coins {
		ticketCount := 0
		for issuer := range t.answered.Members() {
			if t.replies[issuer].Results[index] == replica.ResultPass {
				ticketCount++
			}
		}
		if ticketCount < size.Quorum() {
			uncovered = append(uncovered, version.Coin)
		}
	}
	return uncovered
}

func (t *ticketSet) listTickets() []wire.Ticket {
	tickets := make([]wire.Ticket, 0, t.answered.Len())
	for issuer := range t.answered.Members() {
		if reply := t.replies[issuer]; slices.Contains(reply.Results, replica.ResultPass) {
			tickets = append(tickets, wire.Ticket{Issuer: issuer, Expiry: reply.Ticket.Expiry, MAC: reply.Ticket.MAC, Omitted: wire.FindFailures(reply.Results)})
		}
	}
	return tickets
}

// collectShares fills shares and reports whether a quorum gave one for the same coin. Each share is for its issuer's first passing coin.
func (t *ticketSet) collectShares(shares *channel.Shares, size quorum.Size, coins []coin.Version) bool {
	for remaining := t.answered; remaining.Len() >= size.Quorum(); remaining &^= shares.Issuers {
		coinIndex := slices.Index(t.replies[remaining.First()].Results, replica.ResultPass)
		shares.Issuers = 0
		for issuer := range remaining.Members() {
			if reply := t.replies[issuer]; slices.Index(reply.Results, replica.ResultPass) == coinIndex {
				shares.Issuers, shares.Values[issuer] = shares.Issuers.With(issuer), reply.Share
			}
		}
		if coinIndex >= 0 && shares.Issuers.Len() >= size.Quorum() {
			shares.Version = coins[coinIndex]
			return true
		}
	}
	return false
}
