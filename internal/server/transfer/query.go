package transfer

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// queryTimeout, beyond the round trip, is how long a query accepts late replies, unless isAwaitingLateReplies.
	// Nothing but a fence waits for them.
	queryTimeout = 2 * time.Second
	// maxEagerQueries is the largest burst of queries that start without waiting for a tick. Each tick without a
	// query allows one more. A query costs two messages for each peer, so under load the calls of a tick share one.
	maxEagerQueries = 4
	// maxScheduledQueries is the most queries in flight that no wallet waits for.
	maxScheduledQueries = 2
)

// query collects all peers' reports on some coins and applies what they prove.
type query struct {
	request wire.Query
	sentAt  time.Duration
	// open holds the indexes of the coins that the query has not resolved yet.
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
	// quorumSize is how many servers must answer, this one included. A lock or a new round needs more than an adoption.
	quorumSize int
	// quorumDelay is the time until they had answered, or 0 before.
	quorumDelay time.Duration
}

// resolver queries the peers about the coins that the own state cannot decide.
type resolver struct {
	*environment
	// resume serves a call again after its query.
	resume func(*step.Step, *step.Call)
	// onCompletion runs after a vote without a ballot.
	onCompletion func(*step.Step, coin.ID)
	// hasAdoptionOrder is set by Service.OrderAdoption.
	hasAdoptionOrder bool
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
	q.quorumSize = r.members.Size.Quorum()
	if slices.ContainsFunc(q.before, func(own quorum.Report) bool { return own.CanVote() && !own.IsSettled() }) {
		q.quorumSize = r.thresholds.LockQuorum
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
	if q.quorumDelay == 0 && q.answered.Len()+1 >= q.quorumSize {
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

func (r *resolver) finishQuery(s *step.Step, q *query) {
	r.sent = slices.DeleteFunc(r.sent, func(other *query) bool { return other == q })
	if r.releaseWindow(q, s.Now); q.isLate {
		r.lateCount--
	}
	r.resolveOpenCoins(s, q, true)
	r.budget.refund(&q.charge, r.countChangedCoins(q))
	if r.isQueryCurrent(q) {
		r.requestClosing(s, q)
		r.logWaitingCoin(q, s.Now)
	}
	r.releaseWaiters(s, q)
}

func (r *resolver) releaseWindow(q *query, now time.Duration) {
	if q.isInWindow {
		q.isInWindow = false
		r.window.release(len(q.request.Coins), q.sentAt, now, r.replies.quorumRoundTrip)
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
	isOverdue := elapsed > queryTimeout+r.replies.quorumRoundTrip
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
	for r.scheduledCount < maxScheduledQueries && r.hasLiveQuorum() {
		limit := r.load.limitQuery(r.window.getQueryLimit(), s.Now)
		ids := r.schedule.takeDueCoins(r.store, limit, certificateRoundTrips*r.replies.quorumDelay, s.Now)
		ids = r.antiEntropy.AppendMissedCoins(ids, limit, s.Now)
		if len(ids) == 0 {
			return
		}
		r.scheduledCount++
		q := &query{request: wire.Query{Coins: ids}, isScheduled: true, isInWindow: true}
		r.startQuery(s, q)
		r.window.acquire(len(q.request.Coins))
		r.load.chargeQuery(len(q.before), q.countFencedCoins())
	}
}

func (q *query) countFencedCoins() (count int) {
	for index := range q.before {
		if q.before[index].Fenced {
			count++
		}
	}
	return count
}
