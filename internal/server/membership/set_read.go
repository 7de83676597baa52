package membership

import (
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	setReadRetryInterval = 50 * time.Millisecond
	// passTimeout restarts a read whose second pass lacks a peer of the first, or whose replies include too many unconfirmed sets.
	// It counts from the last new answer, so that a slow link restarts none.
	passTimeout = 3 * time.Second
	// The round trip of the live peers that have not answered is added, up to maxAwaitedRoundTrip.
	maxAwaitedRoundTrip = 20 * time.Second
	// minIncarnationDelay doubles, up to maxIncarnationDelay, with each ID that never served.
	// A server in a crash loop thus takes IDs no faster than its peers admit them.
	minIncarnationDelay = 100 * time.Millisecond
	//safeguard:replace bound-crash-loop-keeps-to-quota newEntryInterval => 10 * time.Second
	maxIncarnationDelay = newEntryInterval
)

// setRead is the first step of recovery: reading the incarnation set from a recovery quorum.
type setRead struct {
	// request is the current pass. processes holds the process of each peer that has answered it.
	request *wire.SetRead
	// progressAt is the start of the pass, or the latest first answer of a peer to it.
	progressAt time.Duration
	retryAt    time.Duration
	answered   quorum.Set
	processes  [coin.MaxServers]uint64
	// reliable holds the peers that were serving when they answered either pass.
	reliable quorum.Set
	// sets holds the set of each peer's reply that counts: its first while serving, or else its latest.
	sets replica.PeerSets
	// initialSet is the own set from before the first request.
	initialSet replica.IncarnationSet
	// loggedAhead holds the servers that checkIsAmbiguous has last logged.
	loggedAhead quorum.Set
	// everAnswered holds the peers that have answered any pass. hasTimedOut means that a pass has exceeded passTimeout.
	everAnswered quorum.Set
	hasTimedOut  bool

	// firstAnswered is empty until the first pass has ended.
	firstAnswered  quorum.Set
	firstProcesses [coin.MaxServers]uint64
}

// BeginRecovery stops serving and starts the set read. The caller must request a flush, which clears the witness.
func (t *Table) BeginRecovery(s *step.Step, reason string) {
	t.logger.Info("recovering", "reason", reason)
	t.phase, t.nextWaitLogAt = PhaseIncarnation, s.Now+minLoggedWait
	t.store.SetWitness(0)
	t.rollbacks.resolvePendingFloors(0) // An aborted catch-up may have changed the disk since.
	t.process = max(t.random.Uint64(), 1)
	t.publishView()
	t.peers.heartbeatsDue, t.peers.ahead = t.Others, 0

	t.setRead = setRead{initialSet: t.lineage.Set}
	t.startPass(s)
	if t.lineage.UnservedCount > 0 {
		backoff := flow.Backoff{Min: minIncarnationDelay, Max: maxIncarnationDelay}
		t.setRead.retryAt += backoff.ComputeDelay(t.lineage.UnservedCount - 1)
		t.nextWaitLogAt = t.setRead.retryAt + minLoggedWait
	}
}

func (t *Table) startPass(s *step.Step) {
	read := &t.setRead
	read.request = &wire.SetRead{Exchange: wire.Exchange{ID: t.NewExchange().ID}}
	read.progressAt, read.retryAt, read.answered = s.Now, s.Now, 0
}

// TickSetRead repeats the unanswered requests of the set read, and those that a serving peer answered before it served.
func (t *Table) TickSetRead(s *step.Step) {
	read := &t.setRead
	var roundTrip time.Duration
	for peer := range (t.peers.live &^ read.answered).Members() {
		roundTrip = max(roundTrip, min(t.getRoundTrip(peer), maxAwaitedRoundTrip))
	}
	isOverdue := s.Now-read.progressAt > passTimeout+roundTrip
	if (read.firstAnswered != 0 || t.Size.IsRecoveryQuorum(0, read.answered.Len())) && isOverdue {
		read.firstAnswered, read.hasTimedOut = 0, true
		t.startPass(s)
	}
	if s.Now >= read.retryAt {
		s.Send(t.Others&^read.answered|t.peers.serving&^read.reliable, read.request, step.SendUrgent)
		read.retryAt = s.Now + setReadRetryInterval
	}
}

// AnswerSetRead sends the own incarnation set to a recovering peer, unless an answer to request is in flight.
func (t *Table) AnswerSetRead(s *step.Step, from coin.ServerIndex, request *wire.SetRead) {
	//safeguard:false window-set-read-has-one-answer-at-time
	if !t.peers.windows[from].admitReply(request.ID) {
		return
	}
	//safeguard:replace set-replies-wait-for-sync step.SendAfterSync|step.SendUrgent => step.SendUrgent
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
	}
	if !read.answered.Has(from) {
		read.progressAt = s.Now
	}
	read.answered, read.processes[from] = read.answered.With(from), reply.Process
	if read.everAnswered |= read.answered; reply.Serving {
		read.reliable = read.reliable.With(from)
	}
	var stable quorum.Set
	for peer := range (read.answered & read.firstAnswered).Members() {
		if read.processes[peer] == read.firstProcesses[peer] {
			stable = stable.With(peer)
		}
	}
	if serving := t.findServingQuorum(); serving != 0 {
		t.mergeReplies(s, serving)
		return true
	}
	//safeguard:replace set-read-from-recovery-quorum t.findConfirmedQuorum(stable) => read.answered
	//safeguard:replace unreliable-set-replies-read-twice stable => read.answered
	//safeguard:true foreign-disk-may-be-last-holder !t.checkIsAmbiguous()
	if confirmed := t.findConfirmedQuorum(stable); confirmed != 0 && !t.checkIsAmbiguous() {
		t.mergeReplies(s, confirmed)
		return true
	}
	// If a peer has restarted since the first pass, this one replaces it. A peer that keeps restarting does not count for that.
	restarted := read.answered & read.firstAnswered &^ stable
	if (read.firstAnswered == 0 || restarted != 0) && t.findConfirmedQuorum(read.answered&^restarted) != 0 {
		read.firstAnswered, read.firstProcesses = read.answered, read.processes
		t.startPass(s)
		t.TickSetRead(s)
	}
	return false
}

// findServingQuorum returns the serving peers without lone vouchers, or 0 if that leaves no recovery quorum.
func (t *Table) findServingQuorum() quorum.Set {
	peers := t.setRead.reliable
	if !t.Size.IsRecoveryQuorum(peers.Len(), 0) {
		return 0
	}
	if peers = t.removeLoneVouchers(peers); !t.Size.IsRecoveryQuorum(peers.Len(), 0) {
		return 0
	}
	return peers
}

// removeLoneVouchers returns peers without those on whose word alone the own disk would not be foreign.
func (t *Table) removeLoneVouchers(peers quorum.Set) quorum.Set {
	if t.lineage.IsTrusted {
		return peers
	}
	return peers &^ t.setRead.sets.FindLoneVouchers(t.Size, peers, t.Self, t.setRead.initialSet)
}

// findConfirmedQuorum returns peers and the serving peers, without lone vouchers and those whose
// disks may be foreign. It returns 0 if that leaves no recovery quorum of peers.
func (t *Table) findConfirmedQuorum(peers quorum.Set) quorum.Set {
	if !t.Size.IsRecoveryQuorum(0, peers.Len()) {
		return 0
	}
	// A serving peer has checked its own disk.
	unconfirmed, _ := t.findUnconfirmed(peers | t.setRead.reliable)
	confirmed := t.removeLoneVouchers(peers&^unconfirmed | t.setRead.reliable)
	if !t.Size.IsRecoveryQuorum(0, (confirmed & peers).Len()) {
		return 0
	}
	return confirmed
}

// findUnconfirmed compares the own set and the replies of peers.
func (t *Table) findUnconfirmed(peers quorum.Set) (unconfirmed, ahead quorum.Set) {
	sets := t.setRead.sets
	sets[t.Self] = t.lineage.Set
	return sets.FindUnconfirmed(t.Size, peers.With(t.Self))
}

// checkIsAmbiguous reports, and logs, that two disks are either foreign or the last holders of saved records.
// A peer's reply counts until its next one, so that stopping a server to trust its disk decides nothing.
func (t *Table) checkIsAmbiguous() bool {
	read := &t.setRead
	_, ahead := t.findUnconfirmed(read.everAnswered)
	switch {
	case ahead == 0 || t.lineage.IsTrusted:
		return false
	case ahead.Len() == 1:
		// The reply of a second such disk may be in flight.
		return !read.hasTimedOut && t.FindReachablePeers()&^read.everAnswered != 0
	case ahead != read.loggedAhead && read.hasTimedOut:
		// Until the read is repeated, these peers may only have answered later than the others.
		read.loggedAhead = ahead
		t.logger.Error("waiting for operators: replace the disks of these servers if they ran in another copy of this fleet, "+
			"or run 'lodestone server trust' on them if all other servers were rolled back", "servers", formatServers(ahead))
	}
	return true
}

// mergeReplies merges the sets of peers and drops the others, which may be from foreign disks that vouch for each other.
func (t *Table) mergeReplies(s *step.Step, peers quorum.Set) {
	read := &t.setRead
	for peer := range (t.Others &^ peers).Members() {
		//safeguard:drop foreign-disk-set-dropped
		read.sets[peer] = nil
	}
	for peer := range peers.Members() {
		t.mergeSet(s, &read.sets, peer, read.reliable.Has(peer))
	}
}
