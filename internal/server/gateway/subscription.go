package gateway

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	maxSubscriptions = 1 << 19
	// maxSubscriptionAge outlasts the time in which a wallet notices that it has lost both of its servers.
	maxSubscriptionAge = 4 * time.Minute
	// expiryBatchSize is how many subscriptions one Tick examines for expiry.
	expiryBatchSize = 256
)

// subscription is a poll that may get further replies until it expires.
type subscription struct {
	sender sender
	// twin is the subscription of another copy or run of the wallet with the same sender, or nil.
	twin                 *subscription
	subscriber, sequence uint32
	// notifiedAt is the time of the latest notice of a repair, or 0.
	polledAt, notifiedAt time.Duration
	// confirmedAt is the time of the poll of session.
	confirmedAt time.Duration
	// roundTrip ran from the answer with the cookie to its echo. It is 0 if that is unknown.
	roundTrip time.Duration
	// viewVersion is that of the latest View whose recoveries pending reflects.
	viewVersion uint64

	path    route.PushPath
	session channel.Session

	isBackup      bool
	partner       coin.ServerIndex
	isLarge       bool
	hasOpenRepair bool
	// isRestored means that an earlier process received the poll, and isUnjournaled that the journal lacks it.
	isRestored, isUnjournaled bool
	// needsPoll means that session is that of a keepalive, so that the wallet must send another poll.
	needsPoll bool
	// isReleased means that the wallet was referred to a separate relay after its latest poll here.
	isReleased bool
	// partnerRelay is the wire.Poll.PartnerRelay.
	partnerRelay uint32
	// sessionExpiry is the route.Origin.SessionExpiry of the latest poll.
	sessionExpiry uint32
	// partnerProcess is the process of partner that has the wallet's other subscription, or 0 if that is unknown.
	partnerProcess uint64
	stamps         wire.Stamps
	// recent holds the latest coins of the wallet, newest first. Unused elements have generation 0.
	recent [wire.MaxRecentCoins]wire.RecentCoin
	// pending holds the targets for which the wallet may await a notice, and pushable those of them whose notice
	// may have tickets. unconfirmed holds the servers that may lack the ANs of recent.
	pending, pushable, unconfirmed quorum.Set
	// pushed holds the targets whose tickets this relay has pushed. The wallet relies on it for those repairs.
	pushed quorum.Set
	// claimed holds the pending targets that the backup, here or at partner, has taken over from a lagging primary.
	claimed quorum.Set
	// queued holds the targets whose queues have an entry for the subscription, of queueGeneration.
	queued          quorum.Set
	queueGeneration uint32
	// repairs is the list of its standing repairs.
	repairs *repair
}

// leaveQueues makes the queue entries of s obsolete.
func (s *subscription) leaveQueues() {
	s.queued = 0
	s.queueGeneration++
}

// findNotice returns the standing repair on target that the wallet has not answered, or nil.
func (s *subscription) findNotice(target coin.ServerIndex) *repair {
	r := s.repairs
	for r != nil && (r.target != target || r.state >= stateHeld) {
		r = r.next
	}
	return r
}

// findTargetsFrom returns the targets of the standing repairs that have reached first.
func (s *subscription) findTargetsFrom(first state) (targets quorum.Set) {
	for r := s.repairs; r != nil; r = r.next {
		if r.state >= first {
			targets = targets.With(r.target)
		}
	}
	return targets
}

// unlinkRepair leaves r.next, so that a caller may continue along the list.
func (s *subscription) unlinkRepair(r *repair) {
	link := &s.repairs
	for *link != r {
		link = &(*link).next
	}
	*link = r.next
}

// addRecentCoin puts added first in recent, in place of the coin's earlier entry or else of the oldest.
func (s *subscription) addRecentCoin(added wire.RecentCoin) {
	index := slices.IndexFunc(s.recent[:], func(listed wire.RecentCoin) bool { return listed.Coin == added.Coin })
	if index < 0 {
		index = len(s.recent) - 1
	}
	copy(s.recent[1:], s.recent[:index])
	s.recent[0] = added
}

// selectCoins returns, ascending, the recent coins with a stamp of at least horizon.
func (s *subscription) selectCoins(horizon replica.Stamp) (coins []coin.Version) {
	for _, listed := range s.recent {
		if listed.Generation != 0 && listed.Stamp >= horizon {
			coins = append(coins, listed.Version)
		}
	}
	slices.SortFunc(coins, func(a, b coin.Version) int { return cmp.Compare(a.Coin, b.Coin) })
	return coins
}

// subscriptionTable holds at most two subscriptions for each sender, so a wallet's share of any queue
// is bounded by its coins and connections.
type subscriptionTable struct {
	bySender map[sender]*subscription
	// all has a deterministic order, unlike the map.
	all         []*subscription
	expiryIndex int
}

// findOrAdd returns the subscription of subscriber under from, or nil if the
// table is full. A third subscriber takes over the one with the older session,
// which may be of the key coin's earlier owner, or else the one that was polled first.
func (t *subscriptionTable) findOrAdd(from sender, subscriber uint32) *subscription {
	first := t.bySender[from]
	switch {
	case first != nil && first.subscriber == subscriber:
		return first
	case first != nil && first.twin != nil && first.twin.subscriber == subscriber:
		return first.twin
	case first != nil && first.twin != nil:
		return slices.MinFunc([]*subscription{first.twin, first}, func(a, b *subscription) int {
			//safeguard:replace earlier-owner-evicts-no-subscription b.sessionExpiry => a.sessionExpiry
			return cmp.Or(cmp.Compare(a.sessionExpiry, b.sessionExpiry), cmp.Compare(a.polledAt, b.polledAt))
		})
	case len(t.all) >= maxSubscriptions, !from.isKeyed() && len(t.all) >= maxSubscriptions/2:
		return nil
	}
	added := &subscription{sender: from, subscriber: subscriber, twin: first}
	if first != nil {
		first.twin = added
	}
	t.bySender[from], t.all = added, append(t.all, added)
	return added
}

// expire removes some of the subscriptions that have expired, and passes each to onRemove.
// Their time starts again at disruptedAt, up to maxSubscriptionAge.
func (t *subscriptionTable) expire(disruptedAt, now time.Duration, onRemove func(*subscription)) {
	for range min(expiryBatchSize, len(t.all)) {
		t.expiryIndex = (t.expiryIndex + 1) % len(t.all)
		s := t.all[t.expiryIndex]
		if now-max(s.polledAt, disruptedAt) <= wire.SubscriptionTTL && now-s.polledAt <= maxSubscriptionAge {
			continue
		}
		if s.twin != nil {
			t.bySender[s.sender], s.twin.twin = s.twin, nil
		} else {
			delete(t.bySender, s.sender)
		}
		last := len(t.all) - 1
		t.all[t.expiryIndex], t.all[last] = t.all[last], nil
		t.all = t.all[:last]
		onRemove(s)
	}
}
