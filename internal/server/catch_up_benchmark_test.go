package server

import (
	"flag"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs"
)

var catchUpCoinCount = flag.Int("catch-up-coins", 1_000_000, "number of coins in BenchmarkCatchUp")

// BenchmarkCatchUp runs 25 Nodes on one goroutine, and reports the time that the
// target and the mean peer spend in their handlers. The peers share one store.
func BenchmarkCatchUp(b *testing.B) {
	current := storetest.OpenBuilt(b, vfs.OS, b.TempDir(), *catchUpCoinCount, computeCurrentState)
	for _, disk := range []struct {
		name      string
		coinCount int
	}{{"Restored", *catchUpCoinCount}, {"Empty", 0}} {
		b.Run(disk.name, func(b *testing.B) {
			for range b.N {
				b.StopTimer()
				f := newCatchUpFleet(b, coin.MaxServers, func(coin.ServerIndex) *store.Store {
					current.PutMeta(nil) // The previous peer's lineage.
					return current
				})
				f.startNode(0, storetest.OpenBuilt(b, vfs.OS, b.TempDir(), disk.coinCount, computeStaleState))
				b.StartTimer()
				f.runUntilServing(time.Hour)
				reportCatchUpCost(b, f)
			}
		})
	}
}

func reportCatchUpCost(b *testing.B, f *testFleet) {
	b.Helper()
	var peerTime time.Duration
	for _, peer := range f.drivers[1:] {
		peerTime += peer.getBusyTime()
	}
	target := f.drivers[0]
	b.ReportMetric(target.getBusyTime().Seconds(), "target-s")
	b.ReportMetric(peerTime.Seconds()/float64(len(f.drivers)-1), "peer-s")
	b.ReportMetric(float64(target.sentBytes)/1e6, "sent-MB")
	b.ReportMetric(float64(target.receivedBytes)/1e6, "received-MB")
	b.ReportMetric(float64(target.messageCount), "messages")
	b.ReportMetric(float64(f.now/TickInterval), "steps")
}
