package server

import (
	"math"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/recovery"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/wire"
)

// runFor runs the fleet for duration on its clock.
func (f *testFleet) runFor(duration time.Duration) { f.runSteps(int(duration / TickInterval)) }

func TestServingServerLearnsEveryMissedRecord(t *testing.T) {
	// The blocks fill several requests and replies. Some generations differ by 16, which a sketch would miss.
	missed := map[coin.ID]replica.State{math.MaxUint32: computeIdleState(math.MaxUint32, 1)}
	f := newCatchUpFleet(t, catchUpTestSize, func(server coin.ServerIndex) *store.Store {
		return newTestFleet(t, 0).openEmptyStore(server)
	})
	own := f.openEmptyStore(0)
	for block := range coin.ID(3 * wire.MaxDiffChecksums) {
		id := 3*block*store.BlockSize + block%50
		own.Put(id, computeIdleState(id, 1))
		if block%4 == 0 {
			missed[id] = computeIdleState(id, 2+coin.Generation(block%20/16*15))
		}
		for _, peer := range f.drivers[1:] {
			peer.node.store.Put(id, computeIdleState(id, 1))
		}
	}
	for _, peer := range f.drivers[1:] {
		for id, state := range missed {
			peer.node.store.Put(id, state)
		}
	}
	target := f.startServingNode(0, own)

	if f.runFor(recovery.LateBallotDelay); target.GetStatus().Coins.WithoutNumber != 0 {
		t.Fatalf("the target adopted records within %v, expected it to wait for late ballots", recovery.LateBallotDelay)
	}
	f.runFor(time.Second)
	for id, state := range missed {
		if actual := own.Get(id); actual.Record != state.Record || actual.HasNumber {
			t.Fatalf("coin %d is %+v, expected record %+v without an AN", id, actual.Report, state.Record)
		}
	}
	status := target.GetStatus()
	if status.Coins.WithoutNumber != len(missed) || status.Counters.MissedRecords != uint64(len(missed)) {
		t.Errorf("the target counts %d fractured coins and %d missed records, expected %d", status.Coins.WithoutNumber, status.Counters.MissedRecords, len(missed))
	}
	if f.runFor(10 * time.Second); target.GetStatus().Counters.Queries != status.Counters.Queries {
		t.Error("the target kept querying after it had caught up")
	}
}

func TestAntiEntropyIntervalFollowsTheChangeRateAndAPartition(t *testing.T) {
	const coinCount = 200
	coins := storetest.OpenBuilt(t, vfs.OS, t.TempDir(), coinCount, computeStaleState)
	f := newCatchUpFleet(t, catchUpTestSize, func(coin.ServerIndex) *store.Store {
		coins.PutMeta(nil) // The previous peer's lineage.
		return coins
	})
	coins.PutMeta(nil)
	f.startServingNode(0, coins)
	passCount, isPartitioned := 0, false
	f.isDropped = func(from, to coin.ServerIndex, data []byte) bool {
		message, _ := wire.ParsePeerMessage(data)
		if _, isDiff := message.(*wire.Diff); isDiff && from == 0 {
			passCount++
		}
		return isPartitioned && (from == 0 || to == 0)
	}
	countPasses := func(changesPerSecond int, duration time.Duration) int {
		for passCount = 0; duration > 0; duration -= TickInterval {
			for id := range coin.ID(changesPerSecond / int(time.Second/TickInterval)) {
				coins.Put(id, computeIdleState(id, coins.Get(id).Record.Generation+1))
			}
			f.runSteps(1)
		}
		return passCount
	}
	if count := countPasses(500, 10*time.Second); count < 9 {
		t.Errorf("%d passes in 10 s at 500 changes a second, expected at least 9", count)
	}
	countPasses(20000, 3*time.Second)
	if count := countPasses(20000, 20*time.Second); count != 2 {
		t.Errorf("%d passes in 20 s at 20,000 changes a second, expected 2", count)
	}
	isPartitioned = true
	if countPasses(0, 3*time.Second); f.drivers[0].node.writer.members.GetServingPeers() != 0 {
		t.Fatal("the partition left server 0 with serving peers")
	}
	isPartitioned = false
	if count := countPasses(0, time.Second); count == 0 {
		t.Error("no pass started within 1 s of the partition's end")
	}
}

// BenchmarkAntiEntropy reports what one of 25 servers spends in a second while 4,000 random coins
// change, without the changes themselves. The servers share one store, so each sees the others' changes at once.
func BenchmarkAntiEntropy(b *testing.B) {
	const changesPerTick = int(4000 * TickInterval / time.Second)
	coins := storetest.OpenBuilt(b, vfs.OS, b.TempDir(), *catchUpCoinCount, computeStaleState)
	f := newCatchUpFleet(b, coin.MaxServers, func(coin.ServerIndex) *store.Store {
		coins.PutMeta(nil) // The previous peer's lineage.
		return coins
	})
	coins.PutMeta(nil)
	f.startServingNode(0, coins)
	f.runFor(3 * time.Second)
	driver, seconds := f.drivers[0], 0.0
	timeBefore, bytesBefore := driver.getBusyTime(), driver.sentBytes
	for id := coin.ID(0); b.Loop(); seconds += TickInterval.Seconds() {
		for range changesPerTick {
			id = coin.ID((uint64(id)*2654435761 + 12345) % uint64(*catchUpCoinCount))
			coins.Put(id, computeIdleState(id, coins.Get(id).Record.Generation+1))
		}
		f.runSteps(1)
	}
	b.ReportMetric((driver.getBusyTime()-timeBefore).Seconds()/seconds, "cores")
	b.ReportMetric(float64(driver.sentBytes-bytesBefore)/1e3/seconds, "sent-kB/s")
}
