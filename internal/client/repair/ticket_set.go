package repair

import (
	"slices"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// ticketSet holds the tickets over the coins of one part, and the proofs for their target. Only newTicketSet needs the Engine's lock.
type ticketSet struct {
	engine *engine.Engine
	coins  []coin.Version
	proofs []wire.Proof
	// tickets has at most one element for each issuer. An Observer may retain it.
	tickets []wire.Ticket
	shares  channel.Shares
}

func newTicketSet(e *engine.Engine, target coin.ServerIndex, coins []coin.Version) *ticketSet {
	t := &ticketSet{engine: e, coins: coins, proofs: make([]wire.Proof, len(coins)), shares: channel.Shares{Target: target}}
	for index, version := range coins {
		t.proofs[index].Memo = e.Ledger.GetMemo(version.Coin)
	}
	return t
}

// coinSecrets is what opens the boxes over one coin.
type coinSecrets struct {
	numbers [coin.MaxServers]coin.AuthenticityNumber
	record  quorum.Record
}

// openBoxes derives the proofs, and adds the tickets of reply.
func (t *ticketSet) openBoxes(reply *wire.CollectReply) {
	target, secrets := t.shares.Target, make([]coinSecrets, 0, 4)
	for index, version := range t.coins {
		var tree coin.Tree
		secrets = append(secrets, coinSecrets{})
		proof, secret := &t.proofs[index], &secrets[index]
		t.engine.DeriveTree(version, &secret.numbers, &tree)
		proof.Number, proof.Path = secret.numbers[target], new(tree.Path(target))
		secret.record = quorum.Record{Generation: version.Generation, Tag: coin.BuildTag(tree.Root(), proof.Memo)}
	}
	t.tickets = make([]wire.Ticket, 0, len(reply.Tickets))
	claims, numbers, unused := make(ticket.Claims, 0, 256), make(ticket.Numbers, 0, 128), t.engine.Size.All().Without(target)
	context := ticket.BoxContext{Target: target, Epoch: reply.Epoch}
	for index, boxed := range reply.Tickets {
		claims, numbers = claims[:0], numbers[:0]
		for coinIndex := range wire.ListCovered(len(t.coins), boxed.Omitted) {
			claims, numbers = claims.Add(t.coins[coinIndex].Coin, secrets[coinIndex].record), numbers.Add(secrets[coinIndex].numbers[boxed.Issuer])
		}
		if index == 0 || !slices.Equal(boxed.Omitted, reply.Tickets[index-1].Omitted) {
			context.Claims = claims.Sum()
		}
		context.Issuer, context.Process, context.Expiry = boxed.Issuer, boxed.Process, boxed.Expiry
		mac, share, isValid := context.OpenBox(numbers, boxed.Box)
		if !isValid || !unused.Has(boxed.Issuer) || len(claims) == 0 || len(boxed.Omitted) > 0 && int(slices.Max(boxed.Omitted)) >= len(t.coins) {
			continue
		}
		t.tickets = append(t.tickets, wire.Ticket{Issuer: boxed.Issuer, Expiry: boxed.Expiry, MAC: mac, Omitted: boxed.Omitted})
		t.shares.Values[boxed.Issuer], unused = share, unused.Without(boxed.Issuer)
	}
}

// buildProofRequests returns, for each of issuers, the request for a ticket that needs no stored AN.
func (t *ticketSet) buildProofRequests(issuers quorum.Set) (requests [coin.MaxServers]*wire.Request) {
	for issuer := range issuers.Members() {
		requests[issuer] = &wire.Request{Op: wire.OpTicket, Target: t.shares.Target, Coins: t.coins}
	}
	for _, version := range t.coins {
		var numbers [coin.MaxServers]coin.AuthenticityNumber
		var tree coin.Tree
		t.engine.DeriveTree(version, &numbers, &tree)
		for issuer := range issuers.Members() {
			requests[issuer].Proofs = append(requests[issuer].Proofs, wire.Proof{Number: numbers[issuer], Path: new(tree.Path(issuer))})
		}
	}
	return requests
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
		if t.countTickets(index) < t.engine.Size.Quorum() {
			uncovered = append(uncovered, version.Coin)
		}
	}
	return uncovered
}

// countMissing returns the most tickets that any coin lacks for a quorum.
func (t *ticketSet) countMissing() (missingCount int) {
	for index := range t.coins {
		missingCount = max(missingCount, t.engine.Size.Quorum()-t.countTickets(index))
	}
	return missingCount
}

// findShares returns the shares that a quorum gave for the same coin, or nil. Each share is for its ticket's first coin.
func (t *ticketSet) findShares() *channel.Shares {
	var earlier quorum.Set
	for index, version := range t.coins {
		t.shares.Version, t.shares.Issuers = version, 0
		for _, held := range t.tickets {
			if !earlier.Has(held.Issuer) && (index >= len(held.Omitted) || int(held.Omitted[index]) != index) {
				t.shares.Issuers = t.shares.Issuers.With(held.Issuer)
			}
		}
		if earlier |= t.shares.Issuers; t.shares.Issuers.Len() >= t.engine.Size.Quorum() {
			return &t.shares
		}
	}
	return nil
}

// buildFix aggregates the MACs if the target needs every ticket anyway. With spare tickets, one wrong MAC must not void the others.
func (t *ticketSet) buildFix() *wire.Request {
	fix := &wire.Request{Op: wire.OpFix, Coins: t.coins, Proofs: t.proofs, Tickets: t.tickets}
	if len(t.tickets) == t.engine.Size.Quorum() {
		fix.AggregateTickets()
	}
	return fix
}
