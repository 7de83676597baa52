package simulator

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs/memfs"
)

// standby is the second machine of one identity. It keeps its witness, and receives no message.
type standby struct {
	fs *memfs.FS
	// process is paused, or nil.
	process         *process
	bootCount       int
	clockOffset     time.Duration
	history         diskHistory
	writtenPosition uint64
	witnessID       uint64
}

// swapMachines pauses the server's process, makes its machine the standby, and puts next in its place.
func (m *machine) swapMachines(next *standby) {
	if m.process != nil {
		m.process.isPaused, m.process.wasStandby = true, true
	}
	m.standby = &standby{m.fs, m.process, m.bootCount, m.clockOffset, m.history, m.writtenPosition, m.witnessID}
	m.witnessID = next.witnessID
	m.fs, m.process, m.bootCount, m.clockOffset, m.history, m.writtenPosition = next.fs, next.process, next.bootCount, next.clockOffset, next.history, next.writtenPosition
	m.wasRolledBack, m.subscriptionRecords = true, nil
	m.world.syncCount++
}

// failOver moves the server to a new machine with a copy of source, or with an empty disk if source is nil.
func (m *machine) failOver(source *snapshot) {
	if m.isFaulty() || !m.markLost() {
		return
	}
	m.swapMachines(&standby{fs: memfs.New(), clockOffset: m.world.drawDuration(time.Minute) - m.world.queue.now})
	m.rollBack(source)
}

// failBack returns the server to its standby machine, whose process continues or starts at the next actionStart.
func (m *machine) failBack() {
	if m.standby == nil || m.isFaulty() || !m.markLost() {
		return
	}
	m.swapMachines(m.standby)
	m.resumedID, m.isResumedIDStale = m.history.lineage.Current, !m.holdsLastServedID(m.history.lineage.Set)
	if m.history.lineage.Discarded {
		m.history.addCoveredID(m.lastServedID)
	}
}

// noteRestoredWitness follows a restore. After a failback, the disk of the witness resumes a replaced process.
func (m *machine) noteRestoredWitness() {
	lineage := &m.history.lineage
	if m.standby != nil && lineage.Current == m.witnessID && !m.holdsLastServedID(lineage.Set) {
		m.resumedID, m.isResumedIDStale = m.witnessID, true
	}
}

func (m *machine) holdsLastServedID(set replica.IncarnationSet) bool {
	return slices.ContainsFunc(set, func(incarnation replica.Incarnation) bool {
		return incarnation.Server == m.index && incarnation.ID == m.lastServedID
	})
}

// isStale reports whether view is of an incarnation that another process of the server has replaced, and has served after.
func (m *machine) isStale(view *serverView) bool {
	return m.isResumedIDStale && view.lineage.Current == m.resumedID
}

// isResumedWithoutOwnID reports whether view is of a resumed process that lacks an own ID which a peer has stored.
func (m *machine) isResumedWithoutOwnID(view *serverView) bool {
	isUnknownOwnID := func(incarnation replica.Incarnation) bool {
		_, isKnown := view.lineage.Set.GetTrust(incarnation)
		return incarnation.Server == m.index && !isKnown
	}
	return view.lineage.Current == m.resumedID && slices.ContainsFunc(m.world.machines, func(peer *machine) bool {
		return slices.ContainsFunc(peer.history.lineage.Set, isUnknownOwnID)
	})
}

// observeStaleView requires that a stale process serves only in an epoch from before its replacement.
// Its attestations count there, and its server stays among those that have lost state.
func (c *checker) observeStaleView(m *machine, view *serverView) {
	c.world.coverage[pathStaleProcessServed]++
	if m.holdsLastServedID(view.lineage.Set) {
		c.world.fail(ErrSafety, "a stale process of S%d serves in the epoch of its replacement", m.index)
	}
	for _, id := range c.world.layout.getCoins() {
		c.observeAttestation(m.index, id, view.epoch, &view.states[getCoinIndex(id)].Report)
	}
}

// failOver gives servers empty disks on new machines.
func failOver(servers quorum.Set) Step {
	return Step{Action: actionFailOver, Servers: servers, Count: snapshotSlotCount}
}

func failBack(servers quorum.Set) Step { return Step{Action: actionFailBack, Servers: servers} }

// drawFailover leaves the first process paused, or stops it and keeps its witness. Half of the sequences return to it at once.
func (g *generator) drawFailover() []Step {
	servers := g.drawFaultyServers()
	steps := []Step{crash(crashProcess, servers), {Action: actionFailOver, Servers: servers, Count: g.random.IntN(snapshotSlotCount + 1)}, start(servers)}
	steps = steps[g.random.IntN(2):]
	return choose(g, steps, g.addStart(failBack(g.size.All())),
		slices.Concat(steps, []Step{g.drawWait(), failBack(servers), start(servers)}),
		slices.Concat(steps, []Step{wait(recoveryTime)}, g.drawSteps(), []Step{g.drawWait(), failBack(servers), start(servers)}))
}

// newFailoverTrace saves coin 0 for A on the replacement of S0 and three peers. S3 alone of the
// remaining servers has heard of the replacement, and B then asks S4 and the first machine of S0.
func newFailoverTrace(name string, stop Step) Schedule {
	return newTrace(name, 5,
		crash(crashProcess, s4), stop, failOver(s0), start(s0), awaitStates("P1? P1 P1 P1 down"), wait(settleTime),
		vote(walletA, 0, allOf5), wait(settleTime), allowQueries(allOf5), resolve(allOf5),
		awaitStates("A2 A2 A2 A2 down"),
		crash(crashProcess, s1|s2), dropQueries(allOf5), failBack(s0), start(s0|s4), wait(2*heartbeatInterval),
		vote(walletB, 0, s0|s4), expectStatesAfter(time.Second, "recovering down down A2 P1>B"))
}

func buildFailoverTraces() []Schedule {
	return []Schedule{
		newFailoverTrace("paused_process_votes_after_failover", Step{Action: actionPause, Servers: s0}),
		newFailoverTrace("earlier_witness_votes_after_failover", crash(crashProcess, s0)),

		newTrace("set_read_outlasts_failover", 5,
			// The first process takes an ID on replies from before its replacement, and must discard its disk before it serves.
			hold(kindSetReply, allOf5, s0), crash(crashPower, s0), start(s0), wait(settleTime), allow(kindSetReply, allOf5, s0),
			failOver(s0), start(s0), awaitStates("P1? P1 P1 P1 P1"), drop(kindHeartbeat|kindSetReply, allOf5, s0), wait(settleTime),
			failBack(s0), start(s0), release(kindSetReply, s0), expectStatesAfter(time.Second, "recovering P1 P1 P1 P1")),
	}
}
