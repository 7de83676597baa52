package treefile

import "sync/atomic"

// The numbers of cached pages of each kind. A million partitions have about 10,000 branches.
const (
	cachedPageCount          = 512
	cachedLeafCountWithLog   = 8192
	cachedBranchCountWithLog = 32768
)

// pageCache holds verified nodes of one page, as bytes, which the garbage collector need not scan. It takes no lock.
// Each kind has its own table, so that reads of leaves evict no branch.
type pageCache struct {
	leaves, branches pageTable
}

// pageTable is a hash table without probing: a page replaces the one in its slot.
type pageTable []atomic.Pointer[cachedPage]

type cachedPage struct {
	stored reference
	data   storedNode
}

func newPageCache(leafCount, branchCount int) *pageCache {
	return &pageCache{make(pageTable, leafCount), make(pageTable, branchCount)}
}

func (t pageTable) getSlot(stored reference) *atomic.Pointer[cachedPage] {
	return &t[stored.checksum%uint32(len(t))]
}

// findPage returns nil if stored is not cached.
func (c *pageCache) findPage(stored reference) storedNode {
	for _, table := range [...]pageTable{c.branches, c.leaves} {
		if cached := table.getSlot(stored).Load(); cached != nil && cached.stored == stored {
			return cached.data
		}
	}
	return nil
}

func (c *pageCache) addPage(stored reference, data storedNode) {
	table := c.leaves
	if data.isBranch() {
		table = c.branches
	}
	table.getSlot(stored).Store(&cachedPage{stored, data})
}

func (c *pageCache) removePage(stored reference) {
	for _, table := range [...]pageTable{c.branches, c.leaves} {
		if cached := table.getSlot(stored).Load(); cached != nil && cached.stored == stored {
			table.getSlot(stored).CompareAndSwap(cached, nil)
		}
	}
}
