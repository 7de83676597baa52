package recovery

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// The store and the wire must agree on the block size.
var _ [store.BlockSize]struct{} = [wire.BlockSize]struct{}{}

var recordsPool = sync.Pool{New: func() any { return new(store.Records) }}

// copyRecords returns a copy of source, which the caller returns to recordsPool.
func copyRecords(source *store.Records) *store.Records {
	copied, _ := recordsPool.Get().(*store.Records)
	copied.Generations = append(copied.Generations[:0], source.Generations...)
	copied.Tags = append(copied.Tags[:0], source.Tags...)
	return copied
}

// listDifferences returns, ascending, the records that report lists and base does not have.
func listDifferences(base *store.Records, report *wire.BlockReport) []wire.BlockRecord {
	listed := slices.Clone(report.Idle)
	for index := range report.Active {
		listed = append(listed, wire.BlockRecord{Offset: report.Active[index].Offset, Record: report.Active[index].Report.Record})
	}
	// As in applyReport, the last record of an offset counts.
	slices.Reverse(listed)
	slices.SortStableFunc(listed, func(a, b wire.BlockRecord) int { return cmp.Compare(a.Offset, b.Offset) })
	listed = slices.CompactFunc(listed, func(a, b wire.BlockRecord) bool { return a.Offset == b.Offset })
	return slices.DeleteFunc(listed, func(e wire.BlockRecord) bool { return e.Record == base.GetRecord(e.Offset) })
}

// applyReport returns a copy of base with the records that report lists. The caller returns it to recordsPool.
func applyReport(base *store.Records, report *wire.BlockReport) *store.Records {
	patched, length := copyRecords(base), 0
	if count := len(report.Idle); count > 0 {
		length = int(report.Idle[count-1].Offset) + 1
	}
	if count := len(report.Active); count > 0 {
		length = max(length, int(report.Active[count-1].Offset)+1)
	}
	missingCount := max(length-len(patched.Generations), 0)
	patched.Generations = append(patched.Generations, make([]coin.Generation, missingCount)...)
	patched.Tags = append(patched.Tags, make([]coin.Tag, missingCount)...)
	setRecord := func(offset uint16, record *quorum.Record) {
		patched.Generations[offset], patched.Tags[offset] = record.Generation, record.Tag
	}
	for index := range report.Idle {
		setRecord(report.Idle[index].Offset, &report.Idle[index].Record)
	}
	for index := range report.Active {
		setRecord(report.Active[index].Offset, &report.Active[index].Report.Record)
	}
	return patched
}

// computeSketchWord packs the low four bits of the first eight generations. Missing ones are 0.
func computeSketchWord(generations []coin.Generation) uint32 {
	if len(generations) < wire.SketchWordCoins {
		var padded [wire.SketchWordCoins]coin.Generation
		copy(padded[:], generations)
		generations = padded[:]
	}
	g := (*[wire.SketchWordCoins]coin.Generation)(generations)
	// Each byte holds two coins, so one mask serves four generations.
	even := g[0]&0xff | g[2]&0xff<<8 | g[4]&0xff<<16 | g[6]<<24
	odd := g[1]&0xff | g[3]&0xff<<8 | g[5]&0xff<<16 | g[7]<<24
	return uint32(even&0x0f0f0f0f | odd&0x0f0f0f0f<<4)
}

func buildSketch(generations []coin.Generation) []byte {
	sketch := make([]byte, (len(generations)+wire.SketchWordCoins-1)/wire.SketchWordCoins*wire.SketchWordSize)
	for word := range len(sketch) / wire.SketchWordSize {
		binary.LittleEndian.PutUint32(sketch[word*wire.SketchWordSize:], computeSketchWord(generations[word*wire.SketchWordCoins:]))
	}
	return sketch
}

// listIdleRecords returns, ascending, the records that mode and sketch select, without the coins of active.
func listIdleRecords(records *store.Records, mode wire.CompareMode, sketch []byte, active []wire.BlockEntry) []wire.BlockRecord {
	var selected offsetSet
	length, sketchedCount := len(records.Generations), len(sketch)/wire.SketchWordSize*wire.SketchWordCoins
	for first := 0; first < sketchedCount; first += wire.SketchWordCoins {
		difference := computeSketchWord(records.Generations[min(first, length):]) ^
			binary.LittleEndian.Uint32(sketch[first/wire.SketchWordCoins*wire.SketchWordSize:])
		if mode == wire.CompareFull {
			difference = ^uint32(0)
		}
		for offset := uint16(first); difference != 0; offset, difference = offset+1, difference>>4 {
			if difference&0xf != 0 {
				selected.add(offset)
			}
		}
	}
	for offset := sketchedCount; offset < length; offset++ {
		if records.Generations[offset] != 0 {
			selected.add(uint16(offset))
		}
	}
	for index := range active {
		selected.remove(active[index].Offset)
	}
	idle := make([]wire.BlockRecord, 0, selected.countMembers())
	for offset := range selected.listMembers() {
		idle = append(idle, wire.BlockRecord{Offset: offset, Record: records.GetRecord(offset)})
	}
	return idle
}
