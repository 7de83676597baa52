package transfer

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// maxQueryCoins bounds the coins of the calls that wait; beyond it, calls are answered from local state.
const maxQueryCoins = 32 * wire.MaxRequestCoins

// waiter is a call that waits for a query to change its coins ids.
type waiter struct {
	call *step.Call
	ids  []coin.ID
	// isRepeated means that this is its second query.
	isRepeated bool
}

// queryBeforeReply defers c until the peers have been queried about ids, then
// dispatches it again. It returns false if c is to be answered now.
func (r *resolver) queryBeforeReply(s *step.Step, c *step.Call, ids []coin.ID) bool {
	return len(ids) > 0 && !c.HasQueried && r.addWaiter(s, waiter{call: c, ids: ids})
}

// addWaiter adds w to the next query, unless that exceeds a limit, and reports whether it did.
func (r *resolver) addWaiter(s *step.Step, w waiter) bool {
	if r.coinCount > maxQueryCoins || !r.hasLiveQuorum() || !r.window.admitCall(len(w.ids), s.Now) || !r.budget.hasRoom(len(w.ids), s.Now) {
		return false
	}
	w.call.HasQueried = true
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

func (q *query) isOpen(id coin.ID) bool {
	index, _ := slices.BinarySearch(q.request.Coins, id)
	_, isOpen := slices.BinarySearch(q.open, index)
	return isOpen
}

// releaseWaiters ends the wait for q, and makes room for another query. A ballot gets a second
// query if the first may have overtaken it or met a change of epoch, which is quicker than its wallet's retry.
func (r *resolver) releaseWaiters(s *step.Step, q *query) {
	if q.isScheduled {
		q.isScheduled = false
		r.scheduledCount--
	}
	r.releaseResolvedWaiters(s, q)
	isInconclusive := r.findAnsweringPeers()&^q.answered == 0 || !r.isQueryCurrent(q)
	for _, w := range q.waiters {
		r.coinCount -= len(w.call.Request.Coins)
		//safeguard:true ballot-query-repeated w.isRepeated
		if w.isRepeated || !isInconclusive || w.call.Request.Op != wire.OpVote || !r.addWaiter(s, waiter{w.call, w.ids, true}) {
			r.resume(s, w.call)
		}
	}
	q.waiters = nil
}
