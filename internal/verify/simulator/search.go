package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

// ErrTimeout reports a schedule that Search has abandoned.
var ErrTimeout = errors.New("timeout")

// Failure is a seed whose schedule failed.
type Failure struct {
	Seed uint64
	Err  error
}

// Summary is the outcome of Search.
type Summary struct {
	// ScheduleCounts holds the number of schedules that ran, by fleet size.
	ScheduleCounts map[quorum.Size]int
	SimulatedTime  time.Duration
	Coverage       Coverage
	// Failures is ascending by seed.
	Failures []Failure
}

// Search runs the schedules of seedCount seeds from firstSeed on workerCount
// goroutines. It stops early after maxFailures failures. A schedule fails with ErrTimeout after timeout of real time.
func Search(firstSeed, seedCount uint64, workerCount, maxFailures int, timeout time.Duration) Summary {
	summary := Summary{ScheduleCounts: map[quorum.Size]int{}}
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for isDone := false; !isDone; {
				offset := startedCount.Add(1) - 1
				if offset >= seedCount {
					return
				}
				schedule := GenerateSchedule(firstSeed + offset)
				result := runWithTimeout(schedule, timeout)
				mutex.Lock()
				summary.add(schedule, &result)
				isDone = len(summary.Failures) >= maxFailures
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Failure) int { return cmp.Compare(a.Seed, b.Seed) })
	return summary
}

// runWithTimeout abandons a run that exceeds timeout. Its goroutine continues, since it may be in an endless loop of the product.
func runWithTimeout(schedule *Schedule, timeout time.Duration) Result {
	results := make(chan Result, 1)
	go func() { results <- Run(schedule, nil) }()
	select {
	case result := <-results:
		return result
	case <-time.After(timeout):
		return Result{Err: fmt.Errorf("%w: still running after %v of real time", ErrTimeout, timeout)}
	}
}

func (s *Summary) add(schedule *Schedule, result *Result) {
	s.ScheduleCounts[schedule.Layout.Size]++
	s.SimulatedTime += result.Duration
	s.Coverage.AddSchedule(&result.Coverage)
	if result.Err != nil {
		s.Failures = append(s.Failures, Failure{schedule.Seed, result.Err})
	}
}

// Shrink returns a failing schedule from which no single step can be removed
// without the run passing. schedule must fail.
func Shrink(schedule *Schedule) *Schedule {
	smallest := *schedule
	for stepCount := 0; stepCount != len(smallest.Steps); {
		stepCount = len(smallest.Steps)
		for index := stepCount - 1; index >= 0; index-- {
			candidate := smallest
			candidate.Steps = slices.Delete(slices.Clone(smallest.Steps), index, index+1)
			if Run(&candidate, nil).Err != nil {
				smallest = candidate
			}
		}
	}
	return &smallest
}
