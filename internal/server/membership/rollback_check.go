package membership

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// CatchUpSums holds the sums of generations that a finished catch-up has found. Each is 0 if it is unknown.
type CatchUpSums struct {
	// Initial is the sum of the own disk before the catch-up.
	Initial uint64
	// Ceiling is the result's sum, with each fenced or voting coin at the highest generation that it may have.
	// Within the rollback bound, no server had a higher sum before it learned of the incarnation.
	Ceiling uint64
}

// rollbackCheck finds peers that have recovered to fewer transfers than this server had stored. Unlike
// a comparison of records, that still shows a rollback beyond the bound after the coins have moved on.
type rollbackCheck struct {
	floors [coin.MaxServers]generationFloor
	// shortPeers holds the peers whose latest catch-up has ended below its floor.
	shortPeers quorum.Set
	alertCount uint64
}

// generationFloor is the own sum of generations from before the set gained a peer's ID.
type generationFloor struct {
	id, sum uint64
	// isPending means that the running recovery has merged id, and that sum will be its CatchUpSums.Initial.
	isPending bool
}

// noteNewIDs precedes the addition of updates to the set.
func (t *Table) noteNewIDs(updates []replica.Incarnation) {
	check := &t.rollbacks
	for _, incarnation := range updates {
		if _, isKnown := t.lineage.Set.GetTrust(incarnation); isKnown || !t.Others.Has(incarnation.Server) {
			continue
		}
		floor := generationFloor{id: incarnation.ID, isPending: !t.IsServing()}
		if t.IsServing() {
			floor.sum = uint64(t.store.GetCounts().GenerationSum)
		}
		check.floors[incarnation.Server], check.shortPeers = floor, check.shortPeers.Without(incarnation.Server)
	}
}

// resolvePendingFloors gives each pending floor the value sum.
func (c *rollbackCheck) resolvePendingFloors(sum uint64) {
	for index := range c.floors {
		if floor := &c.floors[index]; floor.isPending {
			floor.sum, floor.isPending = sum, false
		}
	}
}

// EndCatchUp precedes BeginServing after a catch-up.
func (t *Table) EndCatchUp(sums CatchUpSums) {
	t.lineage.GenerationCeiling = sums.Ceiling
	if t.rollbacks.resolvePendingFloors(sums.Initial); t.lineage.Discarded {
		clear(t.rollbacks.floors[:])
	}
}

// checkGenerationCeiling raises an alert once two peers' catch-ups have ended below their floors. One peer may be faulty.
func (t *Table) checkGenerationCeiling(from coin.ServerIndex, heartbeat *wire.Heartbeat) {
	check, floor := &t.rollbacks, &t.rollbacks.floors[from]
	if !t.IsServing() || heartbeat.Epoch != t.epoch || heartbeat.Own.Incarnation != floor.id || check.shortPeers.Has(from) ||
		heartbeat.GenerationCeiling == 0 || heartbeat.GenerationCeiling >= floor.sum {
		return
	}
	if check.shortPeers = check.shortPeers.With(from); check.shortPeers.Len() == 2 {
		check.alertCount++
		t.logger.Error("rollback bound exceeded, or this server's data is corrupt: peers have recovered without transfers that this server had stored",
			"peers", formatServers(check.shortPeers), "missing_transfers", floor.sum-heartbeat.GenerationCeiling)
	}
}

// CountRollbackAlerts returns how often the process has found that peers recovered to fewer transfers than it had stored.
func (t *Table) CountRollbackAlerts() uint64 { return t.rollbacks.alertCount }
