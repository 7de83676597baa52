package store

import "example.com/lodestone/internal/protocol/coin"

// BlockLabels holds the result of coin.Labeler.FillKeystream for one block.
type BlockLabels [BlockSize * coin.LabelStride]byte

// Selects reports whether memo has the label at offset, or is zero and includesUnlabeled is true.
func (l *BlockLabels) Selects(offset int, memo *coin.Memo, includesUnlabeled bool) bool {
	return coin.ParseLabel(memo[:]) == coin.ParseLabel(l[offset*coin.LabelStride:]) || includesUnlabeled && *memo == coin.Memo{}
}

// AppendLabeled appends to ids, in ascending order, the coins of block index that are not
// idle, or are minted with a memo that labels selects. It locks only the block's segment.
func (s *Store) AppendLabeled(index int, labels *BlockLabels, includesUnlabeled bool, ids []coin.ID) []coin.ID {
	s.table.visitBlock(index, func(source *block) {
		for wordIndex, flags := range source.flags {
			first, word := wordIndex*wordBits, flags.isFenced|flags.isVoting
			tags := source.tags[first:min(first+wordBits, len(source.tags))]
			for bit := range tags {
				if labels.Selects(first+bit, (*coin.Memo)(tags[bit][len(coin.Root{}):]), includesUnlabeled) && source.generations[first+bit] > 0 {
					word |= 1 << bit
				}
			}
			ids = appendSetBits(ids, coin.ID(index*BlockSize+first), word)
		}
	})
	return ids
}

// AppendUsed is AppendLabeled for every memo.
func (s *Store) AppendUsed(index int, ids []coin.ID) []coin.ID {
	s.table.visitBlock(index, func(source *block) {
		for wordIndex, flags := range source.flags {
			first, word := wordIndex*wordBits, flags.isFenced|flags.isVoting
			for bit, generation := range source.generations[first:min(first+wordBits, len(source.generations))] {
				if generation > 0 {
					word |= 1 << bit
				}
			}
			ids = appendSetBits(ids, coin.ID(index*BlockSize+first), word)
		}
	})
	return ids
}
