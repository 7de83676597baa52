// Package flowcontrol decides when each wallet repairs. A wallet subscribes with a
// poll and then waits, holding no tickets and sending nothing, until this server
// spends a credit on a grant to it. The repair passes through this server as its
// relay, and the target's reply returns the credit. Start with [New].
package flowcontrol

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// stampSlack is how far ahead a ballot raises a subscription's stamp, to cover the other servers' votes.
	stampSlack = replica.Stamp(2 * time.Second / replica.StampUnit)
	// pollSkew is the most that a wallet's poll of its primary precedes that of its backup.
	pollSkew = 2 * time.Second
	// maxNoticeSize bounds a pushed packet, and maxNoticeItemSize each further recovery or grant of an answer, in bytes.
	maxNoticeSize, maxNoticeItemSize = 110, 16
)

// Push is a notice for a subscriber.
type Push struct {
	Route   route.Route
	Session channel.Session
	Notice  wire.Notice
}

// Counts describes a Controller.
type Counts struct {
	Subscribers, WaitingWallets, CreditsInUse, Window int
	// Totals since the process started.
	GrantsIssued, GrantsCompleted, GrantsLapsed, NoticesPushed uint64
}

// Controller holds one server's subscriptions and a window for each target. It is safe for concurrent use.
type Controller struct {
	self  coin.ServerIndex
	size  quorum.Size
	clock *membership.Clock

	backlog atomic.Uint32

	mutex  sync.Mutex
	random *rand.Rand
	view   *membership.View
	links  linkLoad
	// restartedAt holds when each server was last seen to have a new process.
	restartedAt   [coin.MaxServers]time.Duration
	subscriptions subscriptionTable
	targets       [coin.MaxServers]targetState
	grants        map[uint32]*grant
	counts        Counts
	// unjournaled holds the subscriptions for the next TakeRecords.
	unjournaled []*subscription
}

// New returns the Controller of server self. seed makes its grant IDs unpredictable.
func New(self coin.ServerIndex, size quorum.Size, clock *membership.Clock, seed [32]byte, now time.Duration) *Controller {
	c := &Controller{
		self: self, size: size, clock: clock, random: rand.New(rand.NewChaCha8(seed)), view: &membership.View{},
		subscriptions: subscriptionTable{byKeyCoin: map[coin.ID]*subscription{}}, grants: map[uint32]*grant{},
	}
	for target := range c.targets {
		c.targets[target].window = newWindow(now)
	}
	return c
}

// PollOrigin is the sender of a poll.
type PollOrigin struct {
	Route   route.Route
	Session channel.Session
	// KeyCoin is the coin whose AN sealed the poll, if IsKeyed.
	KeyCoin coin.ID
	IsKeyed bool
	// Size is that of the poll's frame, in bytes.
	Size int
}

// HandlePoll renews the subscription of origin if it has proved a coin, and returns the answer to poll.
func (c *Controller) HandlePoll(poll *wire.Poll, origin *PollOrigin, view *membership.View, now time.Duration) *wire.Notice {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyView(view, now)
	notice := &wire.Notice{Serving: c.view.Serving, Sequence: poll.Sequence}
	pending := poll.Pending & c.size.All()
	if poll.IsStalled {
		pending |= c.getQuorumTarget()
	}
	for server := range c.size.All().Members() {
		if from, to := poll.Handled[server], c.view.Incarnations[server]; from < to {
			horizon := replica.FindHorizon(c.view.Set, server, from, to)
			notice.Recoveries = append(notice.Recoveries, wire.Recovery{Server: server, From: from, To: to, Horizon: horizon})
			if poll.Stamps.IsAtRisk(server, horizon) {
				pending = pending.With(server)
			}
		}
	}
	if !origin.IsKeyed || origin.Route.IsRelayed() {
		return notice
	}
	s := c.subscriptions.findOrAdd(origin.KeyCoin, poll.Subscriber)
	if notice.IsSubscribed = s != nil; s == nil {
		return notice
	}
	// A retransmission or a replay changes nothing, and only repeats the grants.
	isRenewal := s.isRestored || s.subscriber != poll.Subscriber || s.sequence < poll.Sequence
	if isRenewal {
		c.renewSubscription(s, poll, origin, pending, now)
		c.noteRenewal(s)
	}
	if !poll.IsKeepalive && s.endpoint == origin.Route.Endpoint && s.sequence == poll.Sequence {
		c.addGrants(notice, s, now)
		if isRenewal {
			s.remainingBytes -= int32(maxNoticeSize + maxNoticeItemSize*(len(notice.Recoveries)+len(notice.Grants)))
		}
	}
	c.enqueuePending(s, s.getPriority(), now)
	return notice
}

func (c *Controller) renewSubscription(s *subscription, poll *wire.Poll, origin *PollOrigin, pending quorum.Set, now time.Duration) {
	endpoint := origin.Route.Endpoint
	hasMoved := s.endpoint != endpoint
	s.isAddressProven, s.isStalled = s.isAddressProven && !hasMoved || endpoint.Stream != 0, poll.IsStalled
	s.endpoint, s.client, s.session = endpoint, origin.Route.Client, origin.Session
	s.remainingBytes = int32(wire.MaxAmplification * min(origin.Size, wire.MaxDatagramSize))
	// A poll may be overtaken by a ballot, and must not undo what that has covered.
	stamps := poll.Stamps
	if s.subscriber == poll.Subscriber {
		stamps.Vote = max(stamps.Vote, s.stamps.Vote)
	}
	s.subscriber, s.sequence, s.polledAt = poll.Subscriber, poll.Sequence, now
	s.isBackup, s.partner, s.isLarge, s.stamps, s.pending = poll.IsBackup, poll.Partner, poll.IsLarge, stamps, pending|s.pending&poll.Busy
	for g := s.grants; g != nil; g = g.next {
		// The wallet has given up an accepted grant if it asks for another, and needs no other one if it does not ask.
		// An answer to a grant that went to the old address must not prove the new one.
		if g.isAccepted == pending.Has(g.target) && !poll.Busy.Has(g.target) || hasMoved && !g.isAccepted {
			s.hasFailed = s.hasFailed || g.isAccepted
			c.removeGrant(g)
		}
	}
}

// addGrants adds to notice the grants that s has not accepted, and new ones for which nobody else waits.
func (c *Controller) addGrants(notice *wire.Notice, s *subscription, now time.Duration) {
	if !c.isActive(s) {
		return
	}
	for target := range (s.pending & c.getGrantableTargets()).Members() {
		t, g, level := &c.targets[target], s.findGrant(target), s.getPriority()
		waitingCount := 0
		for higher := range level + 1 {
			waitingCount += t.queues[higher].Len()
		}
		switch {
		case g != nil && g.charge > 0:
		case waitingCount == 0 && t.window.hasCredit(windowShares[level]):
			g = c.issueGrant(s, target, now)
		default:
			cycleCount := float64(waitingCount+t.window.inFlight) / t.window.size
			notice.QueueDelay = max(notice.QueueDelay, time.Duration(cycleCount*float64(t.window.getCycle(c.estimateCycle()))))
			continue
		}
		if !g.isAccepted {
			notice.Grants = append(notice.Grants, c.describeGrant(g))
		}
	}
}

func (s *subscription) getPriority() priority {
	switch {
	case s.hasFailed:
		return priorityFailed
	case s.isRestored:
		return priorityUnanswered
	default:
		return priorityNormal
	}
}

// CoverBallot makes the subscriptions under keyCoin cover a coin that is being
// received, and returns the stamp up to which they do. It returns 0 if there is
// none, or if handledSum shows that the wallet has not heard of every recovery.
func (c *Controller) CoverBallot(keyCoin coin.ID, handledSum uint32, now time.Duration) replica.Stamp {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := c.subscriptions.byKeyCoin[keyCoin]
	if s == nil || s.isRestored || handledSum < c.view.SumIncarnations() {
		return 0
	}
	covered := c.clock.GetStamp(now) + stampSlack
	if s.stamps.Vote = max(s.stamps.Vote, covered); s.twin != nil {
		s.twin.stamps.Vote = max(s.twin.stamps.Vote, covered)
	}
	return covered
}

// isActive reports whether s may get grants: it is a primary subscription of this process, or its partner is lost.
func (c *Controller) isActive(s *subscription) bool {
	return !s.isBackup && !s.isRestored || !c.view.Serving.Has(s.partner) || c.hasPartnerRestarted(s)
}

// getGrantableTargets returns the serving servers, or none while they are no quorum.
func (c *Controller) getGrantableTargets() quorum.Set {
	if c.view.Serving.Len() < c.size.Quorum() || !c.view.Serving.Has(c.self) {
		return 0
	}
	return c.view.Serving
}

// getQuorumTarget returns, while there is no quorum, the target of the one grant that tells a stalled payment of its return.
func (c *Controller) getQuorumTarget() quorum.Set {
	if c.view.Serving.Len() < c.size.Quorum() {
		return quorum.Set(0).With(c.self)
	}
	return 0
}

// applyView queues the subscribers that a recovery may have affected, and those whose primary is lost.
func (c *Controller) applyView(view *membership.View, now time.Duration) {
	previous := c.view
	if view.Version <= previous.Version {
		return
	}
	c.view = view
	var recovered quorum.Set
	lost := previous.Serving &^ view.Serving
	for server := range c.size.All().Members() {
		if previous.Processes[server] != 0 && previous.Processes[server] != view.Processes[server] {
			c.restartedAt[server], lost = now, lost.With(server)
		}
		if from, to := previous.Incarnations[server], view.Incarnations[server]; from < to {
			recovered, c.targets[server].window.unusedCredits = recovered.With(server), 0
			c.targets[server].recovery = wire.Recovery{Server: server, From: from, To: to, Horizon: replica.FindHorizon(view.Set, server, from, to)}
		}
	}
	if recovered == 0 && lost == 0 {
		return
	}
	for _, s := range c.subscriptions.all {
		if s.isStalled {
			s.pending |= c.getQuorumTarget()
		}
		for g := s.grants; g != nil; g = g.next {
			// The fixes of g may be lost with its target. The next grant ends the wallet's wait for them.
			if g.isAccepted && lost.Has(g.target) {
				s.pending = s.pending.With(g.target)
				c.removeGrant(g)
			}
		}
		for server := range recovered.Members() {
			if !s.isRestored && s.stamps.IsAtRisk(server, c.targets[server].recovery.Horizon) {
				s.pending = s.pending.With(server)
				if g := s.findGrant(server); g != nil {
					c.removeGrant(g)
				}
			}
		}
		if level := s.getPriority(); s.isLarge && level == priorityNormal {
			c.enqueuePending(s, priorityLarge, now)
		} else {
			c.enqueuePending(s, level, now)
		}
	}
}

// enqueuePending adds s to the queue of each pending target for which it neither waits nor holds credits.
func (c *Controller) enqueuePending(s *subscription, level priority, now time.Duration) {
	if s.pending&^s.queued == 0 || !c.isActive(s) {
		return
	}
	for target := range (s.pending &^ s.queued).Members() {
		if g := s.findGrant(target); g == nil || g.charge == 0 {
			c.enqueue(s, target, level, now)
		}
	}
}

func (c *Controller) enqueue(s *subscription, target coin.ServerIndex, level priority, now time.Duration) {
	if !s.queued.Has(target) {
		s.queued = s.queued.With(target)
		c.targets[target].queues[level].Push(s)
	}
	c.targets[target].lastActiveAt = now
}

// Tick reclaims lapsed grants, adjusts the windows to delays, and appends the grants that they allow to pushes.
func (c *Controller) Tick(pushes []Push, view *membership.View, delays [coin.MaxServers]relay.LinkDelay, now time.Duration) []Push {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.applyView(view, now)
	backlog, isRepairLoadMinimal := 0, true
	for target := range c.getGrantableTargets().Members() {
		waitingCount := c.targets[target].countWaiting()
		backlog += waitingCount
		isRepairLoadMinimal = isRepairLoadMinimal && (waitingCount == 0 || c.targets[target].window.size < 2*minWindow)
	}
	c.backlog.Store(uint32(backlog))
	c.links.update(delays, c.view.Serving, c.self, backlog, isRepairLoadMinimal, now)
	c.subscriptions.expire(now, func(s *subscription) {
		for s.pending = 0; s.grants != nil; {
			c.removeGrant(s.grants)
		}
	})
	for target := range c.size.All().Members() {
		t := &c.targets[target]
		if now-t.lastActiveAt > idleTimeout && len(t.charged) == 0 {
			*t = targetState{window: newWindow(now), queues: t.queues, recovery: t.recovery, lastActiveAt: now}
		}
		if t.countWaiting() == 0 {
			t.window.unusedCredits = 0
		}
		t.walletQueueing.expire(t.window.getCycle(c.estimateCycle()), now)
		t.window.update(c.links.computeLoad(target, &t.walletQueueing), c.estimateCycle(), now)
		pushes = c.reclaimLapsedGrants(pushes, t, now)
		if c.getGrantableTargets().Has(target) {
			pushes = c.grantWaitingWallets(pushes, target, now)
		} else {
			t.dropObsoleteEntries(target)
		}
	}
	return pushes
}

// estimateCycle returns the time from a grant to its last fix before any was measured, for wallets as distant as the peers.
func (c *Controller) estimateCycle() time.Duration {
	return 3*c.links.typical.RoundTrip + c.links.estimateFixDelay()
}

// GetBacklog implements relay.GrantObserver.
func (c *Controller) GetBacklog() uint32 { return c.backlog.Load() }

// GetCounts returns the current Counts.
func (c *Controller) GetCounts() Counts {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counts := c.counts
	counts.Subscribers = len(c.subscriptions.all)
	for target := range c.targets {
		t := &c.targets[target]
		counts.WaitingWallets, counts.CreditsInUse = counts.WaitingWallets+t.countWaiting(), counts.CreditsInUse+t.window.inFlight
		counts.Window = max(counts.Window, int(t.window.size))
	}
	return counts
}
