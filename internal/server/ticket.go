package server

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// evaluateProofs computes the root of each proof that has a path. It runs without the lock.
func (n *Node) evaluateProofs(c *call) {
	c.roots = append(c.roots, make([]coin.Root, len(c.request.Proofs))...)
	for index, proof := range c.request.Proofs {
		if proof.Path != nil {
			c.roots[index] = n.computeProofRoot(c, index)
		}
	}
}

// computeProofRoot returns the root that the proof at index of c produces. The proof must have a path.
func (n *Node) computeProofRoot(c *call, index int) coin.Root {
	proof := &c.request.Proofs[index]
	return proof.Path.ComputeRoot(c.request.Coins[index], n.config.Self, proof.Number.DeriveToken())
}

// serveTicket issues one ticket over the coins of c that this server vouches for. It stores nothing.
func (n *Node) serveTicket(t *turn, c *call) {
	c.reply.Results = make([]replica.Result, len(c.request.Coins))
	t.claims = t.claims[:0]
	var unresolved []coin.ID
	for index, version := range c.request.Coins {
		state := n.store.Get(version.Coin)
		var root *coin.Root
		if c.request.Proofs[index].Path != nil {
			root = &c.roots[index]
		}
		result := state.AuthorizeTicket(version.Generation, c.request.Proofs[index].Number, root)
		c.reply.Results[index] = result
		switch result {
		case replica.ResultPass:
			t.claims = t.claims.Add(version.Coin, state.Record)
		case replica.ResultOlder, replica.ResultFenced:
			unresolved = append(unresolved, version.Coin)
		default:
		}
	}
	if n.queryBeforeReply(t, c, unresolved) {
		return
	}
	if len(t.claims) > 0 {
		expiry := ticket.ComputeExpiry(t.now - n.startedAt)
		mac := n.signingKeys[c.request.Target].SignTicket(n.epoch, expiry, t.claims.Sum())
		c.reply.Ticket = wire.Ticket{Issuer: n.config.Self, Expiry: expiry, MAC: mac}
		n.counters.TicketsIssued++
	}
	n.reply(t, c)
}

func (n *Node) answerTicketCheck(t *turn, target coin.ServerIndex, check *wire.TicketCheck) {
	if n.phase == PhaseIncarnation {
		return
	}
	reply := &wire.TicketCheckReply{Exchange: n.answerExchange(check.Exchange), Verdicts: make([]wire.Verdict, len(check.Tickets))}
	ids := check.Coins
	n.store.Prefetch(ids)
	for index, checked := range check.Tickets {
		reply.Verdicts[index], ids = n.validateTicket(t, target, checked, ids[:checked.CoinCount]), ids[checked.CoinCount:]
	}
	n.counters.TicketsChecked += uint64(len(check.Tickets))
	t.sendTo(target, reply, sendAfterSync)
}

// validateTicket says yes only if the ticket is this process's own for target, is
// unexpired, and would be issued again now.
func (n *Node) validateTicket(t *turn, target coin.ServerIndex, checked wire.CheckedTicket, ids []coin.ID) wire.Verdict {
	t.claims = t.claims[:0]
	for _, id := range ids {
		state := n.store.Get(id)
		if !state.CanIssueTicket() {
			return wire.VerdictRefused
		}
		t.claims = t.claims.Add(id, state.Record)
	}
	if n.phase != PhaseServing || !n.signingKeys[target].VerifyTicket(n.epoch, checked.Expiry, t.claims.Sum(), checked.MAC) {
		return wire.VerdictRefused
	}
	return ticket.ComputeVerdict(checked.Expiry, t.now-n.startedAt)
}
