package server

import (
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

const (
	queryTimeout = 2 * time.Second
	// maxEagerQueries is the number of queries in flight above which new coins
	// wait for the next tick and share a query.
	maxEagerQueries = 4
	// maxQueryCoins bounds the coins of the calls that wait; beyond it, calls are answered from local state.
	maxQueryCoins = 32 * wire.MaxRequestCoins

	// A coin with a vote or a fence is queried in the background after
	// minQueryDelay << level, and again at the next level while it stays so.
	minQueryDelay       = 125 * time.Millisecond
	queryLevelCount     = 7
	voteQueryLevel      = 3
	maxFencedQueryLevel = 4
)

// query collects all peers' reports on some coins and applies what they prove.
type query struct {
	request wire.Query
	sentAt  time.Duration
	// open holds the indexes of the coins that the query has not changed yet.
	open     []int
	before   []quorum.Report
	answered quorum.Set
	reports  [coin.MaxServers][]quorum.Report
	waiters  []*call
}

type scheduledQuery struct {
	version coin.Version
	round   quorum.Round
	dueAt   time.Duration
}

type queryTable struct {
	// next gathers coins and waiters until it is sent.
	next      *query
	inFlight  []*query
	coinCount int
	// background is the one query in flight that no wallet waits for.
	background *query
	scheduled  [queryLevelCount]fifo.Queue[scheduledQuery]
}

// queryBeforeReply defers c until the peers have been queried about ids, then
// dispatches it again. It returns false if c is to be answered now.
func (n *Node) queryBeforeReply(t *turn, c *call, ids []coin.ID) bool {
	if len(ids) == 0 || c.hasQueried || n.queries.coinCount > maxQueryCoins || n.peers.live.Len()+1 < n.config.Size.Quorum() {
		return false
	}
	c.hasQueried = true
	n.queries.coinCount += c.countCoins()
	if next := n.queries.next; next != nil && len(next.request.Coins)+len(ids) > wire.MaxRequestCoins {
		n.startNextQuery(t)
	}
	if n.queries.next == nil {
		n.queries.next = &query{}
	}
	next := n.queries.next
	next.request.Coins, next.waiters = append(next.request.Coins, ids...), append(next.waiters, c)
	return true
}

// countCoins returns how many coins a dispatch of c reads.
func (c *call) countCoins() int {
	if c.request.Op == wire.OpScan {
		return wire.MaxScanCoins
	}
	return len(c.request.Coins)
}

// sendQuery sends the gathered coins at the end of a turn, unless many queries are in flight.
func (n *Node) sendQuery(t *turn) {
	if len(n.queries.inFlight) < maxEagerQueries {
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
	n.queries.inFlight = append(n.queries.inFlight, q)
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
	position := slices.IndexFunc(n.queries.inFlight, func(q *query) bool { return q.request.ID == reply.ID })
	if position < 0 {
		return
	}
	q := n.queries.inFlight[position]
	n.observeLatency(from, t.now-q.sentAt)
	q.answered = q.answered.With(from)
	isCurrent := q.request.Epoch == n.epoch
	if isCurrent && reply.Epoch == n.epoch && len(reply.Reports) == len(q.request.Coins) {
		q.reports[from] = reply.Reports
		if q.answered.Len()+1 >= n.config.Size.Quorum() {
			q.open = slices.DeleteFunc(q.open, func(index int) bool { return n.resolveCoin(t, q, index) })
		}
	}
	if !isCurrent || len(q.open) == 0 || n.peers.live&^q.answered == 0 {
		n.finishQuery(t, q)
	}
}

// resolveCoin applies the reports on coin index of q. It returns true if the
// coin is unfenced and has a new record or round since q was sent.
func (n *Node) resolveCoin(t *turn, q *query, index int) bool {
	reports := t.reports[:0]
	for peer := range q.answered.Members() {
		if q.reports[peer] != nil {
			reports = append(reports, q.reports[peer][index])
		}
	}
	id := q.request.Coins[index]
	previous := n.store.Get(id)
	state := previous
	state.Resolve(n.config.Size, reports)
	if state.Report != previous.Report {
		n.putCoin(t, id, &state)
		if state.Record != previous.Record {
			n.counters.Confirms++
		} else if state.Round != previous.Round {
			n.counters.RoundAdvances++
		}
	}
	before := &q.before[index]
	return !state.Fenced && (state.Record != before.Record || state.Round != before.Round || before.Fenced && !state.HasVote)
}

func (n *Node) finishQuery(t *turn, q *query) {
	n.queries.inFlight = slices.DeleteFunc(n.queries.inFlight, func(other *query) bool { return other == q })
	if n.queries.background == q {
		n.queries.background = nil
	}
	for _, c := range q.waiters {
		n.queries.coinCount -= c.countCoins()
		n.dispatch(t, c)
	}
}

func (n *Node) tickQueries(t *turn) {
	for len(n.queries.inFlight) > 0 && t.now-n.queries.inFlight[0].sentAt > queryTimeout {
		n.finishQuery(t, n.queries.inFlight[0])
	}
	n.startNextQuery(t)
	if n.queries.background != nil {
		return
	}
	if ids := n.takeDueCoins(t); len(ids) > 0 && n.peers.live.Len()+1 >= n.config.Size.Quorum() {
		n.queries.background = &query{request: wire.Query{Coins: ids}}
		n.startQuery(t, n.queries.background)
	}
}

// takeDueCoins returns the scheduled coins that still have their vote or a
// fence, and schedules each of them again.
func (n *Node) takeDueCoins(t *turn) []coin.ID {
	var ids []coin.ID
	for level := range n.queries.scheduled {
		queue := &n.queries.scheduled[level]
		for len(ids) < wire.MaxRequestCoins && queue.Len() > 0 && queue.At(0).dueAt <= t.now {
			due := queue.Pop()
			version := due.version
			if _, _, isIdle := n.store.GetSummary(version.Coin); isIdle {
				continue
			}
			if state := n.store.Get(version.Coin); state.Fenced || state.HasVote && state.Record.Generation == version.Generation && state.Round == due.round {
				ids = append(ids, version.Coin)
				n.scheduleQuery(t, version.Coin, &state, level+1)
			}
		}
	}
	return ids
}

func (n *Node) scheduleQuery(t *turn, id coin.ID, state *replica.State, level int) {
	level = min(level, queryLevelCount-1)
	if state.Fenced {
		level = min(level, maxFencedQueryLevel)
	}
	n.queries.scheduled[level].Push(scheduledQuery{coin.Version{Coin: id, Generation: state.Record.Generation}, state.Round, t.now + minQueryDelay<<level})
}

// scheduleActiveCoins schedules every stored vote and fence when the server begins to serve.
func (n *Node) scheduleActiveCoins(t *turn) {
	var ids []coin.ID
	for block := range n.store.BlockCount() {
		ids = n.store.AppendActive(block, ids)
	}
	for _, id := range ids {
		state := n.store.Get(id)
		n.scheduleQuery(t, id, &state, 0)
	}
}
