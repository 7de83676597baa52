package server

import (
	"flag"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs"
)

var (
	migratedCoinCount    = flag.Int("migration-coins", 1_000_000, "the number of coins in BenchmarkMigration")
	migratingServerCount = flag.Int("migration-servers", 25, "the number of servers in BenchmarkMigration")
)

// computeEarlierState returns the state of id on server after a stop under load. Server 0 has a snapshot that lacks
// 4% of the transfers. The others of a minority each lack another 0.1%. One coin in 1,000 has a majority's votes.
func computeEarlierState(size quorum.Size, server coin.ServerIndex, id coin.ID) replica.State {
	state, isInMinority := computeCurrentState(id), int(server) < int(size)/2
	switch residue := int(id % 1000); {
	case server == 0:
		return computeStaleState(id)
	case isInMinority && residue == int(server) && state.Record.Generation > 1:
		return computeIdleState(id, state.Record.Generation-1)
	case !isInMinority && residue == 0:
		state.HasVote, state.Vote = true, computeIdleState(id, state.Record.Generation+1).Record.Tag
		state.SetVoteNumber(coin.AuthenticityNumber{2})
	}
	return state
}

// BenchmarkMigration runs a fleet from its first start on an earlier release's data until all serve. It
// reports the time that the busiest server computes, and the most bytes that one receives. Use -benchtime 1x.
func BenchmarkMigration(b *testing.B) {
	for b.Loop() {
		f := newTestFleet(b, quorum.Size(*migratingServerCount))
		for _, driver := range f.drivers {
			coins := storetest.OpenBuilt(b, vfs.OS, b.TempDir(), *migratedCoinCount, func(id coin.ID) replica.State {
				return computeEarlierState(f.size, driver.self, id)
			})
			coins.PutNeedsMigration(true)
			f.startProcess(Config{Self: driver.self, Store: coins})
		}
		for slices.ContainsFunc(f.drivers, func(driver *testDriver) bool { return !isServing(driver.node) }) {
			f.runSteps(1)
			if f.now > time.Minute {
				b.Fatalf("server 0 has status %+v after a minute, expected all to serve", f.drivers[0].node.GetStatus())
			}
		}
		var busyTime time.Duration
		var receivedBytes int
		for _, driver := range f.drivers {
			busyTime, receivedBytes = max(busyTime, driver.getBusyTime()), max(receivedBytes, driver.receivedBytes)
			counts, state := driver.node.store.GetCounts(), driver.node.store.Get(0)
			if counts.GenerationSum != f.drivers[0].node.store.GetCounts().GenerationSum || counts.Votes != 0 ||
				state.Record.Generation != computeCurrentState(0).Record.Generation+1 {
				b.Fatalf("server %d has %+v and coin 0 at %+v, expected the settled table",
					driver.self, counts, state.Record)
			}
		}
		b.ReportMetric(busyTime.Seconds(), "busy-s")
		b.ReportMetric(f.now.Seconds(), "virtual-s")
		b.ReportMetric(float64(receivedBytes)/1e6, "received-MB")
	}
}
