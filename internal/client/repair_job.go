package client

import (
	"slices"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

const (
	// A job of up to wire.MinGrantCoins coins is split into fixes that each fit a datagram. A larger one uses TCP.
	datagramPartCoins, streamPartCoins = 8, 512
	// ticketSendMargin is how long before its expiry a ticket is last sent.
	ticketSendMargin = 2 * time.Second
	// repairSendCount is how often a request of a job is sent before the wallet asks for a new grant.
	repairSendCount = 5
	// A job that has sent a request more than obsoleteSendCount times yields to the grant of another relay.
	obsoleteSendCount = 2
	// parallelPartCount is how many parts derive their proofs at once.
	parallelPartCount = 2
	// partTimeoutPerCoin allows for sending and serving a large part.
	partTimeoutPerCoin = 500 * time.Microsecond
)

// repairJob repairs the coins of one grant, through the granting server as its relay.
type repairJob struct {
	client    *Client
	grant     wire.Grant
	relay     coin.ServerIndex
	header    wire.BundleHeader
	startedAt time.Duration
	// incarnation is the handled one of the target at startedAt.
	incarnation uint32
	parts       []repairPart
	// fixedPartCount of the finishedPartCount parts made a coin pass.
	startedPartCount, finishedPartCount, fixedPartCount int
	// refused holds the coins that an issuer or the target refused.
	refused []coin.ID
	// hasTimeout means that some coins got no answer.
	hasTimeout bool
	// hasKeyMiss means that the target could not open a fix.
	hasKeyMiss bool
	isClosed   bool
}

// repairPart collects one set of tickets for some coins, and presents it in one fix.
type repairPart struct {
	job *repairJob
	// coins is ascending.
	coins    []coin.Version
	exchange *exchange
	// spareIssuers holds the servers that have confirmed every coin and were not asked yet.
	spareIssuers quorum.Set
	tickets      ticketSet
	// asksAll means that the target may be unable to reach an issuer of the last attempt, and so gets every ticket.
	asksAll bool
}

func (j *repairJob) start(coins []coin.Version, hasMore bool) {
	partSize := datagramPartCoins
	if len(coins) > wire.MinGrantCoins {
		partSize = streamPartCoins
	}
	for partCoins := range slices.Chunk(coins, partSize) {
		j.parts = append(j.parts, repairPart{job: j, coins: partCoins})
	}
	j.header = wire.BundleHeader{Grant: j.grant.ID, FixCount: uint8(len(j.parts)), CoinCount: uint16(len(coins)), HasMore: hasMore}
	j.startedAt = j.client.now()
	for range parallelPartCount {
		j.startNextPart()
	}
}

// startNextPart starts one part, which starts the next once its proofs are derived. A large job thus leaves the other cores to payments.
func (j *repairJob) startNextPart() {
	if j.startedPartCount < len(j.parts) {
		j.startedPartCount++
		j.parts[j.startedPartCount-1].start()
	}
}

// isObsolete reports whether j is unlikely to get its replies, given that relay has sent another grant for its target.
// A relay does that for a job without a successor only if it has lost the target.
func (j *repairJob) isObsolete(relay coin.ServerIndex) bool {
	c := j.client
	if !c.serving.Has(j.relay) || c.ledger.handled[j.grant.Target] != j.incarnation {
		return true
	}
	if relay == j.relay {
		return !j.header.HasMore
	}
	return slices.ContainsFunc(j.parts, func(p repairPart) bool {
		return p.exchange != nil && !p.exchange.isClosed && p.exchange.sendCount > obsoleteSendCount
	})
}

// close abandons j, which may be nil.
func (j *repairJob) close() {
	if j == nil {
		return
	}
	j.isClosed = true
	for index := range j.parts {
		j.parts[index].exchange.close()
	}
}

// startExchange sends the calls of e through the relay. Its timeout follows the wallet's and the relay's measurements.
func (p *repairPart) startExchange(e *exchange, isFix bool) {
	j := p.job
	via := path{useRelay: true, relay: j.relay, header: j.header, useStream: j.header.CoinCount > wire.MinGrantCoins}
	via.header.IsFix = isFix
	e.timeout = j.client.roundTrip.getTimeout() + j.grant.RelayDelay + time.Duration(len(p.coins))*partTimeoutPerCoin
	e.maxSendCount, p.exchange = repairSendCount, e
	e.start(via)
}

func (p *repairPart) finish() {
	j := p.job
	if j.finishedPartCount++; j.finishedPartCount == len(j.parts) {
		j.client.finishJob(j)
	}
}

// start asks a quorum of the servers that have confirmed every coin, beginning with the relay. If there
// are fewer, it asks every serving one, with the Merkle paths that a server without the AN needs.
func (p *repairPart) start() {
	j, c := p.job, p.job.client
	target, quorumSize := j.grant.Target, c.size.Quorum()
	serving := c.serving.Without(target)
	confirmed := serving
	for _, version := range p.coins {
		confirmed &^= c.ledger.unconfirmedServers[version.Coin]
	}
	issuers, withPaths := confirmed&j.grant.Issuers, quorum.Set(0).With(target)
	if issuers.Len() < quorumSize {
		issuers = confirmed
	}
	if p.asksAll = c.repairs.keyMissTargets.Has(target) || c.repairs.refusalCounts[p.coins[0].Coin] > 0; p.asksAll {
		issuers = confirmed
	} else {
		issuers = issuers.Select(quorumSize, (issuers & (1<<j.relay - 1)).Len())
	}
	if issuers.Len() < quorumSize {
		issuers, withPaths = serving, c.size.All()&^confirmed
	}
	p.spareIssuers = confirmed &^ issuers
	c.deriveProofs(p.coins, issuers.With(target), withPaths, func(proofs *proofSet) {
		if !j.isClosed {
			p.requestTickets(issuers, proofs)
			j.startNextPart()
		}
	})
}

func (p *repairPart) requestTickets(issuers quorum.Set, proofs *proofSet) {
	c, target := p.job.client, p.job.grant.Target
	e := &exchange{client: c, fastRetransmitCount: 1}
	// The first coin is the key coin if it can be, which saves the issuer a cache miss.
	addRequest := func(issuer coin.ServerIndex, proofs []wire.Proof) {
		request := &wire.Request{Op: wire.OpTicket, Target: target, Coins: p.coins, Proofs: proofs}
		if first := p.coins[0]; c.ledger.isOwned(first.Coin) && !c.ledger.unconfirmedServers[first.Coin].Has(issuer) {
			e.addKeyed(issuer, request, &callKey{keyCoin: first, number: proofs[0].Number})
		} else {
			e.add(issuer, request)
		}
	}
	e.onReply = func(k *call, reply *wire.Reply) {
		switch p.tickets.add(k.server, reply); {
		case p.tickets.answered.Len() < c.size.Quorum() || p.tickets.findUncovered(c.size, p.coins) != nil:
		case p.asksAll:
			e.endWithin(e.timeout)
		default:
			e.end()
		}
	}
	// The tickets that arrived are kept. A late issuer may be slow or down, so another one is asked too.
	e.onRetry = func() {
		if p.tickets.answered == 0 {
			return
		}
		added := c.chooseServers(p.spareIssuers, max(c.size.Quorum()-p.tickets.answered.Len(), 1))
		p.spareIssuers &^= added
		for issuer := range added.Members() {
			addRequest(issuer, c.deriveNumbers(p.coins, issuer))
		}
	}
	targetProofs := proofs[target]
	e.onEnd = func() {
		e.close()
		p.presentTickets(targetProofs, e.startedAt+ticket.TTL-ticketSendMargin)
	}
	for issuer := range issuers.Members() {
		addRequest(issuer, proofs[issuer])
	}
	p.startExchange(e, false)
}

// presentTickets sends the fix. The tickets are sent in this one exchange only, and never after sendBefore.
func (p *repairPart) presentTickets(proofs []wire.Proof, sendBefore time.Duration) {
	j, c := p.job, p.job.client
	tickets, shares := p.tickets.listTickets(), channel.Shares{Target: j.grant.Target}
	hasQuorum, hasKey := p.tickets.answered.Len() >= c.size.Quorum(), p.tickets.collectShares(&shares, c.size, p.coins)
	uncovered := p.tickets.findUncovered(c.size, p.coins)
	if p.tickets = (ticketSet{}); !hasQuorum || c.now() >= sendBefore {
		p.discardTickets(len(tickets))
		return
	}
	if len(uncovered) == len(p.coins) {
		j.refused = append(j.refused, uncovered...)
		p.finish()
		return
	}
	var answer *wire.Reply
	e := &exchange{client: c, sendBefore: sendBefore, onReply: func(_ *call, reply *wire.Reply) { answer = reply }}
	e.onEnd = func() {
		if e.close(); answer == nil {
			j.hasKeyMiss = j.hasKeyMiss || e.replied != 0
			p.discardTickets(len(tickets))
		} else {
			p.storeResults(answer)
		}
	}
	// Issuers that disagree on the first passing coin give no common key, and the target cannot
	// derive the share of an issuer that it has never heard from. Any other channel will do then.
	if request := (&wire.Request{Op: wire.OpFix, Coins: p.coins, Proofs: proofs, Tickets: tickets}); hasKey && !c.repairs.keyMissTargets.Has(j.grant.Target) {
		e.addKeyed(j.grant.Target, request, &callKey{shares: &shares})
	} else {
		e.add(j.grant.Target, request)
	}
	p.startExchange(e, true)
}

// discardTickets ends a part that got no answer in time.
func (p *repairPart) discardTickets(ticketCount int) {
	if observer := p.job.client.config.Observer; observer != nil && ticketCount > 0 {
		observer.ObserveExpiredTickets(ticketCount)
	}
	p.job.hasTimeout = true
	p.finish()
}

func (p *repairPart) storeResults(reply *wire.Reply) {
	j, c, target := p.job, p.job.client, p.job.grant.Target
	ack := getAcknowledgement(reply)
	if !c.ledger.isCurrent(target, ack) {
		j.hasTimeout = true
		p.finish()
		return
	}
	c.skipHarmlessRecoveries(target, ack.incarnation)
	entries, fixed := make([]Entry, 0, len(p.coins)), make([]coin.Version, 0, len(p.coins))
	for index, version := range p.coins {
		if reply.Results[index] != replica.ResultPass {
			j.refused = append(j.refused, version.Coin)
			continue
		}
		entries, fixed = c.ledger.appendConfirmation(entries, version, quorum.Set(0).With(target), ack.stamp, 0), append(fixed, version)
		deleteFromMap(&c.repairs.refusalCounts, version.Coin)
		c.notePassingCoin(target, version.Coin)
	}
	c.commit(entries, nil)
	if len(fixed) > 0 {
		if j.fixedPartCount++; c.config.Observer != nil {
			c.config.Observer.ObserveRepair(target, fixed)
		}
		c.notifyRepairOperations(fixed)
	}
	p.finish()
}
