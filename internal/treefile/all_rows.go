package treefile

import (
	"bytes"
	"iter"
)

// ListAllRows yields the rows of all partitions, ascending.
func (t *Transaction) ListAllRows() iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		end := bytes.Repeat([]byte{0xff}, MaxKeySize+1)
		s := scan{transaction: t, keyRange: keyRange{nil, end}, direction: 1, crossesPartitions: true}
		s.visitRows(yield)
	}
}
