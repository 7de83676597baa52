package repair

import (
	"time"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

// maxProofSendCount transmissions, with doubling timeouts, take most of a ticket's life.
const maxProofSendCount = 6

// maxSingleProofTimeout bounds the timeouts of one small request, unless the round trip needs more.
const maxSingleProofTimeout = 2 * time.Second

// completeTickets presents tickets. If they leave a coin uncovered, it first sends Merkle paths to the issuers that may
// have its record without its AN. If the proofWindow has no capacity for p, it defers that coin to a later part.
func (p *part) completeTickets(tickets *ticketSet, progress *wire.CollectReply) {
	e, window, header := p.run.rpc.Engine, p.run.target.proofWindow, p.header
	answered := progress.Answered & e.Size.All().Without(p.run.target.server)
	holdings := p.run.target.scheduler.holdings
	// One wrong AN voids a box for all its coins. The issuer counts only once a check has found that AN, and so
	// scheduled its repair.
	var voided quorum.Set
	if tickets.unopened != 0 {
		p.run.rpc.SuspectsNumbers = true
		for _, version := range p.coins {
			voided |= holdings.FindCoin(version.Coin).UnconfirmedServers & tickets.unopened
		}
	}
	var issuers quorum.Set
	var provableCoins []coin.ID
	for index, version := range p.coins {
		missingCount := e.Size.Quorum() - tickets.countTickets(index)
		if missingCount <= 0 {
			continue
		}
		// With fewer such issuers, the coin is spent or has votes, and only a check helps.
		//safeguard:replace voided-box-gets-proofs voided => 0*voided
		unconfirmed := (holdings.FindCoin(version.Coin).UnconfirmedServers | voided) & answered
		if unconfirmed.Len() >= missingCount {
			issuers, provableCoins = issuers|unconfirmed, append(provableCoins, version.Coin)
		}
	}
	if issuers == 0 && p.expectsProofs {
		p.run.backlog.releaseProofCoins()
	}
	if issuers == 0 || p.proofState != proofsReserved && !window.canSend(len(p.coins)) {
		p.deferredCoins = provableCoins
		p.presentTickets(tickets)
		return
	}
	p.deferredCoins = nil
	window.setState(p, proofsSending)
	var requests [coin.MaxServers]*wire.Request
	p.run.workers.derive(p, func() { requests = tickets.buildProofRequests(issuers) }, func() {
		if p.header == header {
			p.sendProofs(tickets, progress, issuers, tickets.countMissing(), &requests)
		}
	})
}

// sendProofs asks firstCount of issuers, and all others after a refusal or a timeout.
func (p *part) sendProofs(
	tickets *ticketSet, progress *wire.CollectReply, issuers quorum.Set, firstCount int,
	requests *[coin.MaxServers]*wire.Request,
) {
	caller, window := p.run.rpc, p.run.target.proofWindow
	e := &rpc.Exchange{Caller: caller, MaxSendCount: maxProofSendCount, Timeout: 2 * window.firstReplyDelay}
	asked := caller.ChooseServers(issuers, firstCount)
	// One datagram fills no queue. Its timeouts must not outlast an overload of its issuer, which has delayed others.
	if issuers.Len() == 1 && len(p.coins) <= datagramPartCoins {
		e.Timeout, e.MaxTimeout = min(e.Timeout, maxSingleProofTimeout), maxSingleProofTimeout
	}
	addCalls := func(servers quorum.Set) {
		for issuer := range servers.Members() {
			e.Add(issuer, requests[issuer])
		}
		asked |= servers
	}
	e.OnReply = func(k *rpc.Call, reply *wire.Reply) {
		if e.Replied.Len() == 1 {
			window.firstReplyDelay = caller.Engine.Now() - k.SentAt
		}
		if reply.Epoch == progress.Epoch {
			tickets.replaceTicket(k.Server, reply)
		}
		// Once all but one of a quorum have spoken, the link is not the cause,
		// and doubled timeouts for one silent issuer would delay all coins of the run.
		if (e.Replied | progress.Answered&^issuers).Len() >= caller.Engine.Size.Quorum()-1 {
			e.MaxTimeout, e.MaxSendCount = e.Timeout, rpc.DefaultSendCount
		}
		if tickets.countMissing() == 0 {
			e.End()
		}
	}
	e.EndsAtTimeout = func() bool {
		// A first timeout without any reply suggests a queue, which further proofs would lengthen.
		if e.Replied != 0 || e.GetElapsed() > e.GetSendAge() {
			addCalls(issuers &^ asked)
		}
		return false
	}
	e.OnEnd = func() {
		if e.Close(); tickets.countMissing() > 0 && asked != issuers {
			// Every issuer refuses a coin that was spent meanwhile, so asking them in turn would take a round trip each.
			remaining := issuers &^ asked
			p.sendProofs(tickets, progress, remaining, remaining.Len(), requests)
			return
		}
		window.resize(len(p.coins), e.GetElapsed())
		p.presentTickets(tickets)
	}
	p.proofs = e
	addCalls(asked)
	e.Start(rpc.Path{})
}
