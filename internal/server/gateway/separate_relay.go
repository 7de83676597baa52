package gateway

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
)

// RelayIDs holds the wire.RelayStatus.ID of each server's separate relays that serve wallets. Unused elements are 0.
type RelayIDs = [coin.MaxServers][wire.MaxRelaysPerServer]uint32

// relaySweepPause is the least time between a sweep and the next one for a change of the relays.
// A relay that keeps changing thus delays neither a recovery's sweep nor the expiry of subscriptions.
const relaySweepPause = 500 * time.Millisecond

// relayTracker follows the separate relays of all servers.
type relayTracker struct {
	ids RelayIDs
	// hasChanged means that no sweep has started since ids changed. The next may start at sweepAt.
	hasChanged bool
	sweepAt    time.Duration
	// No relay counts as lost until isSettled, which follows settledAt: they must first link to a new process.
	isSettled bool
	settledAt time.Duration
}

// SetRelays makes the backup subscriptions take over from the separate relays that ids lacks. It precedes each Tick.
func (g *Gateway) SetRelays(ids *RelayIDs, now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	relays := &g.relays
	relays.settledAt = cmp.Or(relays.settledAt, now+wire.RelayLinkTime)
	isSettled := now >= relays.settledAt
	relays.hasChanged = relays.hasChanged || *ids != relays.ids || isSettled != relays.isSettled
	relays.ids, relays.isSettled = *ids, isSettled
	if relays.hasChanged && len(g.unswept) == 0 && now >= relays.sweepAt {
		relays.hasChanged, g.unswept = false, g.subscriptions.all
	}
	if len(g.unswept) > 0 {
		relays.sweepAt = now + relaySweepPause
	}
}

// hasLostPartnerRelay reports whether the wallet of s has its primary subscription at a relay that no longer serves.
func (g *Gateway) hasLostPartnerRelay(s *subscription) bool {
	//safeguard:replace backup-replaces-lost-separate-relay s.partnerRelay != 0 => false
	return s.partnerRelay != 0 && g.relays.isSettled && !slices.Contains(g.relays.ids[s.partner][:], s.partnerRelay)
}

// ReleaseSubscription ends the notices for any subscription that poll would renew, so that a referral can answer poll.
// It returns false, and changes nothing, if poll is a retransmission or a replay of one that has subscribed.
func (g *Gateway) ReleaseSubscription(poll *wire.Poll, origin *route.Origin, now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	s := g.subscriptions.bySender[identifySender(origin)]
	if s != nil && s.subscriber != poll.Subscriber {
		s = s.twin
	}
	if s == nil || s.subscriber != poll.Subscriber {
		return true
	}
	if s.sequence >= poll.Sequence {
		return false
	}
	g.resetSubscription(s, now)
	s.isReleased = true
	return true
}
