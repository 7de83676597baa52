package transfer

import (
	"slices"
	"time"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// Ballots that fit one datagram, without and with a token path or mint signature.
	datagramBallots      = 8
	datagramLargeBallots = 5
	// maxDatagramsPerServer is how many datagrams a pass sends to one server before it uses TCP.
	maxDatagramsPerServer = 4

	// minFastQuorumWait is how long a pass with a quorum of replies waits for a fast quorum.
	minFastQuorumWait = 25 * time.Millisecond
	// firstPassTimeout is added to the first pass's timeout. A lost ballot rarely
	// delays a save, and an early retransmission doubles the load of a busy fleet.
	firstPassTimeout = 300 * time.Millisecond
	// MaxBallotTimeout limits the doubling of a pass's timeout, so that payments resume soon after an outage.
	MaxBallotTimeout = 1500 * time.Millisecond
	// maxBallotQueueing keeps the first timeout near MaxBallotTimeout, even if a reply was delayed by a partition.
	maxBallotQueueing = 800 * time.Millisecond
	minPassDelay      = 10 * time.Millisecond
	MaxPassDelay      = time.Second
)

// transfer drives some intents to their outcomes in passes. A pass sends each
// server the ballots it needs. The first pass is the fast path; later ones also
// ask the servers to collect each other's attestations, which confirms a
// certificate or ends a dead round. After the last outcome, one more pass gives
// the new AN to servers that answered but could not vote.
type transfer struct {
	manager *Manager
	intents []*intent
	items   []transferItem
	// sequence, if not nil, starts the next transfer when this one has its outcomes and every
	// serving server has answered, or when a later pass ends. Without the wait for all servers,
	// the backlog of the slowest would grow until its ballots are dropped.
	sequence *sequence
	// isInWindow means that the queue counts this transfer as active.
	isInWindow bool

	undecidedCount int
	// quorumPassCount counts the passes that a quorum answered. Only those lengthen the waits for a split vote.
	passCount, quorumPassCount int
	// pass is the current exchange; previousPass still accepts late replies.
	pass, previousPass *rpc.Exchange
	// passAnswered holds the servers that answered the current pass before the last outcome, and answered those that ever did.
	passAnswered, answered quorum.Set
	isFinalPass, isStalled bool
	// decidedAt is the time of the latest outcome.
	decidedAt    time.Duration
	backoffTimer *engine.Timer
	// cancelRepair is nil unless a repair of provisional coins is running.
	cancelRepair engine.Cancel
}

func (t *transfer) start() {
	m := t.manager
	m.deliveringCount++
	if t.isAbandoned() {
		t.finish()
		return
	}
	t.items, t.undecidedCount = make([]transferItem, len(t.intents)), len(t.intents)
	m.engine.ForEach(len(t.items), func(index int) { m.initializeItem(&t.items[index], t.intents[index]) })
	t.runPass()
}

// isAbandoned reports whether neither an operation nor a started wallet waits for t.
func (t *transfer) isAbandoned() bool {
	return !t.manager.engine.IsStarted && !slices.ContainsFunc(t.intents, func(pending *intent) bool {
		return slices.ContainsFunc(pending.waiters, func(w waiter) bool { return !w.hasEnded() })
	})
}

func (t *transfer) startSuccessor() {
	if sequence := t.sequence; sequence != nil {
		t.sequence = nil
		sequence.activeCount--
		sequence.startWaiting()
	}
}

// skipBackoff starts the next pass now if t is waiting for it.
func (t *transfer) skipBackoff() {
	if t.backoffTimer.IsPending() {
		t.backoffTimer.Stop()
		t.runPass()
	}
}

func (t *transfer) runPass() {
	m := t.manager
	t.previousPass.Close()
	t.isFinalPass = t.undecidedCount == 0
	resolve := !t.isFinalPass && t.passAnswered.Len() >= m.engine.Size.Quorum()
	pass := &rpc.Exchange{Caller: m.rpc, OnEnd: t.endPass, MaxTimeout: MaxBallotTimeout, MaxQueueing: maxBallotQueueing}
	pass.OnReply = func(k *rpc.Call, reply *wire.Reply) { t.handleReply(pass, k, reply) }
	if t.isFinalPass {
		pass.MaxSendCount = 1
	}
	// The second pass adds no load to the servers that were too slow for the first.
	servers := m.engine.Size.All()
	if resolve && t.passCount == 1 {
		servers = t.answered
	}
	for server := range servers.Members() {
		t.addRequests(pass, server, resolve)
	}
	// A retransmission reaches only the silent servers of this pass. Without a quorum,
	// the next pass must ask those that were recovering or left out.
	pass.EndsAtTimeout = func() bool {
		if t.undecidedCount > 0 && t.passAnswered.Len() < m.engine.Size.Quorum() {
			t.markStalled()
		}
		hasOthersToAsk := servers != m.engine.Size.All() || pass.Replied.Len() >= m.engine.Size.Quorum()
		return t.undecidedCount > 0 && t.passAnswered.Len() < m.engine.Size.Quorum() && hasOthersToAsk
	}
	if t.passCount == 0 {
		pass.Timeout += firstPassTimeout
	} else if t.isStalled {
		pass.Timeout = max(pass.Timeout, MaxBallotTimeout)
	}
	t.previousPass, t.pass, t.passAnswered = t.pass, pass, 0
	t.passCount++
	if pass.CountCalls() == 0 {
		t.finish()
		return
	}
	if !t.isFinalPass {
		pass.FastRetransmitCount = max(pass.CountCalls()/3, 1)
	}
	pass.Start(rpc.Path{})
}

// addRequests adds the ballots for server to pass, split into datagrams if they are few.
func (t *transfer) addRequests(pass *rpc.Exchange, server coin.ServerIndex, resolve bool) {
	var versions []coin.Version
	var ballots []wire.Ballot
	requestSize, needsNoBallot := datagramBallots, true
	for index := range t.items {
		item := &t.items[index]
		if !item.needsBallot(server) {
			continue
		}
		if versions == nil {
			versions, ballots = make([]coin.Version, 0, len(t.items)-index), make([]wire.Ballot, 0, len(t.items)-index)
		}
		ballot := item.buildBallot(server)
		needsNoBallot = needsNoBallot && (item.Reports[server].Record == item.record || item.hasDelivered(server, t.manager.engine.Size))
		if ballot.TokenPath != nil || ballot.MintSignature != nil {
			requestSize = datagramLargeBallots
		}
		versions, ballots = append(versions, item.intent.entry.Version), append(ballots, ballot)
	}
	if len(ballots) > requestSize*maxDatagramsPerServer {
		requestSize = len(ballots)
		// Only the confirmation is missing, and a check asks for it in a few bytes for each coin instead of 120.
		if resolve && t.passCount == 1 && needsNoBallot {
			pass.Add(server, &wire.Request{Op: wire.OpCheck, Resolve: true, Coins: versions})
			return
		}
	}
	var handledSum uint32
	if len(ballots) > 0 && t.manager.repairs.HasSubscription(server) {
		for _, number := range t.manager.engine.Ledger.ListHandled() {
			handledSum += number
		}
	}
	for start := 0; start < len(ballots); start += requestSize {
		end := min(start+requestSize, len(ballots))
		pass.Add(server, &wire.Request{Op: wire.OpVote, Resolve: resolve, HandledSum: handledSum, Coins: versions[start:end], Ballots: ballots[start:end]})
	}
}

// decision is an outcome that waits for its commit. It has no pointer into transfer.items,
// which take about 5 KB for each coin and must not accumulate behind a slow disk.
type decision struct {
	intent  *intent
	outcome Outcome
}

func (t *transfer) handleReply(pass *rpc.Exchange, k *rpc.Call, reply *wire.Reply) {
	m := t.manager
	var entries []ledger.Entry
	var decided []decision
	t.answered = t.answered.With(k.Server)
	m.engine.SkipHarmlessRecoveries(k.Server, reply.Incarnations)
	if reply.CoveredStamp != 0 {
		m.repairs.ExtendSubscription(k.Server, reply.CoveredStamp)
	}
	itemIndex := 0
	for index, version := range k.Request.Coins {
		for t.items[itemIndex].intent.entry.Version != version {
			itemIndex++
		}
		item := &t.items[itemIndex]
		item.addReport(k.Server, reply, reply.Reports[index])
		if item.outcome != OutcomePending {
			continue
		}
		if item.outcome = item.decide(m.engine.Size); item.outcome != OutcomePending {
			entries, item.decidingPass = t.appendOutcome(entries, item), t.passCount
			decided = append(decided, decision{item.intent, item.getReportedOutcome()})
		}
	}
	if len(decided) > 0 {
		t.undecidedCount, t.decidedAt = t.undecidedCount-len(decided), m.engine.Now()
		m.engine.Commit(entries, func() {
			for _, d := range decided {
				m.complete(d.intent.cost)
				reportOutcome(d.intent, d.outcome)
			}
		})
		if t.undecidedCount == 0 {
			t.clearStalled()
			t.deliverToSlowServers()
			t.sequence.adjustWindow(m.engine.GetSlowStreams() != 0)
			m.queue.release(t)
		}
	}
	if t.undecidedCount == 0 && m.rpc.Serving&^t.answered == 0 {
		t.startSuccessor()
	}
	if pass == t.pass && t.undecidedCount > 0 && !t.passAnswered.Has(k.Server) {
		if t.passAnswered = t.passAnswered.With(k.Server); t.passAnswered.Len() == m.engine.Size.Quorum() {
			t.clearStalled()
			pass.CancelFastRetransmit()
			pass.EndWithin(max(2*pass.GetElapsed(), minFastQuorumWait<<min(t.quorumPassCount, 7)))
			t.quorumPassCount++
		}
	}
}

// deliverToSlowServers lets the current pass retransmit once more after the last outcome.
func (t *transfer) deliverToSlowServers() {
	t.pass.LimitRetransmissions()
	t.pass.RetryWithin(t.pass.Timeout)
	t.skipBackoff()
}

func (t *transfer) appendOutcome(entries []ledger.Entry, item *transferItem) []ledger.Entry {
	spent, reference := item.intent.entry.Version, item.intent.entry.Reference
	if item.outcome == OutcomeSaved {
		if t.manager.engine.Ledger.IsCredited(spent.Next()) {
			item.outcome = OutcomeAlreadyReceived
			return append(entries, ledger.Entry{Kind: ledger.EntryRejected, Version: spent, Reference: reference})
		}
		saved := ledger.Entry{Kind: ledger.EntrySaved, Version: spent.Next(), Memo: item.record.Tag.GetMemo(), Reference: reference}
		t.setConfirmation(&saved, item)
		t.manager.repairs.ExcludeCoin(spent.Coin)
		if item.isAdopted() {
			saved.Kind = ledger.EntryAdopted
		}
		return append(entries, saved)
	}
	entries = append(entries, ledger.Entry{Kind: ledger.EntryRejected, Version: spent, Reference: reference, IsInvalid: item.outcome == OutcomeInvalid})
	if held, ok := t.manager.engine.Ledger.GetHolding(spent.Coin); ok && held.Version == spent && item.outcome == OutcomeTaken {
		entries = append(entries, ledger.Entry{Kind: ledger.EntrySpent, Version: spent})
	}
	return entries
}

func (t *transfer) endPass() {
	m := t.manager
	m.queue.release(t)
	if t.passCount >= 2 {
		t.startSuccessor()
	}
	if t.isFinalPass || t.undecidedCount > 0 && t.isAbandoned() {
		t.finish()
		return
	}
	// A saved coin gets one more pass, and does not wait for the outcomes of the others.
	t.releaseSavedCoins(t.passCount - 1)
	if t.undecidedCount == 0 || t.passCount == 1 {
		t.runPass()
	} else {
		t.repairProvisionalCoins()
		t.backoffTimer = m.engine.StartTimer(t.computePassDelay(), t.runPass)
	}
}

// computePassDelay returns the backoff after the current pass. Without a quorum, the timeouts of that pass count as backoff.
func (t *transfer) computePassDelay() time.Duration {
	e := t.manager.engine
	if t.passAnswered.Len() >= e.Size.Quorum() {
		return e.ComputeBackoff(minPassDelay, MaxPassDelay, max(t.quorumPassCount-2, 0))
	}
	return max(e.ComputeBackoff(minPassDelay, MaxPassDelay, t.passCount-2)-t.pass.GetElapsed(), 0)
}

func (t *transfer) finish() {
	m := t.manager
	t.pass.Close()
	t.previousPass.Close()
	for index, pending := range t.intents {
		lazymap.Delete(&m.intents, pending.entry)
		// An outcome stays in the backlog until it is synced.
		if t.items == nil || t.items[index].outcome == OutcomePending {
			m.complete(pending.cost)
		}
	}
	t.clearStalled()
	t.releaseSavedCoins(t.passCount)
	if t.cancelRepair != nil {
		m.engine.QueueCallback(t.cancelRepair)
	}
	t.items, t.pass, t.previousPass = nil, nil, nil
	t.startSuccessor()
	m.queue.release(t)
	m.deliveringCount--
	m.notifyIdleWaiters()
}
