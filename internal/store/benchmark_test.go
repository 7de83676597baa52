package store

import (
	"context"
	"encoding/binary"
	"flag"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

var benchmarkCoinCount = flag.Int("coins", 1_000_000, "number of coins in the benchmarks' table")

func newOSOptions(t testing.TB) Options {
	t.Helper()
	options, root := newOptions(vfs.OS), t.TempDir()
	options.DataDirectory, options.RuntimeDirectory = filepath.Join(root, "data"), filepath.Join(root, "run")
	options.Parallelism = runtime.GOMAXPROCS(0)
	return options
}

func computeMintedState(id coin.ID) (state replica.State) {
	state.Record.Generation, state.HasNumber = 1, true
	binary.LittleEndian.PutUint32(state.Record.Tag[:], uint32(id))
	binary.BigEndian.PutUint32(state.Number[:], uint32(id))
	return state
}

func buildBenchmarkStore(b *testing.B) Options {
	b.Helper()
	options := newOSOptions(b)
	requireNoError(b, Build(options, *benchmarkCoinCount, computeMintedState))
	return options
}

// transferCoin makes the two Puts of an ownership change: the vote and the confirmation.
func transferCoin(s *Store, id coin.ID) {
	stored := s.Get(id)
	state := replica.State{Number: stored.Number}
	state.Record, state.HasNumber = stored.Record, stored.HasNumber
	voted := state
	voted.HasVote = true
	voted.SetVoteNumber(state.Number)
	s.Put(id, voted)
	state.Record.Generation++
	state.Number[15]++
	s.Put(id, state)
}

func reportPeakMemory(b *testing.B) {
	b.Helper()
	status, _ := os.ReadFile("/proc/self/status")
	if match := regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status); match != nil {
		kibibytes, _ := strconv.ParseFloat(string(match[1]), 64)
		b.ReportMetric(kibibytes*1024/1e6, "peak-RSS-MB")
	}
}

// runCheckpoints checkpoints s whenever it needs one, until the returned function
// is called. That function reports the peak size of the data directory.
func runCheckpoints(b *testing.B, s *Store) (stop func()) {
	b.Helper()
	ctx, cancel := context.WithCancel(b.Context())
	var group sync.WaitGroup
	var peakSize, checkpointCount int64
	repeat := func(task func()) {
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				task()
			}
		})
	}
	repeat(func() {
		if s.NeedsCheckpoint() {
			if err := s.Checkpoint(ctx); err == nil {
				checkpointCount++
			} else if ctx.Err() == nil {
				b.Error(err)
			}
		}
	})
	repeat(func() {
		entries, _ := os.ReadDir(s.options.DataDirectory)
		var size int64
		for _, entry := range entries {
			if info, err := entry.Info(); err == nil {
				size += info.Size()
			}
		}
		peakSize = max(peakSize, size)
	})
	return func() {
		cancel()
		group.Wait()
		b.ReportMetric(float64(peakSize)/1e6, "peak-disk-MB")
		b.ReportMetric(float64(checkpointCount), "checkpoints")
		reportPeakMemory(b)
	}
}

func BenchmarkTable(b *testing.B) {
	s, random := mustOpen(b, buildBenchmarkStore(b)), newRandom(1)
	b.Run("Get", func(b *testing.B) {
		for b.Loop() {
			s.Get(coin.ID(random.IntN(*benchmarkCoinCount)))
		}
	})
	// Each ID depends on the previous result, so the cache misses of consecutive calls do not overlap.
	b.Run("GetLatency", func(b *testing.B) {
		for generation := 0; b.Loop(); {
			generation = int(s.Get(coin.ID((random.IntN(*benchmarkCoinCount) + generation) % *benchmarkCoinCount)).Record.Generation)
		}
	})
	b.Run("PrefetchAndGet16", func(b *testing.B) {
		for ids := make([]coin.ID, 16); b.Loop(); {
			for index := range ids {
				ids[index] = coin.ID(random.IntN(*benchmarkCoinCount))
			}
			s.Prefetch(ids)
			for _, id := range ids {
				s.Get(id)
			}
		}
	})
	b.Run("GetSummary", func(b *testing.B) {
		for b.Loop() {
			s.GetSummary(coin.ID(random.IntN(*benchmarkCoinCount)))
		}
	})
	b.Run("GetSummaryInOrder", func(b *testing.B) {
		for id := 0; b.Loop(); id++ {
			s.GetSummary(coin.ID(id % *benchmarkCoinCount))
		}
	})
	b.Run("Transfer", func(b *testing.B) {
		for b.Loop() {
			transferCoin(s, coin.ID(random.IntN(*benchmarkCoinCount)))
			if s.BufferedBytes() > 1<<20 {
				mustFlush(b, s)
			}
		}
	})
	requireNoError(b, s.Close())
}

// BenchmarkFix measures the installation of one coin, with its share of the prefetch and of the log's encoding.
func BenchmarkFix(b *testing.B) {
	s, random, ids := mustOpen(b, buildBenchmarkStore(b)), newRandom(1), make([]coin.ID, 64)
	for index := 0; b.Loop(); index++ {
		if index%len(ids) == 0 {
			for position := range ids {
				ids[position] = coin.ID(random.IntN(*benchmarkCoinCount))
			}
			s.Prefetch(ids)
			s.buffer = s.buffer[:0] // BenchmarkCommit measures the write.
		}
		id := ids[index%len(ids)]
		state := computeMintedState(id)
		binary.LittleEndian.PutUint64(state.Number[8:], uint64(index+1))
		s.ApplyFix(id, state.Record, state.Number)
	}
	requireNoError(b, s.Close())
}

func BenchmarkOpen(b *testing.B) {
	options, random := buildBenchmarkStore(b), newRandom(1)
	measureOpen := func(b *testing.B) {
		for b.Loop() {
			requireNoError(b, mustOpen(b, options).Close())
			b.StopTimer()
			runtime.GC()
			time.Sleep(time.Second) // Lets the arena's cleanup unmap the table.
			b.StartTimer()
		}
		reportPeakMemory(b)
	}
	b.Run("EmptyLog", measureOpen)
	s := mustOpen(b, options)
	for size, limit := s.getLogSize(); size < limit+limit/2; size, limit = s.getLogSize() {
		for range 1000 {
			transferCoin(s, coin.ID(random.IntN(*benchmarkCoinCount)))
		}
		mustFlush(b, s)
	}
	requireNoError(b, s.Close())
	runtime.GC()
	time.Sleep(time.Second)
	b.Run("LongestLog", measureOpen)
}

func BenchmarkOpenSmallStore(b *testing.B) {
	for b.Loop() {
		s := mustOpen(b, newOptions(memfs.New()))
		s.SetWitness(testIncarnation)
		transferCoin(s, 1)
		requireNoError(b, s.Close())
	}
}

// BenchmarkCommit measures the time from a change's scheduled arrival, at 40,000
// changes a second, to its sync. One iteration is one second.
func BenchmarkCommit(b *testing.B) {
	const interval = time.Second / 40_000
	options, random := buildBenchmarkStore(b), newRandom(1)
	options.CheckpointLogBytes = maxDefaultCheckpointLogBytes
	s := mustOpen(b, options)
	s.SetWitness(testIncarnation)
	measureCommits := func(b *testing.B) {
		var latencies []time.Duration
		for start := time.Now(); b.Loop(); {
			for end := len(latencies) + int(time.Second/interval); len(latencies) < end; {
				arrivedCount := int(time.Since(start) / interval)
				for range arrivedCount - len(latencies) {
					transferCoin(s, coin.ID(random.IntN(*benchmarkCoinCount)))
				}
				mustFlush(b, s)
				for now := time.Since(start); len(latencies) < arrivedCount; {
					latencies = append(latencies, now-time.Duration(len(latencies))*interval)
				}
			}
		}
		slices.Sort(latencies)
		for unit, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "max-ms": 1000} {
			b.ReportMetric(latencies[(len(latencies)-1)*permille/1000].Seconds()*1000, unit)
		}
	}
	b.Run("WithoutCheckpoint", measureCommits)
	b.Run("DuringCheckpoint", func(b *testing.B) {
		ctx, cancel := context.WithCancel(b.Context())
		var group sync.WaitGroup
		group.Go(func() {
			for s.Checkpoint(ctx) == nil {
				continue
			}
		})
		measureCommits(b)
		cancel()
		group.Wait()
	})
	requireNoError(b, s.Close())
}
