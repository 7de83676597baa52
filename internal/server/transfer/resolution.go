package transfer

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
)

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

// resolveCoin applies the reports on coin index of q. It returns true if the coin is unfenced, and
// has a new record or has come to permit any tag since q was sent.
func (r *resolver) resolveCoin(s *step.Step, q *query, index int) bool {
	id := q.request.Coins[index]
	previous := r.store.Get(id)
	state := previous
	//safeguard:replace attested-record-awaits-peers-that-may-refute-it q.awaitedCount => 0
	evidence := replica.Evidence{PeerReports: q.appendReports(r.reports[:0], index), AwaitedCount: q.awaitedCount}
	// Newer records keep the fence even if their holders are in another epoch.
	for peer := range (q.answered &^ q.current).Members() {
		evidence.OtherGenerations = append(evidence.OtherGenerations, q.reports[peer][index].Record.Generation)
	}
	state.Resolve(r.thresholds, &evidence)
	isConflict := r.isConflictRepeated(s, q, index, &state, evidence.PeerReports)
	//safeguard:true surviving-record-needs-order hasAdoptionOrder
	if isConflict && r.hasAdoptionOrder {
		state.AdoptSurvivingRecord(r.thresholds, &evidence)
	}
	if state.Report != previous.Report {
		r.storeChange(s, id, &previous, &state)
	}
	before := &q.before[index]
	hasOpened := state.IsSettled() && (state.Round != before.Round || before.Permit != quorum.PermitAny || before.Fenced)
	return !state.Fenced && state.Record != before.Record || hasOpened
}

// OrderAdoption lets the coins that are fenced now adopt a record which has survived more than RollbackBound
// rollbacks. Disks from a copy of the fleet look the same, so only an operator can tell. The order ends with Reset.
func (v *Service) OrderAdoption() { v.resolver.hasAdoptionOrder = true }

// countChangedCoins returns the number of open coins of q that have changed since it was sent.
func (r *resolver) countChangedCoins(q *query) (count int) {
	for _, index := range q.open {
		if r.hasChanged(q, index) {
			count++
		}
	}
	return count
}

func (r *resolver) hasChanged(q *query, index int) bool {
	return r.store.Get(q.request.Coins[index]).Report != q.before[index]
}

// isConflictRepeated passes on whether reports conflict with state, and returns true if those of an earlier query did too.
func (r *resolver) isConflictRepeated(s *step.Step, q *query, index int, state *replica.State, reports []quorum.Report) bool {
	version := coin.Version{Coin: q.request.Coins[index], Generation: state.Record.Generation}
	dissenters := q.findPeers(q.current, index, state.IsContradictedBy)
	if dissenters != 0 && state.HasConflict(r.thresholds, reports) {
		return r.conflicts.Confirm(version, dissenters, state.Fenced, q.sentAt, s.Now)
	}
	r.conflicts.Withdraw(version, q.current&^dissenters)
	return false
}

// storeChange replaces previous with state, counts the change, and schedules the query for the next step.
func (r *resolver) storeChange(s *step.Step, id coin.ID, previous, state *replica.State) {
	r.store.Put(id, *state)
	isNewRecord := state.Record != previous.Record
	switch {
	case isNewRecord && !state.HasNumber && !previous.Fenced:
		r.counters.MissedRecords++
	case isNewRecord:
		r.counters.Confirms++
	case state.Round != previous.Round:
		r.counters.RoundAdvances++
	case state.HasLock && (!previous.HasLock || state.LockRound != previous.LockRound):
		r.counters.Locks++
	}
	if state.HasCurrentVote() && (isNewRecord || !previous.HasVote || state.VoteRound != previous.VoteRound) {
		r.counters.Completions++
		r.onCompletion(s, id)
	}
	switch {
	case state.IsSettled():
	case isNewRecord || state.Round != previous.Round:
		r.schedule.add(id, state, 0, s.Now)
	default:
		r.schedule.addOnce(id, state, s.Now)
	}
}
