package treefile

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/bits-and-blooms/bitset"
)

const pageMapVersion = 1

// pageMap tells a salvage which pages hold the nodes of a commit, also under a destroyed branch. No
// allocation relies on it. It fills the rest of each meta page.
type pageMap struct {
	pageMapHeader
	inlineRuns []byte
}

// pageMapHeader has its fields in stored order.
type pageMapHeader struct {
	// Version is 0 if the commit has no page map.
	Version uint32
	// These locate the runs if the meta page is too small for them. OverflowPageCount is otherwise 0.
	OverflowPage                        uint64
	OverflowPageCount, OverflowChecksum uint32
}

var pageMapHeaderSize = binary.Size(pageMapHeader{})

func (m *pageMap) getOverflow() reference {
	return reference{m.OverflowPage, m.OverflowPageCount, m.OverflowChecksum}
}

func (m *meta) getInlineRunsSize() int {
	return PageSize - m.getPageMapOffset() - pageMapHeaderSize - 4
}

// encode returns m and its checksum, which binds it to commit. It returns nil for a missing map.
func (m *pageMap) encode(commit *meta) []byte {
	if m.Version == 0 {
		return nil
	}
	fields, _ := binary.Append(make([]byte, 0, PageSize), byteOrder, &m.pageMapHeader) // The header has a fixed size.
	fields = append(fields, m.inlineRuns...)
	return commit.appendBoundChecksum(fields[:pageMapHeaderSize+commit.getInlineRunsSize()])
}

// selectPageMap returns the intact page map of commit in the meta pages, or else the zero value.
func selectPageMap(pages []byte, commit *meta) pageMap {
	for page := range slices.Chunk(pages, PageSize) {
		stored := page[commit.getPageMapOffset():]
		candidate := pageMap{inlineRuns: stored[pageMapHeaderSize:][:commit.getInlineRunsSize()]}
		_, _ = binary.Decode(stored, byteOrder, &candidate.pageMapHeader) // The rest of a page holds a header.
		if candidate.Version == pageMapVersion && slices.Equal(stored, candidate.encode(commit)) {
			return candidate
		}
	}
	return pageMap{}
}

// storePageMap returns the page map of t, whose nodes are stored, and writes its overflow pages.
func (t *Transaction) storePageMap() (pageMap, error) {
	if t.file.allocator.live == nil {
		return pageMap{}, nil
	}
	runs := encodeRuns(t.file.allocator.live)
	if len(runs) <= t.meta.getInlineRunsSize() {
		return pageMap{pageMapHeader{Version: pageMapVersion}, runs}, nil
	}
	stored, err := t.storePages(runs)
	return pageMap{pageMapHeader: pageMapHeader{pageMapVersion, stored.page, stored.pageCount, stored.checksum}}, err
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
	runs := commit.pageMap.inlineRuns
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
