package workqueue

import (
	"slices"
	"testing"
	"time"
)

func TestTasksRunInOrderOnAtMostTheWorkerLimit(t *testing.T) {
	const workerLimit = 2
	var workers []func()
	var order []int
	queue := New(func(run func()) { workers = append(workers, run) }, workerLimit)
	for index := range 5 {
		queue.Push(func() { order = append(order, index) })
	}
	if len(workers) != workerLimit {
		t.Fatalf("%d workers started, expected %d", len(workers), workerLimit)
	}
	for _, run := range workers {
		run()
	}
	if queue.Push(func() {}); !slices.Equal(order, []int{0, 1, 2, 3, 4}) || len(workers) != workerLimit+1 {
		t.Errorf("order = %v with %d workers, expected ascending order and a new worker after the idle period", order, len(workers))
	}
}

func TestTaskPushedByATaskRunsAfterIt(t *testing.T) {
	queue := New(nil, 1)
	var order []string
	queue.Push(func() {
		queue.Push(func() { order = append(order, "inner") })
		order = append(order, "outer")
	})
	if !slices.Equal(order, []string{"outer", "inner"}) {
		t.Errorf("order = %v, expected the outer task first", order)
	}
}

func TestProbeMeasuresTheWaitOfAQueue(t *testing.T) {
	var runWorker func()
	var now time.Duration
	var probe Probe
	queue := New(func(run func()) { runWorker = run }, 1)
	measureAt := func(at time.Duration) time.Duration {
		now = at
		return probe.MeasureDelay(queue, func() time.Duration { return now })
	}
	delays := []time.Duration{measureAt(10), measureAt(40)}
	now = 60
	runWorker()
	delays = append(delays, measureAt(70))
	runWorker()
	delays = append(delays, measureAt(80))
	if expected := []time.Duration{0, 30, 50, 0}; !slices.Equal(delays, expected) {
		t.Errorf("delays = %v, expected %v", delays, expected)
	}
}
