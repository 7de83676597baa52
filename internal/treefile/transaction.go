package treefile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Transaction reads one commit and, within [File.Update], changes it. It is for one goroutine.
//
// After it meets a damaged page or a read error, every read finds nothing, and the enclosing View, Update or
// RunAtomically returns [ErrDamaged] or that error: discard what was read. Keys and values are shared, and must not be modified.
type Transaction struct {
	file *File
	base *snapshot
	meta meta
	root entry
	// layers are the changes above the tree. committedLayers lack those of this transaction.
	layers, committedLayers layers
	// isLogged means that the changes of this transaction go into changes and the active layer, and not into the tree.
	isLogged bool
	// previousChanges has the change in that layer which each of changes has replaced, or the zero value.
	changes, previousChanges []change
	// replaced lists the stored nodes that have a changed copy.
	replaced []reference
	// tags go into the commit log.
	tags      []Tag
	savepoint int
	damageErr error
	// isStartingPartition is set during StartPartition.
	isStartingPartition bool
}

// RunAtomically calls access. If that fails or meets damage, it undoes the changes of access and returns the error. t stays usable.
func (t *Transaction) RunAtomically(access func() error) error {
	t.savepoint++
	saved := *t
	err := access()
	if err = cmp.Or(t.damageErr, err); err != nil {
		t.undoChanges(len(saved.changes))
		*t = saved
	}
	return err
}

// undoChanges removes from the layer of t the changes after the first count.
func (t *Transaction) undoChanges(count int) {
	for index, previous := range slices.Backward(t.previousChanges[count:]) {
		if previous.data == nil {
			t.getOwnLayer().deleteChange(t.changes[count+index])
		} else {
			t.getOwnLayer().putChange(previous)
		}
	}
}

// Sequence returns a number that is stored in the meta pages, and so is readable whenever the file opens.
func (t *Transaction) Sequence() uint64 { return t.meta.Sequence }

// SetSequence changes what Sequence returns.
func (t *Transaction) SetSequence(value uint64) { t.meta.Sequence = value }

func (t *Transaction) isSamePartition(a, b []byte) bool {
	return bytes.Equal(a[:t.meta.PartitionSize], b[:t.meta.PartitionSize])
}

// readChild returns the child of link, which is empty after damage.
func (t *Transaction) readChild(link *entry) (view nodeView) {
	switch {
	case t.damageErr != nil:
	case link.changedChild != nil:
		view.entries = link.changedChild.entries
	case link.storedChild == t.base.getRoot():
		view.entries = t.base.root.entries
	default:
		view.stored, t.damageErr = t.file.readStoredNode(link.storedChild)
	}
	return view
}

// readInPartition is readChild for a child at height, except that it skips a leaf outside the partition of key.
func (t *Transaction) readInPartition(link *entry, height uint32, key []byte) nodeView {
	if t.damageErr != nil || height == 0 && !t.isSamePartition(link.key, key) {
		return nodeView{}
	}
	view := t.readChild(link)
	if t.damageErr != nil && t.layers.startsPartition(key[:t.meta.PartitionSize]) {
		t.damageErr = nil
	}
	return view
}

// Get returns the value of key, or nil if there is none. Every key must have at least the file's partition size.
func (t *Transaction) Get(key []byte) []byte {
	if c, exists := t.layers.findChange(key); exists && t.damageErr == nil {
		return c.getValue()
	}
	return t.getFromTree(key)
}

func (t *Transaction) getFromTree(key []byte) []byte {
	for link, height := t.root, t.meta.Height; ; height-- {
		view := t.readInPartition(&link, height, key)
		index := view.findFloor(key)
		if index < 0 || height == 0 && !bytes.Equal(view.getKey(index), key) {
			return nil
		}
		link = view.getEntry(index)
		if height == 0 {
			return link.value
		}
	}
}

// Put sets the value of key.
func (t *Transaction) Put(key, value []byte) error {
	if len(key) < int(t.meta.PartitionSize) || len(key) > MaxKeySize {
		return fmt.Errorf("the key has %d bytes, expected %d to %d", len(key), t.meta.PartitionSize, MaxKeySize)
	}
	if value == nil {
		value = []byte{}
	}
	if t.isLogged && t.isStartingPartition {
		return t.logChange(changeStartPartition, key, value)
	} else if t.isLogged {
		return t.logChange(changePut, key, value)
	}
	return t.changeTree(key, []entry{{key: key, value: value}})
}

// logChange reads no page, unless a checkpoint has met an unreadable one, whose changes must not grow without bound.
func (t *Transaction) logChange(kind changeKind, key, value []byte) error {
	if t.layers[layerRemainder] != nil && kind != changeStartPartition {
		t.getFromTree(key)
	}
	if t.damageErr == nil {
		t.addChange(buildChange(kind, key, value))
	}
	return t.damageErr
}

// changeTree puts rows, of which there is at most one, at key. It changes nothing if a page on that path is unreadable.
func (t *Transaction) changeTree(key []byte, rows []entry) error {
	replacedCount := len(t.replaced)
	links := t.replaceRow(t.root, t.meta.Height, key, rows)
	if t.damageErr != nil {
		t.replaced = t.replaced[:replacedCount]
		return t.damageErr
	}
	t.setRoot(links)
	return nil
}

// StartPartition is Put for the lowest key of a new partition, and also succeeds if a damaged branch would take key.
// It then adds a branch after that one, whose rows above key are absent from then on.
func (t *Transaction) StartPartition(key, value []byte) error {
	t.isStartingPartition = true
	defer func() { t.isStartingPartition = false }()
	return t.Put(key, value)
}

// Delete removes key, if it exists.
func (t *Transaction) Delete(key []byte) error {
	if t.isLogged && len(key) <= MaxKeySize {
		return t.logChange(changeDelete, key, nil)
	} else if t.isLogged {
		return t.damageErr
	}
	return t.changeTree(key, nil)
}

// setRoot makes the tree consist of links, which replace the root.
func (t *Transaction) setRoot(links []entry) {
	switch len(links) {
	case 0:
		t.root, t.meta.Height = entry{changedChild: &node{isBranch: true}}, 1
	case 1:
		t.root = links[0]
	default:
		t.root, t.meta.Height = entry{changedChild: &node{entries: links, isBranch: true}}, t.meta.Height+1
	}
	if children := t.root.changedChild.entries; len(children) == 1 && t.meta.Height > 1 {
		replacedCount := len(t.replaced)
		child := t.makeWritable(children[0], t.meta.Height-1)
		if t.damageErr == nil {
			t.root, t.meta.Height = entry{changedChild: child}, t.meta.Height-1
		} else {
			t.replaced, t.damageErr = t.replaced[:replacedCount], nil // An unreadable child stays below the root.
		}
	}
}

// replaceRow puts rows, of which there is at most one, at key in the subtree of link. It returns the links that replace link.
func (t *Transaction) replaceRow(link entry, height uint32, key []byte, rows []entry) []entry {
	child := t.makeWritable(link, height)
	if t.damageErr != nil {
		return nil
	}
	index, exists := findKey(child.entries, key)
	if height > 0 {
		next := entry{changedChild: &node{}}
		if index, exists = t.selectChild(child.entries, height, key); exists {
			next = child.entries[index]
		}
		rows = t.replaceRow(next, height-1, key, rows)
	}
	if t.damageErr != nil {
		return nil
	}
	if height > 1 && exists && index+1 < len(child.entries) {
		// A branch that StartPartition has cut off may be readable again, and must not split into the range of its successor.
		rows = slices.DeleteFunc(rows, func(row entry) bool { return bytes.Compare(row.key, child.entries[index+1].key) >= 0 })
	}
	if exists && height > 0 && len(rows) == 1 && len(rows[0].key) <= len(child.entries[index].key) {
		child.entries[index] = rows[0] // The branch has not grown, so it needs no split.
		rows[0] = entry{key: child.entries[0].key, changedChild: child}
		return rows
	}
	if exists {
		child.entries = slices.Replace(child.entries, index, index+1, rows...)
	} else {
		child.entries = slices.Insert(child.entries, index, rows...)
	}
	return child.split()
}

// selectChild returns the index of the one of links, at height, that takes key; or else that of a new leaf for its partition.
func (t *Transaction) selectChild(links []entry, height uint32, key []byte) (index int, exists bool) {
	index = findFloor(links, key)
	if height > 1 && t.isStartingPartition && (len(links) == 0 || t.isDamaged(&links[max(index, 0)])) {
		return index + 1, false
	}
	if height > 1 || index >= 0 && t.isSamePartition(links[index].key, key) {
		return max(index, 0), true
	}
	return index + 1, index+1 < len(links) && t.isSamePartition(links[index+1].key, key)
}

func (t *Transaction) isDamaged(link *entry) bool {
	if link.changedChild != nil {
		return false
	}
	_, err := t.file.readStoredNode(link.storedChild)
	return errors.Is(err, ErrDamaged)
}

// makeWritable returns the child of link, at height, or a copy if it is stored or an earlier savepoint holds it.
func (t *Transaction) makeWritable(link entry, height uint32) *node {
	if link.changedChild == nil {
		t.replaced = append(t.replaced, link.storedChild)
	} else if link.changedChild.savepoint == t.savepoint {
		return link.changedChild
	}
	view := t.readChild(&link)
	return &node{view.copyEntries(), height > 0, t.savepoint}
}
