package membership

import (
	"time"

	"golang.org/x/time/rate"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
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
	// ahead holds the peers that have seen a later log position of the current incarnation than the own.
	ahead quorum.Set

	// sets holds the latest set of each peer's process, and mergedRevisions its revision once all of it is merged.
	sets            replica.PeerSets
	mergedRevisions [coin.MaxServers]uint64
	entryQuotas     [coin.MaxServers]*rate.Limiter
	windows         [coin.MaxServers]setWindow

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

// RequestHeartbeats makes heartbeats due at the end of the step.
func (t *Table) RequestHeartbeats() { t.peers.heartbeatsDue = t.Others }

// SendDueHeartbeats sends the heartbeats that became due during s.
func (t *Table) SendDueHeartbeats(s *step.Step) {
	var emptyRanges rangeSet
	for peer := range t.peers.heartbeatsDue.Members() {
		heartbeat := &wire.Heartbeat{
			Process: t.process, Epoch: t.epoch,
			HasIncarnation: t.phase != PhaseIncarnation, Serving: t.phase == PhaseServing, IsDiscarded: t.lineage.Discarded,
			MACKey: t.shared.SigningKeys[peer].Load().GetSecret(), Seen: t.peers.seen[peer], MergedRevision: t.peers.mergedRevisions[peer],
			Incarnations: t.CountIncarnations(), Clock: t.shared.Clock.GetTime(s.Now),
			BlockCount: uint32(t.store.BlockCount()), IsMigrating: t.store.NeedsMigration(),
		}
		window := &t.peers.windows[peer]
		window.sequence++
		heartbeat.Live, heartbeat.Sequence, heartbeat.Echo = t.peers.live, window.sequence, t.peers.heartbeats[peer].Sequence
		if known := &t.peers.heartbeats[peer]; t.peers.live.Has(peer) && (!known.Serving || known.Epoch != t.epoch) {
			if emptyRanges == nil {
				emptyRanges = findEmptyRanges(t.store)
			}
			heartbeat.EmptyRanges = emptyRanges
		}
		if heartbeat.Serving {
			heartbeat.Own = wire.LogPosition{Incarnation: t.lineage.Current, Position: t.store.Position()}
			heartbeat.GenerationCeiling = t.lineage.GenerationCeiling
		}
		// Before the set read has ended, the disk may be foreign.
		//safeguard:true window-set-in-one-heartbeat-at-time window.admitSet(t.setRevision)
		if heartbeat.HasIncarnation && t.peers.heartbeats[peer].MergedRevision != t.setRevision && window.admitSet(t.setRevision) {
			heartbeat.Set = t.lineage.Set
		}
		//safeguard:replace heartbeats-wait-for-sync step.SendAfterSync|step.SendUrgent => step.SendUrgent
		s.SendTo(peer, heartbeat, step.SendAfterSync|step.SendUrgent)
	}
	t.peers.heartbeatsDue = 0
}

// HandleHeartbeat records heartbeat. If that shows the own state to be stale, it begins a recovery and returns true.
func (t *Table) HandleHeartbeat(s *step.Step, from coin.ServerIndex, heartbeat *wire.Heartbeat) (hasBegunRecovery bool) {
	peers, process := &t.peers, t.process
	isNewProcess := peers.heartbeats[from].Process != heartbeat.Process || peers.heartbeats[from].MACKey != heartbeat.MACKey
	if isDue := peers.windows[from].settle(heartbeat, isNewProcess); isDue {
		peers.heartbeatsDue = peers.heartbeatsDue.With(from)
	}
	if isNewProcess {
		peers.members.Processes[from], peers.members.Keys[from] = heartbeat.Process, ticket.NewKey(heartbeat.MACKey)
		peers.heartbeatsDue = peers.heartbeatsDue.With(from)
		peers.sets[from], peers.mergedRevisions[from] = nil, 0
	}
	peers.heartbeats[from], peers.heardAt[from] = *heartbeat, s.Now
	peers.heartbeats[from].Set = nil
	peers.live = peers.live.With(from)
	t.synchronizeClock(s.Now)
	peers.serving = peers.serving.Without(from)
	if heartbeat.Serving {
		peers.serving = peers.serving.With(from)
		if seen := &peers.seen[from]; seen.Incarnation != heartbeat.Own.Incarnation || seen.Position < heartbeat.Own.Position {
			*seen = heartbeat.Own
		}
	}

	if len(heartbeat.Set) > 0 {
		peers.sets[from], peers.mergedRevisions[from] = heartbeat.Set, 0
		if isComplete := t.mergeSet(s, &peers.sets, from, heartbeat.HasIncarnation); isComplete {
			peers.mergedRevisions[from] = peers.sets[from].ComputeRevision()
		}
	}
	t.publishView()
	t.checkSeenPosition(s, from, heartbeat.Seen)
	//safeguard:drop ceiling-catch-up-below-peer-sum-raises-alert
	t.checkGenerationCeiling(from, heartbeat)
	return t.process != process
}

// checkSeenPosition begins a recovery once two peers have seen more of the own log than it has.
func (t *Table) checkSeenPosition(s *step.Step, from coin.ServerIndex, seen wire.LogPosition) {
	//safeguard:true later-position-in-heartbeat-starts-recovery store
	if !t.IsServing() || seen.Incarnation != t.lineage.Current || seen.Position <= t.store.Position() {
		return
	}
	//safeguard:replace one-peer-log-position-starts-no-recovery ahead.Len() >= 2 => ahead.Len() >= 1
	if t.peers.ahead = t.peers.ahead.With(from); t.peers.ahead.Len() >= 2 {
		t.BeginRecovery(s, "two peers have seen a later log position")
	}
}

// UpdateLiveness removes the silent peers from the live ones. A heartbeat waits for its sender's sync, so a peer may
// be silent for longer by the result of getSyncDelay, unless that is wire.MaxSyncDelay.
func (t *Table) UpdateLiveness(getSyncDelay func(coin.ServerIndex) wire.SyncDelay, now time.Duration) {
	peers := &t.peers
	for peer := range peers.live.Members() {
		excess := now - peers.heardAt[peer] - missedHeartbeatLimit*t.heartbeatInterval
		if excess <= 0 {
			continue
		}
		if delay := getSyncDelay(peer); delay >= wire.MaxSyncDelay || excess > delay.GetDuration() {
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
		//safeguard:replace peer-peers-count-as-reachable reachable |= t.peers.heartbeats[peer].Live => reachable = reachable.With(peer)
		reachable |= t.peers.heartbeats[peer].Live
	}
	return reachable & t.Others
}

// FindMigratingPeers returns the live peers that have votes of an earlier release.
func (t *Table) FindMigratingPeers() (peers quorum.Set) {
	for peer := range t.peers.live.Members() {
		if t.peers.heartbeats[peer].IsMigrating {
			peers = peers.With(peer)
		}
	}
	return peers
}

// GetLivePeers returns the peers with a recent heartbeat.
func (t *Table) GetLivePeers() quorum.Set { return t.peers.live }

// GetServingPeers returns the live peers that serve.
func (t *Table) GetServingPeers() quorum.Set { return t.peers.serving }

// GetHeartbeat returns the latest heartbeat of peer, without its Set. The caller must not modify it.
func (t *Table) GetHeartbeat(peer coin.ServerIndex) *wire.Heartbeat { return &t.peers.heartbeats[peer] }

// GetPeerKey returns the key that verifies what peer signs for this server, or nil before its first heartbeat.
func (t *Table) GetPeerKey(peer coin.ServerIndex) *ticket.Key { return t.peers.members.Keys[peer] }
