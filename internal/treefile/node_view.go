package treefile

import (
	"bytes"
	"sort"
)

// storedNode is the pages of a node that isWellFormed. It is immutable.
type storedNode []byte

// isWellFormed reports whether data has a node whose keys and values follow its slots in their order.
func isWellFormed(data []byte) bool {
	if len(data) < pageHeaderSize {
		return false
	}
	header := decodePageHeader(data)
	bodyOffset := pageHeaderSize + slotSize*uint64(header.entryCount)
	if header.kind != kindBranch && header.kind != kindLeaf || bodyOffset > uint64(len(data)) {
		return false
	}
	for index := range uint64(header.entryCount) {
		slotOffset, isBranch := pageHeaderSize+slotSize*index, header.kind == kindBranch
		key, value, _ := decodeSlot(data, slotOffset, isBranch)
		if key == nil || slotOffset+decodeDistance(data[slotOffset:], isBranch) != bodyOffset {
			return false
		}
		bodyOffset += uint64(len(key) + len(value))
	}
	return true
}

func (s storedNode) isBranch() bool { return decodePageHeader(s).kind == kindBranch }

// nodeView reads the entries of a changed or a stored node, without decoding all of the latter.
// The zero value is empty.
type nodeView struct {
	entries []entry
	stored  storedNode
}

func (v *nodeView) countEntries() int {
	if v.stored == nil {
		return len(v.entries)
	}
	return int(decodePageHeader(v.stored).entryCount)
}

func (v *nodeView) getKey(index int) []byte {
	if v.stored == nil {
		return v.entries[index].key
	}
	slot := v.stored[pageHeaderSize+slotSize*index:]
	fields := slot
	if !v.stored.isBranch() {
		fields = slot[4:]
	}
	return slot[byteOrder.Uint32(fields):][:byteOrder.Uint32(fields[4:])]
}

func (v *nodeView) getEntry(index int) entry {
	if v.stored == nil {
		return v.entries[index]
	}
	isBranch := v.stored.isBranch()
	key, value, page := decodeSlot(v.stored, pageHeaderSize+slotSize*uint64(index), isBranch)
	if isBranch {
		return entry{key: key, storedChild: decodeReference(page, value)}
	}
	return entry{key: key, value: value}
}

// copyEntries returns all entries, with room for some more. Their keys and values alias v.
func (v *nodeView) copyEntries() []entry {
	const spareCount = 4
	entries := make([]entry, v.countEntries(), v.countEntries()+spareCount)
	for index := range entries {
		entries[index] = v.getEntry(index)
	}
	return entries
}

// countKeysBelow returns the number of entries whose key is less than key.
func (v *nodeView) countKeysBelow(key []byte) int {
	return sort.Search(v.countEntries(), func(index int) bool { return bytes.Compare(v.getKey(index), key) >= 0 })
}

// findFloor returns the index of the last entry whose key is at most key, or -1.
func (v *nodeView) findFloor(key []byte) int {
	return sort.Search(v.countEntries(), func(index int) bool { return bytes.Compare(v.getKey(index), key) > 0 }) - 1
}
