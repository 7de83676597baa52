package store

import (
	"math/rand/v2"

	"example.com/lodestone/internal/protocol/coin"
)

// generationWeights has an odd number for each offset in a block. All servers must use the same.
var generationWeights = func() (weights [BlockSize]uint32) {
	random := rand.NewPCG(0, 0)
	for offset := range weights {
		weights[offset] = uint32(random.Uint64()) | 1
	}
	return weights
}()

// generationSummary describes the generations of a block. Each change updates it, so that no reader has to scan them.
type generationSummary struct {
	sum         int64
	mintedCount int
	// checksum is the sum of each generation times its element of generationWeights.
	checksum uint32
}

// replace accounts for a change of the generation at offset.
func (s *generationSummary) replace(offset int, previous, next coin.Generation) {
	s.sum += int64(next) - int64(previous)
	s.mintedCount += int(min(next, 1)) - int(min(previous, 1))
	s.checksum += uint32(next-previous) * generationWeights[offset]
}

// GetBlockChecksum returns a checksum of the generations of block index, which is 0 if it has no minted coin.
// It reveals any difference in one coin, and any other with a probability of about 1 - 2^-31. It is not cryptographic.
func (s *Store) GetBlockChecksum(index int) (checksum uint32) {
	s.table.visitBlock(index, func(source *block) { checksum = source.summary.checksum })
	return checksum
}
