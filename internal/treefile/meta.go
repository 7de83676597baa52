package treefile

import (
	"bytes"
	"encoding/binary"
	"fmt"
)

const (
	// metaPageCount is the number of copies of the meta record. They are the first pages.
	metaPageCount = 2
	formatMagic   = 0x4C6F6465
	// formatVersion covers the layout of the pages and the meaning of the rows.
	formatVersion = 2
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
	pageMapOffset      = metaChecksumOffset + 4
)

func (m *meta) getRoot() reference { return reference{m.RootPage, 1, m.RootChecksum} }

// encodePages returns all meta pages.
func (s *snapshot) encodePages() []byte {
	pages, encodedMap := make([]byte, metaPageCount*PageSize), s.pageMap.encode(&s.meta)
	for page := range uint64(metaPageCount) {
		record := appendPageHeader(pages[page*PageSize:][:0], pageHeader{page: page, kind: kindMeta})
		record, _ = binary.Append(record, byteOrder, &s.meta) // A meta has a fixed size.
		byteOrder.AppendUint32(record, computeChecksum(record))
		copy(pages[page*PageSize:][pageMapOffset:], encodedMap)
	}
	return pages
}

// selectMeta returns the newest intact record of pages. Every commit writes all copies before it
// returns, so they differ only if one is damaged, or if the newer commit was never acknowledged.
func selectMeta(pages []byte) (newest meta, err error) {
	err = ErrNoMetaPage
	for page := range metaPageCount {
		data := pages[page*PageSize:]
		var candidate meta
		_, _ = binary.Decode(data[pageHeaderSize:], byteOrder, &candidate) // A page holds a meta.
		isIntact := computeChecksum(data[:metaChecksumOffset]) == byteOrder.Uint32(data[metaChecksumOffset:])
		if isIntact && candidate.CommitCount >= newest.CommitCount {
			newest, err = candidate, nil
		}
	}
	if err == nil && newest.Version > formatVersion {
		err = fmt.Errorf("the format has version %d, expected %d; use the newer program that wrote it", newest.Version, formatVersion)
	}
	return newest, err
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
	err := f.file.Sync()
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
	return f.file.Sync()
}
