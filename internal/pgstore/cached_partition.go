package pgstore

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"
)

const (
	treeDegree = 8
	// intervalOverhead is about the memory of an interval without its key and value.
	intervalOverhead = 96
)

// interval describes the keys from its own up to that of the next one. If isKnown, none of them has a row, except for
// the first one if Value is not nil. The keys before the first interval are unknown.
type interval struct {
	Row
	isKnown bool
}

func (i interval) getSize() int64 { return int64(intervalOverhead + len(i.Key) + len(i.Value)) }

func isIntervalBefore(a, b interval) bool { return bytes.Compare(a.Key, b.Key) < 0 }

func buildPivot(key []byte) interval { return interval{Row: Row{Key: key}} }

// sharedFreeList keeps no node. Without it, each tree would have a list that is larger than a small wallet.
var sharedFreeList = btree.NewFreeListG[interval](0)

// cachedPartition is what is known of one partition, including which keys have no row.
// Its methods need mutex, which those that change it need for writing.
type cachedPartition struct {
	mutex     sync.RWMutex
	intervals *btree.BTreeG[interval]
	size      atomic.Int64
}

func newCachedPartition() *cachedPartition {
	return &cachedPartition{intervals: btree.NewWithFreeListG(treeDegree, isIntervalBefore, sharedFreeList)}
}

func (p *cachedPartition) clear() {
	p.intervals.Clear(false)
	p.size.Store(0)
}

// findInterval returns the interval that contains key.
func (p *cachedPartition) findInterval(key []byte) (found interval) {
	p.intervals.DescendLessOrEqual(buildPivot(key), func(item interval) bool {
		found = item
		return false
	})
	return found
}

func (p *cachedPartition) findValue(key []byte) (value []byte, isKnown bool) {
	found := p.findInterval(key)
	if bytes.Equal(found.Key, key) {
		return found.Value, found.isKnown
	}
	return nil, found.isKnown
}

// readFirstPage returns the known start of keys, with at most limit rows. Without one, its range is empty.
func (p *cachedPartition) readFirstPage(keys keyRange, limit int) page {
	if !p.findInterval(keys.start).isKnown {
		return page{}
	}
	result := page{keyRange: keys}
	p.intervals.AscendRange(buildPivot(keys.start), buildPivot(keys.end), func(item interval) bool {
		if !item.isKnown || len(result.rows) == limit {
			result.end = item.Key
			return false
		}
		if item.Value != nil {
			result.rows = append(result.rows, item.Row)
		}
		return true
	})
	return result
}

// readLastPage is readFirstPage for the end of keys.
func (p *cachedPartition) readLastPage(keys keyRange, limit int) page {
	result := page{keyRange: keyRange{keys.end, keys.end}}
	p.intervals.DescendLessOrEqual(buildPivot(keys.end), func(item interval) bool {
		if bytes.Equal(item.Key, keys.end) {
			return true
		} else if !item.isKnown {
			return false
		}
		result.start = item.Key
		if item.Value != nil {
			result.rows = append(result.rows, item.Row)
		}
		return len(result.rows) < limit && bytes.Compare(item.Key, keys.start) > 0
	})
	slices.Reverse(result.rows)
	return result.intersect(keys)
}

func (p *cachedPartition) putInterval(item interval) {
	growth := item.getSize()
	if replaced, exists := p.intervals.ReplaceOrInsert(item); exists {
		growth -= replaced.getSize()
	}
	p.size.Add(growth)
}

func (p *cachedPartition) deleteInterval(key []byte) {
	if deleted, exists := p.intervals.Delete(buildPivot(key)); exists {
		p.size.Add(-deleted.getSize())
	}
}

// putPage makes the range of content known, with its rows.
func (p *cachedPartition) putPage(content page) {
	if last := p.findInterval(content.end); !bytes.Equal(last.Key, content.end) {
		p.putInterval(interval{Row{Key: bytes.Clone(content.end)}, last.isKnown})
	}
	var replaced [][]byte
	p.intervals.AscendRange(buildPivot(content.start), buildPivot(content.end), func(item interval) bool {
		replaced = append(replaced, item.Key)
		return true
	})
	for _, key := range replaced {
		p.deleteInterval(key)
	}
	p.putInterval(interval{Row{Key: bytes.Clone(content.start)}, true})
	for _, row := range content.rows {
		p.putInterval(interval{row, true})
	}
}

// applyChange stores a row of a checkpoint, or its deletion.
func (p *cachedPartition) applyChange(change Row) {
	switch isKnown := p.findInterval(change.Key).isKnown; {
	case isKnown && change.Value != nil:
		p.putInterval(interval{change, true})
	case isKnown:
		p.deleteInterval(change.Key)
		if !p.findInterval(change.Key).isKnown {
			p.putInterval(interval{change, true})
		}
	case change.Value != nil:
		p.putPage(page{keyRange{change.Key, buildNextKey(change.Key)}, []Row{change}})
	}
}
