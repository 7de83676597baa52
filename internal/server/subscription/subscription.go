package subscription

import (
	"time"

	"example.com/lodestone/internal/channel"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

const (
	maxSubscriptions = 1 << 19
	// expiryBatchSize is how many subscriptions one Tick examines for expiry.
	expiryBatchSize = 256
)

// subscription is a poll that may get further replies until it expires.
type subscription struct {
	keyCoin coin.ID
	// twin is the subscription of another copy or run of the wallet under keyCoin, or nil.
	twin                 *subscription
	subscriber, sequence uint32
	// grantedAt is the time of the latest transmission of a grant, or 0.
	polledAt, grantedAt time.Duration

	path    route.PushPath
	session channel.Session

	isBackup      bool
	partner       coin.ServerIndex
	isLarge       bool
	hasOpenRepair bool
	// isRestored means that an earlier process received the poll, and isUnjournaled that the journal lacks it.
	isRestored, isUnjournaled bool
	// partnerProcess is the process of partner that has the wallet's other subscription, or 0 if that is unknown.
	partnerProcess uint64
	stamps         wire.Stamps
	// pending holds the targets for which the wallet may need a grant.
	pending quorum.Set
	// grants is a list with at most one grant per target.
	grants *grant
}

func (s *subscription) findGrant(target coin.ServerIndex) *grant {
	g := s.grants
	for g != nil && g.target != target {
		g = g.next
	}
	return g
}

// subscriptionTable holds at most two subscriptions per key coin, so a wallet's share of any queue is bounded by its coins.
type subscriptionTable struct {
	byKeyCoin map[coin.ID]*subscription
	// all has a deterministic order, unlike the map.
	all         []*subscription
	expiryIndex int
}

// findOrAdd returns the subscription of subscriber under keyCoin, or nil if the
// table is full. A third subscriber takes over the one that was polled first.
func (t *subscriptionTable) findOrAdd(keyCoin coin.ID, subscriber uint32) *subscription {
	first := t.byKeyCoin[keyCoin]
	switch {
	case first != nil && first.subscriber == subscriber:
		return first
	case first != nil && first.twin != nil:
		if first.twin.subscriber != subscriber && first.polledAt < first.twin.polledAt {
			return first
		}
		return first.twin
	case len(t.all) >= maxSubscriptions:
		return nil
	}
	added := &subscription{keyCoin: keyCoin, subscriber: subscriber, twin: first}
	if first != nil {
		first.twin = added
	}
	t.byKeyCoin[keyCoin], t.all = added, append(t.all, added)
	return added
}

// expire removes some of the subscriptions that have expired, and passes each to onRemove.
func (t *subscriptionTable) expire(now time.Duration, onRemove func(*subscription)) {
	for range min(expiryBatchSize, len(t.all)) {
		t.expiryIndex = (t.expiryIndex + 1) % len(t.all)
		s := t.all[t.expiryIndex]
		if now-s.polledAt <= wire.SubscriptionTTL {
			continue
		}
		if s.twin != nil {
			t.byKeyCoin[s.keyCoin], s.twin.twin = s.twin, nil
		} else {
			delete(t.byKeyCoin, s.keyCoin)
		}
		last := len(t.all) - 1
		t.all[t.expiryIndex], t.all[last] = t.all[last], nil
		t.all = t.all[:last]
		onRemove(s)
	}
}
