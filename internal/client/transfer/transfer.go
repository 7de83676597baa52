package transfer

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/check"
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
)

// transfer drives some intents to their outcomes in passes. After the last outcome,
// one more pass gives the new AN to servers that could not vote, or may have refused to.
type transfer struct {
	manager *Manager
	intents []*intent
	items   []transferItem
	// sequence, if not nil, starts the next transfer when this one has its outcomes and every
	// serving server has answered, or when a later pass ends. Without the wait for all servers,
	// the backlog of the slowest would grow until its ballots are dropped.
	sequence *sequence
	// isRepeat means that the intents are not stored, because their coins are credited; see RepeatBallots.
	isRepeat bool
	// isInWindow means that the queue counts this transfer as active.
	isInWindow bool
	// isInCoinWindow means that the window windowKind counts its coins.
	isInCoinWindow bool
	windowKind     capacity.WindowKind
	// isLongRun means that it keeps that window for twice minPassCount.
	isLongRun bool
	// hasSlowServers means that awaitSlowServers has postponed a timeout.
	hasSlowServers bool
	// hasAdmission means that a server has admitted the transfer since it last stalled.
	hasStarted, hasAdmission bool

	undecidedCount int
	// quorumPassCount counts the passes that a quorum answered. Only those lengthen the waits for a split vote.
	passCount, quorumPassCount int
	// dropCount counts the calls of dropItems.
	dropCount int
	// lossCount counts the passes since the last that a quorum answered.
	lossCount int
	// slowReplyWait is how long the latest transmission waits for servers that have read it.
	slowReplyWait time.Duration
	// admission is nil unless a transmission waits for one. priorityCount counts those granted after the first votes.
	admission     *admissionWait
	priorityCount int
	// pass is the current one; previousPass still accepts late replies.
	pass, previousPass *pass
	// answered holds the servers that have answered any pass.
	answered    quorum.Set
	isFinalPass bool
	// delays is that of the latest reply to a ballot.
	delays wire.Delays
	// updatedServers have shown all successions that the wallet knew.
	updatedServers quorum.Set
	// startedAt is the time of the first pass, and decidedAt that of the latest outcome.
	startedAt, decidedAt time.Duration
	backoffTimer         *engine.Timer
	// cancelRepair is nil unless a repair of provisional coins is running.
	cancelRepair engine.Cancel
}

// resume starts the first pass, or the next one of a transfer that is stalled or has dropped its items, once the fleet admits it.
func (t *transfer) resume() {
	if !t.hasStarted {
		t.hasStarted, t.undecidedCount, t.startedAt = true, len(t.intents), t.manager.engine.Now()
		t.manager.deliveringCount++
	}
	switch {
	case t.isAbandoned():
		t.finish()
	case !t.acquireCoins():
	default:
		t.runPassIfAdmitted()
	}
}

// isAbandoned reports whether neither an operation nor a started wallet waits for t.
func (t *transfer) isAbandoned() bool {
	return (t.isRepeat || !t.manager.engine.IsStarted) && !slices.ContainsFunc(t.intents, func(pending *intent) bool {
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

func (t *transfer) usesStream() bool { return len(t.intents) > datagramBallots*maxDatagramsPerServer }

// addRequests adds the ballots for server to p, split into datagrams if they are few.
func (t *transfer) addRequests(p *pass, server coin.ServerIndex, resolve bool) {
	var versions []coin.Version
	var ballots []wire.Ballot
	requestSize, needsNoBallot := datagramBallots, true
	for index := range t.items {
		item := &t.items[index]
		if !item.needsBallot(server, p.includesSilent) {
			continue
		}
		if versions == nil {
			versions, ballots = make([]coin.Version, 0, len(t.items)-index), make([]wire.Ballot, 0, len(t.items)-index)
		}
		round := item.FindBallotRound(t.manager.engine.Size.Thresholds(), p.roundServers)
		ballot := item.buildBallot(round, server, p.wipedServers.Has(server))
		needsNoBallot = needsNoBallot && item.hasTakenBallot(server)
		if ballot.TokenPath != nil || ballot.MintSignature != nil {
			requestSize = datagramLargeBallots
		}
		if item.needsOwnRequest.Has(server) {
			p.Add(server, &wire.Request{Op: wire.OpVote, Resolve: resolve, IsAdmitted: p.isAdmitted, Coins: []coin.Version{item.intent.entry.Version}, Ballots: []wire.Ballot{ballot}})
			continue
		}
		versions, ballots = append(versions, item.intent.entry.Version), append(ballots, ballot)
	}
	if len(ballots) > requestSize*maxDatagramsPerServer {
		requestSize = len(ballots)
		// Only the confirmation is missing, and a check asks for it in a few bytes for each coin instead of 120.
		if resolve && t.passCount == 1 && needsNoBallot {
			p.Add(server, &wire.Request{Op: wire.OpCheck, Resolve: true, Coins: versions})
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
		p.Add(server, &wire.Request{Op: wire.OpVote, Resolve: resolve, IsAdmitted: p.isAdmitted, HandledSum: handledSum, Coins: versions[start:end], Ballots: ballots[start:end]})
	}
}

// decision is an outcome that waits for its commit. It has no pointer into transfer.items,
// which take about 5 KB for each coin and must not accumulate behind a slow disk.
type decision struct {
	intent  *intent
	outcome Outcome
}

func (t *transfer) handleReply(p *pass, k *rpc.Call, reply *wire.Reply) {
	m := t.manager
	var entries []ledger.Entry
	var decided []decision
	t.answered = t.answered.With(k.Server)
	if reply.Op == wire.OpVote {
		t.delays = reply.Delays
	}
	if reply.CoveredStamp != 0 {
		m.repairs.ExtendSubscription(k.Server, reply.CoveredStamp)
	}
	if uint32(reply.FleetSequence) >= m.engine.Config.Fleet.Sequence.Load() {
		t.updatedServers = t.updatedServers.With(k.Server)
	}
	itemIndex, isFirstMint := 0, true
	for index, version := range k.Request.Coins {
		for t.items[itemIndex].intent.entry.Version != version {
			itemIndex++
		}
		item := &t.items[itemIndex]
		item.addReport(k.Server, k.Baseline.GetAcknowledgement(reply), reply.Reports[index])
		if k.Request.Op == wire.OpVote && version.Generation == 0 && p.updatedServers.Has(k.Server) {
			item.noteMintReply(k.Server, &k.Request.Ballots[index], isFirstMint)
			isFirstMint = false
		}
		if item.outcome != OutcomePending {
			continue
		}
		item.outcome = item.deferUndecidedRace(m.engine.Size, outcomesByVerdict[item.Decide(m.engine.Size.Thresholds())])
		if item.outcome != OutcomePending {
			entries, item.decidingPass = t.appendOutcome(entries, item), t.passCount
			m.setUndecided(item.intent, false)
			decided = append(decided, decision{item.intent, item.getReportedOutcome()})
		}
	}
	if len(decided) > 0 {
		t.undecidedCount, t.decidedAt = t.undecidedCount-len(decided), m.engine.Now()
		isSample, startedAt := t.undecidedCount == 0 && t.passCount == 1 && !t.usesStream(), t.startedAt
		m.engine.Commit(entries, func() {
			if isSample {
				m.repairs.ObservePayment(m.engine.Now() - startedAt)
			}
			for _, d := range decided {
				m.completeIntent(d.intent)
				reportOutcome(d.intent, d.outcome)
			}
		})
		if t.undecidedCount == 0 {
			t.pass.LimitRetransmissions()
			t.skipBackoff()
			if send := t.cancelAdmission(); send != nil {
				send()
			}
			t.sequence.adjustWindow(t)
			t.releaseCoins()
			m.queue.release(t)
		}
	}
	if t.undecidedCount == 0 && m.rpc.Serving&^t.answered == 0 {
		t.startSuccessor()
	}
	t.sequence.startWaiting()
	if p == t.pass && t.undecidedCount > 0 {
		t.countAnswer(k, reply)
	}
	if t.pass != nil && p != t.pass && t.isFinalPass && !t.needsBallots(t.pass.FindUnanswered()) {
		t.pass.End()
	}
}

// needsBallots reports whether a ballot to one of servers can change or confirm anything.
func (t *transfer) needsBallots(servers quorum.Set) bool {
	for server := range servers.Members() {
		for index := range t.items {
			if t.items[index].needsBallot(server, true) {
				return true
			}
		}
	}
	return false
}

func (t *transfer) appendOutcome(entries []ledger.Entry, item *transferItem) []ledger.Entry {
	if t.isRepeat {
		return entries
	}
	spent, reference := item.intent.entry.Version, item.intent.entry.Reference
	if item.outcome == OutcomeSaved {
		if t.manager.engine.Ledger.IsCredited(spent.Next()) {
			item.outcome = OutcomeAlreadyReceived
			return append(entries, ledger.Entry{Kind: ledger.EntryRejected, Version: spent, Reference: reference})
		}
		saved := ledger.Entry{Kind: ledger.EntrySaved, Version: spent.Next(), Memo: item.Record.Tag.GetMemo(), Reference: reference}
		saved.Fate = t.findHeldFate(spent)
		t.setConfirmation(&saved, item)
		t.manager.repairs.ExcludeCoin(spent.Coin)
		if item.isAdopted() {
			saved.Kind, saved.Fate = ledger.EntryAdopted, cmp.Or(t.manager.findSentFate(spent, saved.Memo), saved.Fate)
		}
		return append(entries, saved)
	}
	entries = t.manager.appendRejection(entries, item)
	if held, ok := t.manager.engine.Ledger.GetHolding(spent.Coin); ok && held.Version == spent && item.outcome == OutcomeTaken {
		entries = append(entries, check.BuildRemoval(&t.manager.engine.Ledger, spent, &item.ReportSet))
	}
	return entries
}

// findHeldFate returns the Fate of the held version that a won transfer of spent replaces. During
// the search of a gap, the wallet that wrote the backup may have taken back a version before spent.
func (t *transfer) findHeldFate(spent coin.Version) ledger.Fate {
	l := &t.manager.engine.Ledger
	if !l.IsSearching() {
		return 0
	}
	if held, isHeld := l.GetHolding(spent.Coin); isHeld && held.Generation < spent.Generation {
		return ledger.FateUncertain
	}
	return 0
}

func (t *transfer) finish() {
	m := t.manager
	t.cancelAdmission()
	t.pass.close()
	t.previousPass.close()
	for index, pending := range t.intents {
		lazymap.Delete(&m.intents, pending.entry)
		// An outcome stays in the backlog until it is synced.
		if t.items == nil || t.items[index].outcome == OutcomePending {
			m.completeIntent(pending)
		}
	}
	t.releaseSavedCoins(t.passCount)
	if t.cancelRepair != nil {
		m.engine.QueueCallback(t.cancelRepair)
	}
	t.items, t.pass, t.previousPass = nil, nil, nil
	t.releaseCoins()
	t.startSuccessor()
	m.queue.release(t)
	m.deliveringCount--
	m.notifyIdleWaiters()
}
