package repair

import (
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// One coin's derivation takes about 10 µs. One that takes over minPreemptedTime has waited for a core.
const minPreemptedTime = 500 * time.Microsecond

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

// coinSecrets is what opens the boxes over one coin.
type coinSecrets struct {
	numbers [coin.MaxServers]coin.AuthenticityNumber
	record  quorum.Record
}

// derivedCoin is the ANs and the Merkle tree of one coin.
type derivedCoin struct {
	numbers [coin.MaxServers]coin.AuthenticityNumber
	tree    coin.Tree
}

// boxScratch is the memory of one call of openBoxes: about 500 bytes for each coin.
type boxScratch struct {
	secrets []coinSecrets
	derived derivedCoin
	claims  ticket.Claims
	numbers ticket.Numbers
}

var boxScratchPool = sync.Pool{New: func() any { return new(boxScratch) }}

// deriveCoins sets derived for each coin in turn, and calls visit with its index.
func (t *ticketSet) deriveCoins(derived *derivedCoin, visit func(index int)) {
	var seed coin.Seed
	e := t.scheduler.rpc.Engine
	for index := range t.details {
		if index == 0 || t.details[index].Account != t.details[index-1].Account {
			seed = t.scheduler.holdings.GetSeed(t.details[index].Account)
		}
		startedAt := e.Now()
		engine.DeriveTree(&seed, t.size, t.coins[index], &derived.numbers, &derived.tree)
		if elapsed := e.Now() - startedAt; elapsed > minPreemptedTime {
			t.preemptedTime += elapsed
		}
		visit(index)
	}
}

// openBoxes derives the proofs, and adds the tickets of reply.
func (t *ticketSet) openBoxes(reply *wire.CollectReply) {
	scratch, _ := boxScratchPool.Get().(*boxScratch)
	defer boxScratchPool.Put(scratch)
	scratch.secrets = slices.Grow(scratch.secrets[:0], len(t.coins))
	target, secrets, paths := t.shares.Target, scratch.secrets[:len(t.coins)], make([]coin.Path, len(t.coins))
	t.proofs = make([]wire.Proof, len(t.coins))
	scratch.derived = derivedCoin{} // A Tree from a larger fleet has nodes that this one leaves zero.
	numbers, tree := &scratch.derived.numbers, &scratch.derived.tree
	t.deriveCoins(&scratch.derived, func(index int) {
		detail := &t.details[index]
		paths[index] = tree.Path(target)
		t.proofs[index] = wire.Proof{Number: numbers[target], Path: &paths[index], Memo: detail.Memo}
		secrets[index].numbers = *numbers
		secrets[index].record = quorum.Record{Generation: detail.Generation, Tag: coin.BuildTag(tree.Root(), detail.Memo)}
	})
	t.tickets = make([]wire.Ticket, 0, len(reply.Tickets))
	unused := t.size.All().Without(target)
	context := ticket.BoxContext{Target: target, Epoch: reply.Epoch}
	for index, boxed := range reply.Tickets {
		if index == 0 || !slices.Equal(boxed.Omitted, reply.Tickets[index-1].Omitted) {
			scratch.claims = scratch.claims[:0]
			for coinIndex := range wire.ListCovered(len(t.coins), boxed.Omitted) {
				scratch.claims = scratch.claims.Add(t.coins[coinIndex].Coin, secrets[coinIndex].record)
			}
			context.Claims = scratch.claims.Sum()
		}
		scratch.numbers = scratch.numbers[:0]
		for coinIndex := range wire.ListCovered(len(t.coins), boxed.Omitted) {
			scratch.numbers = scratch.numbers.Add(secrets[coinIndex].numbers[boxed.Issuer])
		}
		context.Issuer, context.Process, context.Expiry = boxed.Issuer, boxed.Process, boxed.Expiry
		mac, share, isValid := context.OpenBox(scratch.numbers, boxed.Box)
		if !isValid || !unused.Has(boxed.Issuer) || len(scratch.claims) == 0 ||
			len(boxed.Omitted) > 0 && int(slices.Max(boxed.Omitted)) >= len(t.coins) {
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
	var derived derivedCoin
	t.deriveCoins(&derived, func(int) {
		for issuer := range issuers.Members() {
			proof := wire.Proof{Number: derived.numbers[issuer], Path: new(derived.tree.Path(issuer))}
			requests[issuer].Proofs = append(requests[issuer].Proofs, proof)
		}
	})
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
