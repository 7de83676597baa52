package server

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	// queryTimeout is how long a query accepts late replies. Nothing but a fence waits for them.
	queryTimeout = 2 * time.Second
	// maxEagerQueries is the number of queries in flight above which new coins
	// wait for the next tick and share a query.
	maxEagerQueries = 4
	// maxBackgroundQueries is the most queries in flight that no wallet waits for.
	maxBackgroundQueries = 2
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
	waiters           []*call
	charge            queryCharge
	// isForCheck means that a waiter is a check that asks to resolve votes.
	isForCheck, isBackground bool
	// isOverdue means that the query has released its waiters, and no longer counts as in flight.
	isOverdue bool
}

type queryTable struct {
	// next gathers coins and waiters until it is sent.
	next *query
	// sent holds the unfinished queries. inFlightCount of them are not overdue, and backgroundCount of those have no waiter.
	sent                           []*query
	inFlightCount, backgroundCount int
	coinCount                      int
	budget                         queryBudget
	schedule                       querySchedule
	stalls                         stallTable
	// servingPeers is the set of serving peers at the last tick.
	servingPeers quorum.Set
}

// queryBeforeReply defers c until the peers have been queried about ids, then
// dispatches it again. It returns false if c is to be answered now.
func (n *Node) queryBeforeReply(t *turn, c *call, ids []coin.ID) bool {
	if len(ids) == 0 || c.hasQueried || n.queries.coinCount > maxQueryCoins || !n.hasLiveQuorum() || !n.queries.budget.hasRoom(len(ids), t.now) {
		return false
	}
	c.hasQueried = true
	n.queries.coinCount += len(c.request.Coins)
	if next := n.queries.next; next != nil && len(next.request.Coins)+len(ids) > wire.MaxRequestCoins {
		n.startNextQuery(t)
	}
	if n.queries.next == nil {
		n.queries.next = &query{}
	}
	next := n.queries.next
	next.request.Coins, next.waiters = append(next.request.Coins, ids...), append(next.waiters, c)
	next.isForCheck = next.isForCheck || c.request.Op == wire.OpCheck && c.request.Resolve
	n.queries.budget.draw(&next.charge, len(ids))
	return true
}

func (n *Node) hasLiveQuorum() bool { return n.peers.live.Len()+1 >= n.config.Size.Quorum() }

// sendQuery sends the gathered coins at the end of a turn, unless many queries are in flight.
func (n *Node) sendQuery(t *turn) {
	if n.queries.inFlightCount < maxEagerQueries {
		n.startNextQuery(t)
	}
}

func (n *Node) startNextQuery(t *turn) {
	if next := n.queries.next; next != nil {
		n.queries.next = nil
		n.startQuery(t, next)
	}
}

func (n *Node) startQuery(t *turn, q *query) {
	slices.Sort(q.request.Coins)
	q.request.Coins = slices.Compact(q.request.Coins)
	q.request.Exchange, q.sentAt = n.newExchange(), t.now
	for index, id := range q.request.Coins {
		q.open, q.before = append(q.open, index), append(q.before, n.store.Get(id).Report)
	}
	n.queries.sent = append(n.queries.sent, q)
	n.queries.inFlightCount++
	n.counters.Queries++
	t.send(n.others, &q.request, sendUrgent)
}

func (n *Node) answerQuery(t *turn, from coin.ServerIndex, request *wire.Query) {
	if n.phase == PhaseIncarnation {
		return
	}
	reply := &wire.QueryReply{Exchange: n.answerExchange(request.Exchange), Reports: make([]quorum.Report, len(request.Coins))}
	n.store.Prefetch(request.Coins)
	for index, id := range request.Coins {
		reply.Reports[index] = n.getReport(id)
	}
	t.sendTo(from, reply, sendAfterSync|sendUrgent)
}

func (n *Node) handleQueryReply(t *turn, from coin.ServerIndex, reply *wire.QueryReply) {
	position := slices.IndexFunc(n.queries.sent, func(q *query) bool { return q.request.ID == reply.ID })
	if position < 0 || len(reply.Reports) != len(n.queries.sent[position].request.Coins) {
		return
	}
	q := n.queries.sent[position]
	n.observeLatency(from, t.now-q.sentAt)
	q.answered, q.current, q.reports[from] = q.answered.With(from), q.current.Without(from), reply.Reports
	if reply.Epoch == q.request.Epoch {
		q.current = q.current.With(from)
		n.resolveOpenCoins(t, q, false)
	}
	if !n.isQueryCurrent(q) || len(q.open) == 0 || n.findReachablePeers()&^q.answered == 0 {
		n.finishQuery(t, q)
	}
}

func (n *Node) isQueryCurrent(q *query) bool { return q.request.Epoch == n.epoch }

// appendReports appends the reports of the request's epoch on coin index.
func (q *query) appendReports(reports []quorum.Report, index int) []quorum.Report {
	for peer := range q.current.Members() {
		reports = append(reports, q.reports[peer][index])
	}
	return reports
}

// hasNewerRecord reports whether any peer, in any epoch, shows a record after generation for coin index.
func (q *query) hasNewerRecord(index int, generation coin.Generation) bool {
	for peer := range q.answered.Members() {
		if q.reports[peer][index].Record.Generation > generation {
			return true
		}
	}
	return false
}

// resolveOpenCoins applies the reports of q. A fenced coin waits until isComplete,
// when every reachable peer has answered or timed out, since any of them may hold a newer record.
func (n *Node) resolveOpenCoins(t *turn, q *query, isComplete bool) {
	if !n.isQueryCurrent(q) || q.current.Len()+1 < n.config.Size.Quorum() {
		return
	}
	q.open = slices.DeleteFunc(q.open, func(index int) bool { return q.before[index].Fenced == isComplete && n.resolveCoin(t, q, index) })
}

// resolveCoin applies the reports on coin index of q. It returns true if the
// coin is unfenced and has a new record or round since q was sent.
func (n *Node) resolveCoin(t *turn, q *query, index int) bool {
	id := q.request.Coins[index]
	previous := n.store.Get(id)
	state := previous
	reports := q.appendReports(t.reports[:0], index)
	if state.Resolve(n.config.Size, reports) && n.confirmConflict(coin.Version{Coin: id, Generation: state.Record.Generation}, q.sentAt, t.now) {
		state.AdoptSurvivingRecord(n.config.Size, reports)
	}
	if previous.Fenced && q.hasNewerRecord(index, state.Record.Generation) {
		state.Fenced = true
	}
	if state.Report != previous.Report {
		n.store.Put(id, state)
		n.countResolution(&previous, &state)
	}
	before := &q.before[index]
	return !state.Fenced && (state.Record != before.Record || state.Round != before.Round || before.Fenced && !state.HasVote)
}

func (n *Node) countResolution(previous, state *replica.State) {
	switch {
	case state.Record != previous.Record && !state.HasNumber && !previous.Fenced:
		n.counters.MissedRecords++
	case state.Record != previous.Record:
		n.counters.Confirms++
	case state.Round != previous.Round:
		n.counters.RoundAdvances++
	}
}

func (n *Node) finishQuery(t *turn, q *query) {
	n.queries.sent = slices.DeleteFunc(n.queries.sent, func(other *query) bool { return other == q })
	n.resolveOpenCoins(t, q, true)
	if n.isQueryCurrent(q) {
		n.endAbandonedRounds(t, q)
	}
	n.queries.budget.refund(q.charge, len(q.request.Coins)-len(q.open))
	n.releaseWaiters(t, q)
}

// releaseWaiters dispatches the calls that wait for q, and makes room for another query.
func (n *Node) releaseWaiters(t *turn, q *query) {
	if q.isOverdue {
		return
	}
	q.isOverdue = true
	if n.queries.inFlightCount--; q.isBackground {
		n.queries.backgroundCount--
	}
	for _, c := range q.waiters {
		n.queries.coinCount -= len(c.request.Coins)
		n.dispatch(t, c)
	}
	q.waiters = nil
}

func (n *Node) tickQueries(t *turn) {
	table := &n.queries
	for _, q := range slices.Clone(table.sent) {
		missing := n.findReachablePeers() &^ q.answered
		if elapsed := t.now - q.sentAt; missing == 0 || elapsed > queryTimeout {
			n.finishQuery(t, q)
		} else if elapsed > n.computeReplyTimeout(missing) {
			n.releaseWaiters(t, q)
		}
	}
	n.startNextQuery(t)
	// A peer that has returned may be the one that a vote or a fence was waiting for.
	if n.peers.serving&^table.servingPeers != 0 {
		table.schedule.resetAt = t.now
	}
	table.servingPeers = n.peers.serving
	for table.backgroundCount < maxBackgroundQueries && n.hasLiveQuorum() {
		ids := n.antiEntropy.appendMissedCoins(table.schedule.takeDueCoins(n.store, t.now, table.stalls.remove), n.store, t.now)
		if len(ids) == 0 {
			return
		}
		table.backgroundCount++
		n.startQuery(t, &query{request: wire.Query{Coins: ids}, isBackground: true})
	}
}
