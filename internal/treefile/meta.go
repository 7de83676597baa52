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
	formatVersion = 1
)

// meta describes one commit. Its fields are in stored order, and their checksum follows them.
type meta struct {
	Magic, Version, PageSize, PartitionSize uint32
	RootPage, Sequence                      uint64
	// FileID is random, and the same in every copy of the file. It is 0 after MarkConverted, or once a release without commit logs has written the file or a later copy.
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
	err = fmt.Errorf("%w: both meta pages fail their checksums", ErrDamaged)
	for page := range metaPageCount {
		data := pages[page*PageSize:]
		var candidate meta
		_, _ = binary.Decode(data[pageHeaderSize:], byteOrder, &candidate) // A page holds a meta.
		if computeChecksum(data[:metaChecksumOffset]) != byteOrder.Uint32(data[metaChecksumOffset:]) {
			if candidate.Magic == boltMagic && err != nil {
				err = ErrBoltFormat
			}
		} else if candidate.CommitCount >= newest.CommitCount {
			newest, err = candidate, nil
		}
	}
	if err == nil && newest.Version != formatVersion {
		err = fmt.Errorf("the format has version %d, expected %d; use the newer program that wrote it", newest.Version, formatVersion)
	}
	return newest, err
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
