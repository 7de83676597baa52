package store

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

// measurePhase calls writeCoins for every count coins at coinsPerSecond, and commits every 5 ms.
// It reports the duration, the CPU time, the bytes written and the slowest 1% of the commits.
func measurePhase(b *testing.B, s *Store, name string, count, coinsPerSecond int, writeCoins func(first int)) {
	b.Helper()
	var before, after syscall.Rusage
	var latencies []time.Duration
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	startedAt, coinsPerCommit := time.Now(), coinsPerSecond/200
	for first := 0; first < *benchmarkCoinCount; {
		for end := min(first+coinsPerCommit, *benchmarkCoinCount); first < end; first += count {
			writeCoins(first)
		}
		flushedAt := time.Now()
		mustFlush(b, s)
		latencies = append(latencies, time.Since(flushedAt))
		time.Sleep(time.Duration(first)*time.Second/time.Duration(coinsPerSecond) - time.Since(startedAt))
	}
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	slices.Sort(latencies)
	b.ReportMetric(time.Since(startedAt).Seconds(), name+"-s")
	cpuTime := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	b.ReportMetric(cpuTime.Seconds(), name+"-CPU-s")
	b.ReportMetric(float64(after.Oublock-before.Oublock)*512/1e9, name+"-written-GB")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, name+"-commit-p99-ms")
}

// BenchmarkWipe makes the writes of a wiped server: it adopts every record, and then installs scattered ANs.
func BenchmarkWipe(b *testing.B) {
	const coinsPerFix, stride = 30, 2654435761
	for b.Loop() {
		options := newOSOptions(b)
		options.Parallelism, options.IsBusy = 2, func() bool { return true }
		s := mustOpen(b, options)
		stop := runCheckpoints(b, s)
		source := Records{make([]coin.Generation, BlockSize), make([]coin.Tag, BlockSize)}
		offsets := make([]uint16, BlockSize)
		for offset := range offsets {
			source.Generations[offset], offsets[offset] = 1, uint16(offset)
		}
		measurePhase(b, s, "adopt", BlockSize, 4_000_000, func(first int) {
			s.AdoptRecords(first/BlockSize, offsets, &source)
		})
		ids := make([]coin.ID, coinsPerFix)
		measurePhase(b, s, "install", coinsPerFix, 1_200_000, func(first int) {
			for index := range ids {
				ids[index] = coin.ID(uint64(first+index) * stride % uint64(*benchmarkCoinCount))
			}
			s.Prefetch(ids)
			for _, id := range ids {
				state := s.Get(id)
				state.HasNumber, state.Number[0] = true, 1
				s.Put(id, state)
			}
		})
		stop()
		requireNoError(b, s.Close())
	}
}
