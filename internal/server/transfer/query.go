package transfer

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// queryTimeout is how long a query accepts late replies, unless isAwaitingLateReplies. Nothing but a fence waits for them.
	queryTimeout = 2 * time.Second
	// maxEagerQueries is the largest burst of queries that start without waiting for a tick. Each tick without a
	// query allows one more. A query costs two messages for each peer, so under load the calls of a tick share one.
	maxEagerQueries = 4
	// maxScheduledQueries is the most queries in flight that no wallet waits for.
	maxScheduledQueries = 2
	// In an overload, those queries take one coin for each overloadQuerySpacing. Every voter queries each waiting
	// payment, which would otherwise take most of the fleet's time. The limit outlasts the last sign of one by overloadHoldTime.
	overloadQuerySpacing = 2 * time.Millisecond
	overloadHoldTime     = time.Second
)

// query collects all peers' reports on some coins and applies what they prove.
type query struct {
	request wire.Query
	sentAt  time.Duration
	// open holds the indexes of the coins that the query has not changed yet.
	open   []int
	before []quorum.Report
	// current is the subset of answered whose reports are of the request's epoch.
	answered, current quorum.Set
	reports           [coin.MaxServers][]quorum.Report
	waiters           []waiter
	charge            queryCharge
	// awaitedCount is the number of reachable peers that are not in current, and not known to recover, since those attest nothing.
	awaitedCount int
	// isForCheck means that a waiter is a check that asks to resolve votes.
	isForCheck bool
	// isScheduled means that the query counts toward maxScheduledQueries.
	isScheduled bool
	// isInWindow means that it counts toward the queryWindow, and isLate that it has left that without a quorum.
	isInWindow, isLate bool
	// quorumDelay is the time until a quorum had answered, or 0 before.
	quorumDelay time.Duration
}

// resolver queries the peers about the coins that the own state cannot decide.
type resolver struct {
	*environment
	// resume serves a call again after its query.
	resume func(*step.Step, *step.Call)
	// reports is scratch space.
	reports [coin.MaxServers]quorum.Report

	// next gathers coins and waiters until it is sent.
	next *query
	// sent holds the unfinished queries.
	sent                       []*query
	eagerCount, scheduledCount int
	coinCount                  int
	lateCount                  int
	window                     queryWindow
	budget                     queryBudget
	schedule                   querySchedule
	stalls                     stallTable
	waitLog                    waitLog
	createdBlockCounts         [coin.MaxServers]int
	// servingPeers is the set of serving peers at the last tick.
	servingPeers quorum.Set
	// Until overloadEndsAt, no scheduled query starts before nextScheduledAt.
	overloadEndsAt, nextScheduledAt time.Duration
}

func (r *resolver) hasLiveQuorum() bool {
	return r.members.GetLivePeers().Len()+1 >= r.members.Size.Quorum()
}

// sendQuery sends the gathered coins at the end of a step, unless they must wait for the tick.
func (r *resolver) sendQuery(s *step.Step) {
	if r.next != nil && r.eagerCount < maxEagerQueries {
		r.eagerCount++
		r.startNextQuery(s)
	}
}

func (r *resolver) startNextQuery(s *step.Step) {
	if next := r.next; next != nil {
		r.next = nil
		r.startQuery(s, next)
	}
}

func (r *resolver) startQuery(s *step.Step, q *query) {
	slices.Sort(q.request.Coins)
	q.request.Coins = slices.Compact(q.request.Coins)
	q.request.Exchange, q.sentAt = r.members.NewExchange(), s.Now
	for index, id := range q.request.Coins {
		q.open, q.before = append(q.open, index), append(q.before, r.store.Get(id).Report)
	}
	r.sent = append(r.sent, q)
	r.replies.noteRequest(r.members.Others, s.Now)
	r.counters.Queries++
	s.Send(r.members.Others, &q.request, step.SendUrgent)
}

func (r *resolver) answerQuery(s *step.Step, from coin.ServerIndex, request *wire.Query) {
	//safeguard:false no-coin-report-before-new-incarnation
	if r.members.GetPhase() == membership.PhaseIncarnation {
		return
	}
	// Reading the coins would hold the writer lock during disk I/O, and so stop the catch-up.
	if r.store.IsLoading() {
		return
	}
	reply := &wire.QueryReply{Exchange: r.members.AnswerExchange(request.Exchange), Reports: make([]quorum.Report, len(request.Coins))}
	for index, id := range request.Coins {
		reply.Reports[index] = r.reporter.GetReport(id)
	}
	//safeguard:replace query-replies-wait-for-sync step.SendAfterSync|step.SendUrgent => step.SendUrgent
	s.SendTo(from, reply, step.SendAfterSync|step.SendUrgent)
}

func (r *resolver) handleQueryReply(s *step.Step, from coin.ServerIndex, reply *wire.QueryReply) {
	position := slices.IndexFunc(r.sent, func(q *query) bool { return q.request.ID == reply.ID })
	if position < 0 || len(reply.Reports) != len(r.sent[position].request.Coins) {
		return
	}
	q := r.sent[position]
	if r.observeLatency != nil {
		r.observeLatency(from, s.Now-q.sentAt)
	}
	q.answered, q.current, q.reports[from] = q.answered.With(from), q.current.Without(from), reply.Reports
	if q.quorumDelay == 0 && q.answered.Len()+1 >= r.members.Size.Quorum() {
		q.quorumDelay = max(s.Now-q.sentAt, 1)
		r.releaseWindow(q, s.Now)
	}
	//safeguard:true query-replies-of-current-epoch-2
	if reply.Epoch == q.request.Epoch {
		q.current = q.current.With(from)
		r.resolveOpenCoins(s, q, false)
	}
	r.advanceQuery(s, q)
}

//safeguard:true query-replies-of-current-epoch q.request.Epoch == r.members.GetEpoch()
func (r *resolver) isQueryCurrent(q *query) bool { return q.request.Epoch == r.members.GetEpoch() }

// appendReports appends the reports of the request's epoch on coin index.
func (q *query) appendReports(reports []quorum.Report, index int) []quorum.Report {
	for peer := range q.current.Members() {
		reports = append(reports, q.reports[peer][index])
	}
	return reports
}

// findPeers returns those of peers whose report on coin index satisfies predicate.
func (q *query) findPeers(peers quorum.Set, index int, predicate func(*quorum.Report) bool) quorum.Set {
	for peer := range peers.Members() {
		if !predicate(&q.reports[peer][index]) {
			peers = peers.Without(peer)
		}
	}
	return peers
}

// resolveOpenCoins applies the reports of q. A fenced coin waits until isComplete,
// when every reachable peer has answered or timed out, since any of them may hold a newer record.
func (r *resolver) resolveOpenCoins(s *step.Step, q *query, isComplete bool) {
	if !r.isQueryCurrent(q) || q.current.Len()+1 < r.members.Size.Quorum() {
		return
	}
	openCount := len(q.open)
	recovering := r.members.GetLivePeers() &^ r.members.GetServingPeers()
	q.awaitedCount = (r.members.FindReachablePeers() &^ recovering &^ q.current).Len()
	//safeguard:true fence-waits-for-every-reachable-peer q.before[index].Fenced == isComplete
	q.open = slices.DeleteFunc(q.open, func(index int) bool { return q.before[index].Fenced == isComplete && r.resolveCoin(s, q, index) })
	if len(q.open) < openCount {
		r.budget.refund(&q.charge, openCount-len(q.open))
		r.releaseResolvedWaiters(s, q)
	}
}

// resolveCoin applies the reports on coin index of q. It returns true if the
// coin is unfenced and has a new record or round since q was sent.
func (r *resolver) resolveCoin(s *step.Step, q *query, index int) bool {
	id := q.request.Coins[index]
	previous := r.store.Get(id)
	state := previous
	reports := q.appendReports(r.reports[:0], index)
	//safeguard:replace attested-record-awaits-peers-that-may-refute-it q.awaitedCount => 0
	state.ConfirmAttested(r.members.Size, reports, q.awaitedCount)
	state.Resolve(r.members.Size, reports)
	if r.isConflictRepeated(s, q, index, &state, reports) {
		state.AdoptSurvivingRecord(r.members.Size, reports)
	}
	// Newer records keep the fence even if their holders are in another epoch.
	isNewer := func(report *quorum.Report) bool { return report.Record.Generation > state.Record.Generation }
	if previous.Fenced && q.findPeers(q.answered, index, isNewer).Len() >= replica.MinHolderCount {
		state.Fenced = true
	}
	if state.Report != previous.Report {
		r.store.Put(id, state)
		r.countResolution(&previous, &state)
	}
	before := &q.before[index]
	return !state.Fenced && (state.Record != before.Record || state.Round != before.Round || before.Fenced && !state.HasVote)
}

// isConflictRepeated passes on whether reports conflict with state, and returns true if those of an earlier query did too.
func (r *resolver) isConflictRepeated(s *step.Step, q *query, index int, state *replica.State, reports []quorum.Report) bool {
	version := coin.Version{Coin: q.request.Coins[index], Generation: state.Record.Generation}
	dissenters := q.findPeers(q.current, index, state.IsContradictedBy)
	if dissenters != 0 && state.HasConflict(r.members.Size, reports) {
		return r.conflicts.Confirm(version, dissenters, state.Fenced, q.sentAt, s.Now)
	}
	r.conflicts.Withdraw(version, q.current&^dissenters)
	return false
}

func (r *resolver) countResolution(previous, state *replica.State) {
	switch {
	case state.Record != previous.Record && !state.HasNumber && !previous.Fenced:
		r.counters.MissedRecords++
	case state.Record != previous.Record:
		r.counters.Confirms++
	case state.Round != previous.Round:
		r.counters.RoundAdvances++
	}
}

func (r *resolver) finishQuery(s *step.Step, q *query) {
	r.sent = slices.DeleteFunc(r.sent, func(other *query) bool { return other == q })
	if r.releaseWindow(q, s.Now); q.isLate {
		r.lateCount--
	}
	r.resolveOpenCoins(s, q, true)
	if r.isQueryCurrent(q) {
		r.reportStalledVotes(s, q)
		r.logWaitingCoin(q, s.Now)
	}
	r.releaseWaiters(s, q)
}

func (r *resolver) releaseWindow(q *query, now time.Duration) {
	if q.isInWindow {
		q.isInWindow = false
		r.window.release(len(q.request.Coins), q.sentAt, now)
	}
}

// isAwaitingLateReplies reports whether q lacks a quorum, or its other peers have not had the quorum's time again.
func (q *query) isAwaitingLateReplies(elapsed time.Duration) bool {
	return q.isLate && q.quorumDelay == 0 && elapsed <= lateQueryTimeout || elapsed <= 2*q.quorumDelay
}

// advanceQuery finishes q or releases its waiters, if no reply that they need is missing.
// Only a fence needs the peers that do not serve or are silent.
func (r *resolver) advanceQuery(s *step.Step, q *query) {
	missing, elapsed := r.findAnsweringPeers()&^q.answered, s.Now-q.sentAt
	isOverdue := elapsed > queryTimeout
	if isOverdue && q.isInWindow && r.lateCount < maxLateQueries {
		r.releaseWindow(q, s.Now)
		q.isLate = true
		r.lateCount++
	}
	// Without a quorum, the peers seem unreachable if all their heartbeats are queued behind their replies.
	isAnswered := r.members.FindReachablePeers()&^q.answered == 0 && !q.isInWindow && (!q.isLate || q.quorumDelay != 0)
	switch {
	case !r.isQueryCurrent(q) || len(q.open) == 0 || isOverdue && !q.isAwaitingLateReplies(elapsed) || isAnswered:
		r.finishQuery(s, q)
	case isOverdue || missing == 0 && q.answered.Len()+1 >= r.members.Size.Quorum() || elapsed > minReplyTimeout && elapsed > r.replies.computeTimeout(missing):
		r.releaseWaiters(s, q)
	}
}

func (r *resolver) tick(s *step.Step) {
	for _, q := range slices.Clone(r.sent) {
		r.advanceQuery(s, q)
	}
	if r.next == nil {
		r.eagerCount = max(r.eagerCount-1, 0)
	}
	r.startNextQuery(s)
	r.stalls.removeExpired(s.Now)
	// A peer that has returned may be the one that a vote or a fence was waiting for.
	if returned := r.members.GetServingPeers() &^ r.servingPeers; returned != 0 {
		r.replies.noteAlive(returned)
		//safeguard:drop returning-peer-restarts-queries
		r.schedule.resetAt = s.Now
	}
	r.servingPeers = r.members.GetServingPeers()
	//safeguard:true load-overload-limits-background-queries s.Now
	//safeguard:replace load-limit-on-background-queries-ends min(r.overloadEndsAt, r.nextScheduledAt) => r.nextScheduledAt
	for r.scheduledCount < maxScheduledQueries && r.hasLiveQuorum() && s.Now >= min(r.overloadEndsAt, r.nextScheduledAt) {
		limit := r.window.getQueryLimit()
		ids := r.antiEntropy.AppendMissedCoins(r.schedule.takeDueCoins(r.store, limit, s.Now), limit, s.Now)
		if len(ids) == 0 {
			return
		}
		r.scheduledCount++
		r.nextScheduledAt = s.Now + time.Duration(len(ids))*overloadQuerySpacing
		q := &query{request: wire.Query{Coins: ids}, isScheduled: true, isInWindow: true}
		r.startQuery(s, q)
		r.window.inFlightCount += len(q.request.Coins)
	}
}
