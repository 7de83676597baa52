package walletnet

import (
	"runtime"
	"sync"
	"time"

	"example.com/lodestone/internal/fifo"
)

// maxTimerDelay is the longest that an expired timer waits for received datagrams to be handled.
const maxTimerDelay = 2 * time.Second

type expiredTimer struct {
	callback func()
	time     time.Time
}

// TimerQueue runs the expired timers of many wallets on few goroutines, after the datagrams that
// have arrived. An overloaded host would otherwise retransmit requests whose replies it already has.
type TimerQueue struct {
	// IsBacklogged reports whether received datagrams wait. It must be set before the first Add.
	IsBacklogged func() bool

	mutex       sync.Mutex
	expired     fifo.Queue[expiredTimer]
	workerCount int
}

// Add runs the callback of an expired timer on another goroutine.
func (q *TimerQueue) Add(callback func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.expired.Push(expiredTimer{callback, time.Now()}); q.workerCount < runtime.GOMAXPROCS(0) {
		q.workerCount++
		go q.runWorker()
	}
}

func (q *TimerQueue) runWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.expired.Len() > 0 {
		timer := q.expired.Pop()
		q.mutex.Unlock()
		for q.IsBacklogged() && time.Since(timer.time) < maxTimerDelay {
			time.Sleep(time.Millisecond)
		}
		timer.callback()
		q.mutex.Lock()
	}
	q.workerCount--
}
