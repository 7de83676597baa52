package treefile

import (
	"bytes"
	"errors"
	"slices"
)

// SalvageVisitor receives a row. Unless isVerified, the row is from a damaged page or from under one, and
// may be altered, stale, repeated or out of order, so the visitor must authenticate it.
type SalvageVisitor func(key, value []byte, isVerified bool)

// Salvage passes to visit the committed rows that [Transaction.Ascend] would yield without damage, as far as their bytes
// remain. Under a damaged branch it reads the pages that the page map lists, and so no free page. If the commit has no
// map, it follows that branch's remaining links. It reports whether it met damage. Its only errors are those of reading the file.
func (t *Transaction) Salvage(start, end []byte, visit SalvageVisitor) (isDamaged bool, err error) {
	changes, visitedCount := t.committedLayers.listChanges(start, end), 0
	visitChanges := func(count int) {
		for ; visitedCount < count; visitedCount++ {
			if c := changes[visitedCount]; c.kind != changeDelete {
				visit(c.getKey(), c.getValue(), true)
			}
		}
	}
	s := salvager{transaction: t, visit: func(key, value []byte, isVerified bool) {
		index, isReplaced := slices.BinarySearchFunc(changes, key, compareChangeKey)
		if isVerified {
			visitChanges(index)
		}
		if !isReplaced {
			visit(key, value, isVerified)
		}
	}}
	if !t.committedLayers.startsPartition(start[:t.meta.PartitionSize]) {
		err = s.visitEntries(t.base.root.entries, t.base.Height, keyRange{start, end}, true, true)
	}
	visitChanges(len(changes))
	return s.isDamaged || t.file.hasSkippedCommit, err
}

type salvager struct {
	transaction *Transaction
	visit       SalvageVisitor
	isDamaged   bool
}

// keyRange is the keys from start up to, but excluding, end.
type keyRange struct{ start, end []byte }

// selectChild returns the part of r that belongs to links[index].
func (r keyRange) selectChild(links []entry, index int) keyRange {
	if bytes.Compare(links[index].key, r.start) > 0 {
		r.start = links[index].key
	}
	if index+1 < len(links) && bytes.Compare(links[index+1].key, r.end) < 0 {
		r.end = links[index+1].key
	}
	return r
}

// visitEntries visits the entries of a node at height. isIntact means that the node has its link's checksum, so that its keys are reliable.
func (s *salvager) visitEntries(entries []entry, height uint32, keys keyRange, isIntact, isVerified bool) (err error) {
	for index := 0; index < len(entries) && err == nil; index++ {
		switch item := entries[index]; {
		case height == 0:
			if bytes.Compare(item.key, keys.start) >= 0 && bytes.Compare(item.key, keys.end) < 0 {
				s.visit(item.key, item.value, isVerified)
			}
		case !isIntact:
			err = s.visitNode(item.storedChild, height-1, keys, isVerified)
		case height > 1 || s.transaction.isSamePartition(item.key, keys.start):
			if childKeys := keys.selectChild(entries, index); bytes.Compare(childKeys.start, childKeys.end) < 0 {
				err = s.visitNode(item.storedChild, height-1, childKeys, isVerified)
			}
		}
	}
	return err
}

func (s *salvager) visitNode(stored reference, height uint32, keys keyRange, isVerified bool) error {
	t := s.transaction
	intact, err := t.file.readNode(stored)
	if err == nil && intact.isBranch == (height > 0) {
		return s.visitEntries(intact.entries, height, keys, true, isVerified)
	} else if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	if s.isDamaged = true; height == 0 {
		return s.visitDamagedNode(stored, 0, keys)
	}
	orphans, err := t.findOrphans(stored)
	if err == nil && orphans == nil {
		return s.visitDamagedNode(stored, height, keys)
	}
	for _, orphan := range orphans[string(keys.start[:t.meta.PartitionSize])] {
		if err := s.visitDamagedNode(orphan, 0, keys); err != nil {
			return err
		}
	}
	return err
}

func (s *salvager) visitDamagedNode(stored reference, height uint32, keys keyRange) error {
	entries, err := s.transaction.readDamagedNode(stored, height > 0)
	if err != nil {
		return err
	}
	return s.visitEntries(entries, height, keys, false, false)
}

func (t *Transaction) readDamagedNode(stored reference, isBranch bool) ([]entry, error) {
	data, err := t.file.readPages(stored.page, stored.pageCount)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, err
	}
	return decodeDamagedNode(data, isBranch, t.base.PageCount), nil
}

// decodeDamagedNode returns an entry for each possible slot of data that is in bounds, since the
// entry count may be damaged too. A link names pages below filePageCount.
func decodeDamagedNode(data []byte, isBranch bool, filePageCount uint64) (entries []entry) {
	for slotOffset := pageHeaderSize; slotOffset < PageSize; slotOffset += slotSize {
		key, value, page := decodeSlot(data, uint64(slotOffset), isBranch)
		if !isBranch && len(key) > 0 {
			entries = append(entries, entry{key: key, value: value})
		} else if isBranch && page >= metaPageCount && page < filePageCount {
			link := decodeReference(page, value)
			if link.pageCount == 0 || page+uint64(link.pageCount) > filePageCount {
				link.pageCount = 1
			}
			entries = append(entries, entry{storedChild: link})
		}
	}
	return entries
}
