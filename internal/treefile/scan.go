package treefile

import (
	"iter"
	"slices"
)

// Ascend yields the rows with keys from start up to, but excluding, end. Both must be in one partition.
func (t *Transaction) Ascend(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.scanRows(keyRange{start, end}, 1, yield) }
}

// Descend is Ascend in reverse order.
func (t *Transaction) Descend(start, end []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) { t.scanRows(keyRange{start, end}, -1, yield) }
}

// scan merges a range of the tree with the changes of the layers. Its methods report whether to continue.
type scan struct {
	transaction *Transaction
	keyRange
	// direction is 1 if the keys ascend, and -1 if they descend.
	direction int
	// changes are those that were not yielded yet, in that order.
	changes []change
	// crossesPartitions is false if the scan skips the leaves outside the partition of start.
	crossesPartitions bool
}

func (t *Transaction) scanRows(keys keyRange, direction int, yield func(key, value []byte) bool) {
	s := scan{transaction: t, keyRange: keys, direction: direction}
	s.visitRows(yield)
}

func (s *scan) visitRows(yield func(key, value []byte) bool) {
	t := s.transaction
	s.changes = t.layers.listChanges(s.start, s.end)
	if s.direction < 0 {
		slices.Reverse(s.changes)
	}
	for hasConsumer := s.visitNode(t.root, t.meta.Height, yield); hasConsumer && len(s.changes) > 0; {
		hasConsumer = s.yieldChange(yield)
	}
}

func (s *scan) visitNode(link entry, height uint32, yield func(key, value []byte) bool) bool {
	var view nodeView
	if s.crossesPartitions {
		view = s.transaction.readChild(&link)
	} else {
		view = s.transaction.readInPartition(&link, height, s.start)
	}
	var first int
	if height > 0 {
		first = max(view.findFloor(s.start), 0)
	} else {
		first = view.countKeysBelow(s.start)
	}
	last := view.countKeysBelow(s.end) - 1
	count := last - first + 1
	if s.direction < 0 {
		first = last
	}
	for offset := range count {
		item := view.getEntry(first + offset*s.direction)
		if height == 0 && !s.yieldRow(item, yield) || height > 0 && !s.visitNode(item, height-1, yield) {
			return false
		}
	}
	return s.transaction.damageErr == nil
}

// yieldRow yields the changes up to the key of row, and then row unless one of them replaces it.
func (s *scan) yieldRow(row entry, yield func(key, value []byte) bool) bool {
	isReplaced := false
	for len(s.changes) > 0 && s.direction*compareChangeKey(s.changes[0], row.key) <= 0 {
		isReplaced = compareChangeKey(s.changes[0], row.key) == 0
		if !s.yieldChange(yield) {
			return false
		}
	}
	return isReplaced || yield(row.key, row.value)
}

func (s *scan) yieldChange(yield func(key, value []byte) bool) bool {
	c := s.changes[0]
	s.changes = s.changes[1:]
	return s.transaction.damageErr == nil && (c.kind == changeDelete || yield(c.getKey(), c.getValue()))
}
