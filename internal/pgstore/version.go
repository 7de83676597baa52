package pgstore

import "sync/atomic"

// version is the state of lodestone_rows after one checkpoint. The cache and the server show a reader only their
// newest rows, so each version links to its successor, whose previous rows turn those back.
// A version lives as long as its readers.
type version struct {
	// commitCount is that of the last commit in the checkpoint.
	commitCount int64
	// previousRows has, ascending, the value that each key of this checkpoint had before it, or nil.
	previousRows []Row
	next         atomic.Pointer[version]
	// hasNext is closed once next is set.
	hasNext chan struct{}
}

func newVersion(commitCount int64) *version {
	return &version{commitCount: commitCount, hasNext: make(chan struct{})}
}

// revertPage returns the rows of p as of v. p must have been read earlier, and each of its rows be as of v or of a
// linked successor.
func (v *version) revertPage(p page) []Row {
	var changes [][]Row
	for later := v.next.Load(); later != nil; later = later.next.Load() {
		if rows := selectRows(later.previousRows, p.keyRange); len(rows) > 0 {
			changes = append(changes, rows)
		}
	}
	for index := len(changes) - 1; index >= 0; index-- {
		p.rows = applyChanges(p.rows, changes[index])
	}
	return p.rows
}

// isChangedLater reports whether a linked successor of v has changed one of keys.
func (v *version) isChangedLater(keys keyRange) bool {
	for later := v.next.Load(); later != nil; later = later.next.Load() {
		if len(selectRows(later.previousRows, keys)) > 0 {
			return true
		}
	}
	return false
}
