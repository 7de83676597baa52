package treefile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

const (
	// PageSize is the unit of allocation, in bytes.
	PageSize = 4096
	// MaxKeySize keeps every branch within one page.
	MaxKeySize = 255

	pageHeaderSize = 16
	slotSize       = 16
	// linkTrailerSize is the size of the page count and checksum that follow a key of a branch.
	linkTrailerSize = 8
	// splitSize is the fill of the left half of a split: a compromise between ascending and random keys.
	splitSize = PageSize * 4 / 5
)

// The page kinds. The values are part of the stored format.
const (
	kindBranch = 1
	kindLeaf   = 2
	kindMeta   = 4
)

var (
	byteOrder     = binary.LittleEndian
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

// reference locates a stored node and authenticates it. Because the parent holds the
// checksum, an intact page of another commit fails the check as a damaged one does.
type reference struct {
	page                uint64
	pageCount, checksum uint32
}

// entry is a row of a leaf, or a link from a branch to the child whose first key is key.
type entry struct {
	key, value []byte
	// A link has changedChild until its transaction commits, or else storedChild.
	storedChild  reference
	changedChild *node
}

// node is a leaf or a branch. A stored node is immutable.
type node struct {
	entries  []entry
	isBranch bool
	// savepoint is the number of the savepoint that may change the node in place.
	savepoint int
}

// findKey returns the index that key has, or would get, in entries.
func findKey(entries []entry, key []byte) (index int, exists bool) {
	return slices.BinarySearchFunc(entries, key, func(item entry, key []byte) int { return bytes.Compare(item.key, key) })
}

// findFloor returns the index of the last of entries whose key is at most key, or -1.
func findFloor(entries []entry, key []byte) int {
	index, exists := findKey(entries, key)
	if exists {
		return index
	}
	return index - 1
}

func (n *node) computeEntrySize(index int) int {
	if n.isBranch {
		return slotSize + len(n.entries[index].key) + linkTrailerSize
	}
	return slotSize + len(n.entries[index].key) + len(n.entries[index].value)
}

func (n *node) computeSize() int {
	size := pageHeaderSize
	for index := range n.entries {
		size += n.computeEntrySize(index)
	}
	return size
}

// split returns links to the nodes that replace n: none if n is empty. Each fits a page, or has one row.
func (n *node) split() (links []entry) {
	for len(n.entries) > 1 && n.computeSize() > PageSize {
		count := 1
		for size := pageHeaderSize + n.computeEntrySize(0); size+n.computeEntrySize(count) <= splitSize; count++ {
			size += n.computeEntrySize(count)
		}
		left := &node{slices.Clip(n.entries[:count]), n.isBranch, n.savepoint}
		links, n.entries = append(links, entry{key: left.entries[0].key, changedChild: left}), n.entries[count:]
	}
	if len(n.entries) == 0 {
		return nil
	}
	return append(links, entry{key: n.entries[0].key, changedChild: n})
}

func (n *node) countPages() uint32 { return uint32((n.computeSize() + PageSize - 1) / PageSize) }

// pageHeader starts every node and meta page.
type pageHeader struct {
	page                uint64
	kind, entryCount    uint16
	additionalPageCount uint32
}

func appendPageHeader(buffer []byte, header pageHeader) []byte {
	buffer = byteOrder.AppendUint16(byteOrder.AppendUint64(buffer, header.page), header.kind)
	return byteOrder.AppendUint32(byteOrder.AppendUint16(buffer, header.entryCount), header.additionalPageCount)
}

func decodePageHeader(data []byte) pageHeader {
	return pageHeader{byteOrder.Uint64(data), byteOrder.Uint16(data[8:]), byteOrder.Uint16(data[10:]), byteOrder.Uint32(data[12:])}
}

// encode returns the pages of n, whose children must be stored, for the position page. It may overwrite buffer.
func (n *node) encode(buffer []byte, page uint64) []byte {
	header := pageHeader{page, kindLeaf, uint16(len(n.entries)), n.countPages() - 1}
	if n.isBranch {
		header.kind = kindBranch
	}
	data := append(buffer[:0], make([]byte, int(header.additionalPageCount+1)*PageSize)...)
	appendPageHeader(data[:0], header)
	body := data[:pageHeaderSize+slotSize*len(n.entries)]
	for index, item := range n.entries {
		slotOffset := pageHeaderSize + slotSize*index
		slot, distance := data[slotOffset:], uint32(len(body)-slotOffset)
		if body = append(body, item.key...); n.isBranch {
			byteOrder.PutUint32(slot, distance)
			byteOrder.PutUint32(slot[4:], uint32(len(item.key)))
			byteOrder.PutUint64(slot[8:], item.storedChild.page)
			body = byteOrder.AppendUint32(byteOrder.AppendUint32(body, item.storedChild.pageCount), item.storedChild.checksum)
		} else {
			byteOrder.PutUint32(slot[4:], distance)
			byteOrder.PutUint32(slot[8:], uint32(len(item.key)))
			byteOrder.PutUint32(slot[12:], uint32(len(item.value)))
			body = append(body, item.value...)
		}
	}
	return data
}

// decodeDistance returns the offset of the key of slot from that slot.
func decodeDistance(slot []byte, isBranch bool) uint64 {
	if !isBranch {
		slot = slot[4:]
	}
	return uint64(byteOrder.Uint32(slot))
}

// decodeSlot returns the key and value of the slot at slotOffset of data, or nil for both if they exceed data.
// In a branch, value is the link's trailer and page is its child.
func decodeSlot(data []byte, slotOffset uint64, isBranch bool) (key, value []byte, page uint64) {
	slot := data[slotOffset:]
	keySize, valueSize := uint64(byteOrder.Uint32(slot[8:])), uint64(byteOrder.Uint32(slot[12:]))
	if isBranch {
		keySize, valueSize, page = uint64(byteOrder.Uint32(slot[4:])), linkTrailerSize, byteOrder.Uint64(slot[8:])
	}
	distance := decodeDistance(slot, isBranch)
	if distance+keySize+valueSize > uint64(len(slot)) {
		return nil, nil, page
	}
	return slices.Clip(slot[distance:][:keySize]), slices.Clip(slot[distance+keySize:][:valueSize]), page
}

// decodeReference returns the link to page. trailer is empty if it is unreadable.
func decodeReference(page uint64, trailer []byte) reference {
	if len(trailer) == 0 {
		return reference{page: page}
	}
	return reference{page, byteOrder.Uint32(trailer), byteOrder.Uint32(trailer[4:])}
}
