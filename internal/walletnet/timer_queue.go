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

// timerQueue runs the expired timers of many wallets on few goroutines, after the datagrams that
// have arrived. An overloaded host would otherwise retransmit requests whose replies it already has.
type timerQueue struct {
	isBacklogged func() bool

	mutex       sync.Mutex
	expired     fifo.Queue[expiredTimer]
	workerCount int
}

func (q *timerQueue) add(callback func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.expired.Push(expiredTimer{callback, time.Now()}); q.workerCount < runtime.GOMAXPROCS(0) {
		q.workerCount++
		go q.runWorker()
	}
}

func (q *timerQueue) runWorker() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.expired.Len() > 0 {
		timer := q.expired.Pop()
		q.mutex.Unlock()
		for q.isBacklogged() && time.Since(timer.time) < maxTimerDelay {
			time.Sleep(time.Millisecond)
		}
		timer.callback()
		q.mutex.Lock()
	}
	q.workerCount--
}
