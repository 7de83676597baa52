package fifo

import "slices"

// minCompactionLength keeps a short queue from being compacted at every Push.
const minCompactionLength = 64

// Element is an element of a [CompactingQueue].
type Element interface {
	// IsObsolete reports whether the queue may drop the element. Once true, it stays true.
	IsObsolete() bool
}

// CompactingQueue is a Queue whose elements are cancelled in place. However many are, its length stays within
// twice the number of live elements at the last compaction, plus a constant. The zero value is empty.
type CompactingQueue[T Element] struct {
	Queue[T]
	compactionLength int
}

// Push appends element, and may first drop the obsolete ones. Its amortized time is constant.
func (q *CompactingQueue[T]) Push(element T) {
	if q.Len() >= q.compactionLength {
		q.elements = q.elements[:q.head+len(slices.DeleteFunc(q.elements[q.head:], T.IsObsolete))]
		q.compactionLength = 2*q.Len() + minCompactionLength
	}
	q.Queue.Push(element)
}
