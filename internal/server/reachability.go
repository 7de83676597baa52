package server

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// A reply is overdue after minReplyTimeout, which allows for two syncs, plus replyRoundTrips round trips.
	minReplyTimeout = 100 * time.Millisecond
	replyRoundTrips = 4
)

// findReachablePeers returns the peers that this server or one of its live peers hears.
// A new process thus knows of a peer before their link is up.
func (n *Node) findReachablePeers() quorum.Set {
	reachable := n.peers.live
	for peer := range n.peers.live.Members() {
		reachable |= n.peers.heartbeats[peer].Live
	}
	return reachable & n.others
}

// roundTripTable holds the smoothed round trip of each peer link, or 0 before its first sample.
type roundTripTable [coin.MaxServers]time.Duration

func (r *roundTripTable) addSample(peer coin.ServerIndex, sample time.Duration) {
	if r[peer] == 0 {
		r[peer] = sample
	}
	r[peer] += (sample - r[peer]) / 4
}

// computeReplyTimeout returns the time after which the replies of all of peers are overdue.
func (r *roundTripTable) computeReplyTimeout(peers quorum.Set) time.Duration {
	var longest time.Duration
	for peer := range peers.Members() {
		longest = max(longest, r[peer])
	}
	return minReplyTimeout + replyRoundTrips*longest
}
