package server

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	setReadRetryInterval = 50 * time.Millisecond
	// secondPassTimeout is how long the second pass waits for the peers of the first.
	secondPassTimeout = 3 * time.Second
	// minIncarnationDelay doubles, up to maxIncarnationDelay, with each ID that never served.
	minIncarnationDelay = 100 * time.Millisecond
	maxIncarnationDelay = 10 * time.Second
)

// setRead is the first step of recovery: reading the incarnation set from a recovery quorum.
type setRead struct {
	// request is the current pass. processes holds the process of each peer that has answered it.
	request   *wire.SetRead
	startedAt time.Duration
	retryAt   time.Duration
	answered  quorum.Set
	processes [coin.MaxServers]uint64
	// reliable holds the peers that were serving when they answered either pass.
	reliable quorum.Set

	// firstAnswered is empty until the first pass has ended.
	firstAnswered  quorum.Set
	firstProcesses [coin.MaxServers]uint64
}

// beginRecovery stops serving and starts the first step of recovery.
func (n *Node) beginRecovery(t *turn, reason string) {
	n.config.Logger.Info("recovering", "reason", reason)
	n.phase = PhaseIncarnation
	n.store.SetWitness(0)
	n.config.Host.RequestFlush()
	n.process = max(n.random.Uint64(), 1)
	n.publishView()
	n.catchUp = catchUp{}
	n.resetExchanges()
	n.peers.heartbeatsDue = n.others

	n.setRead = setRead{}
	n.startPass(t)
	if n.lineage.UnservedCount > 0 {
		n.setRead.retryAt += min(minIncarnationDelay<<min(n.lineage.UnservedCount-1, 10), maxIncarnationDelay)
	}
}

func (n *Node) startPass(t *turn) {
	read := &n.setRead
	read.request = &wire.SetRead{Exchange: wire.Exchange{ID: n.newExchange().ID}}
	read.startedAt, read.retryAt, read.answered = t.now, t.now, 0
}

func (n *Node) tickSetRead(t *turn) {
	read := &n.setRead
	if read.firstAnswered != 0 && t.now-read.startedAt > secondPassTimeout {
		read.firstAnswered = 0
		n.startPass(t)
	}
	if t.now >= read.retryAt {
		t.send(n.others&^read.answered, read.request, sendUrgent)
		read.retryAt = t.now + setReadRetryInterval
	}
}

func (n *Node) answerSetRead(t *turn, from coin.ServerIndex, request *wire.SetRead) {
	t.sendTo(from, &wire.SetReply{
		Exchange: n.answerExchange(request.Exchange), Process: n.process, Serving: n.phase == PhaseServing, Set: n.lineage.Set,
	}, sendAfterSync|sendUrgent)
}

func (n *Node) handleSetReply(t *turn, from coin.ServerIndex, reply *wire.SetReply) {
	read := &n.setRead
	if n.phase != PhaseIncarnation || reply.ID != read.request.ID {
		return
	}
	n.mergeIncarnations(t, reply.Set)
	read.answered, read.processes[from] = read.answered.With(from), reply.Process
	if reply.Serving {
		read.reliable = read.reliable.With(from)
	}
	stableCount := 0
	for peer := range (read.answered & read.firstAnswered).Members() {
		if read.processes[peer] == read.firstProcesses[peer] {
			stableCount++
		}
	}
	switch {
	case n.config.Size.IsRecoveryQuorum(read.reliable.Len(), stableCount):
		n.takeIncarnation(t)
	case read.firstAnswered == 0 && n.config.Size.IsRecoveryQuorum(0, read.answered.Len()):
		read.firstAnswered, read.firstProcesses = read.answered, read.processes
		n.startPass(t)
		n.tickSetRead(t)
	}
}

func (n *Node) takeIncarnation(t *turn) {
	n.lineage.TakeIncarnation(n.config.Self, max(n.random.Uint64(), 1), n.getHorizon())
	n.storeLineage()
	if n.lineage.Discarded {
		n.counters.DiscardedAtStart = 1
	}
	n.phase = PhaseCatchUp
	n.catchUp = catchUp{startedAt: t.now, window: initialWindow}
	n.config.Logger.Info("took a new incarnation", "discarded", n.lineage.Discarded, "uptime", t.now-n.startedAt)
}

// mergeIncarnations adds a peer's set to the own. A server whose disk this shows
// to be abandoned stops serving.
func (n *Node) mergeIncarnations(t *turn, set []replica.Incarnation) {
	if !n.lineage.Merge(set) {
		return
	}
	n.storeLineage()
	if n.phase == PhaseServing && n.lineage.IsAbandoned(n.config.Self) {
		n.beginRecovery(t, "a peer knows a later incarnation of this server")
	}
}

func (n *Node) storeLineage() {
	n.store.PutMeta(n.lineage.Encode())
	n.epoch = n.lineage.ComputeEpoch()
	n.publishView()
	// The next tick tells the peers, so that a burst of merges costs one round of heartbeats.
	n.peers.nextHeartbeatAt = 0
}
