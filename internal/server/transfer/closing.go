package transfer

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/wire"
)

// MaxCreatedBlocks is how many blocks of the store one peer can make a process allocate for rounds of unminted coins.
const MaxCreatedBlocks = 64

// requestClosing asks the peers to leave the stalled round of each open coin of q; they decide when.
// It asks only if enough of them have answered to begin the next round.
func (r *resolver) requestClosing(s *step.Step, q *query) {
	//safeguard:false closing-needs-round-quorum
	if q.current.Len()+1 < r.thresholds.RoundQuorum {
		return
	}
	stalled, left := wire.Close{IsChecked: q.isForCheck}, wire.Close{IsChecked: q.isForCheck, HasLeft: true}
	// A locked round has its votes, and may only await the other locks. A check does not shorten its stall time.
	var locked wire.Close
	for _, index := range q.open {
		id := q.request.Coins[index]
		state := r.store.Get(id)
		if round, exists := state.FindRoundToClose(); exists {
			request := &stalled
			if round < state.Round {
				request = &left
			} else if state.HasLock && state.LockRound == round {
				request = &locked
			}
			request.Rounds = append(request.Rounds, quorum.Proposal{Coin: id, Record: state.Record, Round: round})
		}
	}
	// In an overload, the missing ballots of a stalled round probably wait for admission. Leaving it would void them.
	//safeguard:true load-overload-closes-no-round
	if !r.load.isOverloaded(s.Now) {
		r.sendClose(s, stalled)
		r.sendClose(s, locked)
	}
	r.sendClose(s, left)
}

func (r *resolver) sendClose(s *step.Step, request wire.Close) {
	//safeguard:false servers-end-abandoned-round
	if len(request.Rounds) > 0 {
		request.Exchange = r.members.NewExchange()
		s.Send(r.members.Others, &request, step.SendAfterSync|step.SendUrgent)
	}
}

// handleClose leaves the own rounds that have stalled for long enough, and tells the peers so.
// It queries the coins on which the sender is ahead, since this server follows two such peers at once.
func (r *resolver) handleClose(s *step.Step, from coin.ServerIndex, request *wire.Close) {
	//safeguard:false close-is-of-current-epoch GetEpoch
	if !r.members.IsServing() || request.Epoch != r.members.GetEpoch() {
		return
	}
	left := wire.Close{HasLeft: true}
	for _, asked := range request.Rounds {
		state := r.store.Get(asked.Coin)
		isBehind := state.Record.Generation < asked.Record.Generation
		//safeguard:false close-is-for-own-record asked.Record
		if !isBehind && (state.Record != asked.Record || state.Round > asked.Round) {
			continue
		}
		stalled := r.stalls.getOrAdd(getVotingRound(asked.Coin, &state), from, s.Now)
		if stalled == nil {
			continue
		}
		round := state.Round
		if !isBehind && stalled.isAbandoned(round, request.IsChecked, s.Now) && r.closeRound(s, from, asked.Coin, state) {
			left.Rounds = append(left.Rounds, quorum.Proposal{Coin: asked.Coin, Record: state.Record, Round: round})
		} else if (isBehind || request.HasLeft || round < asked.Round) && s.Now >= stalled.nextQueryAt {
			stalled.nextQueryAt = s.Now + minQueryDelay
			r.schedule.addOnce(asked.Coin, &state, s.Now)
		}
	}
	r.sendClose(s, left)
}

// closeRound leaves the round of stored at the request of peer, and reports whether it did.
func (r *resolver) closeRound(s *step.Step, peer coin.ServerIndex, id coin.ID, stored replica.State) bool {
	state := stored
	if !state.CloseRound() {
		return false
	}
	if block := int(id / wire.BlockSize); !r.store.HasBlocks(block, block+1) {
		r.createdBlockCounts[peer]++
		//safeguard:false one-peer-allocates-few-blocks
		if r.createdBlockCounts[peer] > MaxCreatedBlocks {
			return false
		}
	}
	r.storeChange(s, id, &stored, &state)
	return true
}
