package recovery

import (
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/store"
)

// generationTally relates the store's sum of generations after a catch-up to the membership.CatchUpSums.
type generationTally struct {
	// adopted is what the catch-up has added to the sum, and undecided what its fenced coins may still add.
	adopted, undecided int64
	// isUnbounded means that a fenced coin lacked the reports of a recovery quorum.
	isUnbounded bool
}

// addAdopted precedes the replacement of own with baseline at offsets.
func (t *generationTally) addAdopted(own, baseline *store.Records, offsets []uint16) {
	for _, offset := range offsets {
		if t.adopted += int64(baseline.Generations[offset]); int(offset) < len(own.Generations) {
			t.adopted -= int64(own.Generations[offset])
		}
	}
}

// addDecided counts a coin that peerReports have changed from stored to state.
// A recovery quorum includes a voter for each final record, and that voter holds at least the generation before.
func (t *generationTally) addDecided(size quorum.Size, stored, state *replica.State, peerReports []quorum.Report) {
	t.adopted += int64(state.Record.Generation) - int64(stored.Record.Generation)
	// A fence clears only once the reports rule out a next record, also one for a kept vote.
	if !state.Fenced {
		return
	}
	highest := state.Record.Generation
	for index := range peerReports {
		highest = max(highest, peerReports[index].Record.Generation)
	}
	//safeguard:replace ceiling-fenced-coin-raises-no-alert int64(highest) + 1 - int64(state.Record.Generation) => 0 * int64(highest)
	t.undecided += int64(highest) + 1 - int64(state.Record.Generation)
	unfencedCount := quorum.Count(peerReports, func(r *quorum.Report) bool { return !r.Fenced })
	t.isUnbounded = t.isUnbounded || !size.IsRecoveryQuorum(unfencedCount, len(peerReports))
}

// CountFixedGenerations follows fixes that have raised the store's sum of generations by increase during the catch-up.
func (c *CatchUp) CountFixedGenerations(increase int64) { c.generations.adopted += increase }

// GetSums returns the sums of a catch-up whose outcome is OutcomeFinished.
func (c *CatchUp) GetSums() (sums membership.CatchUpSums) {
	if c.store.IsLoading() {
		return sums
	}
	sum := c.store.GetCounts().GenerationSum
	if sums.Initial = uint64(sum - c.generations.adopted); !c.generations.isUnbounded {
		sums.Ceiling = uint64(sum + c.generations.undecided)
	}
	return sums
}
