package server

import (
	"time"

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

// computeReplyTimeout returns the time after which the replies of all of peers are overdue.
func (n *Node) computeReplyTimeout(peers quorum.Set) time.Duration {
	var longest time.Duration
	for peer := range peers.Members() {
		delay := n.relay.GetDelay(peer)
		longest = max(longest, delay.RoundTrip+delay.Queueing)
	}
	return minReplyTimeout + replyRoundTrips*longest
}
