package wire

import (
	"math"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// BlockLimit is the number of blocks that cover every coin ID.
	BlockLimit = (math.MaxUint32 + 1) / BlockSize
	// MaxDiffChecksums is the most blocks in one Diff, and MaxDiffBlocks the most in one DiffReply.
	MaxDiffChecksums, MaxDiffBlocks = 256, 32
	// MaxDiffDigests is the most blocks of one Diff whose tags are compared too.
	MaxDiffDigests = 4
)

// BlockChecksum covers the generations of a block, as store.Store.GetBlockChecksum defines it.
type BlockChecksum struct {
	Block    uint32
	Checksum uint32
}

// BlockDigest covers all records of a block, as in a BlockReport.
type BlockDigest struct {
	Block  uint32
	Digest [16]byte
}

// Diff asks for the blocks from FirstBlock to before EndBlock in which the receiver has
// other generations than the sender. Checksums is ascending, and omits blocks without a minted coin.
type Diff struct {
	Exchange
	FirstBlock, EndBlock uint32
	Checksums            []BlockChecksum
	// Digests also asks for the tags of those of its blocks whose digest differs.
	Digests []BlockDigest
}

// BlockGenerations holds the generations of a block, up to its last minted coin.
type BlockGenerations struct {
	Block       uint32
	Generations []coin.Generation
	// Tags is empty, or has one element for each generation.
	Tags []coin.Tag
}

// DiffReply answers Diff for the blocks before NextBlock.
type DiffReply struct {
	Exchange
	NextBlock uint32
	Blocks    []BlockGenerations
}

func (*Diff) getKind() uint8      { return kindDiff }
func (*DiffReply) getKind() uint8 { return kindDiffReply }

func (m *Diff) code(c *codec) {
	m.Exchange.code(c)
	c.codeBlockIndex(&m.FirstBlock)
	codeVarint(c, &m.EndBlock)
	c.require(m.EndBlock <= BlockLimit)
	codeLength(c, &m.Checksums, MaxDiffChecksums)
	var next uint64
	for index := range m.Checksums {
		codeAscending(c, &m.Checksums[index].Block, &next)
		codeFixed(c, &m.Checksums[index].Checksum, 4)
	}
	codeLength(c, &m.Digests, MaxDiffDigests)
	for index := range m.Digests {
		c.codeBlockIndex(&m.Digests[index].Block)
		c.codeBytes(m.Digests[index].Digest[:])
	}
}

func (m *DiffReply) code(c *codec) {
	m.Exchange.code(c)
	codeVarint(c, &m.NextBlock)
	codeLength(c, &m.Blocks, MaxDiffBlocks)
	for index := range m.Blocks {
		block := &m.Blocks[index]
		c.codeBlockIndex(&block.Block)
		codeLength(c, &block.Generations, BlockSize)
		for offset := range block.Generations {
			codeVarint(c, &block.Generations[offset])
		}
		codeLength(c, &block.Tags, len(block.Generations))
		for offset := range block.Tags {
			c.codeBytes(block.Tags[offset][:])
		}
	}
}
