package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

const (
	// spareTickets is how many issuers beyond a quorum the first attempt asks, so that one slow issuer delays nothing.
	spareTickets = 1
	// minSpareTicketWait is how long a job with enough tickets waits for the spare ones.
	minSpareTicketWait = 10 * time.Millisecond
	// ticketSendMargin is how long before its expiry a ticket is last sent.
	ticketSendMargin = 2 * time.Second
	minAdmitDelay    = 20 * time.Millisecond
)

// repairJob takes up to wire.MaxRequestCoins coins through the three steps of a
// repair on one target: admit, ticket, fix. Whatever does not pass stays suspect.
type repairJob struct {
	sweep     *sweep
	coinCount int
	// coins shrinks to the fractured ones once the target has answered.
	coins       []coin.Version
	startedAt   time.Duration
	lookupCount int
	// savedBefore is ledger.savedCount at startedAt.
	savedBefore uint32
}

func (j *repairJob) finish(fixed []coin.Version) {
	s := j.sweep
	if s.onProgress != nil {
		s.onProgress(j.coinCount, fixed)
	}
	s.batches.finish()
	s.batches.resize(s.client.now()-j.startedAt, s.client.ledger.savedCount != j.savedBefore)
	s.advance()
}

// askTarget sends request to the target and passes its reply, or nil, to then.
func (j *repairJob) askTarget(request *wire.Request, sendBefore time.Duration, then func(*wire.Reply)) {
	var answer *wire.Reply
	e := &exchange{client: j.sweep.client, sendBefore: sendBefore, onReply: func(_ *call, reply *wire.Reply) { answer = reply }}
	if j.sweep.isInteractive && request.Op == wire.OpAdmit {
		e.maxSendCount = 2
	}
	e.onEnd = func() {
		e.close()
		then(answer)
	}
	e.add(j.sweep.target, request)
	e.start(j.sweep.choosePath())
}

// admit checks the coins on the target and waits for a slot if any is fractured.
func (j *repairJob) admit(isFirst bool) {
	s, c := j.sweep, j.sweep.client
	cookie := c.background.cookies[s.target]
	j.askTarget(&wire.Request{Op: wire.OpAdmit, Coins: j.coins, Cookie: cookie}, 0, func(reply *wire.Reply) {
		if reply == nil {
			s.isUnreachable = true
			j.finish(nil)
			return
		}
		s.minIncarnations = min(s.minIncarnations, reply.Incarnations)
		s.storeResults(j.coins, reply)
		var fractured []coin.Version
		for index, version := range j.coins {
			if _, isHeld := c.ledger.find(version); reply.Results[index].IsFractured() && isHeld {
				fractured = append(fractured, version)
			}
		}
		j.coins = fractured
		switch {
		case len(fractured) == 0 || s.isStopped():
			j.finish(nil)
		case reply.HasSlot:
			j.collectTickets(s.isRetry)
		case isFirst && reply.RetryAfter == 0:
			c.background.cookies[s.target] = reply.Cookie
			j.admit(false)
		default:
			c.background.cookies[s.target] = reply.Cookie
			c.startTimer(c.addJitter(max(reply.RetryAfter, minAdmitDelay)), func() { j.admit(false) })
		}
	})
}

// chooseIssuers returns a quorum and spareTickets of the servers where all coins
// probably pass, or false if there are fewer.
func (j *repairJob) chooseIssuers() (quorum.Set, bool) {
	c := j.sweep.client
	candidates := c.background.serving.Without(j.sweep.target)
	for _, version := range j.coins {
		candidates &^= c.ledger.unconfirmedServers[version.Coin]
	}
	count := c.size.Quorum() + spareTickets
	if (candidates &^ c.background.unchecked).Len() >= count {
		candidates &^= c.background.unchecked
	}
	return c.chooseServers(candidates, count), candidates.Len() >= count
}

// ticketSet holds the issuers' replies to one round of ticket requests.
type ticketSet struct {
	answered quorum.Set
	replies  [coin.MaxServers]*wire.Reply
	epochs   [coin.MaxServers]quorum.Epoch
}

// countCovered returns the issuers of the largest epoch, and how many of coinCount coins a quorum of them covers.
func (t *ticketSet) countCovered(size quorum.Size, coinCount int) (issuers quorum.Set, coveredCount int) {
	issuers = findLargestEpoch(t.answered, &t.epochs)
	for index := range coinCount {
		ticketCount := 0
		for issuer := range issuers.Members() {
			if t.replies[issuer].Results[index] == replica.ResultPass {
				ticketCount++
			}
		}
		if ticketCount >= size.Quorum() {
			coveredCount++
		}
	}
	return issuers, coveredCount
}

// collectTickets asks a few issuers or, if askAll, every other server with the
// Merkle paths that a server without the AN needs.
func (j *repairJob) collectTickets(askAll bool) {
	s, c := j.sweep, j.sweep.client
	issuers, hasEnough := j.chooseIssuers()
	withPaths := quorum.Set(0).With(s.target)
	if askAll = askAll || !hasEnough; askAll {
		issuers, withPaths = c.size.All().Without(s.target), c.size.All()
	}
	c.deriveProofs(j.coins, issuers.With(s.target), withPaths, func(proofs *proofSet) { j.requestTickets(issuers, proofs, askAll) })
}

func (j *repairJob) requestTickets(issuers quorum.Set, proofs *proofSet, askAll bool) {
	s, c := j.sweep, j.sweep.client
	var set ticketSet
	e := &exchange{client: c, maxSendCount: 2}
	if askAll {
		e.maxSendCount = defaultSendCount
	}
	targetProofs := proofs[s.target]
	e.onReply = func(k *call, reply *wire.Reply) {
		set.answered, set.replies[k.server], set.epochs[k.server] = set.answered.With(k.server), reply, reply.Epoch
		if set.answered.Len() < c.size.Quorum() || e.missingCount == 0 {
			return
		}
		if _, coveredCount := set.countCovered(c.size, len(j.coins)); coveredCount == len(j.coins) {
			e.endWithin(max(e.getElapsed()/2, minSpareTicketWait))
		} else {
			e.endWithin(2 * e.timeout)
		}
	}
	e.onEnd = func() {
		e.close()
		j.noteDoubtfulCoins(&set)
		issuers, coveredCount := set.countCovered(c.size, len(j.coins))
		switch sendBefore := e.startedAt + ticket.TTL - ticketSendMargin; {
		case coveredCount < len(j.coins) && !askAll && !s.isStopped():
			j.collectTickets(true)
		case coveredCount == 0:
			s.hasIssuerTimeout = s.hasIssuerTimeout || set.answered.Len() < c.size.Quorum()
			j.finish(nil)
		case c.now() >= sendBefore:
			c.observeExpiredTickets(issuers.Len())
			j.finish(nil)
		default:
			j.fix(targetProofs, set.listTickets(issuers), sendBefore)
		}
	}
	for issuer := range issuers.Members() {
		e.add(issuer, &wire.Request{Op: wire.OpTicket, Target: s.target, Coins: j.coins, Proofs: proofs[issuer]})
	}
	e.start(s.choosePath())
}

func (j *repairJob) noteDoubtfulCoins(set *ticketSet) {
	for index, version := range j.coins {
		for issuer := range set.answered.Members() {
			if set.replies[issuer].Results[index] == replica.ResultSuperseded {
				j.sweep.doubtful = append(j.sweep.doubtful, version.Coin)
				break
			}
		}
	}
}

func (t *ticketSet) listTickets(issuers quorum.Set) []wire.Ticket {
	tickets := make([]wire.Ticket, 0, issuers.Len())
	for issuer := range issuers.Members() {
		if reply := t.replies[issuer]; slices.Contains(reply.Results, replica.ResultPass) {
			tickets = append(tickets, wire.Ticket{Issuer: issuer, Expiry: reply.Ticket.Expiry, MAC: reply.Ticket.MAC, Omitted: wire.FindFailures(reply.Results)})
		}
	}
	return tickets
}

// fix presents tickets to the target. They are sent in this one exchange only, and never after sendBefore.
func (j *repairJob) fix(proofs []wire.Proof, tickets []wire.Ticket, sendBefore time.Duration) {
	s, c := j.sweep, j.sweep.client
	request := &wire.Request{Op: wire.OpFix, Coins: j.coins, Proofs: proofs, Tickets: tickets}
	j.askTarget(request, sendBefore, func(reply *wire.Reply) {
		if reply == nil {
			s.isUnreachable = true
			c.observeExpiredTickets(len(tickets))
			j.finish(nil)
			return
		}
		s.storeResults(j.coins, reply)
		var fixed []coin.Version
		for index, version := range j.coins {
			if reply.Results[index] == replica.ResultPass {
				fixed = append(fixed, version)
			}
		}
		if c.config.Observer != nil && len(fixed) > 0 {
			c.config.Observer.ObserveRepair(s.target, fixed)
		}
		j.finish(fixed)
	})
}

func (c *Client) observeExpiredTickets(ticketCount int) {
	if c.config.Observer != nil {
		c.config.Observer.ObserveExpiredTickets(ticketCount)
	}
}
