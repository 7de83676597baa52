// Package filedamage generates damaged copies of a paged file, for tests.
package filedamage

import (
	"bytes"
	"iter"
	"math/rand/v2"
)

const (
	pageSize   = 4096
	sectorSize = 512
	// structureSize is the part of a page in which its header and first slots lie.
	structureSize = 96
)

// Kind is a way to damage a page.
type Kind string

// The kinds of damage.
const (
	FlippedBit    Kind = "flipped bit"
	Truncation    Kind = "truncation"
	ZeroedPage    Kind = "zeroed page"
	ZeroedSector  Kind = "zeroed sector"
	MisplacedPage Kind = "misplaced page"
	StalePage     Kind = "stale page"
	StalePagePair Kind = "stale pair of pages"
)

// Damage says where a copy differs from the original.
type Damage struct {
	Kind   Kind
	Offset int
}

// ListCopies yields copies of original with each kind of damage in each page, and flipCount flipped
// bits for each page, as seed decides. A stale page, or pair of pages, is that of one of olderVersions. No copy equals original.
func ListCopies(original []byte, olderVersions [][]byte, flipCount int, seed uint64) iter.Seq2[Damage, []byte] {
	return func(yield func(Damage, []byte) bool) {
		random, isStopped := rand.New(rand.NewPCG(seed, 0)), false
		yieldOverwritten := func(kind Kind, offset int, data []byte) {
			if !isStopped && !bytes.HasPrefix(original[offset:], data) {
				damaged := bytes.Clone(original)
				copy(damaged[offset:], data)
				isStopped = !yield(Damage{kind, offset}, damaged)
			}
		}
		for page := 0; page < len(original) && !isStopped; page += pageSize {
			usedSize := max(len(bytes.TrimRight(original[page:][:pageSize], "\x00")), 1)
			for index := range flipCount {
				offset := page + random.IntN([]int{structureSize, usedSize}[index%2])
				yieldOverwritten(FlippedBit, offset, []byte{original[offset] ^ 1<<random.IntN(8)})
			}
			yieldOverwritten(ZeroedPage, page, make([]byte, pageSize))
			yieldOverwritten(ZeroedSector, page+random.IntN(usedSize)/sectorSize*sectorSize, make([]byte, sectorSize))
			yieldOverwritten(MisplacedPage, page, original[random.IntN(len(original)/pageSize)*pageSize:][:pageSize])
			for _, older := range olderVersions {
				if page < len(older) {
					yieldOverwritten(StalePage, page, older[page:][:pageSize])
					yieldOverwritten(StalePagePair, page, older[page:min(page+2*pageSize, len(older))])
				}
			}
			for _, size := range []int{page, page + random.IntN(pageSize)} {
				isStopped = isStopped || !yield(Damage{Truncation, size}, bytes.Clone(original[:size]))
			}
		}
	}
}
