package fracture

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/checker"
)

// restartTime is how long after a loss of data a reply may still come from the
// killed process, given the error between the clocks of different machines.
const restartTime = time.Second

// serverHistory is what the fault schedule and the record show about one server.
// Times are time.Duration values.
type serverHistory struct {
	// incarnations is the highest count in any reply; lostIncarnations is its value at lostAt.
	incarnations, lostIncarnations atomic.Uint32
	lostAt                         atomic.Int64
	// lossNumber is the Tracker's lossCount after the server's last loss of data.
	lossNumber atomic.Uint32
	// outageCount counts the faults in effect. The last one ended at outageEnd.
	outageCount atomic.Int32
	outageEnd   atomic.Int64
	// resumedAt is when the first answered request after outageEnd, other than a fix, was sent.
	resumedAt   atomic.Int64
	inspections inspectionQueue
}

// observeReply reports whether e is from after the server's last loss of data.
func (s *serverHistory) observeReply(e *checker.Event) bool {
	incarnations, sentAt := e.Incarnations, e.SentAt.Duration()
	if incarnations > s.incarnations.Load() {
		s.incarnations.Store(incarnations)
	}
	// A server answers fixes during its catch-up, while it still misses every ballot.
	isResumed := e.Op != "fix" && s.outageCount.Load() == 0 && int64(sentAt) > s.outageEnd.Load()
	if isResumed && s.resumedAt.Load() == math.MaxInt64 {
		s.resumedAt.Store(int64(sentAt))
	}
	return incarnations > s.lostIncarnations.Load() || sentAt > time.Duration(s.lostAt.Load())+restartTime
}

func (t *Tracker) forEachServer(servers checker.ServerSet, visit func(*serverHistory)) {
	for server := range checker.ServerCount {
		if servers&(1<<server) != 0 {
			visit(&t.servers[server])
		}
	}
}

// BeginOutage records that a fault starts to keep servers from answering.
func (t *Tracker) BeginOutage(servers checker.ServerSet) {
	t.forEachServer(servers, func(s *serverHistory) {
		s.outageCount.Add(1)
		s.resumedAt.Store(math.MaxInt64)
	})
}

// EndOutage ends one BeginOutage. The outage lasts until each server answers again.
func (t *Tracker) EndOutage(servers checker.ServerSet) {
	t.forEachServer(servers, func(s *serverHistory) {
		s.outageEnd.Store(int64(t.config.Now()))
		s.outageCount.Add(-1)
	})
}

// isOutageSince reports whether one of servers had an outage at or after since.
func (t *Tracker) isOutageSince(servers checker.ServerSet, since time.Duration) (isOutage bool) {
	t.forEachServer(servers, func(s *serverHistory) { isOutage = isOutage || s.resumedAt.Load() > int64(since) })
	return isOutage
}

// Snapshot records which coins some servers have stored since a copy of their disks.
type Snapshot struct {
	// changed holds a checker.ServerSet for each coin.
	changed []atomic.Uint32
}

// BeginSnapshot records that a copy of some servers' disks is taken now. Calls
// of BeginSnapshot and LoseData must not be concurrent with each other.
func (t *Tracker) BeginSnapshot() *Snapshot {
	snapshot := &Snapshot{changed: make([]atomic.Uint32, len(t.coins))}
	snapshots := append(slices.Clone(t.getSnapshots()), snapshot)
	t.snapshots.Store(&snapshots)
	return snapshot
}

func (t *Tracker) getSnapshots() []*Snapshot {
	if snapshots := t.snapshots.Load(); snapshots != nil {
		return *snapshots
	}
	return nil
}

// LoseData records that servers return to snapshot, or to an empty disk if it is nil.
func (t *Tracker) LoseData(servers checker.ServerSet, snapshot *Snapshot) {
	now := t.config.Now()
	lossNumber := t.lossCount.Load() + 1
	t.forEachServer(servers, func(s *serverHistory) {
		s.lostAt.Store(int64(now))
		s.lostIncarnations.Store(s.incarnations.Load())
		s.lossNumber.Store(lossNumber)
	})
	t.lossCount.Store(lossNumber)
	for index := range t.coins {
		lost := servers
		if snapshot != nil {
			lost &= checker.ServerSet(snapshot.changed[index].Load())
		}
		if lost != 0 {
			t.updateCoin(index, func(state *coinState) {
				t.markLacking(index, state, lost, now)
				state.missingSince = now
				t.openFracture(state, true, true)
			})
		}
	}
	snapshots := slices.DeleteFunc(slices.Clone(t.getSnapshots()), func(other *Snapshot) bool { return other == snapshot })
	t.snapshots.Store(&snapshots)
}

// GetIncarnations returns the highest count of incarnations in any reply of server.
func (t *Tracker) GetIncarnations(server coin.ServerIndex) uint32 {
	return t.servers[server].incarnations.Load()
}

// SetIncarnations records the count of incarnations that server has before the first reply.
func (t *Tracker) SetIncarnations(server coin.ServerIndex, incarnations uint32) {
	t.servers[server].incarnations.Store(incarnations)
}
