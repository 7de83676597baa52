package gateway

import (
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// maxTicketPushCount is how often a notice is sent with its tickets, and before the first notices of other
	// wallets. Its wallet is then probably asleep.
	maxTicketPushCount = 3
	// plainNoticeSize bounds a pushed packet without tickets.
	plainNoticeSize = wire.EmptyNoticeSize + 2*wire.NoticeItemSize
)

// queueSubscription gives s a standing repair on each pending target.
func (g *Gateway) queueSubscription(s *subscription, highest priority) {
	if s.pending&^s.queued == 0 {
		return
	}
	for target := range (s.pending &^ s.queued & g.findActiveTargets(s)).Members() {
		if s.findNotice(target) == nil {
			s.queued = s.queued.With(target)
			g.targets[target].queue.standing.push(s.getPriority(highest), standingEntry{s, s.queueGeneration})
		}
	}
}

// requeueStanding replaces r by a standing repair in the queue, whose notice may have tickets if isPushable.
func (g *Gateway) requeueStanding(r *repair, isPushable bool, now time.Duration) {
	s := r.subscription
	g.setState(r, stateRemoved, now)
	s.pending = s.pending.With(r.target)
	if isPushable {
		s.pushable = s.pushable.With(r.target)
	}
	g.queueSubscription(s, priorityNormal)
}

// getOpenTargets returns the targets whose notices may be sent. While a quorum serves, they include this server,
// whose notices also ask restored subscriptions for a poll.
func (g *Gateway) getOpenTargets() quorum.Set {
	if g.view.Serving.Len() < g.size.Quorum() || !g.view.Serving.Has(g.self) {
		return 0
	}
	return g.reach.open.With(g.self)
}

// popStanding takes the next standing repair on target, which is that of s, from the queue.
// It returns nil if s no longer needs it.
func (g *Gateway) popStanding(s *subscription, target coin.ServerIndex, now time.Duration) *repair {
	g.targets[target].queue.standing.pop()
	s.queued = s.queued.Without(target)
	if !(s.pending & g.findActiveTargets(s)).Has(target) || s.findNotice(target) != nil {
		return nil
	}
	r := &repair{subscription: s, next: s.repairs, sender: s.sender, target: target, roundTrip: s.roundTrip}
	for r.id == 0 || g.repairs[r.id] != nil {
		r.id = uint64(g.random.Uint32())
	}
	s.repairs = r
	g.setState(r, stateNotified, now)
	g.counts.NoticesIssued++
	return r
}

// startStanding collects the tickets of the next standing repair on target, which is that of s, or else pushes its
// notice at once. It returns the cost.
func (g *Gateway) startStanding(out *Output, s *subscription, target coin.ServerIndex, now time.Duration) float64 {
	r, t := g.popStanding(s, target, now), &g.targets[target]
	if r == nil {
		return 0
	}
	// After a wipe the recent coins are a small part.
	isPushable := s.pushable.Has(target) && t.recovery.Horizon > 0
	s.pushable = s.pushable.Without(target)
	if isPushable && t.isReady && s.path.IsProven {
		g.setCoins(r, s.selectCoins(t.recovery.Horizon))
	}
	if len(r.coins) == 0 {
		g.pushNotice(out, r, now)
		return flowcontrol.ComputeCost(1, 0)
	}
	r.holders = g.size.All() &^ s.unconfirmed
	g.collect(r, false, now)
	return flowcontrol.ComputeCost(1, len(r.coins))
}

// noteTransmission counts transmission number sendCount of the notice of r, and schedules the next.
func (g *Gateway) noteTransmission(r *repair, sendCount uint8, now time.Duration) {
	r.sendCount, r.subscription.notifiedAt = sendCount, now
	//safeguard:drop lost-notice-repeated
	g.notified.Push(entry{r, r.changeCount}, int(sendCount), now)
}

func (g *Gateway) describeRepair(r *repair) wire.RepairNotice {
	walletQueueing := max(g.load.WalletDelay-g.load.GetCycle(), 0)
	return wire.RepairNotice{
		ID: uint32(r.id), Target: r.target, Relays: g.reach.relays[r.target], Wait: 2 * walletQueueing,
	}
}

// addRepairNotices adds to notice, which answers a poll, the plain notices that s has not answered,
// and those for which nobody else waits.
func (g *Gateway) addRepairNotices(notice *wire.Notice, s *subscription, now time.Duration) {
	open := g.getOpenTargets()
	for target := range (s.pending & g.findActiveTargets(s)).Members() {
		queue := &g.targets[target].queue
		_, next := queue.peek(false, open.Has(target))
		if next == s && g.pacer.HasCredit() {
			g.answerWithNotice(s, target, now)
		}
		if r := s.findNotice(target); r != nil && r.state == stateNotified && open.Has(target) {
			notice.Repairs = append(notice.Repairs, g.describeRepair(r))
		} else {
			waitingCount := queue.standing.countUpTo(s.getPriority(priorityNormal))
			notice.QueueDelay = max(notice.QueueDelay, g.estimateQueueDelay(waitingCount))
		}
	}
}

// answerWithNotice starts the next standing repair on target, which is that of s, for the answer to a poll.
// The wallet repeats its poll until it has the answer, and then its request, so no push follows.
func (g *Gateway) answerWithNotice(s *subscription, target coin.ServerIndex, now time.Duration) {
	if r := g.popStanding(s, target, now); r != nil {
		r.isInAnswer, s.pushable = true, s.pushable.Without(target)
		g.pacer.Spend(flowcontrol.ComputeCost(1, 0))
		g.noteTransmission(r, flow.MaxSendCount, now)
	}
}

// addResults adds to notice the results of the standing repairs of s, while its packet stays within maxSize.
func (s *subscription) addResults(notice *wire.Notice, maxSize int) {
	for r := s.repairs; r != nil; r = r.next {
		switch {
		case r.state == stateAnswered && notice.ComputeMaxPacketSize()+wire.NoticeItemSize+len(r.frame) <= maxSize:
			notice.Results = append(notice.Results, wire.FixResult{Target: r.target, Frame: r.frame})
		case r.state >= stateTicketed:
			notice.Held = notice.Held.With(r.target)
		default:
		}
	}
}

// repeatNotices handles the notices that have timed out after at most maxSendCount transmissions.
func (g *Gateway) repeatNotices(out *Output, maxSendCount int, now time.Duration) {
	for timeout := g.load.GetWalletTimeout(); g.pacer.HasCredit(); {
		due, sendCount := g.notified.PopDue(maxSendCount, timeout, now)
		switch r := due.repair; {
		case sendCount == 0:
			return
		case r.state == stateNotified && !g.getOpenTargets().Has(r.target):
			g.requeueStanding(r, false, now)
		case g.pushNotice(out, r, now):
			g.pacer.Spend(flowcontrol.ComputeCost(1, 0))
		default:
		}
	}
}

// pushNotice sends the notice of r, and reports whether it did. After the last transmission,
// or at the amplification limit, it leaves the repair to the wallet's next poll.
func (g *Gateway) pushNotice(out *Output, r *repair, now time.Duration) bool {
	s := r.subscription
	if !g.findActiveTargets(s).Has(r.target) {
		g.setState(r, stateRemoved, now)
		return false
	}
	notice := &wire.Notice{
		Serving: g.view.Serving, IsSubscribed: true, NeedsPoll: s.isRestored, IsPushed: true, Sequence: s.sequence,
		Recoveries: []wire.Recovery{g.targets[r.target].recovery}, Repairs: []wire.RepairNotice{g.describeRepair(r)},
		IsPartnerRelayLost: g.hasLostPartnerRelay(s), IsClaimed: g.isClaimedByBackup(s, r.target),
	}
	// The amplification limit keeps room for one first transmission after a partition, which may cut off the wallet.
	spareSize := 0
	if r.sendCount > 0 || g.view.Serving.Len() < g.size.FastQuorum() {
		spareSize = plainNoticeSize
	}
	if r.state == stateTicketed {
		g.attachTickets(notice, r, now)
	}
	size := notice.ComputeMaxPacketSize()
	if !s.path.Allows(size+spareSize) || r.sendCount == flow.MaxSendCount {
		g.setState(r, stateRemoved, now)
		g.counts.NoticesLapsed++
		return false
	}
	g.noteTransmission(r, r.sendCount+1, now)
	g.counts.NoticesPushed++
	path, _ := s.path.Spend(size)
	out.Pushes = append(out.Pushes, route.Push{Route: path, Session: s.session, Notice: notice})
	return true
}

// attachTickets adds the tickets of r to notice. If they may not be sent again, it moves r to stateNotified.
func (g *Gateway) attachTickets(notice *wire.Notice, r *repair, now time.Duration) {
	pushed := &notice.Repairs[0]
	pushed.Coins, pushed.Tickets = r.coins, new(*r.tickets)
	pushed.Tickets.SentAt = uint16(now.Milliseconds())
	//safeguard:true pushed-tickets-are-bounded r.sendCount < maxTicketPushCount
	if r.sendCount < maxTicketPushCount && notice.ComputeMaxPacketSize() <= wire.MaxDatagramSize {
		g.counts.TicketsPushed++
		r.subscription.pushed = r.subscription.pushed.With(r.target)
		return
	}
	pushed.Coins, pushed.Tickets = nil, nil
	g.setState(r, stateNotified, now)
}

// noteAnswer follows the wallet's first answer to the notice of r.
func (g *Gateway) noteAnswer(r *repair, now time.Duration) {
	s := r.subscription
	s.pending, s.claimed, s.path.IsProven = s.pending.Without(r.target), s.claimed.Without(r.target), true
	//safeguard:drop answered-notice-raises-repair-stamp
	g.coverRepairs(s, quorum.Set(0).With(r.target), now)
	g.counts.NoticesAnswered++
	// The amplification limit may have ended the notices for other targets.
	g.queueSubscription(s, priorityNormal)
}

// endNotice ends notice id, which the wallet at endpoint has declined or answered with a request.
// It reports whether the notice went there.
func (g *Gateway) endNotice(id uint32, endpoint wire.Endpoint, now time.Duration) bool {
	r := g.repairs[uint64(id)]
	if r == nil || r.state != stateNotified && r.state != stateTicketed {
		return false
	}
	g.setState(r, stateRemoved, now)
	g.noteAnswer(r, now)
	return r.subscription.path.Endpoint == endpoint || endpoint.Stream != 0
}
