package transfer

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// maxQueryCoins bounds the coins of the calls that wait; beyond it, calls are answered from local state.
	maxQueryCoins = 32 * wire.MaxRequestCoins
	// maxCallQueries is the most queries before one reply. A lock and a decision take one each, and a new round two more.
	maxCallQueries = 6
)

// waiter is a call that waits for a query to change its coins ids.
type waiter struct {
	call *step.Call
	ids  []coin.ID
}

// queryBeforeReply defers c until the peers have been queried about ids, then
// dispatches it again. It returns false if c is to be answered now.
func (r *resolver) queryBeforeReply(s *step.Step, c *step.Call, ids []coin.ID) bool {
	return len(ids) > 0 && (c.QueryCount == 0 || c.MayQueryAgain) && r.addWaiter(s, waiter{call: c, ids: ids})
}

// addWaiter adds w to the next query, unless that exceeds a limit, and reports whether it did.
func (r *resolver) addWaiter(s *step.Step, w waiter) bool {
	if r.coinCount > maxQueryCoins || !r.hasLiveQuorum() || !r.window.admitCall(len(w.ids), s.Now) || !r.budget.hasRoom(len(w.ids), s.Now) {
		return false
	}
	w.call.QueryCount, w.call.MayQueryAgain = w.call.QueryCount+1, false
	r.coinCount += len(w.call.Request.Coins)
	if next := r.next; next != nil && len(next.request.Coins)+len(w.ids) > wire.MaxRequestCoins {
		r.startNextQuery(s)
	}
	if r.next == nil {
		r.next = &query{}
	}
	next := r.next
	next.request.Coins, next.waiters = append(next.request.Coins, w.ids...), append(next.waiters, w)
	next.isForCheck = next.isForCheck || w.call.Request.Op == wire.OpCheck && w.call.Request.Resolve
	r.budget.draw(&next.charge, len(w.ids))
	return true
}

// releaseResolvedWaiters dispatches the calls that have no open coin in q, so that an undecided coin delays only its own.
func (r *resolver) releaseResolvedWaiters(s *step.Step, q *query) {
	q.waiters = slices.DeleteFunc(q.waiters, func(w waiter) bool {
		isResolved := !slices.ContainsFunc(w.ids, q.isOpen)
		if isResolved {
			r.coinCount -= len(w.call.Request.Coins)
			r.resume(s, w.call)
		}
		return isResolved
	})
}

// findIndex returns the index of id, which is one of the coins of q.
func (q *query) findIndex(id coin.ID) int {
	index, _ := slices.BinarySearch(q.request.Coins, id)
	return index
}

func (q *query) isOpen(id coin.ID) bool {
	_, isOpen := slices.BinarySearch(q.open, q.findIndex(id))
	return isOpen
}

// releaseWaiters ends the wait for q, and makes room for another query. A call gets another query if
// this one has advanced an open coin, which is quicker than its wallet's retry. So does a ballot after one ineffective
// query, which may have overtaken the other servers' ballots or locks, or met a change of epoch.
func (r *resolver) releaseWaiters(s *step.Step, q *query) {
	if q.isScheduled {
		q.isScheduled = false
		r.scheduledCount--
	}
	r.releaseResolvedWaiters(s, q)
	isInconclusive := r.findAnsweringPeers()&^q.answered == 0 || !r.isQueryCurrent(q)
	for _, w := range q.waiters {
		r.coinCount -= len(w.call.Request.Coins)
		c := w.call
		hasAdvanced := slices.ContainsFunc(w.ids, func(id coin.ID) bool { return q.isOpen(id) && r.hasChanged(q, q.findIndex(id)) })
		//safeguard:false ballot-query-repeated isInconclusive
		isRetried := isInconclusive && c.Request.Op == wire.OpVote && !c.WasQueryIneffective
		c.MayQueryAgain, c.WasQueryIneffective = c.QueryCount < maxCallQueries && (hasAdvanced || isRetried), !hasAdvanced
		r.resume(s, c)
	}
	q.waiters = nil
}
