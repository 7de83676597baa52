package treefile

import (
	"bytes"
	"math/rand/v2"
	"slices"
)

// A checkpoint writes and syncs its nodes in steps. A sync of the log waits for at most one, so they are small
// while the ring has room. The largest bounds the changed nodes in memory.
const (
	minCheckpointStep = 16
	maxCheckpointStep = 1024
)

// computeCheckpointStep returns the number of nodes in the next step. It quadruples with each eighth of the ring
// beyond half. It is the largest while the writer waits for the checkpoint, or runs it.
func (f *File) computeCheckpointStep() int {
	base, head := f.getState()
	if head.layers[layerFrozen] == nil || f.isCheckpointAwaited.Load() {
		return maxCheckpointStep
	}
	usedEighths := int(8 * (head.position - base.log.Start) / uint64(base.log.SlotCount))
	return minCheckpointStep << (2 * max(usedEighths-4, 0))
}

// startCheckpointLocked freezes the active memtable, and writes it to the tree on another goroutine.
// The caller holds both mutexes, and no checkpoint is running.
func (f *File) startCheckpointLocked() {
	result, head, next := make(chan error, 1), f.head, f.current.meta
	next.CommitCount, next.Sequence = head.commitCount, head.sequence
	f.head.layers[layerActive], f.head.layers[layerFrozen], f.checkpointResult = nil, head.layers[layerActive], result
	slotCount := f.current.log.SlotCount
	go func() { result <- f.runCheckpoint(head.layers[layerActive], next, head.position, slotCount) }()
}

// collectCheckpoint returns the error of the last checkpoint that was started. It waits for a running one if
// shouldWait, and otherwise returns nil. The caller holds writerMutex.
func (f *File) collectCheckpoint(shouldWait bool) error {
	result := f.checkpointResult
	if result == nil || !shouldWait && len(result) == 0 {
		return nil
	}
	f.checkpointResult = nil
	f.isCheckpointAwaited.Store(true)
	defer f.isCheckpointAwaited.Store(false)
	return <-result
}

// finishCheckpoints writes the commits that this process has logged to the tree.
func (f *File) finishCheckpoints() error {
	f.writerMutex.Lock()
	defer f.writerMutex.Unlock()
	err := f.collectCheckpoint(true)
	if err != nil || f.commitErr != nil || !f.hasCommitted {
		return err
	}
	f.mutex.Lock()
	if f.head.position != f.current.log.Start {
		f.startCheckpointLocked()
	}
	f.mutex.Unlock()
	return f.collectCheckpoint(true)
}

// runCheckpoint commits a tree with the remainder and changes, which are the log up to position or a later commit.
// That commit has the fields of next that a Transaction can set, and a ring of slotCount slots.
// Only one checkpoint runs at a time, and it owns the allocator.
func (f *File) runCheckpoint(changes *memtable, next meta, position uint64, slotCount uint32) error {
	base, head := f.getState()
	t := &Transaction{file: f, base: base, meta: base.meta, root: entry{storedChild: base.getRoot()}, savepoint: 1}
	t.meta.Version, t.meta.FileID, t.meta.Sequence = next.Version, next.FileID, next.Sequence
	if err := f.prepareAllocator(base); err != nil {
		return err
	}
	t.root = entry{changedChild: t.makeWritable(t.root, t.meta.Height)}
	remainder, err := t.applyChanges(mergeMemtables(head.layers[layerRemainder], changes))
	if err != nil {
		return err
	}
	committed := &snapshot{log: base.log}
	committed.log.Start = position
	retired, err := t.storeLogExtent(&committed.log, remainder, slotCount)
	if err != nil {
		return err
	}
	t.meta.CommitCount = next.CommitCount
	if err := f.storeCommit(t, committed, retired); err != nil {
		return err
	}
	f.mutex.Lock()
	if f.head.layers[layerFrozen] == nil {
		// The caller is the writer, and changes are the active memtable with its new commit.
		f.head = logHead{commitCount: next.CommitCount, sequence: next.Sequence, position: position}
	}
	f.current, f.head.layers[layerFrozen], f.head.layers[layerRemainder] = committed, nil, buildMemtable(remainder)
	f.mutex.Unlock()
	f.eraseRoot(base)
	return nil
}

// mergeMemtables returns the changes of older and newer. Either may be nil.
func mergeMemtables(older, newer *memtable) *memtable {
	if older == nil && newer != nil {
		return newer
	}
	merged := newMemtable()
	for _, table := range []*memtable{older, newer} {
		if table != nil {
			for c := range table.listChanges() {
				addChange(merged, c)
			}
		}
	}
	return merged
}

// buildMemtable returns nil if there are no changes.
func buildMemtable(changes []change) *memtable {
	if len(changes) == 0 {
		return nil
	}
	table := newMemtable()
	for _, c := range changes {
		addChange(table, c)
	}
	return table
}

// applyChanges changes the tree of t, and returns the changes whose pages are unreadable.
func (t *Transaction) applyChanges(changes *memtable) (remainder []change, err error) {
	// unstartedPartition is that of the last StartPartition that failed. The tree must get no row of it.
	var unstartedPartition []byte
	stepEnd := len(t.replaced) + t.file.computeCheckpointStep()
	for c := range changes.listChanges() {
		key := c.getKey()
		if unstartedPartition != nil && bytes.HasPrefix(key, unstartedPartition) || t.applyChange(c) != nil {
			remainder, t.damageErr = append(remainder, c), nil
			if c.kind == changeStartPartition {
				unstartedPartition = key[:t.meta.PartitionSize]
			}
		}
		if len(t.replaced) >= stepEnd {
			err = t.storeCompletedNodes(key)
			stepEnd = len(t.replaced) + t.file.computeCheckpointStep()
		}
		if err != nil {
			break
		}
	}
	return remainder, err
}

// applyChange changes nothing if it fails.
func (t *Transaction) applyChange(c change) error {
	switch {
	case c.kind == changeStartPartition:
		return t.StartPartition(c.getKey(), c.getValue())
	case c.kind == changePut:
		return t.Put(c.getKey(), c.getValue())
	case t.Get(c.getKey()) != nil:
		return t.Delete(c.getKey())
	default:
		return t.damageErr
	}
}

// storeCompletedNodes writes and syncs the changed nodes whose keys are all below those of the path to key.
func (t *Transaction) storeCompletedNodes(key []byte) error {
	for parent := t.root.changedChild; parent != nil && parent.isBranch && len(parent.entries) > 0; {
		t.mergeChangedLeaves(parent)
		pathIndex := max(findFloor(parent.entries, key), 0)
		for index := range pathIndex {
			if err := t.storeChild(&parent.entries[index]); err != nil {
				return err
			}
		}
		parent = parent.entries[pathIndex].changedChild
	}
	if err := t.file.flushPages(); err != nil {
		return err
	}
	return t.file.syncFile()
}

// storeLogExtent gives log the remainder, and a new ring if its own does not have slotCount slots.
// It returns the pages that log no longer has.
func (t *Transaction) storeLogExtent(log *logExtent, remainder []change, slotCount uint32) ([]reference, error) {
	retired, stored, err := []reference{log.getRemainder()}, reference{}, error(nil)
	if len(remainder) > 0 {
		stored, err = t.storePages(appendChanges(nil, remainder))
	}
	log.RemainderPage, log.RemainderPageCount, log.RemainderChecksum = stored.page, stored.pageCount, stored.checksum
	if slotCount == log.SlotCount || err != nil {
		return retired, err
	}
	retired = append(retired, log.getRing())
	log.SlotCount, log.ID = slotCount, rand.Uint64()
	log.FirstPage = t.allocatePages(log.getRing().pageCount)
	// The zeros allocate the ring on the disk, so that no sync of a record has to commit the file system's journal.
	zeros := make([]byte, logSlotSize)
	for index := uint64(0); index < uint64(slotCount) && err == nil; index++ {
		err = t.file.writePages(log.FirstPage+index*logCopyCount, zeros)
	}
	return slices.Clip(retired), err
}
