package treefile

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// changeKind is the method of a Transaction that made a change. The values are part of the stored format.
type changeKind uint8

const (
	changePut changeKind = iota
	changeDelete
	changeStartPartition
	changeKindLimit
)

// change is the newest state of a row that the tree does not have yet.
type change struct {
	// prefix is the start of the key. It decides most comparisons without a cache miss.
	prefix [2]uint64
	// data is the key followed by the value.
	data    []byte
	keySize int32
	kind    changeKind
}

func isChangeBefore(a, b change) bool {
	switch {
	case a.prefix[0] != b.prefix[0]:
		return a.prefix[0] < b.prefix[0]
	case a.prefix[1] != b.prefix[1]:
		return a.prefix[1] < b.prefix[1]
	default:
		return bytes.Compare(a.getKey(), b.getKey()) < 0
	}
}

// buildPivot returns a change that sorts as key, which it aliases.
func buildPivot(key []byte) change {
	var start [16]byte
	copy(start[:], key)
	prefix := [2]uint64{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:])}
	return change{prefix: prefix, data: key, keySize: int32(len(key))}
}

// buildChange returns a change that has copies of key and value.
func buildChange(kind changeKind, key, value []byte) change {
	c := buildPivot(key)
	c.data, c.kind = append(append(make([]byte, 0, len(key)+len(value)), key...), value...), kind
	return c
}

func (c change) getKey() []byte { return c.data[:c.keySize:c.keySize] }

// getValue returns nil for a deletion.
func (c change) getValue() []byte {
	if c.kind == changeDelete {
		return nil
	}
	return slices.Clip(c.data[c.keySize:])
}

func compareChangeKey(c change, key []byte) int { return bytes.Compare(c.getKey(), key) }

// addChange adds c to table, and returns the change that it replaces. The first row of a new partition keeps its kind.
func addChange(table *memtable, c change) (previous change) {
	previous = table.putChange(c)
	if previous.kind == changeStartPartition && c.kind == changePut {
		c.kind = changeStartPartition
		table.putChange(c)
	}
	return previous
}

// layers are the memtables above a tree, newest first.
type layers [layerCount]*memtable

const (
	// layerForked has the changes of one goroutine of RunInParallel.
	layerForked = iota
	// layerActive has the commits since the start of the latest checkpoint.
	layerActive
	// layerFrozen has the commits that a running checkpoint writes to the tree.
	layerFrozen
	// layerRemainder has the changes that an earlier checkpoint could not apply, because their pages were unreadable.
	layerRemainder
	layerCount
)

// findChange returns the newest change of key.
func (l *layers) findChange(key []byte) (c change, exists bool) {
	for index := 0; index < len(l) && !exists; index++ {
		if l[index] != nil {
			c, exists = l[index].findChange(buildPivot(key))
		}
	}
	return c, exists
}

// listChanges returns, ascending, the newest change of each key from start up to, but excluding, end.
func (l *layers) listChanges(start, end []byte) (changes []change) {
	for _, table := range l {
		if table == nil {
			continue
		}
		newerCount := len(changes)
		changes = slices.AppendSeq(changes, table.listRange(start, end))
		if newerCount > 0 && len(changes) > newerCount {
			slices.SortStableFunc(changes, func(a, b change) int { return compareChangeKey(a, b.getKey()) })
			changes = slices.CompactFunc(changes, func(a, b change) bool { return compareChangeKey(a, b.getKey()) == 0 })
		}
	}
	return changes
}

// startsPartition reports whether l has the first row of partition, of which the tree then has no row.
func (l *layers) startsPartition(partition []byte) (isStarted bool) {
	for _, table := range l {
		if table != nil && !isStarted {
			for c := range table.listChangesFrom(partition) {
				isStarted = c.kind == changeStartPartition && bytes.HasPrefix(c.getKey(), partition)
				break
			}
		}
	}
	return isStarted
}

// appendChanges appends the stored form of changes to buffer.
func appendChanges(buffer []byte, changes []change) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(changes)))
	for _, c := range changes {
		buffer = binary.AppendUvarint(append(buffer, byte(c.kind), byte(c.keySize)), uint64(len(c.data)))
		buffer = append(buffer, c.data...)
	}
	return buffer
}

// computeChangesSize returns the number of bytes that appendChanges appends.
func computeChangesSize(changes []change) int {
	var varint [binary.MaxVarintLen64]byte
	size := binary.PutUvarint(varint[:], uint64(len(changes)))
	for _, c := range changes {
		size += 2 + binary.PutUvarint(varint[:], uint64(len(c.data))) + len(c.data)
	}
	return size
}

// decodeChanges adds to table the changes at the start of data, and reports whether they are well-formed.
func decodeChanges(table *memtable, data []byte) bool {
	count, size := binary.Uvarint(data)
	for ; size > 0 && count > 0 && len(data) > size+2; count-- {
		kind, keySize := changeKind(data[size]), uint64(data[size+1])
		data = data[size+2:]
		dataSize, prefixSize := binary.Uvarint(data)
		if kind >= changeKindLimit || prefixSize <= 0 || dataSize < keySize || dataSize > uint64(len(data)-prefixSize) {
			return false
		}
		data, size = data[prefixSize:], int(dataSize)
		addChange(table, buildChange(kind, data[:keySize], data[keySize:dataSize]))
	}
	return size > 0 && count == 0
}
