package treefile

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

const pageMapVersion = 1

// pageMap tells a salvage which pages hold the nodes of a commit, also under a destroyed branch. No
// allocation relies on it. Its fields are in stored order, and it fills the rest of each meta page.
type pageMap struct {
	// Version is 0 if the commit has no page map.
	Version uint32
	// These locate the runs if InlineRuns is too small for them. OverflowPageCount is otherwise 0.
	OverflowPage                        uint64
	OverflowPageCount, OverflowChecksum uint32
	InlineRuns                          [3988]byte
}

func (m *pageMap) getOverflow() reference {
	return reference{m.OverflowPage, m.OverflowPageCount, m.OverflowChecksum}
}

// encode returns m and its checksum, which binds it to commit. It returns nil for a missing map.
func (m *pageMap) encode(commit *meta) []byte {
	if m.Version == 0 {
		return nil
	}
	data, _ := binary.Append(make([]byte, 0, PageSize), byteOrder, commit) // A meta has a fixed size.
	metaSize := len(data)
	data = byteOrder.AppendUint64(byteOrder.AppendUint32(data, m.Version), m.OverflowPage)
	data = byteOrder.AppendUint32(byteOrder.AppendUint32(data, m.OverflowPageCount), m.OverflowChecksum)
	data = append(data, m.InlineRuns[:]...)
	return byteOrder.AppendUint32(data, computeChecksum(data))[metaSize:]
}

// selectPageMap returns the intact page map of commit in the meta pages, or else the zero value.
func selectPageMap(pages []byte, commit *meta) pageMap {
	for page := range slices.Chunk(pages, PageSize) {
		var candidate pageMap
		stored := page[pageMapOffset:]
		_, _ = binary.Decode(stored, byteOrder, &candidate) // The rest of a page holds a pageMap.
		if candidate.Version == pageMapVersion && slices.Equal(stored, candidate.encode(commit)) {
			return candidate
		}
	}
	return pageMap{}
}

// storePageMap sets the page map of next, whose nodes are stored, and writes its overflow pages.
func (f *File) storePageMap(next *snapshot) error {
	if f.allocator.live == nil {
		return nil
	}
	m, runs := &next.pageMap, encodeRuns(f.allocator.live)
	if m.Version = pageMapVersion; len(runs) <= len(m.InlineRuns) {
		copy(m.InlineRuns[:], runs)
		return nil
	}
	m.OverflowPageCount = uint32((len(runs) + PageSize - 1) / PageSize)
	m.OverflowPage = f.allocator.allocatePages(m.OverflowPageCount)
	runs = append(runs, make([]byte, int(m.OverflowPageCount)*PageSize-len(runs))...)
	m.OverflowChecksum, next.PageCount = computeChecksum(runs), max(next.PageCount, m.OverflowPage+uint64(m.OverflowPageCount))
	_, err := f.file.WriteAt(runs, int64(m.OverflowPage)*PageSize)
	return err
}

// encodeRuns returns the lengths of the alternating runs of clear and set bits of pages, as varints.
func encodeRuns(pages *bitset.BitSet) (runs []byte) {
	for end := uint(0); ; {
		start, exists := pages.NextSet(end)
		if !exists {
			return runs
		}
		runs = binary.AppendUvarint(runs, uint64(start-end))
		if end, exists = pages.NextClear(start); !exists {
			end = pages.Len()
		}
		runs = binary.AppendUvarint(runs, uint64(end-start))
	}
}

// readLivePages returns the pages of the nodes of commit, or nil if its page map is missing or damaged.
func (f *File) readLivePages(commit *snapshot) (live *bitset.BitSet, err error) {
	runs := commit.pageMap.InlineRuns[:]
	if commit.pageMap.Version == 0 {
		return nil, nil
	} else if overflow := commit.pageMap.getOverflow(); overflow.pageCount > 0 {
		if runs, err = f.readVerifiedPages(overflow); errors.Is(err, ErrDamaged) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	live = new(bitset.BitSet)
	for page, isLive := uint64(0), false; ; isLive = !isLive {
		length, size := binary.Uvarint(runs)
		if size <= 0 || length > commit.PageCount-page {
			return live, nil
		}
		if isLive {
			live.FlipRange(uint(page), uint(page+length))
		}
		page, runs = page+length, runs[size:]
	}
}
