package server

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// Excesses of a link's round trip over its minimum. Above queuedDelay fewer
	// wallets are notified, above droppingDelay a relay drops frames, and above
	// congestedDelay wallets are told to stay away.
	droppingDelay  = 500 * time.Millisecond
	queuedDelay    = 80 * time.Millisecond
	congestedDelay = 800 * time.Millisecond
	// minRoundTripWindow is how long a minimum round trip is remembered.
	minRoundTripWindow = time.Minute
)

// linkDelays measures the queueing on each peer link with pings.
type linkDelays struct {
	// echoOffsets holds each peer's latest Ping.SentAt minus the own clock at its arrival.
	echoOffsets [coin.MaxServers]time.Duration
	hasPinged   quorum.Set
	// minRoundTrips holds the minimum of this window and of the previous one, or 0.
	minRoundTrips [2][coin.MaxServers]time.Duration
	windowEndsAt  time.Duration
	congested     quorum.Set
}

func (d *linkDelays) buildPing(peer coin.ServerIndex, now time.Duration) *wire.Ping {
	ping := &wire.Ping{SentAt: uint64(now.Microseconds())}
	if d.hasPinged.Has(peer) {
		ping.Echo = uint64((now + d.echoOffsets[peer]).Microseconds())
	}
	return ping
}

// addRoundTrip returns the excess of roundTrip over the minimum of peer's link.
func (d *linkDelays) addRoundTrip(peer coin.ServerIndex, roundTrip, now time.Duration) time.Duration {
	if now >= d.windowEndsAt {
		d.minRoundTrips[1], d.minRoundTrips[0] = d.minRoundTrips[0], [coin.MaxServers]time.Duration{}
		d.windowEndsAt = now + minRoundTripWindow
	}
	current, previous := &d.minRoundTrips[0][peer], d.minRoundTrips[1][peer]
	if *current == 0 || roundTrip < *current {
		*current = roundTrip
	}
	excess := roundTrip - *current
	if previous != 0 {
		excess = max(excess, roundTrip-previous)
	}
	if d.congested = d.congested.Without(peer); excess > congestedDelay {
		d.congested = d.congested.With(peer)
	}
	return excess
}

func (n *Node) handlePing(t *turn, from coin.ServerIndex, ping *wire.Ping) {
	d := &n.linkDelays
	d.echoOffsets[from], d.hasPinged = time.Duration(ping.SentAt)*time.Microsecond-t.now, d.hasPinged.With(from)
	// An echo from before this process may be of another boot clock.
	sentAt := time.Duration(ping.Echo) * time.Microsecond
	if ping.Echo == 0 || sentAt < n.startedAt || sentAt > t.now {
		return
	}
	excess := d.addRoundTrip(from, max(t.now-sentAt, 1), t.now)
	n.roundTrips.addSample(from, t.now-sentAt)
	n.pacer.addSample(excess > queuedDelay)
	n.relayWindow.adjust(from, t.now-sentAt, excess, t.now)
}
