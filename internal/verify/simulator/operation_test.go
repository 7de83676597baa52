package simulator

import (
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

var (
	operationSeedCount = flag.Uint64("operation-seeds", 1000, "number of seeds of the wallets' operations")
	logsOperations     = flag.Bool("log-operations", false,
		"print the log of the first seed of the wallets' operations")
)

func TestEachOrderTakesEffectOnceAndIsReportedOnce(t *testing.T) {
	runOperationSeeds(t, RunOperations, *operationSeedCount, countOverpayment)
}

// runOperationSeeds requires that seedCount seeds of run pass, and reach each count below the index countEnd.
func runOperationSeeds(t *testing.T, run func(uint64, io.Writer) (Result, OperationCounts), seedCount uint64,
	countEnd int,
) {
	if *logsOperations {
		run(*firstSeed, os.Stdout)
	}
	var mutex sync.Mutex
	var total OperationCounts
	var workers sync.WaitGroup
	workerCount, failureCount := uint64(runtime.GOMAXPROCS(0)), 0
	for worker := range workerCount {
		workers.Go(func() {
			for offset, isDone := worker, false; offset < seedCount && !isDone; offset += workerCount {
				result, counts := run(*firstSeed+offset, nil)
				mutex.Lock()
				if result.Err != nil {
					failureCount++
					t.Errorf("-first-seed %d -operation-seeds 1 -log-operations: %v", *firstSeed+offset, result.Err)
				}
				for index, count := range counts {
					total[index] += count
				}
				isDone = failureCount >= 10
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	// About one in coin.SaltCount of those receives draws an equal salt.
	if limit := 1 + 10*total[countSnapshotReceive]/coin.SaltCount; total[countEqualSalts] > limit {
		t.Errorf("%d coins had equal salts in %d receives of snapshots, expected at most %d",
			total[countEqualSalts], total[countSnapshotReceive], limit)
	}
	for index, count := range total[:countEnd] {
		t.Logf("%8d %s", count, OperationCountNames[index])
		if count == 0 && !t.Failed() && !*logsOperations {
			t.Errorf("no seed reached %q", OperationCountNames[index])
		}
	}
}

func TestSeedOfTheOperationsReplaysExactly(t *testing.T) {
	for seed := range uint64(20) {
		first, firstCounts := RunOperations(seed, nil)
		if second, secondCounts := RunOperations(seed, nil); first.Digest != second.Digest ||
			firstCounts != secondCounts {
			t.Fatalf("seed %d: two runs differ, with digests %x and %x", seed, first.Digest, second.Digest)
		}
	}
}
