package treefile

import (
	"errors"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sync/errgroup"
)

const (
	// maxConcurrentBranchReads hides the latency of a disk whose pages are not cached.
	maxConcurrentBranchReads = 16
	// A disk writes a run of preferredRunLength pages about as fast as one page. A checkpoint
	// enlarges the file for such runs until one page in maxUnusedShare is unused.
	preferredRunLength = 16
	maxUnusedShare     = 4
)

// allocator knows the pages that a commit may overwrite. It is derived from
// the verified branches and never stored, so no damage can make it name a live page.
type allocator struct {
	used bitset.BitSet
	// live holds the pages of the newest nodes, for the page map. It is nil if damage hides some.
	live *bitset.BitSet
	// searchStarts maps a page count to a page below which no unused run has that length.
	searchStarts map[uint32]uint
	// retired is in commit order.
	retired []retiredPages
	// Single pages come from unused runs of at least minRunLength. The current one is from runStart up to runEnd.
	minRunLength     uint32
	runStart, runEnd uint
	// maxPageCount is the size up to which a run is appended to the file, instead of lowering minRunLength.
	maxPageCount uint
}

// retiredPages are nodes of lastSnapshot that the next commit replaced.
type retiredPages struct {
	lastSnapshot *snapshot
	nodes        []reference
}

// newAllocator returns the allocator of an empty tree whose first reservedCount pages are not for nodes.
func newAllocator(reservedCount uint64) *allocator {
	a := &allocator{live: new(bitset.BitSet), searchStarts: map[uint32]uint{}}
	a.used.FlipRange(0, uint(reservedCount))
	return a
}

// findUsedPages fails only if it needs the page map and cannot read it, since the next commit would lose that map.
func (f *File) findUsedPages(commit *snapshot) (*allocator, error) {
	linked, isDamaged, err := f.findLinkedPages(commit, reference{})
	if err != nil || isDamaged {
		a := newAllocator(commit.PageCount) // Any page may be under the damaged branch.
		a.live, err = f.readLivePages(commit)
		return a, err
	}
	a := newAllocator(metaPageCount)
	a.live = linked
	a.used.InPlaceUnion(linked)
	for _, stored := range []reference{commit.pageMap.getOverflow(), commit.log.getRing(), commit.log.getRemainder()} {
		markPages(&a.used, stored, true)
	}
	return a, nil
}

// findLinkedPages returns the root of commit and the pages that its intact branches link, except for the links
// of skipped. It reads every branch, which is about 1% of the file. Its only errors are those of reading the file.
func (f *File) findLinkedPages(commit *snapshot, skipped reference) (linked *bitset.BitSet, isDamaged bool, err error) {
	linked = new(bitset.BitSet).Set(uint(commit.RootPage))
	var mutex sync.Mutex
	var readers errgroup.Group
	readers.SetLimit(maxConcurrentBranchReads)
	var visitLinks func(branch *node, height uint32) error
	visitBranch := func(stored reference, height uint32) error {
		branch, err := f.readNode(stored)
		if err == nil {
			return visitLinks(branch, height)
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		isDamaged = true
		return nil
	}
	visitLinks = func(branch *node, height uint32) (err error) {
		for index := 0; err == nil && index < len(branch.entries); index++ {
			child := branch.entries[index].storedChild
			mutex.Lock()
			markPages(linked, child, true)
			mutex.Unlock()
			if height > 1 && child != skipped && !readers.TryGo(func() error { return visitBranch(child, height-1) }) {
				err = visitBranch(child, height-1)
			}
		}
		return err
	}
	readers.Go(func() error { return visitLinks(commit.root, commit.Height) })
	err = readers.Wait()
	return linked, isDamaged, err
}

// markPages sets the bits of the pages of stored to value, unless pages is nil.
func markPages(pages *bitset.BitSet, stored reference, value bool) {
	for offset := uint(0); pages != nil && offset < uint(stored.pageCount); offset++ {
		pages.SetTo(uint(stored.page)+offset, value)
	}
}

// startCommit sets the length of the runs that the pages of the next commit prefer.
func (a *allocator) startCommit(prefersRuns bool) {
	a.minRunLength, a.runStart, a.runEnd = 1, 0, 0
	if prefersRuns {
		a.minRunLength, a.maxPageCount = preferredRunLength, a.used.Count()*maxUnusedShare/(maxUnusedShare-1)
	}
}

// allocatePages takes pageCount adjacent unused pages.
func (a *allocator) allocatePages(pageCount uint32) uint64 {
	if pageCount > 1 {
		a.runStart, a.runEnd = a.findRun(pageCount)
	}
	for a.runStart == a.runEnd {
		a.runStart, a.runEnd = a.findRun(a.minRunLength)
		if a.minRunLength > 1 && a.runEnd > max(a.used.Len(), a.maxPageCount) {
			a.minRunLength, a.runEnd = a.minRunLength/2, a.runStart
		}
	}
	start := a.runStart
	markPages(&a.used, reference{page: uint64(start), pageCount: pageCount}, true)
	a.runStart += uint(pageCount)
	if pageCount > 1 {
		a.runEnd = a.runStart
	}
	return uint64(start)
}

// findRun returns the first unused run of at least pageCount pages. One that ends the file has exactly that many.
func (a *allocator) findRun(pageCount uint32) (start, end uint) {
	for start = a.searchStarts[pageCount]; ; start = end {
		if unused, exists := a.used.NextClear(start); exists {
			start = unused
		} else {
			start = max(start, a.used.Len())
		}
		end = start + uint(pageCount)
		if nextUsed, exists := a.used.NextSet(start); exists {
			end = nextUsed
		}
		if end-start >= uint(pageCount) {
			a.searchStarts[pageCount] = start
			return start, end
		}
	}
}

func (a *allocator) retirePages(lastSnapshot *snapshot, nodes []reference) {
	a.retired = append(a.retired, retiredPages{lastSnapshot, nodes})
}

// releasePages frees the retired nodes that no running transaction can reach, and passes each to onRelease.
func (a *allocator) releasePages(onRelease func(reference)) {
	for ; len(a.retired) > 0 && a.retired[0].lastSnapshot.readerCount.Load() == 0; a.retired = a.retired[1:] {
		for _, stored := range a.retired[0].nodes {
			markPages(&a.used, stored, false)
			onRelease(stored)
		}
		clear(a.searchStarts)
	}
}
