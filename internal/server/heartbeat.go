package server

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

// missedHeartbeatLimit is the number of heartbeat intervals after which a silent peer is not live.
const missedHeartbeatLimit = 5

// peerTable is what heartbeats have shown. Liveness only chooses whom to ask
// and how long to wait; no decision about a coin depends on it.
type peerTable struct {
	// heartbeats holds each peer's latest heartbeat, and heardAt its arrival time.
	heartbeats [coin.MaxServers]wire.Heartbeat
	heardAt    [coin.MaxServers]time.Duration
	// seen holds each peer's highest log position within its latest incarnation.
	seen          [coin.MaxServers]wire.LogPosition
	live, serving quorum.Set

	heartbeatsDue   quorum.Set
	nextHeartbeatAt time.Duration

	// members is what the next View shows.
	members membership.Members
}

// tickHeartbeats reports whether heartbeats are due.
func (n *Node) tickHeartbeats(t *turn) bool {
	if t.now < n.peers.nextHeartbeatAt {
		return false
	}
	n.peers.heartbeatsDue, n.peers.nextHeartbeatAt = n.others, t.now+n.config.HeartbeatInterval
	return true
}

func (n *Node) sendDueHeartbeats(t *turn) {
	var emptyRanges rangeSet
	for peer := range n.peers.heartbeatsDue.Members() {
		heartbeat := &wire.Heartbeat{
			Process: n.process, Epoch: n.epoch,
			HasIncarnation: n.phase != PhaseIncarnation, Serving: n.phase == PhaseServing,
			MACKey: n.signingKeys[peer].GetSecret(), Seen: n.peers.seen[peer],
			Incarnations: n.countIncarnations(), Clock: n.clock.GetTime(t.now),
			BlockCount: uint32(n.store.BlockCount()),
		}
		heartbeat.Live = n.peers.live
		if known := &n.peers.heartbeats[peer]; n.peers.live.Has(peer) && (!known.Serving || known.Epoch != n.epoch) {
			if emptyRanges == nil {
				emptyRanges = findEmptyRanges(n.store)
			}
			heartbeat.EmptyRanges = emptyRanges
		}
		if heartbeat.Serving {
			heartbeat.Own = wire.LogPosition{Incarnation: n.lineage.Current, Position: n.store.Position()}
		}
		if n.peers.heartbeats[peer].Epoch != n.epoch {
			heartbeat.Set = n.lineage.Set
		}
		t.sendTo(peer, heartbeat, sendAfterSync|sendUrgent)
	}
	n.peers.heartbeatsDue = 0
}

func (n *Node) handleHeartbeat(t *turn, from coin.ServerIndex, heartbeat *wire.Heartbeat) {
	peers := &n.peers
	if peers.heartbeats[from].Process != heartbeat.Process {
		peers.members.Processes[from], peers.members.Keys[from] = heartbeat.Process, ticket.NewKey(heartbeat.MACKey)
		peers.heartbeatsDue = peers.heartbeatsDue.With(from)
	}
	peers.heartbeats[from], peers.heardAt[from] = *heartbeat, t.now
	peers.heartbeats[from].Set = nil
	peers.live = peers.live.With(from)
	n.clock.Advance(heartbeat.Clock, t.now)
	peers.serving = peers.serving.Without(from)
	if heartbeat.Serving {
		peers.serving = peers.serving.With(from)
		if seen := &peers.seen[from]; seen.Incarnation != heartbeat.Own.Incarnation || seen.Position < heartbeat.Own.Position {
			*seen = heartbeat.Own
		}
	}

	n.mergeIncarnations(t, heartbeat.Set)
	if heartbeat.Serving {
		peers.members.Incarnations[from] = max(peers.members.Incarnations[from], heartbeat.Incarnations)
	}
	n.publishView()
	if n.phase == PhaseServing && heartbeat.Seen.Incarnation == n.lineage.Current && heartbeat.Seen.Position > n.store.Position() {
		n.beginRecovery(t, "a peer has seen a later log position")
	}
}

func (n *Node) updateLiveness(t *turn) {
	peers := &n.peers
	for peer := range peers.live.Members() {
		if t.now-peers.heardAt[peer] > missedHeartbeatLimit*n.config.HeartbeatInterval {
			peers.live, peers.serving = peers.live.Without(peer), peers.serving.Without(peer)
		}
	}
	n.publishView()
}

// observeLatency reports the round trip of a request to peer.
func (n *Node) observeLatency(peer coin.ServerIndex, latency time.Duration) {
	if observe := n.config.Observer.PeerLatency; observe != nil {
		observe(peer, latency)
	}
}
