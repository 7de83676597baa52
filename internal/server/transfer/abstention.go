package transfer

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

const (
	// A check ends round 0 once it has been stalled for minStallTime. That time grows fourfold
	// with each of the first stallGrowthRounds rounds, so that a slow payee outlasts it.
	minStallTime      = 250 * time.Millisecond
	stallGrowthRounds = 4
	// minUncheckedStallTime is the least time after which the servers end a round by themselves.
	minUncheckedStallTime = 10 * time.Second
)

// stallTable holds the own votes that a query could not resolve, although enough servers answered to end their round.
// Each value is the time at which that was first seen.
type stallTable map[votingRound]time.Duration

func (s stallTable) remove(round votingRound) { delete(s, round) }

// isAbandoned records that the vote of state is stalled at now, and reports whether it has been so for long enough.
func (s stallTable) isAbandoned(id coin.ID, state *replica.State, now time.Duration, isChecked bool) bool {
	since, isKnown := s[getVotingRound(id, state)]
	if !isKnown {
		s[getVotingRound(id, state)] = now
		return false
	}
	limit := minStallTime << (2 * min(state.Round, stallGrowthRounds))
	if !isChecked {
		limit = max(limit, minUncheckedStallTime)
	}
	return now-since >= limit
}

// endAbandonedRounds asks the peers to abstain on each open coin of q whose vote is abandoned.
// It asks only if their abstentions suffice, since fewer would block the round without ending it.
func (r *resolver) endAbandonedRounds(s *step.Step, q *query) {
	var rounds []quorum.Proposal
	for _, index := range q.open {
		id := q.request.Coins[index]
		state := r.store.Get(id)
		if !state.HasVote || state.Fenced {
			continue
		}
		reports := append(q.appendReports(r.reports[:0], index), state.Report)
		if r.members.Size.CanAbstentionsEndRound(reports, state.Record, state.Round) && r.stalls.isAbandoned(id, &state, s.Now, q.isForCheck) {
			rounds = append(rounds, quorum.Proposal{Coin: id, Record: state.Record, Round: state.Round})
			r.schedule.addOnce(id, &state, s.Now)
		}
	}
	if len(rounds) > 0 {
		s.Send(r.members.Others, &wire.Abstain{Exchange: r.members.NewExchange(), Rounds: rounds}, step.SendAfterSync|step.SendUrgent)
	}
}

// handleAbstain abstains where it can, and schedules the queries that then find each round dead.
func (r *resolver) handleAbstain(s *step.Step, request *wire.Abstain) {
	if !r.members.IsServing() || request.Epoch != r.members.GetEpoch() {
		return
	}
	for _, round := range request.Rounds {
		state := r.store.Get(round.Coin)
		var number coin.AuthenticityNumber
		r.random.Fill(number[:])
		if state.Abstain(r.members.Self, round.Record, round.Round, number) {
			r.store.Put(round.Coin, state)
			r.counters.Abstentions++
			r.schedule.add(round.Coin, &state, 0, s.Now)
		} else if state.HasVote {
			r.schedule.addOnce(round.Coin, &state, s.Now)
		}
	}
}
