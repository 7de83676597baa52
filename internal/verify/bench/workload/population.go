package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/big"
	"math/rand/v2"
	"reflect"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// DeriveSecret returns the secret that label and index name in this workload.
// Anyone who has the workload file can derive it.
func (w *Workload) DeriveSecret(label string, index int) [32]byte {
	var buffer [55]byte
	input := binary.LittleEndian.AppendUint64(buffer[:0], uint64(w.Seed))
	input = binary.LittleEndian.AppendUint64(input, uint64(index))
	return sha256.Sum256(append(input, label...))
}

// DeriveWalletSeed returns the seed of the wallet at index.
func (w *Workload) DeriveWalletSeed(index int) coin.Seed { return w.DeriveSecret("wallet", index) }

// NewRandom returns the random stream that label and index name in this workload.
func (w *Workload) NewRandom(label string, index int) *rand.Rand {
	return rand.New(rand.NewChaCha8(w.DeriveSecret(label, index)))
}

// Population is the wallets of a workload and their initial coins.
//
// Each coin has an ordinal, and each wallet starts with a contiguous range of
// ordinals. A coin's ID is its ordinal times a constant, modulo the coin count,
// which spreads every wallet's coins over the whole ID range.
type Population struct {
	// PayerWeights and PayeeWeights are indexed by wallet. Each sums to 1.
	PayerWeights, PayeeWeights []float64
	// GoesOffline marks the wallets that go silent at the first restore or wipe.
	GoesOffline []bool
	// Sleeps marks the wallets that are suspended between their payments. No account of a host is.
	Sleeps []bool
	// FirstOrdinals[i] is the first ordinal of wallet i. The last element is the coin count.
	FirstOrdinals []uint32

	// shardBounds holds the first wallet of each shard, and then the wallet count.
	shardBounds                    []int
	coinCount, multiplier, inverse uint64
}

// NewPopulation derives the population of w for shardCount shards. The initial coins do not depend on shardCount.
func NewPopulation(w *Workload, shardCount int) *Population {
	rankedWeights := computeZipfWeights(w.Wallets, w.PayeeZipf)
	shardBounds := w.divideWallets(rankedWeights, shardCount)
	payeeRanking := rankPayees(w.NewRandom("payee ranking", 0).Perm(w.Wallets), rankedWeights, shardBounds)
	p := &Population{
		PayerWeights:  assignWeights(w.NewRandom("payer ranking", 0).Perm(w.Wallets), computeZipfWeights(w.Wallets, w.PayerZipf)),
		PayeeWeights:  assignWeights(payeeRanking, rankedWeights),
		shardBounds:   shardBounds,
		Sleeps:        make([]bool, w.Wallets),
		FirstOrdinals: make([]uint32, w.Wallets+1),
		coinCount:     uint64(w.Coins),
	}

	// The top 1% of payees stay online.
	candidates := payeeRanking[(w.Wallets+99)/100:]
	p.GoesOffline = w.markWallets("offline", candidates, w.OfflineWalletFraction)
	if w.Hosts == 0 && w.Sleep.SuspendedFraction > 0 {
		p.Sleeps = w.markWallets("sleep", candidates, w.Sleep.SuspendedFraction)
	}

	fundedCount := int(w.PayerFunding * float64(w.Coins))
	cumulativeWeight := 0.0
	for wallet, weight := range p.PayerWeights {
		cumulativeWeight += weight
		funded := min(int(cumulativeWeight*float64(fundedCount)), fundedCount)
		p.FirstOrdinals[wallet+1] = uint32((w.Coins-fundedCount)*(wallet+1)/w.Wallets + funded)
	}
	p.FirstOrdinals[w.Wallets] = uint32(w.Coins)

	// Multiples of the golden ratio are evenly spread modulo 1.
	inverse := new(big.Int)
	p.multiplier = uint64(float64(w.Coins)/math.Phi) + 1
	for inverse.ModInverse(big.NewInt(int64(p.multiplier)), big.NewInt(int64(w.Coins))) == nil {
		p.multiplier++
	}
	p.inverse = inverse.Uint64()
	return p
}

// markWallets marks fraction of all wallets, as far as candidates has that many. It shuffles candidates.
func (w *Workload) markWallets(label string, candidates []int, fraction float64) []bool {
	isMarked := make([]bool, w.Wallets)
	w.NewRandom(label, 0).Shuffle(len(candidates), reflect.Swapper(candidates))
	for _, wallet := range candidates[:min(len(candidates), int(fraction*float64(w.Wallets)))] {
		isMarked[wallet] = true
	}
	return isMarked
}

// EstimateAwakeShare returns the share of the wallets that may run at one time during the load.
func (w *Workload) EstimateAwakeShare() float64 {
	share := 1 - w.Sleep.SuspendedFraction
	share += 2 * w.GetPaymentsPerSecond() * float64(min(w.Sleep.AwakeDuration, w.Duration)) / float64(w.Wallets)
	for _, fault := range w.Faults {
		if fault.Kind == WalletsOnline {
			share += fault.Fraction
		}
	}
	return min(share, 1)
}

// computeZipfWeights returns count descending weights that sum to 1.
func computeZipfWeights(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	total := 0.0
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -exponent)
		total += weights[rank]
	}
	for rank := range weights {
		weights[rank] /= total
	}
	return weights
}

func assignWeights(ranking []int, rankedWeights []float64) []float64 {
	weights := make([]float64, len(ranking))
	for rank, wallet := range ranking {
		weights[wallet] = rankedWeights[rank]
	}
	return weights
}

// GetCoin returns the coin that has ordinal.
func (p *Population) GetCoin(ordinal uint32) coin.ID {
	return coin.ID(uint64(ordinal) * p.multiplier % p.coinCount)
}

// GetOrdinal is the inverse of GetCoin.
func (p *Population) GetOrdinal(id coin.ID) uint32 {
	return uint32(uint64(id) * p.inverse % p.coinCount)
}

// GetInitialOwner returns the index of the wallet that holds id at generation 1.
func (p *Population) GetInitialOwner(id coin.ID) int {
	next, _ := slices.BinarySearch(p.FirstOrdinals, p.GetOrdinal(id)+1)
	return next - 1
}

// Shard is a contiguous range of wallets, which pay only each other.
type Shard struct {
	*Population
	FirstWallet, WalletCount int
	// RateShare is the shard's share of the global payee weight, and so of all arrivals.
	RateShare float64
}

// GetShard returns the shard at index.
func (p *Population) GetShard(index int) Shard {
	first, end := p.shardBounds[index], p.shardBounds[index+1]
	shard := Shard{Population: p, FirstWallet: first, WalletCount: end - first}
	for _, weight := range p.PayeeWeights[first:end] {
		shard.RateShare += weight
	}
	return shard
}

// ComputeSilentShare returns the shard's share of the wallets that go offline or sleep, of which there must be some.
func (s *Shard) ComputeSilentShare() float64 {
	countSilent := func(first, end int) (count float64) {
		for wallet := first; wallet < end; wallet++ {
			if s.GoesOffline[wallet] || s.Sleeps[wallet] {
				count++
			}
		}
		return count
	}
	return countSilent(s.FirstWallet, s.FirstWallet+s.WalletCount) / countSilent(0, len(s.Sleeps))
}

// GetFirstCoinIndex returns the index of the first initial coin of the shard's
// wallet. wallet counts from 0, and may be WalletCount.
func (s *Shard) GetFirstCoinIndex(wallet int) int {
	return int(s.FirstOrdinals[s.FirstWallet+wallet] - s.FirstOrdinals[s.FirstWallet])
}

// GetCoinCount returns the number of coins in s.
func (s *Shard) GetCoinCount() int { return s.GetFirstCoinIndex(s.WalletCount) }

// GetCoinIndex returns the dense index of id among the shard's coins.
func (s *Shard) GetCoinIndex(id coin.ID) int {
	return int(s.GetOrdinal(id)) - int(s.FirstOrdinals[s.FirstWallet])
}

// GetCoinID is the inverse of GetCoinIndex.
func (s *Shard) GetCoinID(index int) coin.ID {
	return s.GetCoin(s.FirstOrdinals[s.FirstWallet] + uint32(index))
}
