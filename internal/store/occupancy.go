package store

// blockLimit is the number of blocks that cover every coin ID.
const blockLimit = maxSegmentCount * segmentBlockCount

// FindNextBlock returns the lowest block from first on that was ever written, or 2^32 / BlockSize if there is none.
func (s *Store) FindNextBlock(first int) int { return s.table.findWrittenBlock(first, blockLimit) }

// HasBlocks reports whether a block from first to before end was ever written.
func (s *Store) HasBlocks(first, end int) bool { return s.table.findWrittenBlock(first, end) < end }

// CountOccupiedBlocks is BlockCount without the gaps: it counts each segment's blocks up to its highest written one.
// During a background load it may return more.
func (s *Store) CountOccupiedBlocks() (count int) {
	for _, owner := range s.table.getSegments() {
		switch {
		case owner == nil:
		case owner.isLoading():
			count += segmentBlockCount
		default:
			owner.lock()
			count += len(owner.blocks)
			owner.mutex.Unlock()
		}
	}
	return count
}

// findWrittenBlock returns the lowest written block from first to before end, or end.
// Every block of a segment that is not loaded yet counts as written.
func (t *table) findWrittenBlock(first, end int) int {
	segments := t.getSegments()
	for index := first; index < min(end, len(segments)*segmentBlockCount); index++ {
		if segments[index/segmentBlockCount] == nil {
			index |= segmentBlockCount - 1
			continue
		}
		if segments[index/segmentBlockCount].isLoading() {
			return index
		}
		isWritten := false
		t.visitBlock(index, func(source *block) { isWritten = len(source.generations) > 0 })
		if isWritten {
			return index
		}
	}
	return end
}
