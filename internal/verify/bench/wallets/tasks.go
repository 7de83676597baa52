package wallets

import (
	"context"
	"runtime"
	"sync"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
)

const (
	taskQueueSize    = 1 << 13
	workersPerThread = 4
)

// getCoreCount returns the number of cores that the shard can use at one time.
func getCoreCount() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// runInParallel calls task for each index below count, on all threads, and waits for them.
func runInParallel(count int, task func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := count * worker / workerCount; index < count*(worker+1)/workerCount; index++ {
				task(index)
			}
		})
	}
	group.Wait()
}

// runOnSchedule calls task for each index below count, on all threads, at even intervals over duration from start.
// Its only error is the cause of ctx.
func runOnSchedule(
	ctx context.Context, count int, start time.Time, duration time.Duration, task func(index int),
) error {
	workerCount := runtime.GOMAXPROCS(0)
	runInParallel(workerCount, func(worker int) {
		for index := worker; index < count && ctx.Err() == nil; index += workerCount {
			due := start.Add(time.Duration(float64(duration) * float64(index) / float64(count)))
			if time.Until(due) <= 0 || control.SleepUntil(ctx, due) == nil {
				task(index)
			}
		}
	})
	return context.Cause(ctx)
}

// workerPool runs short tasks on goroutines whose stacks have already grown.
type workerPool chan func()

func startWorkerPool() workerPool {
	pool := make(workerPool, taskQueueSize)
	for range workersPerThread * runtime.GOMAXPROCS(0) {
		go func() {
			for task := range pool {
				task()
			}
		}()
	}
	return pool
}

// submit runs task on another goroutine and never blocks.
func (p workerPool) submit(task func()) {
	select {
	case p <- task:
	default:
		go task()
	}
}

// serialExecutor runs tasks in order, on a goroutine that exists while there are any. Its zero value is ready.
type serialExecutor struct {
	mutex sync.Mutex
	// tasks starts with the running one.
	tasks []func()
}

// submit never blocks.
func (e *serialExecutor) submit(task func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tasks = append(e.tasks, task); len(e.tasks) == 1 {
		go func() {
			for next := task; next != nil; next = e.finishTask() {
				next()
			}
		}()
	}
}

// finishTask removes the running task and returns the next one, or nil.
func (e *serialExecutor) finishTask() func() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.tasks[0], e.tasks = nil, e.tasks[1:]; len(e.tasks) == 0 {
		return nil
	}
	return e.tasks[0]
}
