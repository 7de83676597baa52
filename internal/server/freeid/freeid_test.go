package freeid

import (
	"math"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/store/storetest"
	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/internal/wire"
)

var minted = replica.State{Report: quorum.Report{Record: quorum.Record{Generation: 1}}}

func openMinted(t testing.TB, coinCount int) *store.Store {
	return storetest.OpenBuilt(t, memfs.New(), "/data", coinCount, func(coin.ID) replica.State { return minted })
}

func TestOnlyARecordOrAVoteMakesAnIDUsed(t *testing.T) {
	const coinCount = 2*store.BlockSize + 10
	coins, finder := openMinted(t, coinCount), new(Finder)
	coins.Put(coinCount, replica.State{Report: quorum.Report{Fenced: true}})
	coins.Put(coinCount+1, replica.State{Report: quorum.Report{Round: 2}})
	coins.Put(coinCount+2, replica.State{Report: quorum.Report{HasVote: true, Vote: coin.Tag{1}}})
	coins.Put(coinCount+3, minted)
	coins.Put(4_000_000_000, minted)
	for start, expected := range map[coin.ID][]uint32{
		0:                  {coinCount, 2, 2, store.BlockSize - 14},
		5:                  {coinCount - 5, 2, 2, store.BlockSize - 14},
		coinCount + 1:      {0, 1, 2, store.BlockSize - 14},
		math.MaxUint32 - 2: {0, 2},
		math.MaxUint32:     {0},
	} {
		// The second request skips the blocks that the first found full.
		for range 2 {
			if runs := finder.ListRuns(coins, wire.FreeIDsRequest{Start: start, Count: 3}); !slices.Equal(runs, expected) {
				t.Errorf("the runs from %d are %v, expected %v", start, runs, expected)
			}
		}
	}
}

func TestRunsEndAtTheirLimit(t *testing.T) {
	coins := openMinted(t, 1)
	for id := coin.ID(2); id < 1000; id += 2 {
		coins.Put(id, minted)
	}
	runs := new(Finder).ListRuns(coins, wire.FreeIDsRequest{Count: 1000})
	if expected := slices.Repeat([]uint32{1}, wire.MaxIDRuns); !slices.Equal(runs, expected) {
		t.Errorf("the runs are %v, expected %v", runs, expected)
	}
}

// BenchmarkListRuns reads as many full blocks as one request may.
func BenchmarkListRuns(b *testing.B) {
	coins, warm := openMinted(b, readBudget*store.BlockSize), new(Finder)
	finders := map[string]func() *Finder{
		"first": func() *Finder { return new(Finder) },
		"later": func() *Finder { return warm },
	}
	for name, getFinder := range finders {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				getFinder().ListRuns(coins, wire.FreeIDsRequest{Count: 1})
			}
		})
	}
}
