package wire

import (
	"math"

	"example.com/lodestone/internal/quorum"
)

// BlockSize is the number of coins that one Compare covers.
const BlockSize = 4096

// CompareMode says which coins of a block a CompareReply lists, besides those that are not idle.
type CompareMode uint8

// The compare modes, from cheapest to most expensive.
const (
	// CompareDigest lists no other coin.
	CompareDigest CompareMode = iota
	// CompareSketch lists the coins whose generation does not match Compare.Sketch.
	CompareSketch
	// CompareFull lists every coin of the receiver's block and of Compare.Sketch.
	CompareFull
)

// Compare asks for the reports of one block, as differences from the asker's records.
type Compare struct {
	Exchange
	Block uint32
	Mode  CompareMode
	// Sketch holds four bits of each generation of the asker's block.
	Sketch []byte
}

// BlockEntry is the report of the coin at Offset in a block.
type BlockEntry struct {
	Offset uint16
	Report quorum.Report
}

// CompareReply answers Compare. Digest covers all of the sender's records in the block.
type CompareReply struct {
	Exchange
	Mode    CompareMode
	Serving bool
	Digest  [16]byte
	Entries []BlockEntry
}

// FractureList names the coins of one block that do not pass on the sender after its catch-up.
type FractureList struct {
	Incarnation uint64
	Block       uint32
	Offsets     []uint16
}

func (*Compare) getKind() uint8      { return kindCompare }
func (*CompareReply) getKind() uint8 { return kindCompareReply }
func (*FractureList) getKind() uint8 { return kindFractureList }

func (m *Compare) code(c *codec) {
	m.Exchange.code(c)
	codeVarint(c, &m.Block)
	codeVarint(c, &m.Mode)
	c.codeRest(&m.Sketch)
	c.require(m.Block <= math.MaxUint32/BlockSize && m.Mode <= CompareFull && len(m.Sketch) <= BlockSize/2)
}

func (m *CompareReply) code(c *codec) {
	m.Exchange.code(c)
	codeVarint(c, &m.Mode)
	c.require(m.Mode <= CompareFull)
	c.codeFlags(&m.Serving)
	c.codeBytes(m.Digest[:])
	codeLength(c, &m.Entries, BlockSize)
	var next uint64
	for index := range m.Entries {
		codeAscending(c, &m.Entries[index].Offset, &next)
		c.codeReport(&m.Entries[index].Report)
	}
	c.require(next <= BlockSize)
}

func (m *FractureList) code(c *codec) {
	codeFixed(c, &m.Incarnation, 8)
	codeVarint(c, &m.Block)
	c.codeIndexes(&m.Offsets, BlockSize)
}
