package workload

import (
	"container/heap"
	"math"
	"slices"
)

// One shard of four threads carries each of these without saturating.
const (
	walletsPerShard   = 12500
	transfersPerShard = 400
	lostCoinsPerShard = 10000
)

const (
	// maxCollectedShare is the most of a shard's coins that its top payee should collect during a run.
	maxCollectedShare = 0.5
	// minShardSize is a payer and a payee.
	minShardSize = 2
)

// ChooseShardCount returns enough shards for the load of w, but at most maxCount.
func (w *Workload) ChooseShardCount(maxCount int) int {
	lostCount := 0
	for _, fault := range w.Faults {
		if fault.Kind == Wipe {
			lostCount += w.Coins * len(fault.Servers)
		}
		lostCount += min(fault.StaleChanges, w.Coins) * len(fault.Servers)
	}
	demand := max(float64(w.Wallets)/walletsPerShard, w.TransfersPerSecond/transfersPerShard, float64(lostCount)/lostCoinsPerShard)
	return max(min(int(math.Ceil(demand)), maxCount, w.Wallets/minShardSize), 1)
}

// divideWallets returns the first wallet of each shard, and then the wallet count. Shard i gets the payee
// with the weight rankedWeights[i], and more wallets than the others if that payee needs their coins.
func (w *Workload) divideWallets(rankedWeights []float64, shardCount int) []int {
	changeCount := w.TransfersPerSecond * float64(w.Duration)
	for _, segment := range w.GetPrelude() {
		changeCount += float64(segment.Changes)
	}
	walletsPerWeight := float64(w.Wallets-minShardSize*shardCount) * min(changeCount/(maxCollectedShare*float64(w.Coins)), 1)
	bounds := make([]int, shardCount+1)
	for index := range shardCount {
		remainingCount, laterShardCount := w.Wallets-bounds[index], shardCount-index-1
		size := max(remainingCount/(laterShardCount+1), int(math.Ceil(rankedWeights[index]*walletsPerWeight)))
		bounds[index+1] = bounds[index] + min(size, remainingCount-minShardSize*laterShardCount)
	}
	return bounds
}

// rankPayees reorders shuffled, a permutation of the wallets, into the ranking that keeps
// each shard's payee weight closest to its share of the wallets. bounds is as from divideWallets.
func rankPayees(shuffled []int, rankedWeights []float64, bounds []int) []int {
	shards := make(shardHeap, len(bounds)-1)
	for _, wallet := range shuffled {
		next, _ := slices.BinarySearch(bounds, wallet+1)
		shards[next-1].unranked = append(shards[next-1].unranked, wallet)
		shards[next-1].size++
	}
	ranking := shuffled[:0]
	addPayee := func(shard *shardLoad) {
		shard.weightPerWallet += rankedWeights[len(ranking)] / float64(shard.size)
		ranking, shard.unranked = append(ranking, shard.unranked[0]), shard.unranked[1:]
	}
	for index := range shards {
		addPayee(&shards[index])
	}
	for heap.Init(&shards); len(shards) > 0; {
		if addPayee(&shards[0]); len(shards[0].unranked) == 0 {
			heap.Pop(&shards)
		} else {
			heap.Fix(&shards, 0)
		}
	}
	return ranking
}

type shardLoad struct {
	size            int
	weightPerWallet float64
	unranked        []int
}

// shardHeap is a heap.Interface with the lowest weightPerWallet first.
type shardHeap []shardLoad

func (h *shardHeap) Len() int           { return len(*h) }
func (h *shardHeap) Less(i, j int) bool { return (*h)[i].weightPerWallet < (*h)[j].weightPerWallet }
func (h *shardHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *shardHeap) Push(load any)      { *h = append(*h, load.(shardLoad)) }

func (h *shardHeap) Pop() (last any) {
	last, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return last
}
