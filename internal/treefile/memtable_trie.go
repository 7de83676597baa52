package treefile

import (
	"iter"
	"sync/atomic"

	"github.com/google/btree"
)

const (
	// Each level of a memtable's trie has a child for each value of digitBitCount bits of the key.
	digitBitCount = 4
	digitCount    = 1 << digitBitCount
	// trieLevelCount gives 16 adjacent partitions of 4 bytes one leaf.
	trieLevelCount = 7
	// leafDegree keeps the nodes of a leaf small, since each commit copies those on the paths that it changes.
	leafDegree = 4
)

// lastMemtableID is the id of the newest memtable.
var lastMemtableID atomic.Uint64

// memtable holds changes by key. A published one is immutable, and nil is empty.
//
// It is a copy-on-write trie over the first bits of the keys, whose leaves are B-trees. A commit changes a few rows
// of scattered partitions, and a path of the trie is cheaper to search and copy than one of a single B-tree.
type memtable struct {
	id         uint64
	root       *trieNode
	levelCount int
	// freeList is shared by all leaves, each of which would otherwise allocate one.
	freeList *btree.FreeListG[change]
}

// trieNode has children or, as a leaf, changes.
type trieNode struct {
	// ownerID is the id of the one memtable that may change the node.
	ownerID  uint64
	changes  *btree.BTreeG[change]
	children [digitCount]*trieNode
}

func newMemtable() *memtable { return newMemtableWithLevels(trieLevelCount) }

// newMemtableWithLevels returns an empty memtable. A levelCount of 0 suits a small one that is never cloned.
func newMemtableWithLevels(levelCount int) *memtable {
	return &memtable{id: lastMemtableID.Add(1), levelCount: levelCount, freeList: btree.NewFreeListG[change](0)}
}

// cloneMemtable returns a lazy copy of table, which must not change afterwards.
// Only one goroutine at a time may change the copies of a table.
func cloneMemtable(table *memtable) *memtable {
	if table == nil {
		return newMemtable()
	}
	clone := *table
	clone.id = lastMemtableID.Add(1)
	return &clone
}

// getDigit returns the index of the child that holds c in a node of level.
func (c *change) getDigit(level int) int {
	return int(c.prefix[0] >> (64 - digitBitCount*(level+1)) % digitCount)
}

// findChange returns the change with the key of pivot.
func (m *memtable) findChange(pivot change) (c change, exists bool) {
	node := m.root
	for level := 0; level < m.levelCount && node != nil; level++ {
		node = node.children[pivot.getDigit(level)]
	}
	if node == nil {
		return change{}, false
	}
	return node.changes.Get(pivot)
}

// makeLeafWritable returns the leaf for the key of c, after it has copied the nodes on its path that m does not own.
func (m *memtable) makeLeafWritable(c change) *btree.BTreeG[change] {
	link := &m.root
	for level := range m.levelCount {
		link = &m.makeNodeWritable(link).children[c.getDigit(level)]
	}
	leaf := m.makeNodeWritable(link)
	if leaf.changes == nil {
		leaf.changes = btree.NewWithFreeListG(leafDegree, isChangeBefore, m.freeList)
	}
	return leaf.changes
}

func (m *memtable) makeNodeWritable(link **trieNode) *trieNode {
	switch node := *link; {
	case node == nil:
		*link = &trieNode{ownerID: m.id}
	case node.ownerID == m.id:
	case node.changes != nil:
		*link = &trieNode{ownerID: m.id, changes: node.changes.Clone()}
	default:
		*link = &trieNode{ownerID: m.id, children: node.children}
	}
	return *link
}

// putChange adds c to m, and returns the change that it replaces, or the zero value.
func (m *memtable) putChange(c change) (previous change) {
	previous, _ = m.makeLeafWritable(c).ReplaceOrInsert(c)
	return previous
}

// deleteChange removes the change with the key of c.
func (m *memtable) deleteChange(c change) { m.makeLeafWritable(c).Delete(c) }

// listChanges yields all changes, ascending.
func (m *memtable) listChanges() iter.Seq[change] {
	return func(yield func(change) bool) { m.visitChanges(m.root, 0, nil, nil, yield) }
}

// listChangesFrom yields, ascending, the changes from start on.
func (m *memtable) listChangesFrom(start []byte) iter.Seq[change] {
	return func(yield func(change) bool) { m.visitChanges(m.root, 0, new(buildPivot(start)), nil, yield) }
}

// listRange yields, ascending, the changes from start up to, but excluding, end.
func (m *memtable) listRange(start, end []byte) iter.Seq[change] {
	return func(yield func(change) bool) {
		m.visitChanges(m.root, 0, new(buildPivot(start)), new(buildPivot(end)), yield)
	}
}

// visitChanges is listRange under node, which is at level. start or end is nil if it excludes no key under node.
// It reports whether to continue.
func (m *memtable) visitChanges(node *trieNode, level int, start, end *change, yield func(change) bool) bool {
	if node == nil {
		return true
	}
	if level == m.levelCount {
		return visitLeaf(node.changes, start, end, yield)
	}
	firstDigit, lastDigit := 0, digitCount-1
	if start != nil {
		firstDigit = start.getDigit(level)
	}
	if end != nil {
		lastDigit = end.getDigit(level)
	}
	for digit := firstDigit; digit <= lastDigit; digit++ {
		var childEnd *change
		if digit == lastDigit {
			childEnd = end
		}
		if !m.visitChanges(node.children[digit], level+1, start, childEnd, yield) {
			return false
		}
		start = nil
	}
	return true
}

func visitLeaf(changes *btree.BTreeG[change], start, end *change, yield func(change) bool) (hasConsumer bool) {
	var first change // No key sorts before the empty one.
	if start != nil {
		first = *start
	}
	hasConsumer = true
	changes.AscendGreaterOrEqual(first, func(c change) bool {
		if end != nil && !isChangeBefore(c, *end) {
			return false
		}
		hasConsumer = yield(c)
		return hasConsumer
	})
	return hasConsumer
}
