package subscription

import (
	"math/rand/v2"
	"sync"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/repairrelay"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	// stampSlack is how far ahead a ballot raises a subscription's stamp, to cover the other servers' votes.
	stampSlack = replica.Stamp(2 * time.Second / replica.StampUnit)
	// pollSkew is the most that a wallet's poll of its primary precedes that of its backup.
	pollSkew = 2 * time.Second
	// maxNoticeSize bounds a pushed packet, and maxNoticeItemSize each further recovery or grant of an answer, in bytes.
	maxNoticeSize, maxNoticeItemSize = 111, 16
)

// Counts describes a Service.
type Counts struct {
	Subscribers, WaitingWallets int
	// Totals since the process started. A grant is completed once its wallet has answered it.
	GrantsIssued, GrantsCompleted, GrantsLapsed, NoticesPushed uint64
}

// Service holds one server's subscriptions and their grants. It is safe for concurrent use.
type Service struct {
	self  coin.ServerIndex
	size  quorum.Size
	clock *membership.Clock
	pacer *flowcontrol.Pacer

	mutex  sync.Mutex
	random *rand.Rand
	view   *membership.View
	reach  repairrelay.Reach
	// walletQueueing is how late the slowest wallets answer.
	walletQueueing time.Duration
	// restartedAt holds when each server was last seen to have a new process.
	restartedAt   [coin.MaxServers]time.Duration
	subscriptions subscriptionTable
	// unsent holds the grants of each target until their first transmission, and sent and unanswered hold them afterwards.
	unsent     [coin.MaxServers]grantQueue
	sent       map[uint32]*grant
	unanswered flow.RetryQueue[*grant]
	// assisted holds the lagging peers whose subscribers this server has taken over. It could have helped a further one since assistedAt.
	assisted   quorum.Set
	assistedAt time.Duration
	// turn selects the target of the next grant. The last left its queue at pushedAt.
	pushedAt time.Duration
	turn     int
	counts   Counts
	// unjournaled holds the subscriptions for the next TakeRecords.
	unjournaled []*subscription
}

// New returns the Service of server self. seed makes its grant IDs unpredictable.
func New(self coin.ServerIndex, size quorum.Size, clock *membership.Clock, pacer *flowcontrol.Pacer, seed [32]byte) *Service {
	return &Service{
		self: self, size: size, clock: clock, pacer: pacer, random: rand.New(rand.NewChaCha8(seed)), view: &membership.View{},
		subscriptions: subscriptionTable{byKeyCoin: map[coin.ID]*subscription{}}, sent: map[uint32]*grant{},
	}
}

// HandlePoll renews the subscription of origin if it has proved a coin, and returns the answer to poll.
func (v *Service) HandlePoll(poll *wire.Poll, origin *route.Origin, view *membership.View, now time.Duration) *wire.Notice {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.applyView(view, now)
	notice := &wire.Notice{Serving: v.view.Serving, Sequence: poll.Sequence}
	pending := poll.Pending & v.size.All()
	for server := range v.size.All().Members() {
		if from, to := poll.Handled[server], v.view.Incarnations[server]; from < to {
			horizon := replica.FindHorizon(v.view.Set, server, from, to)
			notice.Recoveries = append(notice.Recoveries, wire.Recovery{Server: server, From: from, To: to, Horizon: horizon})
			if poll.Stamps.IsAtRisk(server, horizon) {
				pending = pending.With(server)
			}
		}
	}
	if !origin.IsKeyed || origin.Route.IsRelayed() {
		return notice
	}
	s := v.subscriptions.findOrAdd(origin.KeyCoin, poll.Subscriber)
	if notice.IsSubscribed = s != nil; s == nil {
		return notice
	}
	// A retransmission or a replay changes nothing, and only repeats the grants.
	isRenewal := s.isRestored || s.subscriber != poll.Subscriber || s.sequence < poll.Sequence
	if isRenewal {
		v.renewSubscription(s, poll, origin, pending, now)
		v.noteRenewal(s)
	}
	v.queueGrants(s, priorityNormal)
	if !poll.IsKeepalive && s.path.Endpoint == origin.Route.Endpoint && s.sequence == poll.Sequence {
		if v.addGrants(notice, s, now); isRenewal {
			// The answer has used this part of the poll's size.
			answerSize := maxNoticeSize + maxNoticeItemSize*(len(notice.Recoveries)+len(notice.Grants))
			s.path.Renew(s.path.Endpoint, s.path.Client, origin.Size-1-answerSize/wire.MaxAmplification)
		}
	}
	return notice
}

func (v *Service) renewSubscription(s *subscription, poll *wire.Poll, origin *route.Origin, pending quorum.Set, now time.Duration) {
	hasMoved, hasFixed := s.path.Endpoint != origin.Route.Endpoint, s.hasOpenRepair && !origin.HasOpenRepair
	s.hasOpenRepair = origin.HasOpenRepair
	s.path.Renew(origin.Route.Endpoint, origin.Route.Client, origin.Size)
	// A poll may be overtaken by a ballot, and must not undo what that has covered.
	stamps := poll.Stamps
	if s.subscriber == poll.Subscriber {
		stamps.Vote = max(stamps.Vote, s.stamps.Vote)
	}
	s.subscriber, s.sequence, s.polledAt, s.session = poll.Subscriber, poll.Sequence, now, origin.Session
	s.isBackup, s.partner, s.isLarge, s.stamps, s.pending = poll.IsBackup, poll.Partner, poll.IsLarge, stamps, pending
	if busy := poll.Busy & v.size.All(); busy != 0 {
		// If the primary is lost, the backup's grant moves the running repairs to another relay.
		if v.coverRepairs(s, busy, now); s.isBackup {
			s.pending |= busy
		}
	}
	for g := s.grants; g != nil; g = g.next {
		// A wallet that has just woken must not wait for a grant's backoff.
		// An answer to a grant that went to the old address must not prove the new one.
		if !s.pending.Has(g.target) && !poll.Busy.Has(g.target) || g.isBackingOff() || hasMoved && g.sendCount > 0 || hasFixed && g.sendCount == 0 {
			v.removeGrant(g)
		}
	}
}

// coverRepairs makes s cover the ANs that its wallet is about to give targets.
func (v *Service) coverRepairs(s *subscription, targets quorum.Set, now time.Duration) {
	s.stamps = s.stamps.Merge(wire.Stamps{Repair: v.clock.GetStamp(now + wire.SubscriptionTTL), Repaired: targets})
}

// CoverBallot makes the subscriptions under keyCoin cover a coin that is being
// received, and returns the stamp up to which they do. It returns 0 if there is
// none, or if handledSum shows that the wallet has not heard of every recovery.
func (v *Service) CoverBallot(keyCoin coin.ID, handledSum uint32, now time.Duration) replica.Stamp {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	s := v.subscriptions.byKeyCoin[keyCoin]
	if s == nil || s.isRestored || handledSum < v.view.SumIncarnations() {
		return 0
	}
	covered := v.clock.GetStamp(now) + stampSlack
	//safeguard:replace ballot-extends-subscription s.stamps.Vote = max(s.stamps.Vote, covered); s.twin != nil => s.twin != nil
	if s.stamps.Vote = max(s.stamps.Vote, covered); s.twin != nil {
		s.twin.stamps.Vote = max(s.twin.stamps.Vote, covered)
	}
	return covered
}

// isActive reports whether s may get grants: it is a primary subscription of this process, or its partner is lost or lagging.
func (v *Service) isActive(s *subscription) bool {
	//safeguard:replace backup-subscription-takes-over || !v.view.Serving.Has(s.partner) || v.hasPartnerRestarted(s) =>
	return !s.isBackup && !s.isRestored || !v.view.Serving.Has(s.partner) || v.hasPartnerRestarted(s) || v.assisted.Has(s.partner) && !s.isRestored
}

// applyView queues the subscribers that a recovery may have affected, and those whose primary is lost.
// When peers return, it queues the lapsed and the repeated grants again, since this server may have been cut off from its wallets too.
func (v *Service) applyView(view *membership.View, now time.Duration) {
	previous := v.view
	if view.Version <= previous.Version {
		return
	}
	v.view = view
	var recovered quorum.Set
	lost := previous.Serving &^ view.Serving
	for server := range v.size.All().Members() {
		if previous.Processes[server] != 0 && previous.Processes[server] != view.Processes[server] {
			v.restartedAt[server], lost = now, lost.With(server)
		}
		if from, to := previous.Incarnations[server], view.Incarnations[server]; from < to {
			recovered = recovered.With(server)
			v.unsent[server].recovery = wire.Recovery{Server: server, From: from, To: to, Horizon: replica.FindHorizon(view.Set, server, from, to)}
		}
	}
	if recovered == 0 && lost == 0 && view.Serving == previous.Serving {
		return
	}
	for _, s := range v.subscriptions.all {
		for server := range recovered.Members() {
			//safeguard:false recovery-pushed-to-wallets
			if !s.isRestored && s.stamps.IsAtRisk(server, v.unsent[server].recovery.Horizon) {
				s.pending = s.pending.With(server)
				if g := s.findGrant(server); g != nil {
					v.removeGrant(g)
				}
			}
		}
		for g := s.grants; g != nil && view.Serving&^previous.Serving != 0; g = g.next {
			if g.isBackingOff() {
				v.removeGrant(g)
			}
		}
		v.queueGrants(s, priorityLarge)
	}
}

// Tick expires subscriptions, and appends the grants that reach and the Pacer allow to pushes.
func (v *Service) Tick(pushes []route.Push, view *membership.View, reach *repairrelay.Reach, load flowcontrol.Load, now time.Duration) []route.Push {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.reach, v.walletQueueing = *reach, max(load.WalletDelay-load.GetCycle(), 0)
	v.applyView(view, now)
	v.subscriptions.expire(now, func(s *subscription) {
		for s.grants != nil {
			v.removeGrant(s.grants)
		}
	})
	v.assistLaggingPeers(now)
	return v.pushGrants(pushes, load.GetWalletTimeout(), now)
}

// GetCounts returns the current Counts.
func (v *Service) GetCounts() Counts {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	counts := v.counts
	counts.Subscribers = len(v.subscriptions.all)
	for target := range v.unsent {
		counts.WaitingWallets += v.unsent[target].countWaiting(priorityCount - 1)
	}
	return counts
}
