package wire

import (
	"math"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// BlockLimit is the number of blocks that cover every coin ID.
	BlockLimit = (math.MaxUint32 + 1) / BlockSize
	// MaxDiffChecksums is the most blocks in one Diff, and MaxDiffBlocks the most in one DiffReply.
	MaxDiffChecksums, MaxDiffBlocks = 256, 32
)

// BlockChecksum is the CRC-32C of the generations of a block, up to its last minted coin.
type BlockChecksum struct {
	Block    uint32
	Checksum uint32
}

// Diff asks for the blocks from FirstBlock to before EndBlock in which the receiver has
// other generations than the sender. Checksums is ascending, and omits blocks without a minted coin.
type Diff struct {
	Exchange
	FirstBlock, EndBlock uint32
	Checksums            []BlockChecksum
}

// BlockGenerations holds the generations of a block, up to its last minted coin.
type BlockGenerations struct {
	Block       uint32
	Generations []coin.Generation
}

// DiffReply answers Diff for the blocks before NextBlock.
type DiffReply struct {
	Exchange
	NextBlock uint32
	Blocks    []BlockGenerations
}

// Abstain attests, for each of Rounds, that the sender holds its Record and is in its
// Round, and asks the receiver to abstain in that round. Rounds is ascending by coin.
type Abstain struct {
	Exchange
	Rounds []quorum.Proposal
}

func (*Diff) getKind() uint8      { return kindDiff }
func (*DiffReply) getKind() uint8 { return kindDiffReply }
func (*Abstain) getKind() uint8   { return kindAbstain }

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
	}
}

func (m *Abstain) code(c *codec) {
	m.Exchange.code(c)
	c.codeProposals(&m.Rounds)
}
