package workload

import "math"

// One shard of four threads carries each of these without saturating.
const (
	walletsPerShard   = 12500
	transfersPerShard = 400
	lostCoinsPerShard = 10000
)

// maxCollectedShare is the most of a shard's coins that its merchants may collect during a run.
const maxCollectedShare = 0.75

// ChooseShardCount returns enough shards for the load of w, but at most maxCount,
// and no more than leave every shard's payers with coins.
func (w *Workload) ChooseShardCount(maxCount int) int {
	changeCount, lostCount := w.TransfersPerSecond*float64(w.Duration), 0
	for _, segment := range w.GetPrelude() {
		changeCount += float64(segment.Changes)
	}
	for _, fault := range w.Faults {
		if fault.Kind == Wipe {
			lostCount += w.Coins * len(fault.Servers)
		}
		lostCount += min(fault.StaleChanges, w.Coins) * len(fault.Servers)
	}
	demand := max(float64(w.Wallets)/walletsPerShard, w.TransfersPerSecond/transfersPerShard, float64(lostCount)/lostCoinsPerShard)
	count, population := max(min(int(math.Ceil(demand)), maxCount, w.Wallets/2), 1), NewPopulation(w)
	for count > 1 && population.exhaustsPayers(count, changeCount) {
		count--
	}
	return count
}

// exhaustsPayers reports whether, after changeCount changes, the wallets that receive
// more than they pay are expected to hold too many of the coins of one of shardCount shards.
func (p *Population) exhaustsPayers(shardCount int, changeCount float64) bool {
	for index := range shardCount {
		shard := p.GetShard(index, shardCount)
		payerWeights, payerShare, surplus := p.PayerWeights[shard.FirstWallet:][:shard.WalletCount], 0.0, 0.0
		for _, weight := range payerWeights {
			payerShare += weight
		}
		for offset, weight := range payerWeights {
			surplus += max(p.PayeeWeights[shard.FirstWallet+offset]-weight/payerShare*shard.RateShare, 0)
		}
		if surplus*changeCount > maxCollectedShare*float64(shard.GetCoinCount()) {
			return true
		}
	}
	return false
}
