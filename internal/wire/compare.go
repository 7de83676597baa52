package wire

import (
	"math"

	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// BlockSize is the number of coins that one digest covers.
	BlockSize = 4096
	// MaxComparedBlocks is the most blocks in one Compare or CompareReply.
	MaxComparedBlocks = 16
	// SketchWordSize is the number of bytes of a sketch that cover SketchWordCoins coins.
	SketchWordSize, SketchWordCoins = 4, 8
)

// CompareMode says which idle coins of a block a CompareReply lists.
type CompareMode uint8

// The compare modes, from cheapest to most expensive.
const (
	// CompareDigest lists some that have just changed, or none.
	CompareDigest CompareMode = iota
	// CompareSketch lists the coins whose generation does not match the sketch, and the minted coins past its end.
	CompareSketch
	// CompareFull lists every coin of the receiver's block and of the sketch.
	CompareFull
)

// BlockSketch names one block of a Compare.
type BlockSketch struct {
	Block uint32
	// Sketch holds the low four bits of each generation of the asker's block, in whole words.
	Sketch []byte
}

// Compare asks for the reports of Blocks, as differences from the asker's records.
type Compare struct {
	Exchange
	Mode CompareMode
	// Key, if not nil, selects keyed digests in place of the epoch's.
	Key    *[16]byte
	Blocks []BlockSketch
}

// BlockRecord is the record of the idle coin at Offset in a block.
type BlockRecord struct {
	Offset uint16
	Record quorum.Record
}

// BlockEntry is the report of the coin at Offset in a block.
type BlockEntry struct {
	Offset uint16
	Report quorum.Report
}

// BlockReport is one server's state of one block. Both lists are ascending.
type BlockReport struct {
	Block uint32
	// Digest covers all records of the block.
	Digest [16]byte
	// Idle holds the coins that the CompareMode selects, and Active every coin that is not idle.
	Idle   []BlockRecord
	Active []BlockEntry
}

// CompareReply answers Compare.
type CompareReply struct {
	Exchange
	Mode CompareMode
	// IsMigrating is as in Heartbeat. Serving then means that the sender's disk has lost nothing.
	Serving, IsMigrating bool
	Blocks               []BlockReport
}

func (*Compare) getKind() uint8      { return kindCompare }
func (*CompareReply) getKind() uint8 { return kindCompareReply }

func (c *codec) codeBlockIndex(block *uint32) {
	codeVarint(c, block)
	c.require(*block <= math.MaxUint32/BlockSize)
}

func (c *codec) codeCompareMode(mode *CompareMode) {
	codeVarint(c, mode)
	c.require(*mode <= CompareFull)
}

func (m *Compare) code(c *codec) {
	m.Exchange.code(c)
	c.codeCompareMode(&m.Mode)
	if codePresence(c, &m.Key) {
		c.codeBytes(m.Key[:])
	}
	codeLength(c, &m.Blocks, MaxComparedBlocks)
	for index := range m.Blocks {
		block := &m.Blocks[index]
		c.codeBlockIndex(&block.Block)
		codeLength(c, &block.Sketch, BlockSize/SketchWordCoins*SketchWordSize)
		c.codeBytes(block.Sketch)
		c.require(len(block.Sketch)%SketchWordSize == 0)
	}
}

func (m *CompareReply) code(c *codec) {
	m.Exchange.code(c)
	c.codeCompareMode(&m.Mode)
	c.codeFlags(&m.Serving, &m.IsMigrating)
	codeLength(c, &m.Blocks, MaxComparedBlocks)
	for index := range m.Blocks {
		m.Blocks[index].code(c)
	}
}

func (r *BlockReport) code(c *codec) {
	c.codeBlockIndex(&r.Block)
	c.codeBytes(r.Digest[:])
	var nextIdle, nextActive uint64
	codeLength(c, &r.Idle, BlockSize)
	for index := range r.Idle {
		idle := &r.Idle[index]
		codeAscending(c, &idle.Offset, &nextIdle)
		c.codeRecord(&idle.Record)
	}
	codeLength(c, &r.Active, BlockSize)
	for index := range r.Active {
		codeAscending(c, &r.Active[index].Offset, &nextActive)
		c.codeReport(&r.Active[index].Report)
	}
	c.require(max(nextIdle, nextActive) <= BlockSize)
}
