package audit

import (
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/wire"
)

// ticketAttemptCount bounds the requests for tickets while the servers confirm a transfer.
const ticketAttemptCount = 5

// probeCoin is a coin beyond the workload's, so that no wallet repairs or spends it.
// Its target gets no vote, and therefore holds an AN only if it has accepted a fix.
type probeCoin struct {
	*Auditor
	target coin.ServerIndex
	// issuers holds the other servers in random order.
	issuers       []coin.ServerIndex
	first, second *probeOwner
}

// probeOwner holds the secrets of one generation of a probeCoin.
type probeOwner struct {
	version coin.Version
	seed    coin.Seed
	tree    coin.Tree
}

func (a *Auditor) newProbeCoin(target coin.ServerIndex) *probeCoin {
	w := &a.recorder.Plan.Workload
	id := coin.ID(w.Coins) + coin.ID(a.probeCount.Add(1)-1)
	newOwner := func(generation coin.Generation) *probeOwner {
		owner := &probeOwner{version: coin.Version{Coin: id, Generation: generation}, seed: w.DeriveSecret("probe", int(generation))}
		owner.tree.Build(owner.version, owner.seed.DeriveTokens(owner.version, coin.MaxServers))
		return owner
	}
	p := &probeCoin{Auditor: a, target: target, first: newOwner(1), second: newOwner(2)}
	for _, server := range rand.Perm(coin.MaxServers) {
		if coin.ServerIndex(server) != target {
			p.issuers = append(p.issuers, coin.ServerIndex(server))
		}
	}
	return p
}

func (o *probeOwner) buildProof(server coin.ServerIndex) wire.Proof {
	return wire.Proof{Number: o.seed.DeriveNumber(o.version, server), Path: new(o.tree.Path(server)),
		Tag: coin.BuildTag(o.tree.Root(), coin.Memo{})}
}

// askEach returns the replies of servers, in their order, with nil for a missing one.
func (p *probeCoin) askEach(ctx context.Context, servers []coin.ServerIndex, buildRequest func(coin.ServerIndex) *wire.Request) []*wire.Reply {
	return askConcurrently(len(servers), func(index int) *wire.Reply {
		return p.ask(ctx, servers[index], buildRequest(servers[index]), shortTimeout)
	})
}

// sendVotes asks servers to vote for owner, and returns how many did.
func (p *probeCoin) sendVotes(ctx context.Context, owner *probeOwner, servers []coin.ServerIndex) (voteCount int) {
	spent := coin.Version{Coin: owner.version.Coin, Generation: owner.version.Generation - 1}
	var signature *[ed25519.SignatureSize]byte
	if spent.Generation == 0 {
		message := coin.BuildMintMessage(p.fleetID, spent.Coin, owner.tree.Root())
		signature = (*[ed25519.SignatureSize]byte)(ed25519.Sign(p.recorder.Plan.Workload.DeriveMintKey(), message))
	}
	for _, reply := range p.askEach(ctx, servers, func(server coin.ServerIndex) *wire.Request {
		proof := owner.buildProof(server)
		ballot := wire.Ballot{Number: proof.Number, Path: *proof.Path, MintSignature: signature}
		if signature == nil {
			tokens := p.first.seed.DeriveTokens(spent, coin.MaxServers)
			ballot.Token = tokens[server].BindToRoot(coin.ComputeRoot(spent, tokens))
		}
		return &wire.Request{Op: wire.OpVote, Coins: []coin.Version{spent}, Ballots: []wire.Ballot{ballot}}
	}) {
		if reply != nil && slices.ContainsFunc(reply.Reports, func(report quorum.Report) bool { return report.HasVote }) {
			voteCount++
		}
	}
	return voteCount
}

// collectTickets returns the tickets of at least issuerCount issuers for owner, or nil.
func (p *probeCoin) collectTickets(ctx context.Context, owner *probeOwner) *ticketSet {
	for range ticketAttemptCount {
		sets := map[quorum.Epoch][]wire.Ticket{}
		for index, reply := range p.askEach(ctx, p.issuers, func(server coin.ServerIndex) *wire.Request {
			return &wire.Request{Op: wire.OpTicket, Target: p.target, Coins: []coin.Version{owner.version}, Proofs: []wire.Proof{owner.buildProof(server)}}
		}) {
			if reply != nil && slices.Contains(reply.Results, replica.ResultPass) {
				reply.Ticket.Issuer = p.issuers[index]
				sets[reply.Epoch] = append(sets[reply.Epoch], reply.Ticket)
			}
		}
		for epoch, tickets := range sets {
			if len(tickets) >= issuerCount {
				return &ticketSet{tickets, epoch}
			}
		}
		if control.SleepUntil(ctx, time.Now().Add(servingRetryDelay)) != nil {
			break
		}
	}
	return nil
}
