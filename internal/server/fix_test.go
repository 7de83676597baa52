package server

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/coin"
	"example.com/lodestone/internal/wire"
)

// BenchmarkRepair reports the time that the target, and each peer, spends on
// one wallet's relayed repair of two coins. It leaves out sockets and disks.
func BenchmarkRepair(b *testing.B) {
	const coinCount, walletCount = 1 << 18, 1000
	f, ids := newRepairFleet(b, coinCount), rand.New(rand.NewPCG(1, 1)).Perm(coinCount-1)
	for server := range f.members {
		f.members[server].busyTime = 0
	}
	repairCount := 0
	for b.Loop() {
		var coins [walletCount][]coin.ID
		var replies [walletCount][]*wire.Reply
		for index := range coins {
			first := 2 * (repairCount + index) % (len(ids) - 1)
			coins[index] = slices.Sorted(slices.Values([]coin.ID{coin.ID(1 + ids[first]), coin.ID(1 + ids[first+1])}))
			replies[index] = f.requestTickets(coins[index], chooseIssuers(14, index))
		}
		f.awaitReplies()
		for index := range coins {
			f.requestFix(coins[index], replies[index])
		}
		f.awaitReplies()
		repairCount += walletCount
	}
	if passCount := f.members[repairTarget].node.GetStatus().Counters.FixResults[wire.ResultPass]; passCount != uint64(2*repairCount) {
		b.Fatalf("%d coins were fixed, expected %d", passCount, 2*repairCount)
	}
	b.ReportMetric(float64(f.members[repairTarget].busyTime)/float64(repairCount), "target-ns/repair")
	b.ReportMetric(float64(f.members[1].busyTime)/float64(repairCount), "peer-ns/repair")
}
