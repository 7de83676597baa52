package checker

import "sync"

// link is one running copy of a wallet, and a server.
type link struct{ wallet, copyID, server int }

// fixTable holds the coins that passed in the latest fix reply on each link. It is safe for concurrent use.
type fixTable struct {
	mutex    sync.Mutex
	accepted map[link][]Version
}

// swap replaces the coins of the link of e, and returns the previous ones.
func (t *fixTable) swap(e *Event, coins []Version) []Version {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := link{e.Wallet, e.Copy, e.Server}
	previous := t.accepted[key]
	if t.accepted == nil {
		t.accepted = map[link][]Version{}
	}
	if delete(t.accepted, key); len(coins) > 0 {
		t.accepted[key] = coins
	}
	return previous
}

// checkSentTickets checks that request e carries no ticket that has certainly expired.
func (c *Checker) checkSentTickets(e *Event) {
	if e.Op == "fix" {
		c.forEachCoin(e, func(_ int, state *coinState) { state.isWritten = true })
	}
	for index, ticket := range c.tickets.findTickets(make([]*ticketSet, 0, ServerCount), e) {
		if name := e.Tickets[index]; c.isViolated(RuleExpiredTicketSent, ticket != nil && e.Time <= ticket.receivedAt+ticketLifetime) {
			c.addViolation(RuleExpiredTicketSent, e.Time, "wallet %d sent ticket %016x of issuer %d, which is expired or was never received", e.Wallet, name.ID, name.Issuer)
		}
	}
}

// isInstalled reports whether result means that a fix stored its AN, which a fenced server does too.
func isInstalled(result string) bool { return result == "pass" || result == "fenced" }

func (c *Checker) checkFix(e *Event) {
	c.fixes.swap(e, listPassingCoins(e))
	tickets := c.tickets.findTickets(make([]*ticketSet, 0, ServerCount), e)
	c.forEachCoin(e, func(index int, state *coinState) {
		if !isInstalled(e.Results[index]) {
			c.count(statisticRefusedFixes)
			return
		}
		state.isWritten = true
		c.checkFixTickets(e, e.Coins[index], tickets)
		c.checkOutage(e, state.id, e.SentAt, false)
		// A transfer that was saved after the first transmission may be ordered after the fix.
		generation := e.Coins[index][1]
		isOwner := generation == state.generation && e.Wallet == int(state.owner) ||
			generation < state.generation && generation >= state.getGenerationSavedBefore(e.SentAt)
		if generation == state.generation+1 && state.history != nil {
			// A payee that has won the vote repairs the coin until it may save it.
			_, proof := state.history.findProof(e.Wallet, generation, c.hasLocks())
			isOwner = proof != nil
		}
		if c.isViolated(RuleFixForEarlierOwner, isOwner) {
			c.addViolation(RuleFixForEarlierOwner, e.Time, "server %d accepted wallet %d's fix of generation %d of coin %d, sent at t=%d; wallet %d had saved generation %d",
				e.Server, e.Wallet, generation, state.id, e.SentAt, state.owner, state.generation)
		}
	})
}

// checkFixTickets checks the tickets of the accepted fix e for one coin. tickets
// has one element per e.Tickets, which is nil if the wallet never received that ticket.
func (c *Checker) checkFixTickets(e *Event, version Version, tickets []*ticketSet) {
	// The fix took effect between e.SentAt and e.Time, so a ticket is certainly
	// expired, certainly unexpired, or neither.
	var issuers, possiblyUnexpired, certainlyUnexpired ServerSet
	isCovered := false
	for index, ticket := range tickets {
		issuer := e.Tickets[index].Issuer
		if index == 0 || ticket != tickets[index-1] {
			isCovered = ticket != nil && ticket.target == e.Server && ticket.epoch == e.Epoch && containsVersion(ticket.coins, version)
		}
		if !isCovered || issuer == e.Server {
			continue
		}
		issuers.setMember(issuer, true)
		if e.SentAt <= ticket.receivedAt+ticketLifetime {
			possiblyUnexpired.setMember(issuer, true)
		}
		if e.Time <= ticket.requestedAt+ticketLifetime {
			certainlyUnexpired.setMember(issuer, true)
		}
	}
	switch {
	case c.isViolated(RuleFixWithoutTickets, issuers.countMembers() >= quorumSize):
		c.addViolation(RuleFixWithoutTickets, e.Time, "server %d accepted a fix of generation %d of coin %d with tickets of %d issuers for that version, target and epoch, expected %d",
			e.Server, version[1], version[0], issuers.countMembers(), quorumSize)
	case c.isViolated(RuleFixWithExpiredTickets, possiblyUnexpired.countMembers() >= quorumSize):
		c.addViolation(RuleFixWithExpiredTickets, e.Time, "server %d accepted a fix of coin %d with %d unexpired tickets, expected %d",
			e.Server, version[0], possiblyUnexpired.countMembers(), quorumSize)
	case certainlyUnexpired.countMembers() < quorumSize:
		c.count(statisticUnprovenFixes)
	}
}

// checkRepair checks that a wallet reports as repaired only what the server acknowledged.
func (c *Checker) checkRepair(e *Event) {
	accepted := c.fixes.swap(e, nil)
	for _, version := range e.Coins {
		if c.isViolated(RuleUnacknowledgedRepair, containsVersion(accepted, version)) {
			c.addViolation(RuleUnacknowledgedRepair, e.Time, "wallet %d reported coin %d as repaired on server %d without a passing fix reply", e.Wallet, version[0], e.Server)
		}
	}
}
