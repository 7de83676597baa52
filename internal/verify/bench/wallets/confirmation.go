package wallets

import (
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/bench/control"
)

// hostSampleSize is the number of newly healed coins about which all shards ask the hosts in one
// control.SampleInterval. A request for every coin would be a larger load than the repair.
const hostSampleSize = 32

// pollConfirmations asks the owners of coins that only an inspection has shown healed, until the run ends.
func (s *shard) pollConfirmations() {
	maxCount, isConfirmed := math.MaxInt, s.isConfirmedByWallet
	if s.hosts != nil {
		maxCount, isConfirmed = max(hostSampleSize/s.plan.ShardCount, 1), s.isConfirmedByHost
	}
	for control.SleepUntil(s.ctx, time.Now().Add(control.SampleInterval)) == nil {
		s.tracker.AskOwners(maxCount, isConfirmed)
	}
}

func (s *shard) isConfirmedByWallet(wallet int, id coin.ID) bool {
	running := s.wallets[wallet].client.Load()
	if running == nil {
		return false
	}
	holding, _ := running.GetHolding(id)
	return holding.UnconfirmedServers&quorum.Set(s.measurement.Load().restoredServers) == 0
}

func (s *shard) isConfirmedByHost(wallet int, id coin.ID) bool {
	coins, _, err := s.hosts.ListCoins(s.ctx, s.members.FirstWallet+wallet, id, 1)
	restoredServers := s.measurement.Load().restoredServers
	for _, listed := range coins {
		isRestored := func(server int) bool { return restoredServers&(1<<server) != 0 }
		if listed.ID == id && slices.ContainsFunc(listed.SuspectServers, isRestored) {
			return false
		}
	}
	return err == nil
}
