package treefile

import (
	"errors"
	"slices"
)

// maxPendingWriteSize bounds the adjacent pages that share one write.
const maxPendingWriteSize = 1 << 20

// commitToTree commits t, of a file without a write-ahead log.
func (f *File) commitToTree(t *Transaction) error {
	if err := f.prepareAllocator(t.base); err != nil {
		return err
	}
	t.meta.CommitCount++
	committed := &snapshot{}
	if err := f.storeCommit(t, committed, nil); err != nil {
		return err
	}
	f.mutex.Lock()
	f.current, f.head = committed, logHead{commitCount: t.meta.CommitCount, sequence: t.meta.Sequence}
	f.mutex.Unlock()
	if len(t.replaced) > 0 {
		f.eraseRoot(t.base)
	}
	return nil
}

// prepareAllocator precedes the first allocation of the commit after base.
func (f *File) prepareAllocator(base *snapshot) error {
	if f.allocator == nil {
		found, err := f.findUsedPages(base)
		if err != nil {
			return err
		}
		f.allocator = found
	}
	f.allocator.releasePages(f.cache.Load().removePage)
	f.allocator.startCommit(base.log.SlotCount > 0)
	return nil
}

// storeCommit writes the changed nodes of t to unused pages and syncs them. It then completes next, and writes and
// syncs its meta pages. retired lists the pages other than nodes that next no longer has.
func (f *File) storeCommit(t *Transaction, next *snapshot, retired []reference) (err error) {
	if err := t.storeChild(&t.root); err != nil {
		return err
	}
	for _, stored := range t.replaced {
		markPages(f.allocator.live, stored, false)
	}
	if next.pageMap, err = t.storePageMap(); err != nil {
		return err
	}
	if err := f.flushPages(); err != nil {
		return err
	}
	if err := f.syncFile(); err != nil {
		return err
	}
	if next.root, err = f.readNode(t.root.storedChild); err != nil {
		return err
	}
	next.meta = t.meta
	next.RootPage, next.RootChecksum = t.root.storedChild.page, t.root.storedChild.checksum
	if err := f.writeAndSync(next.encodePages(), 0); err != nil {
		// A failed sync leaves the new meta pages readable but clean. The next process
		// would take them for durable, and overwrite nodes that those on the disk still link.
		_, revertErr := f.file.WriteAt(t.base.encodePages(), 0)
		return errors.Join(err, revertErr)
	}
	f.allocator.retirePages(t.base, slices.Concat(t.replaced, retired, []reference{t.base.pageMap.getOverflow()}))
	return nil
}

// eraseRoot makes a replaced commit fail its checksum, so that Open refuses a file whose disk lost the write of both
// meta pages. The next commit syncs the erasure. The caller's commit is durable, so a failure fails only later ones.
func (f *File) eraseRoot(replaced *snapshot) {
	if _, err := f.file.WriteAt(make([]byte, pageHeaderSize), int64(replaced.RootPage)*PageSize); err != nil {
		f.writeErr.CompareAndSwap(nil, &err)
	}
}

// syncFile syncs the file, unless an earlier sync has failed. Linux reports a lost
// write to only one of two concurrent syncs, so those of the log and of a checkpoint take turns.
func (f *File) syncFile() error {
	f.syncMutex.Lock()
	defer f.syncMutex.Unlock()
	if f.syncErr == nil {
		f.syncErr = f.file.Sync()
	}
	return f.syncErr
}

// writePages writes data from page on, at the latest in the next flushPages.
func (f *File) writePages(page uint64, data []byte) (err error) {
	isAdjacent := page == f.pendingPage+uint64(len(f.pendingWrite)/PageSize)
	if !isAdjacent || len(f.pendingWrite)+len(data) > maxPendingWriteSize {
		err = f.flushPages()
	}
	if len(f.pendingWrite) == 0 {
		f.pendingPage = page
	}
	f.pendingWrite = append(f.pendingWrite, data...)
	return err
}

func (f *File) flushPages() (err error) {
	if len(f.pendingWrite) > 0 {
		_, err = f.file.WriteAt(f.pendingWrite, int64(f.pendingPage)*PageSize)
	}
	f.pendingWrite = retainBuffer(f.pendingWrite[:0])
	return err
}

// allocatePages returns the first of pageCount unused pages, which belong to the commit of t.
func (t *Transaction) allocatePages(pageCount uint32) uint64 {
	page := t.file.allocator.allocatePages(pageCount)
	t.meta.PageCount = max(t.meta.PageCount, page+uint64(pageCount))
	return page
}

// storePages writes data, padded with zeros, to unused pages.
func (t *Transaction) storePages(data []byte) (reference, error) {
	pageCount := (len(data) + PageSize - 1) / PageSize
	data = append(data, make([]byte, pageCount*PageSize-len(data))...)
	page := t.allocatePages(uint32(pageCount))
	return reference{page, uint32(pageCount), computeChecksum(data)}, t.file.writePages(page, data)
}

// storeChild writes the changed nodes under link, children first.
func (t *Transaction) storeChild(link *entry) error {
	child := link.changedChild
	if child == nil {
		return nil
	}
	t.mergeChangedLeaves(child)
	for index := range child.entries {
		if err := t.storeChild(&child.entries[index]); err != nil {
			return err
		}
	}
	pageCount := child.countPages()
	page := t.allocatePages(pageCount)
	data := child.encode(t.file.nodeBuffer, page)
	t.file.nodeBuffer = retainBuffer(data)
	link.changedChild, link.storedChild = nil, reference{page, pageCount, computeChecksum(data)}
	markPages(t.file.allocator.live, link.storedChild, true)
	return t.file.writePages(page, data)
}

// mergeChangedLeaves joins adjacent leaves of parent that must be written anyway, and fit one page.
func (t *Transaction) mergeChangedLeaves(parent *node) {
	for index := len(parent.entries) - 1; index > 0; index-- {
		left, right := parent.entries[index-1].changedChild, parent.entries[index].changedChild
		if left != nil && right != nil && !left.isBranch && t.isSamePartition(left.entries[0].key, right.entries[0].key) &&
			left.computeSize()+right.computeSize() <= PageSize {
			left.entries = append(left.entries, right.entries...)
			parent.entries = slices.Delete(parent.entries, index, index+1)
		}
	}
}
