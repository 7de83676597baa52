package transfer

import (
	"slices"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
)

// castFencedVotes casts each waiting ballot of the finished query q that replica.State.CastFencedVote accepts.
func (r *resolver) castFencedVotes(s *step.Step, q *query) {
	for _, w := range q.waiters {
		for ballotIndex := range w.call.Ballots {
			id := w.call.Request.Coins[ballotIndex].Coin
			index, isQueried := slices.BinarySearch(q.request.Coins, id)
			if !isQueried || !q.before[index].Fenced {
				continue
			}
			state := r.store.Get(id)
			isNewer := func(report *quorum.Report) bool { return report.Record.Generation > state.Record.Generation }
			if q.findPeers(q.answered, index, isNewer).Len() < replica.MinHolderCount &&
				state.CastFencedVote(r.members.Size, q.appendReports(r.reports[:0], index), &w.call.Ballots[ballotIndex]) {
				r.storeVote(s, id, &state)
			}
		}
	}
}
