package gateway

import (
	"slices"
	"time"

	"github.com/dchest/siphash"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// stampSlack is how far ahead a ballot raises a subscription's stamp, to cover the other servers' votes.
	stampSlack = replica.Stamp(2 * time.Second / replica.StampUnit)
	// pollSkew is the most that a wallet's poll of its primary precedes that of its backup.
	pollSkew = 2 * time.Second
	// A relay announces a recovery while minAnnouncedCount notices wait, for less than the time between two keepalives.
	minAnnouncedCount, maxAnnouncementTime = 64, wire.PollInterval - 2*time.Second
)

// HandlePoll renews the subscription of origin if it has proved a coin or has a TCP connection.
// It returns the answer to poll, or nil if a keepalive needs none. It does not retain poll.
func (g *Gateway) HandlePoll(poll *wire.Poll, origin *route.Origin, view *View, now time.Duration) *wire.Notice {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.applyView(view, now)
	notice := g.view.BuildNotice(poll, g.size)
	var renewed *subscription
	if !origin.Route.IsRelayed() && (origin.IsKeyed || origin.Route.Endpoint.Stream != 0) {
		renewed = g.subscribe(notice, poll, origin, now)
	}
	isRepeated := notice.IsSubscribed && renewed == nil
	// A wallet closes a silent connection, and with it the path of its subscription.
	if poll.IsKeepalive && origin.Route.Endpoint.Stream == 0 && (isRepeated || !g.hasNews(notice, poll, now)) {
		return nil
	}
	//safeguard:false poll-answer-counts-toward-amplification
	if renewed != nil {
		// The answer has used this part of the poll's size.
		path := &renewed.path
		path.Renew(path.Endpoint, path.Client, origin.Size-1-notice.ComputeMaxPacketSize()/wire.MaxAmplification)
	}
	return notice
}

// hasNews reports whether the wallet needs notice, which answers its keepalive poll, to keep two subscriptions.
// The backup reports only a recovery that puts the wallet at risk, since the wallet asks it to confirm the others.
func (g *Gateway) hasNews(notice *wire.Notice, poll *wire.Poll, now time.Duration) bool {
	//safeguard:false keepalive-reveals-lost-partner !notice.Serving.Has(poll.Partner)
	if !notice.IsSubscribed || !notice.Serving.Has(poll.Partner) || notice.Serving.Len() < g.size.Quorum() {
		return true
	}
	isNews := func(recovery wire.Recovery) bool {
		return !g.isAnnouncing(recovery, now) &&
			(!poll.IsBackup || poll.Stamps.IsAtRisk(recovery.Server, recovery.Horizon))
	}
	return notice.NeedsPoll || notice.IsPartnerRelayLost || slices.ContainsFunc(notice.Recoveries, isNews)
}

// isAnnouncing reports whether the notices of recovery are still leaving a long queue. A wallet that heard of it
// before its own notice would only poll for that. The next keepalive gets the news in any case.
func (g *Gateway) isAnnouncing(recovery wire.Recovery, now time.Duration) bool {
	t := &g.targets[recovery.Server]
	return recovery == t.recovery && now-t.recoveredAt < maxAnnouncementTime &&
		t.queue.standing.countUpTo(priorityRepeated-1) >= minAnnouncedCount
}

// subscribe renews and returns the subscription of origin, and completes notice.
// It returns nil if the table is full, or if poll repeats an earlier one, as the echo of a cookie does.
func (g *Gateway) subscribe(
	notice *wire.Notice, poll *wire.Poll, origin *route.Origin, now time.Duration,
) (renewed *subscription) {
	s := g.subscriptions.findOrAdd(identifySender(origin), poll.Subscriber)
	if s == nil {
		return nil
	}
	notice.IsSubscribed = true
	if origin.Route.Endpoint.Stream == 0 {
		notice.Cookie = g.computeCookie(origin.Route.Endpoint)
	}
	// A retransmission or a replay changes nothing, and only repeats the answer.
	if s.isRestored || s.subscriber != poll.Subscriber || s.sequence < poll.Sequence {
		renewed = s
		// The wallet keeps a keepalive open only until its next poll.
		isUnknown := s.isRestored || s.isReleased || s.polledAt == 0 || s.subscriber != poll.Subscriber ||
			s.path.Endpoint != origin.Route.Endpoint
		s.needsPoll = poll.IsKeepalive && (s.needsPoll || isUnknown)
		notice.NeedsPoll = s.needsPoll
		g.renewSubscription(s, poll, origin, now)
		g.renewTargets(s, poll, notice.Recoveries, now)
	}
	//safeguard:true poll-cookie-proves-only-its-address poll.Cookie == notice.Cookie
	if poll.Cookie == notice.Cookie && s.path.Endpoint == origin.Route.Endpoint && !s.path.IsProven {
		s.path.IsProven, s.roundTrip = true, now-s.polledAt
	}
	notice.IsPartnerRelayLost = g.hasLostPartnerRelay(s)
	g.queueSubscription(s, priorityNormal)
	if poll.IsKeepalive || s.path.Endpoint != origin.Route.Endpoint || s.sequence != poll.Sequence {
		return renewed
	}
	g.addRepairNotices(notice, s, now)
	s.addResults(notice, min(wire.MaxAmplification*origin.Size, wire.MaxDatagramSize))
	return renewed
}

// computeCookie returns a value other than 0 that only a receiver at endpoint can learn.
func (g *Gateway) computeCookie(endpoint wire.Endpoint) uint32 {
	address := endpoint.Address.Addr().As16()
	port := endpoint.Address.Port()
	input := append(append(make([]byte, 0, len(address)+2), address[:]...), byte(port), byte(port>>8))
	return max(uint32(siphash.Hash(g.cookieKey[0], g.cookieKey[1], input)), 1)
}

func (g *Gateway) renewSubscription(s *subscription, poll *wire.Poll, origin *route.Origin, now time.Duration) {
	// An answer to a notice that went to the old address must not prove the new one.
	if s.isRestored || s.subscriber != poll.Subscriber || s.path.Endpoint != origin.Route.Endpoint {
		g.removeRepairs(s, now)
	}
	hasOpenRepair := poll.Pending != 0 && g.senders[s.sender].openCount > 0
	if s.isRestored || s.hasOpenRepair && !hasOpenRepair {
		// Its priority has risen.
		s.leaveQueues()
	}
	s.path.Renew(origin.Route.Endpoint, origin.Route.Client, origin.Size)
	// A poll may be overtaken by a ballot, and must not undo what that has covered, even in an earlier run's subscription.
	stamps := poll.Stamps
	stamps.Vote = max(stamps.Vote, s.stamps.Vote)
	if s.twin != nil {
		stamps.Vote = max(stamps.Vote, s.twin.stamps.Vote)
	}
	s.subscriber, s.sequence, s.polledAt = poll.Subscriber, poll.Sequence, now
	if !poll.IsKeepalive || s.needsPoll {
		s.session, s.confirmedAt = origin.Session, now
	}
	s.isBackup, s.partner, s.isLarge, s.stamps = poll.IsBackup, poll.Partner, poll.IsLarge, stamps
	s.isRestored, s.hasOpenRepair = false, hasOpenRepair
	s.isReleased, s.partnerRelay, s.sessionExpiry = false, poll.PartnerRelay, origin.SessionExpiry
	clear(s.recent[copy(s.recent[:], poll.Recent):])
	g.noteRenewal(s)
}

// renewTargets sets the targets for which s needs a notice, given the recoveries that its wallet has not handled.
func (g *Gateway) renewTargets(s *subscription, poll *wire.Poll, recoveries []wire.Recovery, now time.Duration) {
	busy := poll.Busy & g.size.All()
	s.pending, s.viewVersion = poll.Pending&g.size.All(), g.view.Version
	for _, recovery := range recoveries {
		if !poll.Stamps.IsAtRisk(recovery.Server, recovery.Horizon) {
			continue
		}
		s.pending = s.pending.With(recovery.Server)
		if recovery == g.targets[recovery.Server].recovery && s.findNotice(recovery.Server) == nil {
			s.pushable = s.pushable.With(recovery.Server)
		}
	}
	s.pushable, s.unconfirmed = s.pushable&s.pending, s.pending|busy
	g.extendClaim(s, s.pending)
	s.claimed &= s.pending &^ busy
	if busy != 0 {
		g.coverRepairs(s, busy, now)
	}
	if s.isBackup {
		// If the primary is lost, the backup's notice moves the running repairs to another relay.
		s.pending |= busy &^ s.findTargetsFrom(stateHeld)
	}
	for r := s.repairs; r != nil; r = r.next {
		isUnneeded := r.state < stateHeld && !s.unconfirmed.Has(r.target) ||
			r.state == stateAnswered && !busy.Has(r.target)
		if r.state < stateHeld && !isUnneeded {
			// A wallet whose fix is lost takes itself to be busy.
			//safeguard:drop unanswered-push-stays-pending
			s.pending = s.pending.With(r.target)
		}
		// A wallet that has just woken must not wait for a notice's backoff.
		if isUnneeded || r.isBackingOff() {
			g.setState(r, stateRemoved, now)
		}
	}
	// The answer tells the wallet that the other repairs are lost.
	s.pushed &= s.findTargetsFrom(stateTicketed)
}

// removeRepairs forgets the standing repairs of s.
func (g *Gateway) removeRepairs(s *subscription, now time.Duration) {
	for s.repairs != nil {
		g.setState(s.repairs, stateRemoved, now)
	}
}

// resetSubscription forgets the standing repairs and the queue entries of s.
func (g *Gateway) resetSubscription(s *subscription, now time.Duration) {
	g.removeRepairs(s, now)
	s.leaveQueues()
}

// coverRepairs makes s cover the ANs that its wallet is about to give targets.
func (g *Gateway) coverRepairs(s *subscription, targets quorum.Set, now time.Duration) {
	s.stamps = s.stamps.Merge(wire.Stamps{Repair: g.clock.GetStamp(now + wire.SubscriptionTTL), Repaired: targets})
}

// CoverBallot makes the subscriptions under keyCoin cover the successors of spent, which their wallet is
// receiving, and returns the stamp up to which they do. It returns 0 if there is none, or if handledSum
// shows that the wallet has not heard of every recovery.
func (g *Gateway) CoverBallot(
	keyCoin coin.ID, spent []coin.Version, handledSum uint32, now time.Duration,
) replica.Stamp {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	first := g.subscriptions.bySender[sender(keyCoin)]
	if first == nil || first.isRestored || first.isReleased && first.twin == nil ||
		handledSum < g.view.sumIncarnations() {
		return 0
	}
	covered := g.clock.GetStamp(now) + stampSlack
	for _, s := range [...]*subscription{first, first.twin} {
		if s == nil {
			continue
		}
		//safeguard:drop ballot-extends-subscription
		s.stamps.Vote = max(s.stamps.Vote, covered)
		for _, version := range spent[:min(len(spent), wire.MaxRecentCoins)] {
			s.addRecentCoin(wire.RecentCoin{Version: version.Next(), Stamp: covered})
		}
	}
	return covered
}

// isInCharge reports whether s is a primary subscription of this process, or its partner is lost.
func (g *Gateway) isInCharge(s *subscription) bool {
	if g.hasLostPartnerRelay(s) {
		return true
	}
	//safeguard:replace backup-subscription-takes-over || !g.view.Serving.Has(s.partner) || g.hasPartnerRestarted(s) =>
	return !s.isBackup && !s.isRestored || !g.view.Serving.Has(s.partner) || g.hasPartnerRestarted(s)
}

// findActiveTargets returns the targets for which s may get notices.
func (g *Gateway) findActiveTargets(s *subscription) quorum.Set {
	if s.isReleased {
		return 0
	}
	if g.isInCharge(s) {
		return g.size.All()
	}
	//safeguard:replace backup-finishes-its-pushed-repair s.pushed => 0
	return s.pushed | s.claimed
}
