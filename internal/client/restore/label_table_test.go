package restore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

func buildKeys(count int) []coin.FindKey {
	keys := make([]coin.FindKey, count)
	for index := range keys {
		keys[index][0] = byte(index)
	}
	return keys
}

func TestFindMatchesReturnsTheVersionsOfEachKey(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), buildKeys(2*matchGroupSize+3)
	var table LabelTable
	expected := make([][]coin.Version, len(keys))
	// Most segments have no match of a key, some IDs have several versions, and the segments have gaps.
	for generation := range coin.Generation(6000) {
		first := []coin.ID{0, segmentSize, 2 * segmentSize, 9 * segmentSize, 1<<32 - segmentSize}[random.IntN(5)]
		item := LabeledVersion{coin.Version{Coin: first + coin.ID(random.IntN(segmentSize)), Generation: generation + 1}, coin.Label(random.IntN(1 << 24))}
		if owner := random.IntN(30 * len(keys)); owner < len(keys) {
			item.label, expected[owner] = coin.NewLabeler(keys[owner]).BuildMemo(item.Coin, 0).GetLabel(), append(expected[owner], item.Version)
		}
		table.addVersion(item)
		table.addVersion(item)
	}
	for index, matches := range table.FindMatches(keys) {
		slices.SortFunc(matches, ledger.CompareVersions)
		if slices.SortFunc(expected[index], ledger.CompareVersions); !slices.Equal(matches, expected[index]) {
			t.Errorf("key %d matches %v, expected %v", index, matches, expected[index])
		}
	}
}

// BenchmarkFindMatches measures one core's time for one wallet among 60 million coins.
func BenchmarkFindMatches(b *testing.B) {
	keys := buildKeys(4 * matchGroupSize)
	var table LabelTable
	for id := range coin.ID(60_000_000) {
		table.addVersion(LabeledVersion{coin.Version{Coin: id, Generation: 1}, rand.N(coin.Label(1 << 24))})
	}
	for b.Loop() {
		table.FindMatches(keys)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1000/float64(b.N*len(keys)), "ms/wallet")
}
