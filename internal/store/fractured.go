package store

import "example.com/lodestone/internal/protocol/coin"

// VisitFracturedAndFenced calls visit, in ascending order and without a lock,
// for each range of 65,536 IDs that has a minted coin without an AN or a fenced
// coin. Bit i of either bitmap stands for coin first+i; visit must not retain
// them. A segment's lock is held for one block at a time, so the result is not atomic.
func (s *Store) VisitFracturedAndFenced(visit func(first coin.ID, fractured, fenced []uint64)) {
	const blockWordCount = BlockSize / wordBits
	fractured, fenced := make([]uint64, segmentSize/wordBits), make([]uint64, segmentSize/wordBits)
	for segmentIndex, owner := range s.table.getSegments() {
		if owner == nil {
			continue
		}
		isFound := false
		for offset := range segmentBlockCount {
			s.table.visitBlock(segmentIndex*segmentBlockCount+offset, func(source *block) {
				isFound = source.copyFracturedAndFenced(fractured[offset*blockWordCount:], fenced[offset*blockWordCount:]) || isFound
			})
		}
		if isFound {
			visit(coin.ID(segmentIndex*segmentSize), fractured, fenced)
			clear(fractured)
			clear(fenced)
		}
	}
}

// copyFracturedAndFenced writes the words of b to both bitmaps and reports whether any bit is set.
func (b *block) copyFracturedAndFenced(fractured, fenced []uint64) (isFound bool) {
	for wordIndex, flags := range b.flags {
		fractured[wordIndex], fenced[wordIndex] = 0, flags.isFenced
		if ^flags.hasNumber != 0 {
			fractured[wordIndex] = b.computeMintedMask(wordIndex) &^ flags.hasNumber
		}
		isFound = isFound || fractured[wordIndex]|fenced[wordIndex] != 0
	}
	return isFound
}

// computeMintedMask returns a bit for each coin of word wordIndex with a generation above 0.
func (b *block) computeMintedMask(wordIndex int) (isMinted uint64) {
	first := wordIndex * wordBits
	for bit, generation := range b.generations[first:min(first+wordBits, len(b.generations))] {
		isMinted |= uint64(min(generation, 1)) << (bit % wordBits)
	}
	return isMinted
}
