package recovery

import (
	"iter"
	"math/bits"

	"example.com/lodestone/internal/store"
)

// offsetSet has one bit for each coin of a block.
type offsetSet [store.BlockSize / 64]uint64

func (s *offsetSet) add(offset uint16) { s[offset/64] |= 1 << (offset % 64) }

func (s *offsetSet) remove(offset uint16) { s[offset/64] &^= 1 << (offset % 64) }

func (s *offsetSet) has(offset uint16) bool { return s[offset/64]>>(offset%64)&1 == 1 }

func (s *offsetSet) countMembers() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// listMembers yields the offsets in ascending order.
func (s *offsetSet) listMembers() iter.Seq[uint16] {
	return func(yield func(uint16) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint16(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
