package repair

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/wire"
)

// maxPushAge is how long a relay may say that it holds a fix, or replace its tickets, before the wallet asks instead.
const maxPushAge = 2 * wire.MaxRepairWait

// pushedRepair is a fix for tickets that a relay has pushed. It has no timer: the relay repeats the tickets until it
// has the fix, and the result arrives at once or in the answer to a poll. A run takes the coins of one that fails.
type pushedRepair struct {
	next          *pushedRepair
	target, relay coin.ServerIndex
	// isDoubted means that a further notice for target has caused a poll.
	isDoubted bool
	header    wire.BundleHeader
	fix       *rpc.Call
	// acceptedAt is when the first tickets arrived, if they were replaced.
	acceptedAt time.Duration
}

func (m *Manager) findPush(target coin.ServerIndex) *pushedRepair {
	p := m.pushes
	for p != nil && p.target != target {
		p = p.next
	}
	return p
}

// findPushTargets returns the targets whose results the pushed repairs of version await,
// or those of any coin if it is nil.
func (m *Manager) findPushTargets(version *coin.Version) (targets quorum.Set) {
	for p := m.pushes; p != nil; p = p.next {
		if version == nil || slices.Contains(p.fix.Request.Coins, *version) {
			targets = targets.With(p.target)
		}
	}
	return targets
}

// handleRepairNotice answers notice, which relay has sent under a poll of polledAt.
func (m *Manager) handleRepairNotice(notice wire.RepairNotice, relay coin.ServerIndex, polledAt time.Duration) {
	caller, p := m.scheduler.rpc, m.findPush(notice.Target)
	acceptedAt := caller.Engine.Now()
	isRepeated := p != nil && p.relay == relay && p.header.Repair == uint64(notice.ID)
	switch {
	case p == nil:
	case isRepeated && notice.Tickets != nil && acceptedAt-p.fix.SentAt < ticket.TTL:
		p.sendFix(caller, notice.Tickets)
		return
	case p.relay == relay && notice.Tickets != nil:
		acceptedAt = p.acceptedAt
		// The new tickets may be unusable, or for other coins.
		m.cancelPushes(quorum.Set(0).With(p.target))
	case isRepeated || p.isDoubted:
		m.abandonPush(p)
	default:
		// The notice may be for further coins, or of a backup that does not know of the fix.
		p.isDoubted, notice.Tickets = true, nil
		m.subscriber.RequestPoll()
	}
	if notice.Tickets != nil && m.acceptPush(&notice, relay, polledAt, acceptedAt) {
		// The fix has answered the notice. A run asks for any other coins.
		notice.ID = 0
	}
	m.scheduler.handleNotice(notice, relay)
}

// acceptPush sends the fix for the tickets of notice, and reports whether it did.
func (m *Manager) acceptPush(
	notice *wire.RepairNotice, relay coin.ServerIndex, polledAt, acceptedAt time.Duration,
) bool {
	caller, e := m.scheduler.rpc, m.scheduler.rpc.Engine
	details := m.selectPushedCoins(notice)
	// A caller of Repair must not wait for a poll.
	if details == nil || len(m.operations) > 0 || e.Now()-acceptedAt > maxPushAge ||
		!m.scheduler.allowsPush(notice.Target) {
		return false
	}
	tickets := newTicketSet(&m.scheduler, notice.Target, details)
	tickets.openBoxes(notice.Tickets)
	if e.Config.Observer != nil {
		e.Config.Observer.ObserveTickets(notice.Target, tickets.coins, notice.Tickets.Epoch, tickets.tickets, polledAt)
	}
	if tickets.countMissing() > 0 {
		return false
	}
	key := rpc.Key{Shares: tickets.findShares()}
	// The tickets may predate the succession of a replaced target, whose former operator could derive the shares.
	if key.Shares == nil || e.Config.Fleet.GetBinding(notice.Target) != nil {
		key = caller.ChooseKey(notice.Target)
	}
	p := &pushedRepair{
		next: m.pushes, target: notice.Target, relay: relay, acceptedAt: acceptedAt,
		header: wire.BundleHeader{Repair: uint64(notice.ID), Collection: notice.Tickets.Collection},
	}
	p.fix = caller.NewCall(p.target, tickets.buildFix(), &key, func(_ *rpc.Call, reply *wire.Reply) {
		m.handlePushResult(p, reply)
	})
	m.pushes = p
	p.sendFix(caller, notice.Tickets)
	return true
}

// selectPushedCoins returns the coins of notice, or nil unless the wallet holds them all and one needs the repair.
// A coin that has been refused before needs the choices of a run.
func (m *Manager) selectPushedCoins(notice *wire.RepairNotice) []Coin {
	details, isNeeded := make([]Coin, len(notice.Coins)), false
	for index, version := range notice.Coins {
		details[index] = m.scheduler.holdings.FindCoin(version.Coin)
		if !m.scheduler.rpc.Engine.Ledger.IsHeld(version) || details[index].Version != version ||
			details[index].RefusalCount > 0 {
			return nil
		}
		isNeeded = isNeeded || details[index].Targets.Has(notice.Target)
	}
	if !isNeeded {
		return nil
	}
	return details
}

// allowsPush reports whether server has no run, and no repair on it has just failed.
func (r *Scheduler) allowsPush(server coin.ServerIndex) bool {
	return !slices.ContainsFunc(r.targets, func(t *target) bool {
		return t.server == server && (t.state != stateAwaitingNotice || t.failureCount > 0 || t.hasFailedPush)
	})
}

func (p *pushedRepair) sendFix(caller *rpc.Caller, tickets *wire.CollectReply) {
	p.header.SentAt = tickets.SentAt
	caller.Transmit([]*rpc.Call{p.fix}, rpc.Path{UseRelay: true, Relay: p.relay, Header: p.header})
}

// handlePushResult stores the target's results. reply is nil if the target could not open the fix.
func (m *Manager) handlePushResult(p *pushedRepair, reply *wire.Reply) {
	ledger := &m.scheduler.rpc.Engine.Ledger
	isValid := reply != nil && reply.Status == wire.StatusOK
	//safeguard:true pushed-result-must-be-current ledger.IsCurrent
	if isValid && ledger.IsCurrent(p.target, p.fix.Baseline.GetAcknowledgement(reply)) {
		refused := m.scheduler.storeResults(p.target, p.fix.Request.Coins, reply)
		if len(refused) == 0 {
			m.removePush(p)
			return
		}
	}
	m.abandonPush(p)
	m.subscriber.Update()
}

// handlePollAnswer abandons the pushed repairs for which the answer of relay, to a poll of polledAt, has no result.
// It keeps those whose fixes the relay still holds. subscribed holds the servers that the wallet polls.
func (m *Manager) handlePollAnswer(relay coin.ServerIndex, held, subscribed quorum.Set, polledAt time.Duration) {
	for p := m.pushes; p != nil; p = p.next {
		isLost := polledAt >= p.fix.SentAt && !held.Has(p.target) || polledAt-p.acceptedAt > maxPushAge
		//safeguard:false pushed-repair-without-result-is-repeated
		if p.relay == relay && isLost || !subscribed.Has(p.relay) {
			m.abandonPush(p)
		}
	}
}

// abandonPush leaves the coins of p to a run. The caller updates the subscriptions.
func (m *Manager) abandonPush(p *pushedRepair) {
	m.removePush(p)
	t := m.scheduler.findOrAddTarget(p.target)
	t.hasFailedPush = true
	t.schedule()
}

// cancelPushes removes the pushed repairs on targets, and schedules their coins.
func (m *Manager) cancelPushes(targets quorum.Set) {
	for p := m.pushes; p != nil; p = p.next {
		if targets.Has(p.target) {
			m.removePush(p)
			m.scheduler.findOrAddTarget(p.target).schedule()
		}
	}
}

// removePush leaves p.next, so that a caller may continue along the list.
func (m *Manager) removePush(p *pushedRepair) {
	m.scheduler.rpc.CloseCall(p.fix)
	for link := &m.pushes; *link != nil; link = &(*link).next {
		if *link == p {
			*link = p.next
			return
		}
	}
}
