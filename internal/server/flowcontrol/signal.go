// Package flowcontrol decides how fast repairs run. A [Signal] measures the queueing that payments see. By that
// alone, a relay's [Pacer] spaces the repairs that it starts, and a target's [Allowance] bounds the fixes that it pulls.
package flowcontrol

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/relay"
)

// The limit of queueing is what payments may lose: baseQueueing, plus quietFactor times the
// queueing without repairs, plus the round trip over roundTripShare.
const (
	baseQueueing   = 4 * time.Millisecond
	quietFactor    = 5
	roundTripShare = 4
	// maxAddedQueueing bounds what repairs add to a high quiet queueing. With more, the wallets' timeouts would expire.
	maxAddedQueueing = 50 * time.Millisecond
	// maxOwnQueueing is the limit of a target, and is added for any single server, which a payment can do without.
	maxOwnQueueing = 35 * time.Millisecond
	// quietTimeConstant is the time over which the queueing without repairs is averaged.
	quietTimeConstant = 4 * time.Second
	// socketQueueRatio shrinks the pacer's rate as fast as any ratio does.
	socketQueueRatio = 2
	// batchingDelay covers the ticks and syncs between an action and its effect.
	batchingDelay = 80 * time.Millisecond
)

// Links holds the latest measurement of each peer's link.
type Links = [coin.MaxServers]relay.LinkDelay

// Load is one reading of a Signal.
type Load struct {
	// Ratio is the queueing that payments see over its limit, and OwnRatio the standing queue of this server's links.
	Ratio, OwnRatio float64
	// RoundTrip and Queueing are the medians of this server's links, in the payment class.
	RoundTrip, Queueing time.Duration
	// WalletDelay is the time within which nearly all wallets answer, or 0 if that is unknown.
	WalletDelay time.Duration
	// InstallerQueueing is how long fixes wait inside this server, which no link shows. A Signal leaves it 0.
	InstallerQueueing time.Duration
}

// GetCycle returns the time from the start of a repair, or the forwarding of a fix, until its effects are measured.
func (l Load) GetCycle() time.Duration { return 2*l.RoundTrip + batchingDelay }

// GetWalletTimeout returns the time after which a message to a wallet is repeated.
func (l Load) GetWalletTimeout() time.Duration {
	return cmp.Or(l.WalletDelay, l.GetCycle()) + batchingDelay
}

// Signal turns link delays into a Load. The zero Signal is ready. It is not safe for concurrent use.
type Signal struct {
	// IsBacklogged is what this server tells its peers.
	IsBacklogged bool
	// IsCatchingUp means that a catch-up fills the bulk class of this server's links, whatever the rate of repairs.
	IsCatchingUp bool
	// HasSocketQueue means that requests for repairs wait in the wallets' socket, or overflow it.
	HasSocketQueue bool

	quietQueueing, measuredAt time.Duration
	own                       standingQueue
}

// Measure returns the current Load. Every server reports the median queueing of its links, and a payment waits for the fastest
// three quarters of the servers. All relays thus follow the same delay and keep the same rate, and a few slow or lying servers do not matter.
func (s *Signal) Measure(links *Links, peers quorum.Set, wallets WalletDelay, now time.Duration) Load {
	wallets = wallets.age(now)
	var roundTrips, linkQueueings, paymentQueueings, serverQueueings [coin.MaxServers]time.Duration
	peerCount := 0
	for peer := range peers.Members() {
		link := &links[peer]
		roundTrips[peerCount], linkQueueings[peerCount], serverQueueings[peerCount] = link.RoundTrip, link.Queueing, link.PeerQueueing
		paymentQueueings[peerCount] = link.PaymentQueueing
		peerCount++
	}
	load := Load{WalletDelay: wallets.slow, RoundTrip: findQuartile(2, roundTrips[:peerCount]), Queueing: findQuartile(2, linkQueueings[:peerCount])}
	limit := baseQueueing + min(quietFactor*s.quietQueueing, s.quietQueueing+maxAddedQueueing) +
		load.RoundTrip/roundTripShare
	paymentQueueing := findQuartile(2, paymentQueueings[:peerCount])
	if s.IsCatchingUp {
		load.Queueing = paymentQueueing
	}
	standing := s.own.addSample(load.Queueing, now)
	load.OwnRatio = float64(standing) / float64(maxOwnQueueing+load.RoundTrip/roundTripShare)
	// Payments wait neither behind the bulk class nor behind the fixes of other wallets,
	// so those queues have only the limit of a single server.
	ownQueueing := max(standing, wallets.queueing)
	load.Queueing = paymentQueueing
	// This server counts too. Otherwise each of seven loaded servers would see only six, and they alone would not slow down.
	fleetQueueing := findQuartile(3, append(serverQueueings[:peerCount], load.Queueing))
	load.Ratio = max(float64(fleetQueueing)/float64(limit), float64(ownQueueing)/float64(limit+maxOwnQueueing))
	if s.HasSocketQueue {
		load.Ratio = max(load.Ratio, socketQueueRatio)
	}

	// Every server must reach the same count. Otherwise a few would take their own load for quiet queueing, and starve the others.
	backloggedCount := 0
	if s.IsBacklogged {
		backloggedCount++
	}
	for peer := range peers.Members() {
		if links[peer].Repair.IsBacklogged {
			backloggedCount++
		}
	}
	if backloggedCount <= peerCount/4 {
		weight := float64(min(now-s.measuredAt, quietTimeConstant)) / float64(quietTimeConstant)
		s.quietQueueing += time.Duration(weight * float64(min(fleetQueueing, limit)-s.quietQueueing))
	}
	s.measuredAt = now
	return load
}

// findQuartile sorts delays, and returns the delay that quartile quarters of them stay within, or 0 if there are none.
func findQuartile(quartile int, delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)*quartile/4]
}
