package repair

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

const (
	// A part repeats its request after minPartTimeout, partRoundTrips round trips and the wait that the relay has
	// announced. The first of these doubles with every lossesPerDoubling unanswered requests, up to maxLossCount,
	// since the cause may be a queue that retries would only lengthen.
	minPartTimeout, partRoundTrips  = 300 * time.Millisecond, 3
	lossesPerDoubling, maxLossCount = 3, 5 * lossesPerDoubling
	// The timeout after maxTimeoutCount others in a row moves a part to another relay.
	maxTimeoutCount = 3
	// maxPartAge is how long after its first request, or its first tickets, a part accepts a reply.
	maxPartAge = ticket.TTL - time.Second
	// maxUnmonitoredWait bounds the announced wait where nothing else would reveal a loss: at a relay outside
	// run.monitoredRelays, and over TCP, where the relay repeats nothing and a closed connection loses the results
	// of many parts. The bound grows to half of the part's age.
	maxUnmonitoredWait = time.Second
	// A path may drop only large datagrams, which the Driver does not notice. A part thus moves to TCP for its last
	// request to a relay, and once the relay still lacks its fix after maxFixDatagramCount transmissions and minFixLossTime.
	maxFixDatagramCount, minFixLossTime = 3, time.Second
)

// part repairs some coins through one relay, with one set of tickets and one fix. The relay recovers
// losses: it repeats the tickets until it has the fix, and answers a repeated request with its last message.
type part struct {
	run *run
	// coins is ascending, and has the versions of details.
	coins        []coin.Version
	details      []Coin
	relay        coin.ServerIndex
	request, fix *rpc.Call
	// binding is the target's when the request was made.
	binding *channel.Binding
	// deferredCoins holds, ascending, the coins whose proofs a later part sends. The target refuses them in this fix.
	deferredCoins []coin.ID
	// proofs asks the issuers that lack an AN.
	proofs *rpc.Exchange
	// header names the latest tickets, of which ticketCount are unused. The first ones arrived at ticketedAt.
	header                wire.BundleHeader
	ticketCount           int
	ticketedAt, fixSentAt time.Duration
	timer                 *engine.Timer
	// hasReply means that the relay has replied.
	hasReply bool
	// lossCount counts the unanswered requests, from the target's count at the start.
	lossCount uint8
	// echo is the SentAt of the latest copy of the tickets.
	echo                       uint16
	timeoutCount, fixSendCount uint8
	proofState                 proofState
	// expectsProofs means that the part has the backlog's proofCoins.
	expectsProofs bool
	// isOpen means that the part counts in its run's window.
	usesStream, isOpen bool
	// A worker reads isClosed without the lock.
	isClosed atomic.Bool
}

func (p *part) start(notice uint32) {
	caller, t := p.run.rpc, p.run.target
	collect := wire.Collect{Notice: notice, Holders: caller.Engine.Size.All(), RoundTrip: caller.GetRoundTrip()}
	collect.AsksAll = t.failureCount >= failuresBeforeAllIssuers && t.scheduler.getHost() == nil
	for _, detail := range p.details {
		//safeguard:false relay-refused-coin-asks-every-issuer detail
		collect.AsksAll = collect.AsksAll || detail.RefusalCount > 0
		collect.Holders &^= detail.UnconfirmedServers
	}
	// A host meets every silent relay, so their number says nothing about a queue.
	if t.scheduler.getHost() == nil {
		p.lossCount = t.lossCount
	}
	p.binding = caller.Engine.Config.Fleet.GetBinding(t.server)
	request := &wire.Request{Op: wire.OpCollect, Target: t.server, Coins: p.coins, Collect: collect}
	p.request = caller.NewCall(p.relay, request, new(caller.ChooseKey(p.relay)), p.handleRelayReply)
	p.sendRequest()
}

func (p *part) hasCoin(id coin.ID) bool {
	_, isFound := slices.BinarySearchFunc(p.coins, id, func(version coin.Version, id coin.ID) int { return cmp.Compare(version.Coin, id) })
	return isFound
}

func (p *part) isDeferred(id coin.ID) bool {
	_, isFound := slices.BinarySearch(p.deferredCoins, id)
	return isFound
}

// listQueuedCoins returns the backlog's elements for the coins of p for which isSelected is true.
func (p *part) listQueuedCoins(isSelected func(coin.ID) bool) (queued []queuedCoin) {
	for index := range p.details {
		if detail := &p.details[index]; isSelected(detail.Coin) {
			queued = append(queued, queuedCoin{detail.Coin, p.run.target.scheduler.getPartKey(detail)})
		}
	}
	return queued
}

func (p *part) sendRequest() {
	p.run.rpc.Transmit([]*rpc.Call{p.request}, rpc.Path{UseStream: p.usesStream})
	p.startTimer(p.run.firstWait)
}

// computeTimeout returns the time that the relay has for a reply after lossCount unanswered requests.
func (p *part) computeTimeout(lossCount uint8) time.Duration {
	caller := p.run.rpc
	// The replies of paused servers inflate the smoothed round trip. Without a sample, the initial timeout stands in.
	roundTrip := cmp.Or(min(caller.GetRoundTrip(), 2*caller.GetMinRoundTrip()), caller.GetTimeout())
	return min(minPartTimeout<<(lossCount/lossesPerDoubling)+partRoundTrips*roundTrip, wire.MaxRepairWait)
}

func (p *part) startTimer(wait time.Duration) {
	caller := p.run.rpc
	if p.usesStream || !p.run.monitoredRelays.Has(p.relay) {
		wait = min(wait, max(maxUnmonitoredWait, (caller.Engine.Now()-p.request.SentAt)/2))
	}
	p.timer.Stop()
	p.timer = caller.Engine.StartTimer(p.computeTimeout(p.lossCount)+wait, p.handleTimeout)
}

func (p *part) handleTimeout() {
	e := p.run.rpc.Engine
	if e.GetSlowStreams().Has(p.relay) || p.proofState == proofsSending {
		p.startTimer(0)
		return
	}
	p.cancelReservation()
	t := p.run.target
	if p.timeoutCount > 0 || !p.hasReply {
		p.lossCount = min(p.lossCount+1, maxLossCount)
		t.lossCount = max(t.lossCount, p.lossCount)
	}
	p.timeoutCount++
	// The last request, which uses TCP, must be answered within maxPartAge.
	if !p.hasReply && e.Now()-p.request.SentAt+p.computeTimeout(p.lossCount) > maxPartAge-time.Second {
		p.timeoutCount = max(p.timeoutCount, maxTimeoutCount)
	}
	if p.timeoutCount > maxTimeoutCount {
		t.silentRelayCount = min(t.silentRelayCount+1, timeoutsBeforeProbe)
		t.scheduler.holdings.HandleRelayTimeout(p.relay)
		if t.silentRelayCount == timeoutsBeforeProbe {
			p.run.startProbe(p.coins[0])
		}
		p.run.keepRelays(e.Size.All().Without(p.relay))
	} else {
		p.usesStream = p.usesStream || p.timeoutCount == maxTimeoutCount
		p.sendRequest()
	}
}

func (p *part) handleRelayReply(_ *rpc.Call, reply *wire.Reply) {
	e := p.run.rpc.Engine
	// New tickets do not extend the deadline, or a relay could delay p without end.
	if reply.Status != wire.StatusOK || e.Now()-max(p.request.SentAt, p.ticketedAt) > maxPartAge {
		p.run.keepRelays(e.Size.All().Without(p.relay))
		return
	}
	progress := reply.Collect
	// Only a prompt reply to the first request rules out a queue. An overloaded relay answers some later ones too.
	if e.Now()-p.request.SentAt < p.computeTimeout(0) {
		p.lossCount = 0
	}
	p.timeoutCount, p.echo, p.hasReply = 0, progress.SentAt, true
	p.startTimer(min(progress.Wait, 2*wire.MaxRepairWait))
	switch header := (wire.BundleHeader{Repair: progress.Repair, Collection: progress.Collection}); {
	case progress.State == wire.CollectUnreachable:
		p.run.followReferral(p.relay, progress.Relays.Without(p.relay))
	case progress.State != wire.CollectTicketed:
		p.cancelReservation()
	case header != p.header:
		p.discardTickets()
		p.header, p.ticketCount, p.ticketedAt = header, len(progress.Tickets), cmp.Or(p.ticketedAt, e.Now())
		p.openTickets(progress)
	case p.fix != nil && e.Now()-p.fixSentAt > p.run.rpc.GetMinRoundTrip():
		p.usesStream = p.usesStream || p.fixSendCount >= maxFixDatagramCount && e.Now()-p.ticketedAt > minFixLossTime
		// A separate relay takes only datagrams. Leaving it repeats the request at its server, which collects new tickets.
		if p.usesStream && p.run.rpc.GetRelayID(p.relay) != 0 {
			p.run.target.scheduler.holdings.LeaveSeparateRelay()
		} else {
			p.sendFix()
		}
	}
}

func (p *part) openTickets(progress *wire.CollectReply) {
	e, header := p.run.rpc.Engine, p.header
	tickets := newTicketSet(p.run.target.scheduler, p.run.target.server, p.details)
	p.run.workers.derive(p, func() { tickets.openBoxes(progress) }, func() {
		if p.header == header {
			if e.Config.Observer != nil {
				e.Config.Observer.ObserveTickets(p.run.target.server, p.coins, progress.Epoch, tickets.tickets, p.request.SentAt)
			}
			p.completeTickets(tickets, progress)
		}
	})
}

func (p *part) presentTickets(tickets *ticketSet) {
	caller, t := p.run.rpc, p.run.target
	t.proofWindow.setState(p, proofsNone)
	if uncovered := tickets.findUncovered(); len(uncovered) == len(p.coins) {
		p.ticketCount = 0
		t.scheduler.holdings.CheckRefusedCoins(slices.DeleteFunc(uncovered, p.isDeferred))
		p.run.endPart(p, false)
		return
	}
	// Issuers that disagree on the first passing coin give no common key. Any other channel will do then.
	// A target that was replaced since the request could derive the shares.
	key := rpc.Key{Shares: tickets.findShares()}
	//safeguard:false succession-earlier-key-shares-seal-no-fix Fleet
	if key.Shares == nil || t.failureCount >= failuresBeforeOtherKey || p.binding != caller.Engine.Config.Fleet.GetBinding(t.server) {
		key = caller.ChooseKey(t.server)
	}
	p.fix = caller.NewCall(t.server, tickets.buildFix(), &key, p.handleFixReply)
	p.sendFix()
	p.run.leaveWindow(p, tickets.preemptedTime)
}

// sendFix sends nothing once the tickets have expired. The relay's next reply then ends p.
func (p *part) sendFix() {
	if p.fixSentAt = p.run.rpc.Engine.Now(); p.fixSentAt-p.ticketedAt < ticket.TTL {
		header := p.header
		header.SentAt, p.fixSendCount = p.echo, min(p.fixSendCount+1, maxFixDatagramCount)
		p.run.rpc.Transmit([]*rpc.Call{p.fix}, rpc.Path{UseRelay: true, Relay: p.relay, Header: header, UseStream: p.usesStream})
	}
}

// handleFixReply stores the target's results. reply is nil if the target could not open the fix.
func (p *part) handleFixReply(k *rpc.Call, reply *wire.Reply) {
	t := p.run.target
	p.ticketCount, t.silentRelayCount, t.lossCount = 0, 0, 0
	if reply == nil || reply.Status != wire.StatusOK ||
		!p.run.rpc.Engine.Ledger.IsCurrent(t.server, k.Baseline.GetAcknowledgement(reply)) {
		p.run.endPart(p, true)
		return
	}
	// A lost issuer fails many wallets' fixes at once. Their next runs are paced, which checks on every server are not.
	// A host checks its refused coins together, and its run goes on.
	isRetried := t.scheduler.getHost() == nil && t.failureCount == 0 && p.hasTicketFailure(reply)
	if t.scheduler.getHost() != nil {
		t.failureCount = 0
	}
	refused := slices.DeleteFunc(t.scheduler.storeResults(t.server, p.coins, reply), p.isDeferred)
	if !isRetried {
		t.scheduler.holdings.CheckRefusedCoins(refused)
	}
	p.run.endPart(p, isRetried)
}

// hasTicketFailure reports whether the target's reply refuses the tickets of a coin that is not deferred.
func (p *part) hasTicketFailure(reply *wire.Reply) bool {
	for index, version := range p.coins {
		if reply.Results[index].IsTicketFailure() && !p.isDeferred(version.Coin) {
			return true
		}
	}
	return false
}

func (p *part) discardTickets() {
	if observer := p.run.rpc.Engine.Config.Observer; observer != nil && p.ticketCount > 0 {
		observer.ObserveExpiredTickets(p.ticketCount)
	}
	p.run.rpc.CloseCall(p.fix)
	if p.proofs.Close(); p.proofState == proofsSending {
		p.run.target.proofWindow.setState(p, proofsNone)
	}
	p.fix, p.proofs, p.ticketCount = nil, nil, 0
}

func (p *part) close() {
	p.discardTickets()
	p.run.target.proofWindow.setState(p, proofsNone)
	p.run.rpc.CloseCall(p.request)
	p.timer.Stop()
	p.isClosed.Store(true)
}
