package walletformat

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/fnv"
	"io"
	"slices"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

const (
	boltMagic     = 0xED0CDAED
	metaPageCount = 2
	// headerSize is the size of a page header, of a slot and of a bucket header.
	headerSize = 16
	// maxBoltDepth ends the descent into a cycle of branches.
	maxBoltDepth = 32
	kindBranch   = 1
	kindLeaf     = 2
)

var byteOrder = binary.LittleEndian

// boltMeta is the meta record of a bbolt file, in stored order.
type boltMeta struct {
	Magic, Version, PageSize, Flags                                    uint32
	RootPage, Sequence, FreeListPage, PageCount, CommitCount, Checksum uint64
}

// boltNode is a leaf or a branch, whose pages have size used bytes.
type boltNode struct {
	isBranch bool
	items    []boltItem
	size     uint64
}

// boltItem is a row of a leaf, or a branch's link to childPage.
type boltItem struct {
	key, value []byte
	childPage  uint64
}

// boltReader reads a bbolt file, whose pages have no checksums. Unlike bbolt, it trusts no offset, size or link.
type boltReader struct {
	file    vfs.File
	path    string
	meta    boltMeta
	lastKey []byte
}

// isBoltFile reports whether a meta page of the file at path, which has at least two pages, has bbolt's magic number.
func isBoltFile(fileSystem vfs.FS, path string) (bool, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return false, err
	}
	pages, err := (&boltReader{file: file, path: path}).readBytes(0, metaPageCount*treefile.PageSize)
	hasMagic := func(offset int) bool { return byteOrder.Uint32(pages[offset+headerSize:]) == boltMagic }
	return hasMagic(0) || hasMagic(treefile.PageSize), errors.Join(err, file.Close())
}

// readBoltBucket passes the rows of bucket in the bbolt file at path to visit, in ascending order, and returns its
// first error. Damage to the tree is [treefile.ErrDamaged]; visit must check the rows' content.
func readBoltBucket(fileSystem vfs.FS, path, bucket string, visit func(key, value []byte) error) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	reader := boltReader{file: file, path: path}
	err = reader.readMeta()
	if err == nil {
		err = reader.visitBucket(bucket, visit)
	}
	return errors.Join(err, file.Close())
}

func (r *boltReader) readBytes(offset, size uint64) ([]byte, error) {
	data := make([]byte, size)
	switch readSize, err := r.file.ReadAt(data, int64(offset)); {
	case readSize == len(data):
		return data, nil
	case errors.Is(err, io.EOF):
		return data, describeDamage(r.path, "it is truncated before byte %d", offset+size)
	default:
		return data, err
	}
}

// readMeta needs both meta pages: bbolt writes them in turn, so the other one describes an older commit.
func (r *boltReader) readMeta() error {
	for page := range uint64(metaPageCount) {
		var candidate boltMeta
		record, err := r.readBytes(page*uint64(r.meta.PageSize)+headerSize, uint64(binary.Size(candidate)))
		if err != nil {
			return err
		}
		_, _ = binary.Decode(record, byteOrder, &candidate) // record has its size.
		digest := fnv.New64a()
		digest.Write(record[:len(record)-8])
		if digest.Sum64() != candidate.Checksum {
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

func (r *boltReader) readNode(page uint64) (*boltNode, error) {
	if page >= r.meta.PageCount {
		return nil, describeDamage(r.path, "a link names page %d, expected one below %d", page, r.meta.PageCount)
	}
	pageSize := uint64(r.meta.PageSize)
	header, err := r.readBytes(page*pageSize, headerSize)
	if err != nil {
		return nil, err
	}
	pageCount := 1 + uint64(byteOrder.Uint32(header[12:]))
	if byteOrder.Uint64(header) == page && page+pageCount <= r.meta.PageCount {
		data, err := r.readBytes(page*pageSize, pageCount*pageSize)
		if err != nil {
			return nil, err
		}
		if node := decodeBoltNode(data); node != nil && len(node.items) > 0 {
			return node, nil
		}
	}
	return nil, describeDamage(r.path, "page %d is malformed", page)
}

// decodeBoltNode returns the node in data, which it aliases, or nil unless the items follow their slots without a gap.
func decodeBoltNode(data []byte) *boltNode {
	if len(data) < headerSize {
		return nil
	}
	kind, count := byteOrder.Uint16(data[8:]), uint64(byteOrder.Uint16(data[10:]))
	node := &boltNode{isBranch: kind == kindBranch, size: headerSize * (1 + count)}
	if kind != kindBranch && kind != kindLeaf || node.size > uint64(len(data)) {
		return nil
	}
	for index := range count {
		var item boltItem
		slotOffset := headerSize * (1 + index)
		getField := func(offset uint64) uint64 { return uint64(byteOrder.Uint32(data[slotOffset+offset:])) }
		distance, keySize, valueSize := getField(4), getField(8), getField(12)
		if node.isBranch {
			distance, keySize, valueSize, item.childPage = getField(0), getField(4), 0, getField(8)|getField(12)<<32
		}
		body := fieldReader{data: data[node.size:]}
		item.key, item.value = body.take(keySize), body.take(valueSize)
		if body.isMalformed || slotOffset+distance != node.size {
			return nil
		}
		node.items, node.size = append(node.items, item), node.size+keySize+valueSize
	}
	return node
}

func (r *boltReader) visitBucket(name string, visit func(key, value []byte) error) error {
	buckets, err := r.readNode(r.meta.RootPage)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(buckets.items, func(item boltItem) bool { return string(item.key) == name })
	if index < 0 || len(buckets.items[index].value) < headerSize {
		return describeDamage(r.path, "it has no bucket %q", name)
	}
	value := buckets.items[index].value
	root := decodeBoltNode(value[headerSize:]) // A small bucket is stored in its parent.
	if rootPage := byteOrder.Uint64(value); rootPage != 0 && len(value) == headerSize {
		root, err = r.readNode(rootPage)
	} else if root == nil || root.size != uint64(len(value)-headerSize) {
		err = describeDamage(r.path, "bucket %q is malformed", name)
	}
	if err != nil {
		return err
	}
	return r.visitNode(root, 0, visit)
}

func (r *boltReader) visitNode(node *boltNode, depth int, visit func(key, value []byte) error) error {
	for _, item := range node.items {
		var err error
		switch {
		case depth > maxBoltDepth || bytes.Compare(item.key, r.lastKey) <= 0:
			err = describeDamage(r.path, "the keys at depth %d are out of order", depth)
		case node.isBranch:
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

func (r *boltReader) visitChild(link boltItem, depth int, visit func(key, value []byte) error) error {
	child, err := r.readNode(link.childPage)
	if err != nil {
		return err
	} else if !bytes.Equal(child.items[0].key, link.key) {
		return describeDamage(r.path, "page %d does not start with the key of its link", link.childPage)
	}
	return r.visitNode(child, depth, visit)
}
