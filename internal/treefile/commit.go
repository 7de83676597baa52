package treefile

import (
	"errors"
	"slices"
)

// commit writes the changed nodes of t to unused pages, syncs them, and then writes and syncs the meta pages.
func (f *File) commit(t *Transaction) error {
	f.allocator.releasePages(func(released reference) { f.cache.Remove(released) })
	if err := t.storeChild(&t.root); err != nil {
		return err
	}
	for _, stored := range t.replaced {
		markPages(f.allocator.live, stored, false)
	}
	next := &snapshot{meta: t.meta}
	if err := f.storePageMap(next); err != nil {
		return err
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	root, err := f.readNode(t.root.storedChild)
	if err != nil {
		return err
	}
	next.root, next.RootPage, next.RootChecksum = root, t.root.storedChild.page, t.root.storedChild.checksum
	next.CommitCount++
	if err := f.writeAndSync(next.encodePages(), 0); err != nil {
		// A failed sync leaves the new meta pages readable but clean. The next process
		// would take them for durable, and overwrite nodes that those on the disk still link.
		_, revertErr := f.file.WriteAt(f.current.encodePages(), 0)
		return errors.Join(err, revertErr)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.allocator.retirePages(f.current, append(slices.Clip(t.replaced), f.current.pageMap.getOverflow()))
	f.current = next
	return nil
}

// eraseRoot makes a replaced commit fail its checksum, so that Open refuses a file whose
// disk lost the write of both meta pages. The next commit syncs the erasure.
func (f *File) eraseRoot(replaced *snapshot) error {
	_, err := f.file.WriteAt(make([]byte, pageHeaderSize), int64(replaced.RootPage)*PageSize)
	return err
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
	page := t.file.allocator.allocatePages(pageCount)
	data := child.encode(page)
	link.changedChild, link.storedChild = nil, reference{page, pageCount, computeChecksum(data)}
	markPages(t.file.allocator.live, link.storedChild, true)
	t.meta.PageCount = max(t.meta.PageCount, page+uint64(pageCount))
	_, err := t.file.file.WriteAt(data, int64(page)*PageSize)
	return err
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
