package repair

import (
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// One coin's derivation takes at most about 10 µs. One that takes over minPreemptedTime has waited for a core.
const minPreemptedTime = 500 * time.Microsecond

// boxScratch is the memory of one call of openBoxes: 400 bytes for each coin.
type boxScratch struct {
	// numbers holds, for each coin, the ANs of the issuers and the target.
	numbers    [][coin.MaxServers]coin.AuthenticityNumber
	roots      []coin.Root
	claims     ticket.Claims
	boxNumbers ticket.Numbers
}

var boxScratchPool = sync.Pool{New: func() any { return new(boxScratch) }}

// visitSeeds calls derive with the index of each coin and its seed.
func (t *ticketSet) visitSeeds(derive func(index int, seed *coin.Seed)) {
	var seed coin.Seed
	e := t.scheduler.rpc.Engine
	startedAt := e.Now()
	for index := range t.details {
		if index == 0 || t.details[index].Account != t.details[index-1].Account {
			seed = t.scheduler.holdings.GetSeed(t.details[index].Account)
			startedAt = e.Now()
		}
		derive(index, &seed)
		now := e.Now()
		if now-startedAt > minPreemptedTime {
			t.preemptedTime += now - startedAt
		}
		startedAt = now
	}
}

// openBoxes derives the proofs, and adds the tickets of reply. A root of reply saves 87 of a coin's 101 hashes.
// It is used only if every box covers its coin and opens, so a correct issuer has the wallet's AN under it.
func (t *ticketSet) openBoxes(reply *wire.CollectReply) {
	scratch, _ := boxScratchPool.Get().(*boxScratch)
	defer boxScratchPool.Put(scratch)
	if len(reply.Roots) > 0 && len(reply.Tickets) >= t.size.Quorum() {
		scratch.roots = append(scratch.roots[:0], reply.Roots...)
		for _, boxed := range reply.Tickets {
			for _, index := range boxed.Omitted {
				//safeguard:false uncovered-root-is-derived
				if int(index) < len(scratch.roots) {
					scratch.roots[index] = coin.Root{}
				}
			}
		}
		t.deriveProofs(scratch, reply, scratch.roots)
		t.addTickets(scratch, reply)
		//safeguard:true wrong-root-is-derived
		if len(t.tickets) == len(reply.Tickets) {
			return
		}
	}
	t.deriveProofs(scratch, reply, nil)
	t.addTickets(scratch, reply)
}

// deriveProofs sets t.proofs and scratch.numbers. It derives each root that is absent from roots, or zero there.
func (t *ticketSet) deriveProofs(scratch *boxScratch, reply *wire.CollectReply, roots []coin.Root) {
	servers := quorum.Set(0).With(t.shares.Target)
	for index := range reply.Tickets {
		servers = servers.With(reply.Tickets[index].Issuer)
	}
	scratch.numbers = slices.Grow(scratch.numbers[:0], len(t.coins))[:len(t.coins)]
	t.proofs = make([]wire.Proof, len(t.coins))
	t.visitSeeds(func(index int, seed *coin.Seed) {
		numbers, root := &scratch.numbers[index], coin.Root{}
		if index < len(roots) && roots[index] != root {
			root = roots[index]
			for server := range servers.Members() {
				numbers[server] = seed.DeriveNumber(t.coins[index], server)
			}
		} else {
			var tree coin.Tree
			engine.DeriveTree(seed, t.size, t.coins[index], numbers, &tree)
			root = tree.Root()
		}
		//safeguard:replace bench-fix-has-the-owners-an numbers[t.shares.Target] => coin.AuthenticityNumber{}
		t.proofs[index] = wire.Proof{Number: numbers[t.shares.Target], Tag: coin.BuildTag(root, t.details[index].Memo)}
	})
}

// addTickets sets t.tickets and t.shares to the content of the boxes that open under t.proofs and scratch.numbers.
func (t *ticketSet) addTickets(scratch *boxScratch, reply *wire.CollectReply) {
	t.tickets, t.unopened = make([]wire.Ticket, 0, len(reply.Tickets)), 0
	unused := t.size.All().Without(t.shares.Target)
	context := ticket.BoxContext{Target: t.shares.Target, Epoch: reply.Epoch}
	for index, boxed := range reply.Tickets {
		if index == 0 || !slices.Equal(boxed.Omitted, reply.Tickets[index-1].Omitted) {
			scratch.claims = scratch.claims[:0]
			for coinIndex := range wire.ListCovered(len(t.coins), boxed.Omitted) {
				record := quorum.Record{Generation: t.coins[coinIndex].Generation, Tag: t.proofs[coinIndex].Tag}
				scratch.claims = scratch.claims.Add(t.coins[coinIndex].Coin, record)
			}
			context.Claims = scratch.claims.Sum()
		}
		if !unused.Has(boxed.Issuer) || len(scratch.claims) == 0 ||
			len(boxed.Omitted) > 0 && int(slices.Max(boxed.Omitted)) >= len(t.coins) {
			continue
		}
		scratch.boxNumbers = scratch.boxNumbers[:0]
		for coinIndex := range wire.ListCovered(len(t.coins), boxed.Omitted) {
			scratch.boxNumbers = scratch.boxNumbers.Add(scratch.numbers[coinIndex][boxed.Issuer])
		}
		context.Issuer, context.Process, context.Expiry = boxed.Issuer, boxed.Process, boxed.Expiry
		mac, share, isValid := context.OpenBox(scratch.boxNumbers, boxed.Box)
		if !isValid {
			t.unopened = t.unopened.With(boxed.Issuer)
			continue
		}
		opened := wire.Ticket{Issuer: boxed.Issuer, Expiry: boxed.Expiry, MAC: mac, Omitted: boxed.Omitted}
		t.tickets, t.shares.Values[boxed.Issuer], unused = append(t.tickets, opened), share, unused.Without(boxed.Issuer)
	}
}

// buildProofRequests returns, for each of issuers, the request for a ticket that needs no stored AN.
func (t *ticketSet) buildProofRequests(issuers quorum.Set) (requests [coin.MaxServers]*wire.Request) {
	for issuer := range issuers.Members() {
		requests[issuer] = &wire.Request{Op: wire.OpTicket, Target: t.shares.Target, Coins: t.coins}
	}
	var numbers [coin.MaxServers]coin.AuthenticityNumber
	var tree coin.Tree
	t.visitSeeds(func(index int, seed *coin.Seed) {
		engine.DeriveTree(seed, t.size, t.coins[index], &numbers, &tree)
		for issuer := range issuers.Members() {
			proof := wire.Proof{Number: numbers[issuer], Path: new(tree.Path(issuer))}
			requests[issuer].Proofs = append(requests[issuer].Proofs, proof)
		}
	})
	return requests
}
