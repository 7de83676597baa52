package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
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
	// How often a request of a job is sent before the wallet asks for a new grant. Only the target has a long queue.
	ticketSendCount, fixSendCount = 5, 9
	// A job that has sent a request more than obsoleteSendCount times yields to the grant of another relay.
	obsoleteSendCount = 2
	// maxPathQueueing limits the part of a job's timeout that the replies of paused servers can inflate. A grant states the servers' own delay.
	maxPathQueueing = 500 * time.Millisecond
	// parallelPartCount is how many parts derive their proofs at once.
	parallelPartCount = 2
	// partTimeoutPerCoin allows for sending and serving a large part.
	partTimeoutPerCoin = 500 * time.Microsecond
)

// job repairs the coins of one grant, through the granting server as its relay.
type job struct {
	*components
	grant     wire.Grant
	relay     coin.ServerIndex
	header    wire.BundleHeader
	startedAt time.Duration
	// incarnation is the handled one of the target at startedAt.
	incarnation uint32
	parts       []part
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

// part collects one set of tickets for some coins, and presents it in one fix.
type part struct {
	job *job
	// coins is ascending.
	coins    []coin.Version
	exchange *rpc.Exchange
	// spareIssuers holds the servers that have confirmed every coin and were not asked yet.
	spareIssuers quorum.Set
	tickets      ticketSet
	// asksAll means that the target may be unable to reach an issuer of the last attempt, and so gets every ticket.
	asksAll bool
}

func (j *job) start(coins []coin.Version, hasMore bool) {
	partSize := datagramPartCoins
	if len(coins) > wire.MinGrantCoins {
		partSize = streamPartCoins
	}
	for partCoins := range slices.Chunk(coins, partSize) {
		j.parts = append(j.parts, part{job: j, coins: partCoins})
	}
	j.header = wire.BundleHeader{Grant: j.grant.ID, FixCount: uint8(len(j.parts)), CoinCount: uint16(len(coins)), HasMore: hasMore}
	j.startedAt = j.engine.Now()
	for range parallelPartCount {
		j.startNextPart()
	}
}

// startNextPart starts one part, which starts the next once its proofs are derived. A large job thus leaves the other cores to payments.
func (j *job) startNextPart() {
	if j.startedPartCount < len(j.parts) {
		j.startedPartCount++
		j.parts[j.startedPartCount-1].start()
	}
}

// isObsolete reports whether j is unlikely to get its replies, given that relay has sent another grant for its target.
// A relay does that for a job without a successor only if it has lost the target.
func (j *job) isObsolete(relay coin.ServerIndex) bool {
	if !j.rpc.Serving.Has(j.relay) || j.engine.Ledger.GetHandled(j.grant.Target) != j.incarnation {
		return true
	}
	if relay == j.relay {
		return !j.header.HasMore
	}
	return slices.ContainsFunc(j.parts, func(p part) bool {
		return p.exchange != nil && p.exchange.CountOpenSends() > obsoleteSendCount
	})
}

// close abandons j, which may be nil.
func (j *job) close() {
	if j == nil {
		return
	}
	j.isClosed = true
	for index := range j.parts {
		j.parts[index].exchange.Close()
	}
}

// startExchange sends the calls of e through the relay. Its timeout follows the wallet's and the relay's measurements.
func (p *part) startExchange(e *rpc.Exchange, isFix bool) {
	j := p.job
	via := rpc.Path{UseRelay: true, Relay: j.relay, Header: j.header, UseStream: j.header.CoinCount > wire.MinGrantCoins}
	via.Header.IsFix = isFix
	e.Timeout = min(j.rpc.GetTimeout(), 2*j.rpc.GetMinRoundTrip()+maxPathQueueing) + j.grant.RelayDelay + time.Duration(len(p.coins))*partTimeoutPerCoin
	// A silent server may return at any time, and the relay keeps copies of a fix from a slow target.
	if e.MaxSendCount, e.MaxTimeout, p.exchange = ticketSendCount, 2*e.Timeout, e; isFix {
		e.MaxSendCount = fixSendCount
	}
	e.Start(via)
}

func (p *part) finish() {
	j := p.job
	if j.finishedPartCount++; j.finishedPartCount == len(j.parts) {
		j.scheduler.finishJob(j)
	}
}

// start asks a quorum of the servers that have confirmed every coin, beginning with the relay. If there
// are fewer, it asks every serving one, with the Merkle paths that a server without the AN needs.
func (p *part) start() {
	j := p.job
	target, quorumSize := j.grant.Target, j.engine.Size.Quorum()
	serving := j.rpc.Serving.Without(target)
	confirmed := serving
	for _, version := range p.coins {
		confirmed &^= j.engine.Ledger.GetUnconfirmedServers(version.Coin)
	}
	issuers, withPaths := confirmed&j.grant.Issuers, quorum.Set(0).With(target)
	if issuers.Len() < quorumSize {
		issuers = confirmed
	}
	if p.asksAll = j.scheduler.keyMissTargets.Has(target) || j.scheduler.refusalCounts[p.coins[0].Coin] > 0; p.asksAll {
		issuers = confirmed
	} else {
		issuers = issuers.Select(quorumSize, (issuers & (1<<j.relay - 1)).Len())
	}
	if issuers.Len() < quorumSize {
		issuers, withPaths = serving, j.engine.Size.All()&^confirmed
	}
	p.spareIssuers = confirmed &^ issuers
	deriveProofs(j.engine, p.coins, issuers.With(target), withPaths, func(proofs *proofSet) {
		if !j.isClosed {
			p.requestTickets(issuers, proofs)
			j.startNextPart()
		}
	})
}

func (p *part) requestTickets(issuers quorum.Set, proofs *proofSet) {
	j, target := p.job, p.job.grant.Target
	e := &rpc.Exchange{Caller: j.rpc, FastRetransmitCount: 1}
	// The first coin is the key coin if it can be, which saves the issuer a cache miss.
	addRequest := func(issuer coin.ServerIndex, proofs []wire.Proof) {
		request := &wire.Request{Op: wire.OpTicket, Target: target, Coins: p.coins, Proofs: proofs}
		if first := p.coins[0]; j.engine.Ledger.IsOwned(first.Coin) && !j.engine.Ledger.GetUnconfirmedServers(first.Coin).Has(issuer) {
			e.AddKeyed(issuer, request, &rpc.Key{KeyCoin: first, Number: proofs[0].Number})
		} else {
			e.Add(issuer, request)
		}
	}
	e.OnReply = func(k *rpc.Call, reply *wire.Reply) {
		switch p.tickets.add(k.Server, reply); {
		case p.tickets.answered.Len() < j.engine.Size.Quorum() || p.tickets.findUncovered(j.engine.Size, p.coins) != nil:
		case p.asksAll:
			e.EndWithin(e.Timeout)
		default:
			e.End()
		}
	}
	// The tickets that arrived are kept. A late issuer may be slow or down, so another one is asked too.
	e.OnRetry = func() {
		if p.tickets.answered == 0 {
			return
		}
		added := j.rpc.ChooseServers(p.spareIssuers, max(j.engine.Size.Quorum()-p.tickets.answered.Len(), 1))
		p.spareIssuers &^= added
		for issuer := range added.Members() {
			addRequest(issuer, deriveNumbers(j.engine, p.coins, issuer))
		}
	}
	targetProofs := proofs[target]
	e.OnEnd = func() {
		e.Close()
		p.presentTickets(targetProofs, e.StartedAt+ticket.TTL-ticketSendMargin)
	}
	for issuer := range issuers.Members() {
		addRequest(issuer, proofs[issuer])
	}
	p.startExchange(e, false)
}

// presentTickets sends the fix. The tickets are sent in this one exchange only, and never after sendBefore.
func (p *part) presentTickets(proofs []wire.Proof, sendBefore time.Duration) {
	j := p.job
	tickets, shares := p.tickets.listTickets(), channel.Shares{Target: j.grant.Target}
	hasQuorum, hasKey := p.tickets.answered.Len() >= j.engine.Size.Quorum(), p.tickets.collectShares(&shares, j.engine.Size, p.coins)
	uncovered := p.tickets.findUncovered(j.engine.Size, p.coins)
	if p.tickets = (ticketSet{}); !hasQuorum || j.engine.Now() >= sendBefore {
		p.discardTickets(len(tickets))
		return
	}
	if len(uncovered) == len(p.coins) {
		j.refused = append(j.refused, uncovered...)
		p.finish()
		return
	}
	var answer *wire.Reply
	e := &rpc.Exchange{Caller: j.rpc, SendBefore: sendBefore, OnReply: func(_ *rpc.Call, reply *wire.Reply) { answer = reply }}
	e.OnEnd = func() {
		if e.Close(); answer == nil {
			j.hasKeyMiss = j.hasKeyMiss || e.Replied != 0
			p.discardTickets(len(tickets))
		} else {
			p.storeResults(answer)
		}
	}
	// Issuers that disagree on the first passing coin give no common key, and the target cannot
	// derive the share of an issuer that it has never heard from. Any other channel will do then.
	if request := (&wire.Request{Op: wire.OpFix, Coins: p.coins, Proofs: proofs, Tickets: tickets}); hasKey && !j.scheduler.keyMissTargets.Has(j.grant.Target) {
		e.AddKeyed(j.grant.Target, request, &rpc.Key{Shares: &shares})
	} else {
		e.Add(j.grant.Target, request)
	}
	p.startExchange(e, true)
}

// discardTickets ends a part that got no answer in time.
func (p *part) discardTickets(ticketCount int) {
	if observer := p.job.engine.Config.Observer; observer != nil && ticketCount > 0 {
		observer.ObserveExpiredTickets(ticketCount)
	}
	p.job.hasTimeout = true
	p.finish()
}

func (p *part) storeResults(reply *wire.Reply) {
	j, target := p.job, p.job.grant.Target
	ack := ledger.GetAcknowledgement(reply)
	if !j.engine.Ledger.IsCurrent(target, ack) {
		j.hasTimeout = true
		p.finish()
		return
	}
	j.engine.SkipHarmlessRecoveries(target, ack.Incarnation)
	entries, fixed := make([]ledger.Entry, 0, len(p.coins)), make([]coin.Version, 0, len(p.coins))
	for index, version := range p.coins {
		if reply.Results[index] != replica.ResultPass {
			j.refused = append(j.refused, version.Coin)
			continue
		}
		entries, fixed = j.engine.Ledger.AppendConfirmation(entries, version, quorum.Set(0).With(target), ack.Stamp, 0), append(fixed, version)
		lazymap.Delete(&j.scheduler.refusalCounts, version.Coin)
		j.rpc.NotePassingCoin(target, version.Coin)
	}
	j.engine.Commit(entries, nil)
	if len(fixed) > 0 {
		if j.fixedPartCount++; j.engine.Config.Observer != nil {
			j.engine.Config.Observer.ObserveRepair(target, fixed)
		}
		j.scheduler.notifyOperations(fixed)
	}
	p.finish()
}
