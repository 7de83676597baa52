package settle

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

// stoppedServers leave one wiped server exactly 13 issuers.
var stoppedServers = []int{14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24}

// countFracturedCoins counts the coins from firstID on whose AN m lacks.
func (m *machine) countFracturedCoins(firstID coin.ID) (count int) {
	for id := firstID; int(id) < len(m.world.coins); id++ {
		if !m.store.Get(id).HasNumber {
			count++
		}
	}
	return count
}

// A heartbeat waits for its sync. The slow issuer once left every view between two syncs, which ended each repair.
func TestLargeRepairsFinishBehindAnIssuerWithSlowSyncs(t *testing.T) {
	t.Parallel()
	const syncDelay, slowIssuer, largeCoinCount = 1500, 13, 300
	const wipeTime, healLimit = 32 * time.Second, 8 * time.Second
	load := &workload.Workload{Network: workload.Network{RoundTrip: 2}, Faults: []workload.Fault{
		{Kind: workload.Kill, Servers: stoppedServers, Duration: 100},
		{At: 28, Kind: workload.SlowDisk, Servers: []int{slowIssuer}, Delay: syncDelay, Duration: 100},
		{At: 32, Kind: workload.Wipe, Servers: []int{0}},
	}}
	w := newWorld(t, load, scale{8, largeCoinCount}, &capacity{slowdown: 1, socketLimit: 6000})
	w.runUntil(warmUpTime)
	for index := range load.Faults {
		w.scheduleFault(index)
	}
	// The payments of the first wallet's coins keep the slow disk busy.
	w.runUntil(warmUpTime + 28*time.Second)
	hasSlowSync := false
	for id := coin.ID(0); w.now < warmUpTime+wipeTime+healLimit; id++ {
		w.wallets[0].pay(id, w.wallets[1])
		w.runUntil(w.now + 100*time.Millisecond)
		hasSlowSync = hasSlowSync || w.machines[slowIssuer].getSyncTime() > time.Second
	}
	if !hasSlowSync {
		t.Fatal("no sync was slow")
	}
	if count := w.machines[0].countFracturedCoins(largeCoinCount); count > 0 {
		t.Errorf("%d coins are fractured %v after the wipe, expected none", count, healLimit)
	}
}

// No server can tell a wallet that has lost both of its servers, so only an unanswered poll reveals that.
func TestLargeWalletThatLosesBothServersRepairsWithinOnePoll(t *testing.T) {
	t.Parallel()
	const promptTime, healLimit = 2 * time.Second, wire.PollInterval + 5*time.Second
	load := &workload.Workload{Network: workload.Network{RoundTrip: 2}, Faults: []workload.Fault{
		{Kind: workload.Kill, Servers: stoppedServers, Duration: 100},
		{Kind: workload.Wipe, Servers: []int{0}},
	}}
	w := newWorld(t, load, scale{40, wire.MaxSmallRepairCoins + 1}, nil)
	w.runUntil(warmUpTime)
	for index := range load.Faults {
		w.scheduleFault(index)
	}
	w.runUntil(warmUpTime + promptTime)
	if count := w.machines[0].countFracturedCoins(0); count == 0 || count == len(w.coins) {
		t.Fatalf("%d of %d coins await a notice, expected that some wallets lose both servers", count, len(w.coins))
	}
	w.runUntil(warmUpTime + healLimit)
	if count := w.machines[0].countFracturedCoins(0); count > 0 {
		t.Errorf("%d coins are fractured %v after the wipe, expected none", count, healLimit)
	}
}
