package coin

import "encoding/binary"

const (
	// maxTenureCount is the highest Tenure.Count that a Memo holds.
	maxTenureCount = 7
	// The last 12 bits of a Memo hold twice the Count, plus 1 if IsExact, XOR a hash of seed and version. Other values mean
	// that the Memo is of a release that drew those bits at random; 1 in 256 of its memos therefore shows a false Tenure.
	tenureShift = 4
	tenureLimit = 2 * (maxTenureCount + 1)
)

// Tenure is how long a seed has had a coin. By it a wallet tells what a copy did with the coin.
// The zero Tenure states nothing.
type Tenure struct {
	// Count is the number of cancels and rotations since the seed received or minted the coin, or a lower bound unless IsExact.
	Count   Generation
	IsExact bool
}

// Next returns the Tenure after one more cancel or rotation.
func (t Tenure) Next() Tenure {
	return Tenure{min(t.Count+1, maxTenureCount), t.IsExact && t.Count < maxTenureCount}
}

func (s *Seed) deriveTenureMask(version Version) uint16 {
	hash := hashVersion(labelTenure, version, 0, (*[16]byte)(s[:16]), (*[16]byte)(s[16:]))
	return binary.LittleEndian.Uint16(hash[:]) >> tenureShift
}

// SetTenure stores tenure in the memo of version, so that only s can read it.
func (s *Seed) SetTenure(memo *Memo, version Version, tenure Tenure) {
	value := 2 * uint16(tenure.Count)
	if tenure.IsExact {
		value++
	}
	field := memo[len(memo)-2:]
	binary.LittleEndian.PutUint16(field, binary.LittleEndian.Uint16(field)%(1<<tenureShift)|(value^s.deriveTenureMask(version))<<tenureShift)
}

// GetTenure returns the Tenure in the memo of version, or the zero Tenure if it has none.
func (s *Seed) GetTenure(memo Memo, version Version) Tenure {
	value := binary.LittleEndian.Uint16(memo[len(memo)-2:])>>tenureShift ^ s.deriveTenureMask(version)
	if value >= tenureLimit || memo == (Memo{}) {
		return Tenure{}
	}
	return Tenure{Generation(value / 2), value%2 == 1}
}
