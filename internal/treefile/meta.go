package treefile

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

const (
	// metaPageCount is the number of copies of the meta record. They are the first pages.
	metaPageCount = 2
	formatMagic   = 0x4C6F6465
	// formatVersion covers the layout of the pages and the meaning of the rows.
	formatVersion = 2
	// firstVersionWithLog is the lowest version whose meta pages have a logExtent.
	firstVersionWithLog = 2
)

// meta describes one commit. Its fields are in stored order, and their checksum follows them.
type meta struct {
	Magic, Version, PageSize, PartitionSize uint32
	RootPage, Sequence                      uint64
	// FileID is random, and the same in every copy of the file. It is 0 after MarkConverted.
	FileID                 uint64
	PageCount, CommitCount uint64
	// Height is the number of branches on the path to a leaf: at least 1.
	RootChecksum, Height uint32
}

var (
	metaChecksumOffset = pageHeaderSize + binary.Size(meta{})
	logExtentOffset    = metaChecksumOffset + 4
)

func (m *meta) getRoot() reference { return reference{m.RootPage, 1, m.RootChecksum} }

func (m *meta) hasLogExtent() bool { return m.Version >= firstVersionWithLog }

func (m *meta) getPageMapOffset() int {
	if m.hasLogExtent() {
		return logExtentOffset + binary.Size(logExtent{}) + 4
	}
	return logExtentOffset
}

// appendBoundChecksum appends to fields the checksum of m followed by fields.
func (m *meta) appendBoundChecksum(fields []byte) []byte {
	encoded, _ := binary.Append(nil, byteOrder, m) // A meta has a fixed size.
	return byteOrder.AppendUint32(fields, crc32.Update(computeChecksum(encoded), checksumTable, fields))
}

// encodeLogExtent returns log and its checksum, or nil if the version of m has none.
func (m *meta) encodeLogExtent(log *logExtent) []byte {
	if !m.hasLogExtent() {
		return nil
	}
	fields, _ := binary.Append(nil, byteOrder, log) // A logExtent has a fixed size.
	return m.appendBoundChecksum(fields)
}

// encodePages returns all meta pages.
func (s *snapshot) encodePages() []byte {
	pages := make([]byte, metaPageCount*PageSize)
	extensions := append(s.encodeLogExtent(&s.log), s.pageMap.encode(&s.meta)...)
	for page := range uint64(metaPageCount) {
		record := appendPageHeader(pages[page*PageSize:][:0], pageHeader{page: page, kind: kindMeta})
		record, _ = binary.Append(record, byteOrder, &s.meta) // A meta has a fixed size.
		byteOrder.AppendUint32(record, computeChecksum(record))
		copy(pages[page*PageSize:][logExtentOffset:], extensions)
	}
	return pages
}

// selectMeta returns the newest intact record of pages. Every commit writes all copies before it
// returns, so they differ only if one is damaged, or if the newer commit was never acknowledged.
func selectMeta(pages []byte) (newest meta, log logExtent, err error) {
	err = ErrNoMetaPage
	for page := range metaPageCount {
		data := pages[page*PageSize:]
		var candidate meta
		var candidateLog logExtent
		_, _ = binary.Decode(data[pageHeaderSize:], byteOrder, &candidate) // A page holds a meta and a logExtent.
		isIntact := computeChecksum(data[:metaChecksumOffset]) == byteOrder.Uint32(data[metaChecksumOffset:])
		if candidate.hasLogExtent() && candidate.Version <= formatVersion {
			_, _ = binary.Decode(data[logExtentOffset:], byteOrder, &candidateLog)
			isIntact = isIntact && bytes.HasPrefix(data[logExtentOffset:], candidate.encodeLogExtent(&candidateLog))
		}
		if isIntact && candidate.CommitCount >= newest.CommitCount {
			newest, log, err = candidate, candidateLog, nil
		}
	}
	if err == nil && newest.Version > formatVersion {
		err = fmt.Errorf("the format has version %d, expected %d; use the newer program that wrote it", newest.Version, formatVersion)
	}
	return newest, log, err
}

// Upgrade does nothing if f has the current format. Otherwise it commits the changes of convertRows together with the
// current version, which earlier releases refuse. It must precede OpenCommitLog. The commit count stays as it is,
// because a higher one would hide that f is an older copy.
func (f *File) Upgrade(convertRows func(*Transaction) error) error {
	if f.current.Version == formatVersion {
		return nil
	}
	return f.Update(func(rows *Transaction) error {
		rows.meta.Version = formatVersion
		rows.meta.CommitCount--
		return convertRows(rows)
	})
}

// repairMetaPages makes the current commit durable in every meta page. stored is their content.
func (f *File) repairMetaPages(stored []byte) error {
	// The last process may have died between the write of its meta pages and the sync.
	err := f.syncFile()
	expected := f.current.encodePages()
	for offset := 0; offset < len(expected) && err == nil; offset += PageSize {
		if page := expected[offset:][:PageSize]; !bytes.Equal(page, stored[offset:][:PageSize]) {
			err = f.writeAndSync(page, int64(offset))
		}
	}
	return err
}

func (f *File) writeAndSync(data []byte, offset int64) error {
	if _, err := f.file.WriteAt(data, offset); err != nil {
		return err
	}
	return f.syncFile()
}
