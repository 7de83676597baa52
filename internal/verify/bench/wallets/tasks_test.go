package wallets

import (
	"runtime"
	"sync"
	"testing"
)

func TestSerialExecutorRunsEveryTaskInOrder(t *testing.T) {
	var executor serialExecutor
	var tasks sync.WaitGroup
	finishedCount := 0
	for index := range 1000 {
		tasks.Add(1)
		executor.submit(func() {
			defer tasks.Done()
			if index != finishedCount {
				t.Errorf("task %d ran after %d tasks", index, finishedCount)
			}
			finishedCount++
		})
		if index%7 == 0 {
			runtime.Gosched()
		}
	}
	tasks.Wait()
}
