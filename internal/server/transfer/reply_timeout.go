package transfer

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

const (
	// A reply is overdue after minReplyTimeout, which allows for two syncs, plus replyRoundTrips round trips.
	minReplyTimeout = 100 * time.Millisecond
	replyRoundTrips = 2
	// A peer is silent once its reply is overdue by quorumDelayFactor times the delay of a quorum's replies.
	quorumDelayFactor = 4
	// maxQuorumQueueing bounds what a queue adds to a timer, since that toward a failed peer grows without limit.
	maxQuorumQueueing = 2 * time.Second
)

// replyTracker finds the peers that have stopped answering, well before their heartbeats are missed.
// It only decides whom to wait for: a late reply counts like any other.
type replyTracker struct {
	relay *relay.Relay
	// asked holds the peers that have sent no reply since a request at askedAt, and silent those of them that are overdue.
	asked, silent quorum.Set
	askedAt       [coin.MaxServers]time.Duration
	// delays holds how long each peer's latest request has waited, beyond the round trip.
	delays [coin.MaxServers]time.Duration
	// quorumRoundTrip is the round trip to the farthest peer that a quorum needs. quorumDelay includes the queueing.
	quorumRoundTrip, quorumDelay time.Duration
	// slowPeers have announced slow disks, and a quorum does not need them.
	slowPeers quorum.Set
	// walletHints goes into each reply to a ballot.
	walletHints wire.Delays
}

// measurePaths updates the delays of the links to peers. The quorum is that of a payment in a fleet of size.
func (t *replyTracker) measurePaths(peers quorum.Set, size quorum.Size) {
	roundTrips, delays := make([]time.Duration, 1, coin.MaxServers), make([]time.Duration, 1, coin.MaxServers)
	t.slowPeers, t.walletHints = 0, wire.Delays{AbsentCount: uint8(size - 1)}
	for peer := range peers.Members() {
		link := t.relay.GetDelay(peer)
		if link.Overload.SyncDelay > 0 {
			t.slowPeers = t.slowPeers.With(peer)
		}
		if link.Overload.SyncDelay < wire.MaxSyncDelay {
			t.walletHints.SlowSyncDelay = max(t.walletHints.SlowSyncDelay, link.Overload.SyncDelay)
			t.walletHints.AbsentCount--
		}
		roundTrips = append(roundTrips, link.RoundTrip)
		delays = append(delays, link.RoundTrip+min(link.Queueing, maxQuorumQueueing))
	}
	if (peers&^t.silent&^t.slowPeers).Len()+1 < size.PaymentQuorum() {
		t.slowPeers = 0
	}
	slices.Sort(roundTrips)
	slices.Sort(delays)
	index := min(size.PaymentQuorum(), len(delays)) - 1
	t.quorumRoundTrip, t.quorumDelay = roundTrips[index], delays[index]
	// One peer alone, which may lie about its distance, lengthens no wallet's timeout.
	t.walletHints.FleetRoundTrip = wire.ConvertRoundTrip(roundTrips[max(len(roundTrips)-2, 0)])
}

func (t *replyTracker) noteRequest(peers quorum.Set, now time.Duration) {
	for peer := range (peers &^ t.asked).Members() {
		t.askedAt[peer], t.delays[peer] = now, 0
	}
	t.asked |= peers
}

// noteAlive ends the wait for peers, which have replied or begun to serve.
func (t *replyTracker) noteAlive(peers quorum.Set) {
	t.asked, t.silent = t.asked&^peers, t.silent&^peers
}

// markSilentPeers compares each of peers with a quorum of size. If a load that delays them all made
// them silent, each ballot would wait for a query, which multiplies that load.
func (t *replyTracker) markSilentPeers(peers quorum.Set, size quorum.Size, now time.Duration) {
	// The first delay is this server's own.
	delays := make([]time.Duration, 1, coin.MaxServers)
	for peer := range peers.Members() {
		if t.asked.Has(peer) {
			t.delays[peer] = max(now-t.askedAt[peer]-t.relay.GetDelay(peer).RoundTrip, 0)
		}
		delays = append(delays, t.delays[peer])
	}
	slices.Sort(delays)
	timeout := minReplyTimeout + quorumDelayFactor*delays[size.Quorum()-1]
	for peer := range (t.asked &^ t.silent).Members() {
		if now-t.askedAt[peer] > timeout+replyRoundTrips*t.relay.GetDelay(peer).RoundTrip {
			t.silent = t.silent.With(peer)
		}
	}
}

// computeTimeout returns the time after which the replies of all of peers are overdue.
func (t *replyTracker) computeTimeout(peers quorum.Set) time.Duration {
	var longest time.Duration
	for peer := range peers.Members() {
		delay := t.relay.GetDelay(peer)
		longest = max(longest, delay.RoundTrip+delay.PaymentQueueing)
	}
	return minReplyTimeout + replyRoundTrips*longest
}

// findAnsweringPeers returns the serving peers that are neither silent nor slow.
func (e *environment) findAnsweringPeers() quorum.Set {
	//safeguard:replace silent-peer-counts-as-down &^ e.replies.silent =>
	return e.members.GetServingPeers() &^ e.replies.slowPeers &^ e.replies.silent
}
