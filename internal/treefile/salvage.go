package treefile

import (
	"bytes"
	"errors"
)

// SalvageVisitor receives a row. Unless isVerified, the row is from a damaged page or from under one, and
// may be altered, stale, repeated or out of order, so the visitor must authenticate it.
type SalvageVisitor func(key, value []byte, isVerified bool)

// Salvage passes to visit the committed rows that [Transaction.Ascend] would yield without damage, as far as
// their bytes remain. It reports whether it met damage. Its only errors are those of reading the file.
func (t *Transaction) Salvage(start, end []byte, visit SalvageVisitor) (isDamaged bool, err error) {
	s := salvager{transaction: t, start: start, end: end, visit: visit}
	err = s.visitEntries(t.base.root.entries, t.base.Height, true, true)
	return s.isDamaged, err
}

type salvager struct {
	transaction *Transaction
	start, end  []byte
	visit       SalvageVisitor
	isDamaged   bool
}

// visitEntries visits the entries of a node at height. isIntact means that the node has its link's checksum, so that its keys are reliable.
func (s *salvager) visitEntries(entries []entry, height uint32, isIntact, isVerified bool) error {
	startIndex := findFloor(entries, s.start)
	for index, item := range entries {
		isBeforeEnd := bytes.Compare(item.key, s.end) < 0
		switch {
		case height == 0:
			if isBeforeEnd && bytes.Compare(item.key, s.start) >= 0 {
				s.visit(item.key, item.value, isVerified)
			}
		case !isIntact || index >= startIndex && isBeforeEnd && (height > 1 || s.transaction.isSamePartition(item.key, s.start)):
			if err := s.visitNode(item.storedChild, height-1, isVerified); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *salvager) visitNode(stored reference, height uint32, isVerified bool) error {
	file := s.transaction.file
	intact, err := file.readNode(stored)
	if err == nil && intact.isBranch == (height > 0) {
		return s.visitEntries(intact.entries, height, true, isVerified)
	} else if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	s.isDamaged = true
	data, err := file.readPages(stored.page, stored.pageCount)
	if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	return s.visitEntries(decodeDamagedNode(data, height > 0, s.transaction.base.PageCount), height, false, false)
}

// decodeDamagedNode returns an entry for each possible slot of data that is in bounds, since the
// entry count may be damaged too. A link names pages below filePageCount.
func decodeDamagedNode(data []byte, isBranch bool, filePageCount uint64) (entries []entry) {
	for slotOffset := pageHeaderSize; slotOffset < PageSize; slotOffset += slotSize {
		key, value, page := decodeSlot(data, uint64(slotOffset), isBranch, linkTrailerSize)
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
