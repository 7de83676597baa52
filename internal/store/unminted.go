package store

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// AppendUnminted appends to ids, in ascending order, the coins of block index that have no record.
func (s *Store) AppendUnminted(index int, ids []coin.ID) []coin.ID {
	first, storedCount := coin.ID(index*BlockSize), 0
	s.table.visitBlock(index, func(source *block) {
		storedCount = len(source.generations)
		for offset := slices.Index(source.generations, 0); offset >= 0 && offset < storedCount; offset++ {
			if source.generations[offset] == 0 {
				ids = append(ids, first+coin.ID(offset))
			}
		}
	})
	for offset := storedCount; offset < BlockSize; offset++ {
		ids = append(ids, first+coin.ID(offset))
	}
	return ids
}
