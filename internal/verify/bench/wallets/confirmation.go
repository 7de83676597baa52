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

// After a storm, most simulated wallets await their results until their next polls. A pass over
// them is followed by a pause of idleFactor times its length, so that it delays no payment.
const idleFactor, maxConfirmationInterval = 50, time.Second

// pollConfirmations asks the owners of coins that only an inspection has shown healed, until the run ends.
func (s *shard) pollConfirmations() {
	maxCount, isConfirmed := math.MaxInt, s.isConfirmedByWallet
	if s.hosts != nil {
		maxCount, isConfirmed = max(hostSampleSize/s.plan.ShardCount, 1), s.isConfirmedByHost
	}
	for interval := control.SampleInterval; control.SleepUntil(s.ctx, time.Now().Add(interval)) == nil; {
		start := time.Now()
		s.tracker.AskOwners(maxCount, isConfirmed)
		if s.hosts == nil {
			interval = min(max(control.SampleInterval, idleFactor*time.Since(start)), maxConfirmationInterval)
		}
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
