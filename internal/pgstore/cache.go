package pgstore

import (
	"sync"
	"sync/atomic"
)

const (
	// cacheSize is about the most memory that cached rows take.
	cacheSize = 256 << 20
	// partitionOverhead is about the memory of an empty cachedPartition.
	partitionOverhead = 256
)

type partitionID [partitionSize]byte

// cache holds the recently used partitions. When those of the current generation reach half of maxSize, it drops the
// ones that only the previous generation has used. It is safe for concurrent use.
type cache struct {
	maxSize int64
	// currentSize is the size of the partitions in current, or more.
	currentSize atomic.Int64

	mutex             sync.RWMutex
	current, previous map[partitionID]*cachedPartition
}

func newCache(maxSize int64) *cache {
	return &cache{maxSize: maxSize, current: map[partitionID]*cachedPartition{}}
}

// findPartition returns the partition of key, or nil. That does not count as a use.
func (c *cache) findPartition(key []byte) *cachedPartition {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if partition := c.current[partitionID(key)]; partition != nil {
		return partition
	}
	return c.previous[partitionID(key)]
}

// usePartition returns the partition of key, which it creates if needed.
func (c *cache) usePartition(key []byte) (partition *cachedPartition, isNew bool) {
	id := partitionID(key)
	c.mutex.RLock()
	partition = c.current[id]
	c.mutex.RUnlock()
	if partition != nil {
		return partition, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if partition := c.current[id]; partition != nil {
		return partition, false
	}
	partition = c.previous[id]
	isNew = partition == nil
	if isNew {
		partition = newCachedPartition()
	}
	delete(c.previous, id)
	c.current[id] = partition
	c.currentSize.Add(partitionOverhead + partition.size.Load())
	return partition, isNew
}

// changePartition calls change with the lock of partition held, and then enforces the limits of c.
func (c *cache) changePartition(partition *cachedPartition, change func()) {
	partition.mutex.Lock()
	previousSize := partition.size.Load()
	change()
	if partition.size.Load() > c.maxSize/4 {
		partition.clear()
	}
	growth := partition.size.Load() - previousSize
	partition.mutex.Unlock()
	if c.currentSize.Add(growth) <= c.maxSize/2 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.currentSize.Load() > c.maxSize/2 {
		c.previous, c.current = c.current, map[partitionID]*cachedPartition{}
		c.currentSize.Store(0)
	}
}
