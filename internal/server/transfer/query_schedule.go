package transfer

import (
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// A coin that is not settled is queried in the background after
// minQueryDelay << level, and again at the next level while it stays so.
const (
	minQueryDelay       = 125 * time.Millisecond
	queryLevelCount     = 7
	voteQueryLevel      = 3
	maxFencedQueryLevel = 4
	// maxEarlyQueryCoins bounds the single queries that wait, since a peer can ask for any number.
	maxEarlyQueryCoins = 1 << 17
)

// querySchedule holds the coins that wait for a background query.
type querySchedule struct {
	levels [queryLevelCount]fifo.Queue[scheduledQuery]
	// resetAt makes every earlier entry due, and restarts its backoff.
	resetAt time.Duration
}

// votingRound names one round of the transfer that spends version.
type votingRound struct {
	version coin.Version
	round   quorum.Round
}

func getVotingRound(id coin.ID, state *replica.State) votingRound {
	return votingRound{coin.Version{Coin: id, Generation: state.Record.Generation}, state.Round}
}

type scheduledQuery struct {
	votingRound
	isRepeated bool
	addedAt    time.Duration
}

// add schedules queries of id from level on, for as long as it is not settled in the round of state.
// Whoever changes the round, or the record of an unfenced coin, adds it again.
func (s *querySchedule) add(id coin.ID, state *replica.State, level int, now time.Duration) {
	level = min(level, queryLevelCount-1)
	if state.Fenced {
		level = min(level, maxFencedQueryLevel)
	}
	s.levels[level].Push(scheduledQuery{getVotingRound(id, state), true, now})
}

// addOnce schedules one early query of id, even if it is settled, unless it leaves the round of state before.
func (s *querySchedule) addOnce(id coin.ID, state *replica.State, now time.Duration) {
	if s.levels[0].Len() < maxEarlyQueryCoins {
		s.levels[0].Push(scheduledQuery{getVotingRound(id, state), false, now})
	}
}

// takeDueCoins returns up to limit due coins that still need their query, and schedules them again.
// The level of new votes waits certificateDelay longer, in which a certificate probably confirms them.
func (s *querySchedule) takeDueCoins(coins *store.Store, limit int, certificateDelay, now time.Duration) []coin.ID {
	var ids []coin.ID
	for level := range s.levels {
		queue, delay := &s.levels[level], minQueryDelay<<level
		if level == voteQueryLevel {
			delay += certificateDelay
		}
		prefetchAddedBefore(coins, queue, limit, now-delay)
		for len(ids) < limit && queue.Len() > 0 {
			nextLevel := level + 1
			if addedAt := queue.At(0).addedAt; addedAt < s.resetAt {
				nextLevel = 0
			} else if now < addedAt+delay {
				break
			}
			due := queue.Pop()
			id := due.version.Coin
			state, isNeeded := due.readState(coins)
			if !isNeeded {
				continue
			}
			if ids = append(ids, id); due.isRepeated {
				s.add(id, &state, nextLevel, now)
			}
		}
	}
	return ids
}

// prefetchAddedBefore prefetches up to limit of the coins that were added to queue by addedAt.
func prefetchAddedBefore(coins *store.Store, queue *fifo.Queue[scheduledQuery], limit int, addedAt time.Duration) {
	versions := make([]coin.Version, 0, 64)
	for index := 0; index < min(queue.Len(), limit) && queue.At(index).addedAt <= addedAt; index++ {
		versions = append(versions, queue.At(index).version)
	}
	coins.PrefetchSummaries(versions)
}

// readState returns the state of the coin, if it still needs q.
func (q *scheduledQuery) readState(coins *store.Store) (state replica.State, isNeeded bool) {
	if generation, _, isIdle := coins.GetSummary(q.version.Coin); isIdle {
		return state, !q.isRepeated && generation == q.version.Generation
	}
	state = coins.Get(q.version.Coin)
	if state.Record.Generation != q.version.Generation {
		return state, state.Fenced
	}
	return state, state.Round == q.round && (!q.isRepeated || !state.IsSettled())
}

// scheduleActiveCoins schedules every coin that is not idle when the server begins to serve.
func (r *resolver) scheduleActiveCoins(s *step.Step) {
	var ids []coin.ID
	for block := r.store.FindNextBlock(0); block < wire.BlockLimit; block = r.store.FindNextBlock(block + 1) {
		ids = r.store.AppendActive(block, ids)
	}
	for _, id := range ids {
		state := r.store.Get(id)
		r.schedule.add(id, &state, 0, s.Now)
	}
}
