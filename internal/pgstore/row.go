package pgstore

import (
	"bytes"
	"slices"
)

// partitionSize is the number of bytes that the keys of a partition share.
const partitionSize = 4

// keyRange is the keys from start up to, but excluding, end.
type keyRange struct{ start, end []byte }

// buildNextKey returns the lowest key above key.
func buildNextKey(key []byte) []byte { return append(slices.Clip(key), 0) }

func (r keyRange) isEmpty() bool { return bytes.Compare(r.start, r.end) >= 0 }

func (r keyRange) intersect(other keyRange) keyRange {
	if bytes.Compare(other.start, r.start) > 0 {
		r.start = other.start
	}
	if bytes.Compare(other.end, r.end) < 0 {
		r.end = other.end
	}
	return r
}

// replaceNil returns value, or an empty one for nil, which in this package means that a key has no row.
func replaceNil(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

func compareRowKey(row Row, key []byte) int { return bytes.Compare(row.Key, key) }

// selectRows returns those of the ascending rows that are in keys.
func selectRows(rows []Row, keys keyRange) []Row {
	start, _ := slices.BinarySearchFunc(rows, keys.start, compareRowKey)
	count, _ := slices.BinarySearchFunc(rows[start:], keys.end, compareRowKey)
	return rows[start : start+count]
}

// applyChanges returns rows with changes, in which a nil value deletes. Both ascend, and neither is modified.
func applyChanges(rows, changes []Row) []Row {
	if len(changes) == 0 {
		return rows
	}
	merged := make([]Row, 0, len(rows)+len(changes))
	for _, change := range changes {
		count, isReplaced := slices.BinarySearchFunc(rows, change.Key, compareRowKey)
		merged, rows = append(merged, rows[:count]...), rows[count:]
		if isReplaced {
			rows = rows[1:]
		}
		if change.Value != nil {
			merged = append(merged, change)
		}
	}
	return append(merged, rows...)
}

// page is all rows of a range of keys, ascending.
type page struct {
	keyRange
	rows []Row
}

func (p page) intersect(keys keyRange) page {
	return page{p.keyRange.intersect(keys), selectRows(p.rows, keys)}
}
