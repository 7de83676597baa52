package weakmap

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"testing"
)

// counter is too large for the allocator to combine it with other objects.
type counter struct {
	mutex sync.Mutex
	count int
	_     [64]byte
}

func TestValueLivesAsLongAsItIsReachable(t *testing.T) {
	var m Map[counter]
	kept := &counter{}
	m.Add(1, kept)
	m.Add(2, &counter{})
	runtime.GC()
	if values := slices.Collect(m.ListValues()); m.Find(2) != nil || !slices.Equal(values, []*counter{kept}) {
		t.Errorf("the map has %d values, expected only the reachable one", len(values))
	}
	loadErr := errors.New("load failed")
	_, err := m.FindOrLoad(2, func() (*counter, error) { return &counter{}, loadErr })
	if !errors.Is(err, loadErr) || m.Find(2) != nil {
		t.Errorf("error %v, expected that of the load, and no value", err)
	}
}

// Each value writes through to stored, so two values for one key would lose an increment.
func TestKeyNeverHasTwoValuesInUse(t *testing.T) {
	const workerCount, incrementCount = 4, 300
	var m Map[counter]
	var storeMutex sync.Mutex
	stored, loadCount := 0, 0
	var workers sync.WaitGroup
	increment := func() {
		value, _ := m.FindOrLoad(0, func() (*counter, error) {
			storeMutex.Lock()
			defer storeMutex.Unlock()
			loadCount++
			return &counter{count: stored}, nil
		})
		runtime.Gosched()
		value.mutex.Lock()
		defer value.mutex.Unlock()
		storeMutex.Lock()
		defer storeMutex.Unlock()
		value.count++
		stored = value.count
	}
	for range workerCount {
		workers.Go(func() {
			for range incrementCount {
				increment()
				runtime.GC()
			}
		})
	}
	workers.Wait()
	runtime.GC()
	increment()
	if stored != workerCount*incrementCount+1 || loadCount < 2 {
		t.Errorf("the count is %d after %d loads, expected %d and an eviction",
			stored, loadCount, workerCount*incrementCount+1)
	}
}
