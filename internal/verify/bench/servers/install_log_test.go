package servers

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestInstallIsReportedOnceAfterItsSync(t *testing.T) {
	var log installLog
	first, second := coin.Version{Coin: 1}, coin.Version{Coin: 2}
	log.addInstall(first, 10)
	log.addInstall(second, 20)
	for _, step := range []struct {
		durablePosition uint64
		expected        []coin.Version
	}{{9, nil}, {10, []coin.Version{first}}, {19, nil}, {30, []coin.Version{second}}} {
		log.markSynced(step.durablePosition)
		var actual []coin.Version
		for _, synced := range log.takeSynced() {
			actual = append(actual, synced.Versions...)
		}
		if !slices.Equal(actual, step.expected) {
			t.Errorf("a sync up to %d reports %v, expected %v", step.durablePosition, actual, step.expected)
		}
	}
}
