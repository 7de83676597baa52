package treefile

import (
	"cmp"
	"sync"
	"sync/atomic"
)

// RunInParallel calls write with each index below count, on up to workerCount goroutines if the file has a write-ahead
// log. The calls must change different partitions, read none that another changes, and not call SetSequence.
// Each gets a Transaction that is valid until it returns. After an error, the caller must discard the changes of t.
func (t *Transaction) RunInParallel(count, workerCount int, write func(rows *Transaction, index int) error) error {
	var nextIndex atomic.Int64
	runWorker := func(rows *Transaction) error {
		for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
			if err := cmp.Or(write(rows, index), rows.damageErr); err != nil {
				return err
			}
		}
		return nil
	}
	if !t.isLogged || workerCount < 2 {
		return runWorker(t)
	}
	forks, errs := make([]Transaction, workerCount), make([]error, workerCount)
	var workers sync.WaitGroup
	for index := range forks {
		forks[index] = *t
		fork := &forks[index]
		fork.changes, fork.previousChanges, fork.tags = nil, nil, nil
		fork.layers[layerForked] = newMemtableWithLevels(0)
		if index > 0 {
			workers.Go(func() { errs[index] = runWorker(fork) })
		}
	}
	errs[0] = runWorker(&forks[0])
	workers.Wait()
	for index := range forks {
		t.tags = append(t.tags, forks[index].tags...)
		for c := range forks[index].layers[layerForked].listChanges() {
			t.addChange(c)
		}
	}
	return cmp.Or(errs...)
}

// getOwnLayer returns the layer that gets the changes of t.
func (t *Transaction) getOwnLayer() *memtable {
	return cmp.Or(t.layers[layerForked], t.layers[layerActive])
}

func (t *Transaction) addChange(c change) {
	t.changes, t.previousChanges = append(t.changes, c), append(t.previousChanges, addChange(t.getOwnLayer(), c))
}
