package recovery

import "example.com/lodestone/internal/wire"

// maxLateRecords bounds the memory of lateLists to 32 MB.
const maxLateRecords = 1 << 20

// lateLists holds the records that peers have listed for attempts that had ended, usually with their epoch.
// They prove nothing. The next attempt only asks its source for the differences from them, which saves their transfer.
type lateLists struct {
	// records is indexed by block. Each element is ascending, and is never modified.
	records     map[int][]wire.BlockRecord
	recordCount int
}

func (l *lateLists) addList(block int, listed []wire.BlockRecord) {
	if len(listed) == 0 || l.recordCount >= maxLateRecords {
		return
	}
	if l.records == nil {
		l.records = map[int][]wire.BlockRecord{}
	}
	merged := mergeLists(l.records[block], listed)
	l.recordCount += len(merged) - len(l.records[block])
	l.records[block] = merged
}

func (l *lateLists) removeList(block int) {
	l.recordCount -= len(l.records[block])
	delete(l.records, block)
}

// findListedEnd returns the first block from firstBlock on that has no list, or endBlock.
func (l *lateLists) findListedEnd(firstBlock, endBlock int) int {
	for firstBlock < endBlock && l.records[firstBlock] != nil {
		firstBlock++
	}
	return firstBlock
}

// mergeLists returns the ascending lists earlier and later as one. The later record of an offset counts.
func mergeLists(earlier, later []wire.BlockRecord) []wire.BlockRecord {
	if len(earlier) == 0 {
		return later
	}
	merged := make([]wire.BlockRecord, 0, len(earlier)+len(later))
	for _, record := range later {
		for ; len(earlier) > 0 && earlier[0].Offset <= record.Offset; earlier = earlier[1:] {
			if earlier[0].Offset < record.Offset {
				merged = append(merged, earlier[0])
			}
		}
		merged = append(merged, record)
	}
	return append(merged, earlier...)
}
