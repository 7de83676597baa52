package server

import (
	"time"

	"example.com/lodestone/internal/quorum"
	"example.com/lodestone/internal/ticket"
	"example.com/lodestone/internal/wire"
)

// verifyTickets keeps, for each issuer, the first ticket whose MAC covers this
// server, the epoch, and the presented coins and tags. It runs without the lock.
func (n *Node) verifyTickets(t *turn, c *call) {
	if len(c.request.Tickets) == 0 {
		return
	}
	var issuers quorum.Set
	completeDigest := c.hashClaims(t, nil)
	c.tickets = c.request.Tickets[:0]
	for _, presented := range c.request.Tickets {
		digest := completeDigest
		if len(presented.Omitted) > 0 {
			digest = c.hashClaims(t, presented.Omitted)
		}
		key := n.peers.verifyingKeys[presented.Issuer].Load()
		if key != nil && !issuers.Has(presented.Issuer) && key.VerifyTicket(c.epoch, presented.Expiry, digest, presented.MAC) {
			issuers = issuers.With(presented.Issuer)
			c.tickets = append(c.tickets, presented)
		}
	}
}

// visitCovered calls visit with the index of each coin of c that is not omitted.
func (c *call) visitCovered(omitted []uint16, visit func(index int)) {
	for index := range c.request.Coins {
		if len(omitted) > 0 && int(omitted[0]) == index {
			omitted = omitted[1:]
		} else {
			visit(index)
		}
	}
}

func (c *call) hashClaims(t *turn, omitted []uint16) ticket.Digest {
	t.claims = t.claims[:0]
	c.visitCovered(omitted, func(index int) { t.claims = t.claims.Add(c.request.Coins[index].Coin, c.getClaimedRecord(index)) })
	return t.claims.Sum()
}

// serveFix refuses c at once if it has too few valid tickets, and queues it for a batch otherwise.
func (n *Node) serveFix(t *turn, c *call) {
	if n.fixes.pendingCount >= maxPendingFixes {
		n.refuse(t, c, wire.StatusBusy)
		return
	}
	n.counters.TicketsInvalid += uint64(len(c.request.Tickets) - len(c.tickets))
	n.fixes.pendingCount++
	n.pacer.requestCount++
	if len(c.tickets) < n.config.Size.Quorum() {
		n.finishFix(t, new(c.buildPendingFix(c.appendClaimedCoins(nil))))
	} else {
		n.queueFix(t, c)
	}
	recycleCall(c)
}

// approvalTally is the state of a fix's tickets at one moment.
type approvalTally struct {
	coverage
	expiredCount, refusedCount int
	shortestLifetime           time.Duration
}

// tallyApprovals counts the issuers whose yes is still inside the lifetime that
// they returned, measured from when they were asked, and of the current epoch.
func (n *Node) tallyApprovals(t *turn, fix *pendingFix) approvalTally {
	tally := approvalTally{shortestLifetime: ticket.TTL}
	for issuer := range fix.issuers.Members() {
		lifetime := fix.askedAt + ticket.GetLifetime(fix.verdicts[issuer]) - t.now
		switch {
		case fix.waiting.Has(issuer):
		case fix.verdicts[issuer] == wire.VerdictRefused || fix.epoch != n.epoch:
			tally.refusedCount++
		case lifetime <= 0:
			tally.expiredCount++
		default:
			fix.addCoverage(&tally.coverage, issuer)
			tally.shortestLifetime = min(tally.shortestLifetime, lifetime)
		}
	}
	return tally
}

// finishFix applies the fix to each coin that a quorum has approved, and replies.
func (n *Node) finishFix(t *turn, fix *pendingFix) {
	c, tally := newCall(), n.tallyApprovals(t, fix)
	c.route, c.session, c.request.Op = fix.route, fix.session, wire.OpFix
	refusal := wire.ResultTooFewTickets
	switch {
	case tally.expiredCount > 0:
		refusal = wire.ResultTicketExpired
	case tally.refusedCount > 0:
		refusal = wire.ResultTicketRefused
	case fix.waiting != 0:
		refusal = wire.ResultIssuerTimeout
	}
	c.reply.Results = make([]wire.Result, len(fix.coins))
	for index := range fix.coins {
		claimed, result := &fix.coins[index], refusal
		if tally.hasQuorum(n.config.Size, index) {
			previous := n.store.Get(claimed.id)
			state := previous
			result = state.ApplyFix(claimed.record, claimed.number)
			if state.Report != previous.Report {
				n.putCoin(t, claimed.id, &state)
			}
		}
		c.reply.Results[index] = result
		n.counters.FixResults[result]++
	}
	if tally.issuers.Len() >= n.config.Size.Quorum() {
		n.admission.completionCount++
		if observe := n.config.Observer.TicketAge; observe != nil {
			observe(ticket.TTL - tally.shortestLifetime)
		}
	}
	n.counters.TicketsExpired += uint64(tally.expiredCount)
	delete(n.admission.slots, fix.slotKey)
	n.fixes.pendingCount--
	n.reply(t, c)
}
