package treefile

import (
	"sync"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"
)

// maxConcurrentBranchReads hides the latency of a disk whose pages are not cached.
const maxConcurrentBranchReads = 16

// allocator knows the pages that a commit may overwrite. It is derived from
// the verified branches and never stored, so no damage can make it name a live page.
type allocator struct {
	used bitset.BitSet
	// searchStarts maps a page count to a page below which no unused run has that length.
	searchStarts map[uint32]uint
	// retired is in commit order.
	retired []retiredPages
}

// retiredPages are nodes of lastSnapshot that the next commit replaced.
type retiredPages struct {
	lastSnapshot *snapshot
	nodes        []reference
}

func newAllocator() *allocator {
	a := &allocator{searchStarts: map[uint32]uint{}}
	a.markPages(0, metaPageCount, true)
	return a
}

// findUsedPages reads every branch of commit, which is about 1% of the file.
func (f *File) findUsedPages(commit *meta) *allocator {
	a := newAllocator()
	a.markPages(uint(commit.RootPage), 1, true)
	var mutex sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(maxConcurrentBranchReads)
	var visit func(stored reference, height uint32) error
	visit = func(stored reference, height uint32) error {
		branch, err := f.readNode(stored)
		for index := 0; err == nil && index < len(branch.entries); index++ {
			child := branch.entries[index].storedChild
			mutex.Lock()
			a.markPages(uint(child.page), uint(child.pageCount), true)
			mutex.Unlock()
			if height > 1 && !readers.TryGo(func() error { return visit(child, height-1) }) {
				err = visit(child, height-1)
			}
		}
		return err
	}
	if readers.Go(func() error { return visit(commit.getRoot(), commit.Height) }); readers.Wait() != nil {
		a.markPages(0, uint(commit.PageCount), true) // Any page may be under the damaged branch.
	}
	return a
}

func (a *allocator) markPages(page, pageCount uint, isUsed bool) {
	for offset := range pageCount {
		a.used.SetTo(page+offset, isUsed)
	}
}

// allocatePages takes the first unused run of pageCount pages.
func (a *allocator) allocatePages(pageCount uint32) uint64 {
	start := a.searchStarts[pageCount]
	for {
		if unused, exists := a.used.NextClear(start); exists {
			start = unused
		} else {
			start = max(start, a.used.Len())
		}
		end, exists := a.used.NextSet(start)
		if !exists || end-start >= uint(pageCount) {
			break
		}
		start = end
	}
	a.searchStarts[pageCount] = start
	a.markPages(start, uint(pageCount), true)
	return uint64(start)
}

func (a *allocator) retirePages(lastSnapshot *snapshot, nodes []reference) {
	a.retired = append(a.retired, retiredPages{lastSnapshot, nodes})
}

// releasePages frees the retired nodes that no running transaction can reach, and passes each to onRelease.
func (a *allocator) releasePages(onRelease func(reference)) {
	for ; len(a.retired) > 0 && a.retired[0].lastSnapshot.readerCount.Load() == 0; a.retired = a.retired[1:] {
		for _, stored := range a.retired[0].nodes {
			a.markPages(uint(stored.page), uint(stored.pageCount), false)
			onRelease(stored)
		}
		clear(a.searchStarts)
	}
}
