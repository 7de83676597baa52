package treefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/fnv"

	"example.com/lodestone/internal/vfs"
)

const (
	boltMagic            = 0xED0CDAED
	boltBucketHeaderSize = 16
	// maxBoltDepth ends the descent into a cycle of branches.
	maxBoltDepth = 32
)

// boltMeta is the meta record of a bbolt file, in stored order.
type boltMeta struct {
	Magic, Version, PageSize, Flags                                    uint32
	RootPage, Sequence, FreeListPage, PageCount, CommitCount, Checksum uint64
}

// boltReader reads a bbolt file, whose pages have the layout of this package's but no checksums.
// It trusts no offset, size or link, unlike bbolt itself.
type boltReader struct {
	file    vfs.File
	path    string
	meta    boltMeta
	lastKey []byte
}

// ReadBoltBucket passes the rows of bucket in the bbolt file at path to visit, in ascending order, and
// returns its first error. Damage to the tree is [ErrDamaged]; visit must check the rows' content.
func ReadBoltBucket(fileSystem vfs.FS, path, bucket string, visit func(key, value []byte) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	reader := boltReader{file: file, path: path}
	if err = reader.readMeta(); err == nil {
		err = reader.visitBucket(bucket, visit)
	}
	return errors.Join(err, file.Close())
}

// readMeta needs both meta pages: bbolt writes them in turn, so the other one describes an older commit.
func (r *boltReader) readMeta() error {
	for page := range int64(metaPageCount) {
		var candidate boltMeta
		record, digest := make([]byte, binary.Size(candidate)), fnv.New64a()
		if err := readFull(r.file, r.path, record, page*int64(r.meta.PageSize)+pageHeaderSize); err != nil {
			return err
		}
		_, _ = binary.Decode(record, byteOrder, &candidate) // record has its size.
		if digest.Write(record[:len(record)-8]); digest.Sum64() != candidate.Checksum {
			return describeDamage(r.path, "meta page %d fails its checksum", page)
		}
		if candidate.CommitCount >= r.meta.CommitCount {
			r.meta = candidate
		}
	}
	size, err := r.file.Size()
	if expected := int64(r.meta.PageCount) * int64(r.meta.PageSize); err == nil && size < expected {
		return describeDamage(r.path, "it is truncated to %d bytes, expected at least %d", size, expected)
	}
	return err
}

func (r *boltReader) readNode(page uint64) (*node, error) {
	if page >= r.meta.PageCount {
		return nil, describeDamage(r.path, "a link names page %d, expected one below %d", page, r.meta.PageCount)
	}
	data, offset := make([]byte, pageHeaderSize), int64(page)*int64(r.meta.PageSize)
	if err := readFull(r.file, r.path, data, offset); err != nil {
		return nil, err
	}
	if header := decodePageHeader(data); header.page == page && page+uint64(header.additionalPageCount) < r.meta.PageCount {
		data = make([]byte, (int(header.additionalPageCount)+1)*int(r.meta.PageSize))
		if err := readFull(r.file, r.path, data, offset); err != nil {
			return nil, err
		}
		if decoded := decodeNode(data, 0); decoded != nil && len(decoded.entries) > 0 {
			return decoded, nil
		}
	}
	return nil, describeDamage(r.path, "page %d is malformed", page)
}

func (r *boltReader) visitBucket(name string, visit func(key, value []byte) error) error {
	buckets, err := r.readNode(r.meta.RootPage)
	if err != nil {
		return err
	}
	index, exists := findKey(buckets.entries, []byte(name))
	if !exists || len(buckets.entries[index].value) < boltBucketHeaderSize {
		return describeDamage(r.path, "it has no bucket %q", name)
	}
	value := buckets.entries[index].value
	root := decodeNode(value[boltBucketHeaderSize:], 0) // A small bucket is stored in its parent.
	if rootPage := byteOrder.Uint64(value); rootPage != 0 && len(value) == boltBucketHeaderSize {
		root, err = r.readNode(rootPage)
	} else if root == nil || root.computeSize() != len(value)-boltBucketHeaderSize {
		err = describeDamage(r.path, "bucket %q is malformed", name)
	}
	if err != nil {
		return err
	}
	return r.visitNode(root, 0, visit)
}

func (r *boltReader) visitNode(current *node, depth int, visit func(key, value []byte) error) error {
	for _, item := range current.entries {
		var err error
		switch {
		case depth > maxBoltDepth || bytes.Compare(item.key, r.lastKey) <= 0:
			err = describeDamage(r.path, "the keys at depth %d are out of order", depth)
		case current.isBranch:
			err = r.visitChild(item, depth+1, visit)
		default:
			r.lastKey, err = item.key, visit(item.key, item.value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *boltReader) visitChild(link entry, depth int, visit func(key, value []byte) error) error {
	child, err := r.readNode(link.storedChild.page)
	if err != nil {
		return err
	} else if !bytes.Equal(child.entries[0].key, link.key) {
		return describeDamage(r.path, "page %d does not start with the key of its link", link.storedChild.page)
	}
	return r.visitNode(child, depth, visit)
}
