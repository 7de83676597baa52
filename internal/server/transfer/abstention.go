package transfer

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// MaxCreatedBlocks is how many blocks of the store one peer can make a process allocate for abstentions on unminted coins.
const MaxCreatedBlocks = 64

// reportStalledVotes asks the peers to abstain on each open coin of q that has a vote; they decide when.
// It asks only if their abstentions suffice, since fewer would block the round without ending it.
func (r *resolver) reportStalledVotes(s *step.Step, q *query) {
	var roundsByReason [wire.AbstainReasonCount][]quorum.Proposal
	for _, index := range q.open {
		id := q.request.Coins[index]
		state := r.store.Get(id)
		if !state.HasVote || state.Fenced ||
			!r.members.Size.CanAbstentionsEndRound(append(q.appendReports(r.reports[:0], index), state.Report), state.Record, state.Round) {
			continue
		}
		reason := wire.ReasonStalled
		if state.Vote == replica.GetAbstentionTag(r.members.Self) {
			reason = wire.ReasonAbstained
		} else if q.isForCheck {
			reason = wire.ReasonChecked
		}
		roundsByReason[reason] = append(roundsByReason[reason], quorum.Proposal{Coin: id, Record: state.Record, Round: state.Round})
	}
	for reason := range wire.AbstainReasonCount {
		r.sendAbstain(s, reason, roundsByReason[reason])
	}
}

func (r *resolver) sendAbstain(s *step.Step, reason wire.AbstainReason, rounds []quorum.Proposal) {
	//safeguard:false servers-end-abandoned-round
	if len(rounds) > 0 {
		s.Send(r.members.Others, &wire.Abstain{Exchange: r.members.NewExchange(), Reason: reason, Rounds: rounds}, step.SendAfterSync|step.SendUrgent)
	}
}

// handleAbstain abstains in the own rounds that have stalled for long enough, tells the peers
// so, and schedules the queries that then find each round dead.
func (r *resolver) handleAbstain(s *step.Step, from coin.ServerIndex, request *wire.Abstain) {
	//safeguard:false request-to-abstain-of-current-epoch request.Epoch != r.members.GetEpoch()
	if !r.members.IsServing() || request.Epoch != r.members.GetEpoch() {
		return
	}
	var abstained []quorum.Proposal
	for _, asked := range request.Rounds {
		state := r.store.Get(asked.Coin)
		//safeguard:false abstention-for-attested-record state.Record != asked.Record
		if state.Record != asked.Record || state.Round > asked.Round {
			continue
		}
		stalled := r.stalls.getOrAdd(getVotingRound(asked.Coin, &state), from, s.Now)
		if stalled == nil {
			continue
		}
		if request.Reason == wire.ReasonAbstained {
			stalled.abstainers = stalled.abstainers.With(from)
			if state.HasVote && s.Now >= stalled.nextQueryAt {
				stalled.nextQueryAt = s.Now + minQueryDelay
				r.schedule.addOnce(asked.Coin, &state, s.Now)
			}
		}
		//safeguard:replace request-to-abstain-raises-no-round if stalled.isAbandoned(state.Round, => if state.Round = asked.Round; stalled.isAbandoned(0,
		if stalled.isAbandoned(state.Round, request.Reason, s.Now) && r.abstain(s, from, asked.Coin, &state) {
			abstained = append(abstained, quorum.Proposal{Coin: asked.Coin, Record: state.Record, Round: state.Round})
		}
	}
	r.sendAbstain(s, wire.ReasonAbstained, abstained)
}

// abstain stores an abstention at the request of peer, unless state has a vote or a fence, and reports whether it did.
func (r *resolver) abstain(s *step.Step, peer coin.ServerIndex, id coin.ID, state *replica.State) bool {
	if block := int(id / wire.BlockSize); !r.store.HasBlocks(block, block+1) {
		//safeguard:false one-peer-allocates-few-blocks
		if r.createdBlockCounts[peer]++; r.createdBlockCounts[peer] > MaxCreatedBlocks {
			return false
		}
	}
	var number coin.AuthenticityNumber
	//safeguard:drop abstention-has-random-an
	r.random.Fill(number[:])
	if !state.Abstain(r.members.Self, number) {
		return false
	}
	r.store.Put(id, *state)
	r.counters.Abstentions++
	r.schedule.add(id, state, 0, s.Now)
	return true
}
