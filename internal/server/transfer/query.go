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
	// queryTimeout is how long a query accepts late replies. Nothing but a fence waits for them.
	queryTimeout = 2 * time.Second
	// maxEagerQueries is the number of queries in flight above which new coins
	// wait for the next tick and share a query.
	maxEagerQueries = 4
	// maxScheduledQueries is the most queries in flight that no wallet waits for.
	maxScheduledQueries = 2
	// maxQueryCoins bounds the coins of the calls that wait; beyond it, calls are answered from local state.
	maxQueryCoins = 32 * wire.MaxRequestCoins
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
	waiters           []*step.Call
	charge            queryCharge
	// isForCheck means that a waiter is a check that asks to resolve votes.
	isForCheck, isScheduled bool
	// isOverdue means that the query has released its waiters, and no longer counts as in flight.
	isOverdue bool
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
	// sent holds the unfinished queries. inFlightCount of them are not overdue, and scheduledCount of those have no waiter.
	sent                          []*query
	inFlightCount, scheduledCount int
	coinCount                     int
	budget                        queryBudget
	schedule                      querySchedule
	stalls                        stallTable
	createdBlockCounts            [coin.MaxServers]int
	// servingPeers is the set of serving peers at the last tick.
	servingPeers quorum.Set
}

// queryBeforeReply defers c until the peers have been queried about ids, then
// dispatches it again. It returns false if c is to be answered now.
func (r *resolver) queryBeforeReply(s *step.Step, c *step.Call, ids []coin.ID) bool {
	if len(ids) == 0 || c.HasQueried || r.coinCount > maxQueryCoins || !r.hasLiveQuorum() || !r.budget.hasRoom(len(ids), s.Now) {
		return false
	}
	c.HasQueried = true
	r.coinCount += len(c.Request.Coins)
	if next := r.next; next != nil && len(next.request.Coins)+len(ids) > wire.MaxRequestCoins {
		r.startNextQuery(s)
	}
	if r.next == nil {
		r.next = &query{}
	}
	next := r.next
	next.request.Coins, next.waiters = append(next.request.Coins, ids...), append(next.waiters, c)
	next.isForCheck = next.isForCheck || c.Request.Op == wire.OpCheck && c.Request.Resolve
	r.budget.draw(&next.charge, len(ids))
	return true
}

func (r *resolver) hasLiveQuorum() bool {
	return r.members.GetLivePeers().Len()+1 >= r.members.Size.Quorum()
}

// sendQuery sends the gathered coins at the end of a step, unless many queries are in flight.
func (r *resolver) sendQuery(s *step.Step) {
	if r.inFlightCount < maxEagerQueries {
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
	r.inFlightCount++
	r.counters.Queries++
	s.Send(r.members.Others, &q.request, step.SendUrgent)
}

func (r *resolver) answerQuery(s *step.Step, from coin.ServerIndex, request *wire.Query) {
	if r.members.GetPhase() == membership.PhaseIncarnation {
		return
	}
	reply := &wire.QueryReply{Exchange: r.members.AnswerExchange(request.Exchange), Reports: make([]quorum.Report, len(request.Coins))}
	r.store.Prefetch(request.Coins)
	for index, id := range request.Coins {
		reply.Reports[index] = r.reporter.GetReport(id)
	}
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
	if reply.Epoch == q.request.Epoch {
		q.current = q.current.With(from)
		r.resolveOpenCoins(s, q, false)
	}
	if !r.isQueryCurrent(q) || len(q.open) == 0 || r.members.FindReachablePeers()&^q.answered == 0 {
		r.finishQuery(s, q)
	}
}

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
	q.open = slices.DeleteFunc(q.open, func(index int) bool { return q.before[index].Fenced == isComplete && r.resolveCoin(s, q, index) })
}

// resolveCoin applies the reports on coin index of q. It returns true if the
// coin is unfenced and has a new record or round since q was sent.
func (r *resolver) resolveCoin(s *step.Step, q *query, index int) bool {
	id := q.request.Coins[index]
	previous := r.store.Get(id)
	state := previous
	reports := q.appendReports(r.reports[:0], index)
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
	r.resolveOpenCoins(s, q, true)
	if r.isQueryCurrent(q) {
		r.reportStalledVotes(s, q)
	}
	r.budget.refund(q.charge, len(q.request.Coins)-len(q.open))
	r.releaseWaiters(s, q)
}

// releaseWaiters dispatches the calls that wait for q, and makes room for another query.
func (r *resolver) releaseWaiters(s *step.Step, q *query) {
	if q.isOverdue {
		return
	}
	q.isOverdue = true
	if r.inFlightCount--; q.isScheduled {
		r.scheduledCount--
	}
	for _, c := range q.waiters {
		r.coinCount -= len(c.Request.Coins)
		r.resume(s, c)
	}
	q.waiters = nil
}

func (r *resolver) tick(s *step.Step) {
	for _, q := range slices.Clone(r.sent) {
		missing := r.members.FindReachablePeers() &^ q.answered
		if elapsed := s.Now - q.sentAt; missing == 0 || elapsed > queryTimeout {
			r.finishQuery(s, q)
		} else if elapsed > r.computeReplyTimeout(missing) {
			r.releaseWaiters(s, q)
		}
	}
	r.startNextQuery(s)
	r.stalls.removeExpired(s.Now)
	// A peer that has returned may be the one that a vote or a fence was waiting for.
	if r.members.GetServingPeers()&^r.servingPeers != 0 {
		r.schedule.resetAt = s.Now
	}
	r.servingPeers = r.members.GetServingPeers()
	for r.scheduledCount < maxScheduledQueries && r.hasLiveQuorum() {
		ids := r.antiEntropy.AppendMissedCoins(r.schedule.takeDueCoins(r.store, s.Now), s.Now)
		if len(ids) == 0 {
			return
		}
		r.scheduledCount++
		r.startQuery(s, &query{request: wire.Query{Coins: ids}, isScheduled: true})
	}
}
