package membership

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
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
	// sets holds the set of each peer's reply that counts: its first while serving, or else its latest.
	sets replica.PeerSets
	// initialSet is the own set from before the first request.
	initialSet replica.IncarnationSet

	// firstAnswered is empty until the first pass has ended.
	firstAnswered  quorum.Set
	firstProcesses [coin.MaxServers]uint64
}

// BeginRecovery stops serving and starts the set read. The caller must request a flush, which clears the witness.
func (t *Table) BeginRecovery(s *step.Step, reason string) {
	t.logger.Info("recovering", "reason", reason)
	t.phase = PhaseIncarnation
	t.store.SetWitness(0)
	t.process = max(t.random.Uint64(), 1)
	t.publishView()
	t.peers.heartbeatsDue, t.peers.ahead = t.Others, 0

	t.setRead = setRead{initialSet: t.lineage.Set}
	t.startPass(s)
	if t.lineage.UnservedCount > 0 {
		t.setRead.retryAt += min(minIncarnationDelay<<min(t.lineage.UnservedCount-1, 10), maxIncarnationDelay)
	}
}

func (t *Table) startPass(s *step.Step) {
	read := &t.setRead
	read.request = &wire.SetRead{Exchange: wire.Exchange{ID: t.NewExchange().ID}}
	read.startedAt, read.retryAt, read.answered = s.Now, s.Now, 0
}

// TickSetRead repeats the unanswered requests of the set read.
func (t *Table) TickSetRead(s *step.Step) {
	read := &t.setRead
	if read.firstAnswered != 0 && s.Now-read.startedAt > secondPassTimeout {
		read.firstAnswered = 0
		t.startPass(s)
	}
	if s.Now >= read.retryAt {
		s.Send(t.Others&^read.answered, read.request, step.SendUrgent)
		read.retryAt = s.Now + setReadRetryInterval
	}
}

// AnswerSetRead sends the own incarnation set to a recovering peer.
func (t *Table) AnswerSetRead(s *step.Step, from coin.ServerIndex, request *wire.SetRead) {
	s.SendTo(from, &wire.SetReply{
		Exchange: t.AnswerExchange(request.Exchange), Process: t.process, Serving: t.phase == PhaseServing, Set: t.lineage.Set,
	}, step.SendAfterSync|step.SendUrgent)
}

// HandleSetReply reports whether reply completes the set read. The caller must then call TakeIncarnation.
func (t *Table) HandleSetReply(s *step.Step, from coin.ServerIndex, reply *wire.SetReply) (isComplete bool) {
	read := &t.setRead
	if t.phase != PhaseIncarnation || reply.ID != read.request.ID {
		return false
	}
	if !read.reliable.Has(from) {
		read.sets[from] = reply.Set
		t.mergeSet(s, &read.sets, from, reply.Serving)
	}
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
	case t.Size.IsRecoveryQuorum(read.reliable.Len(), 0):
		// The other peers are not needed, and may have foreign disks that vouch for each other.
		for peer := range (t.Others &^ read.reliable).Members() {
			read.sets[peer] = nil
		}
		return true
	case t.Size.IsRecoveryQuorum(0, stableCount):
		return true
	case read.firstAnswered == 0 && t.Size.IsRecoveryQuorum(0, read.answered.Len()):
		read.firstAnswered, read.firstProcesses = read.answered, read.processes
		t.startPass(s)
		t.TickSetRead(s)
	}
	return false
}
