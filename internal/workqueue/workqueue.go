// Package workqueue runs queued work in order on a bounded number of goroutines, which exist only while there is work.
package workqueue

import (
	"sync"

	"example.com/lodestone/internal/fifo"
)

// Queue is safe for concurrent use.
type Queue struct {
	startWorker func(run func())
	workerLimit int

	mutex       sync.Mutex
	tasks       fifo.Queue[func()]
	workerCount int
}

// New returns a Queue that runs at most workerLimit tasks at once. startWorker calls run
// on a new goroutine. If it is nil, the caller of Push runs the tasks, which is deterministic.
func New(startWorker func(run func()), workerLimit int) *Queue {
	if startWorker == nil {
		startWorker = func(run func()) { run() }
	}
	return &Queue{startWorker: startWorker, workerLimit: workerLimit}
}

// Push queues task. A task may call it.
func (q *Queue) Push(task func()) {
	q.mutex.Lock()
	q.tasks.Push(task)
	needsWorker := q.workerCount < q.workerLimit
	if needsWorker {
		q.workerCount++
	}
	q.mutex.Unlock()
	if needsWorker {
		q.startWorker(q.runTasks)
	}
}

func (q *Queue) runTasks() {
	q.mutex.Lock()
	for q.tasks.Len() > 0 {
		task := q.tasks.Pop()
		q.mutex.Unlock()
		task()
		q.mutex.Lock()
	}
	q.workerCount--
	q.mutex.Unlock()
}
