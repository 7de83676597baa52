package membership

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/ticket"
	"example.com/lodestone/internal/server/step"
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
	members Members
}

// TickHeartbeats reports whether heartbeats are due.
func (t *Table) TickHeartbeats(now time.Duration) bool {
	if now < t.peers.nextHeartbeatAt {
		return false
	}
	t.peers.heartbeatsDue, t.peers.nextHeartbeatAt = t.Others, now+t.heartbeatInterval
	return true
}

// SendDueHeartbeats sends the heartbeats that became due during s.
func (t *Table) SendDueHeartbeats(s *step.Step) {
	var emptyRanges rangeSet
	for peer := range t.peers.heartbeatsDue.Members() {
		heartbeat := &wire.Heartbeat{
			Process: t.process, Epoch: t.epoch,
			HasIncarnation: t.phase != PhaseIncarnation, Serving: t.phase == PhaseServing,
			MACKey: t.shared.SigningKeys[peer].GetSecret(), Seen: t.peers.seen[peer],
			Incarnations: t.CountIncarnations(), Clock: t.shared.Clock.GetTime(s.Now),
			BlockCount: uint32(t.store.BlockCount()),
		}
		heartbeat.Live = t.peers.live
		if known := &t.peers.heartbeats[peer]; t.peers.live.Has(peer) && (!known.Serving || known.Epoch != t.epoch) {
			if emptyRanges == nil {
				emptyRanges = findEmptyRanges(t.store)
			}
			heartbeat.EmptyRanges = emptyRanges
		}
		if heartbeat.Serving {
			heartbeat.Own = wire.LogPosition{Incarnation: t.lineage.Current, Position: t.store.Position()}
		}
		if t.peers.heartbeats[peer].Epoch != t.epoch {
			heartbeat.Set = t.lineage.Set
		}
		s.SendTo(peer, heartbeat, step.SendAfterSync|step.SendUrgent)
	}
	t.peers.heartbeatsDue = 0
}

// HandleHeartbeat records heartbeat. If that shows the own state to be stale, it begins a recovery and returns true.
func (t *Table) HandleHeartbeat(s *step.Step, from coin.ServerIndex, heartbeat *wire.Heartbeat) (hasStoppedServing bool) {
	peers, wasServing := &t.peers, t.IsServing()
	if peers.heartbeats[from].Process != heartbeat.Process {
		peers.members.Processes[from], peers.members.Keys[from] = heartbeat.Process, ticket.NewKey(heartbeat.MACKey)
		peers.heartbeatsDue = peers.heartbeatsDue.With(from)
	}
	peers.heartbeats[from], peers.heardAt[from] = *heartbeat, s.Now
	peers.heartbeats[from].Set = nil
	peers.live = peers.live.With(from)
	t.shared.Clock.Advance(heartbeat.Clock, s.Now)
	peers.serving = peers.serving.Without(from)
	if heartbeat.Serving {
		peers.serving = peers.serving.With(from)
		if seen := &peers.seen[from]; seen.Incarnation != heartbeat.Own.Incarnation || seen.Position < heartbeat.Own.Position {
			*seen = heartbeat.Own
		}
	}

	t.mergeIncarnations(s, heartbeat.Set)
	if heartbeat.Serving {
		peers.members.Incarnations[from] = max(peers.members.Incarnations[from], heartbeat.Incarnations)
	}
	t.publishView()
	if t.phase == PhaseServing && heartbeat.Seen.Incarnation == t.lineage.Current && heartbeat.Seen.Position > t.store.Position() {
		t.BeginRecovery(s, "a peer has seen a later log position")
	}
	return wasServing && !t.IsServing()
}

// UpdateLiveness removes the silent peers from the live ones.
func (t *Table) UpdateLiveness(now time.Duration) {
	peers := &t.peers
	for peer := range peers.live.Members() {
		if now-peers.heardAt[peer] > missedHeartbeatLimit*t.heartbeatInterval {
			peers.live, peers.serving = peers.live.Without(peer), peers.serving.Without(peer)
		}
	}
	t.publishView()
}

// FindReachablePeers returns the peers that this server or one of its live peers hears.
// A new process thus knows of a peer before their link is up.
func (t *Table) FindReachablePeers() quorum.Set {
	reachable := t.peers.live
	for peer := range t.peers.live.Members() {
		reachable |= t.peers.heartbeats[peer].Live
	}
	return reachable & t.Others
}

// GetLivePeers returns the peers with a recent heartbeat.
func (t *Table) GetLivePeers() quorum.Set { return t.peers.live }

// GetServingPeers returns the live peers that serve.
func (t *Table) GetServingPeers() quorum.Set { return t.peers.serving }

// GetHeartbeat returns the latest heartbeat of peer, without its Set. The caller must not modify it.
func (t *Table) GetHeartbeat(peer coin.ServerIndex) *wire.Heartbeat { return &t.peers.heartbeats[peer] }

// GetPeerKey returns the key that verifies what peer signs for this server, or nil before its first heartbeat.
func (t *Table) GetPeerKey(peer coin.ServerIndex) *ticket.Key { return t.peers.members.Keys[peer] }
