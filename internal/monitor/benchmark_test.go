package monitor

import (
	"bytes"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
)

var benchmarkCoinCount = flag.Int("coins", 1_000_000, "number of coins in the benchmark's table")

// BenchmarkCoinLists measures one server's scan, and the count of six such lists.
func BenchmarkCoinLists(b *testing.B) {
	for _, test := range []struct {
		name           string
		fracturedShare float64
	}{{"few", 0.00001}, {"restore", 0.04}, {"wipe", 1}} {
		options := store.Options{FS: vfs.OS, DataDirectory: b.TempDir(), RuntimeDirectory: b.TempDir(), Parallelism: 8}
		if err := store.Build(options, *benchmarkCoinCount, func(coin.ID) replica.State { return buildState(rand.Float64() >= test.fracturedShare, false) }); err != nil {
			b.Fatal(err)
		}
		coins, err := store.Open(options)
		if err != nil {
			b.Fatal(err)
		}
		encoded, list := encodeCoinLists(coins), roaring.New()
		b.Run(test.name+"/scan", func(b *testing.B) {
			for b.Loop() {
				encodeCoinLists(coins)
			}
			b.ReportMetric(float64(len(encoded)), "list-bytes")
		})
		if _, err := list.ReadFrom(bytes.NewReader(encoded)); err != nil {
			b.Fatal(err)
		}
		b.Run(test.name+"/count", func(b *testing.B) {
			for b.Loop() {
				var counter distinctCounter
				for range 6 {
					counter.add(int(list.GetCardinality()), list)
				}
			}
		})
		if err := errors.Join(coins.Close(), os.RemoveAll(options.DataDirectory)); err != nil {
			b.Fatal(err)
		}
	}
}
