package servers

import (
	"encoding/gob"
	"io"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestInstallIsReportedOnceAfterItsSync(t *testing.T) {
	var log installLog
	first, second := coin.Version{Coin: 1, Generation: 3}, coin.Version{Coin: 1<<32 - 1, Generation: 1<<32 - 2}
	log.addInstall(first, 10)
	log.addInstall(second, 20)
	for _, step := range []struct {
		durablePosition uint64
		expected        []coin.Version
	}{{9, nil}, {10, []coin.Version{first}}, {19, nil}, {30, []coin.Version{second}}} {
		log.markSynced(step.durablePosition)
		var actual []coin.Version
		for _, synced := range log.takeSynced() {
			actual = append(actual, synced.listVersions()...)
		}
		if !slices.Equal(actual, step.expected) {
			t.Errorf("a sync up to %d reports %v, expected %v", step.durablePosition, actual, step.expected)
		}
	}
}

// BenchmarkInstallLog measures what the report of one installed coin costs the server's process.
func BenchmarkInstallLog(b *testing.B) {
	var log installLog
	encoder := gob.NewEncoder(io.Discard)
	for position := uint64(1); b.Loop(); position++ {
		log.addInstall(coin.Version{Coin: coin.ID(position * 7919 % 60_000_000), Generation: 2}, position)
		if position%2000 == 0 {
			log.markSynced(position)
			if err := encoder.Encode(log.takeSynced()); err != nil {
				b.Fatal(err)
			}
		}
	}
}
