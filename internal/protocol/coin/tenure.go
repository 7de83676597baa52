package coin

import "encoding/binary"

const (
	// maxTenureCount is the highest Tenure.Count that a Memo holds.
	maxTenureCount = 7
	// The last 12 bits of a Memo hold twice the Count, plus 1 if IsExact, XOR a hash of seed and version.
	// Other values are a salt, or are of a release that drew those bits at random; 1 in 256 of that release's
	// memos therefore shows a false Tenure.
	tenureShift = 4
	tenureLimit = 2 * (maxTenureCount + 1)
	// SaltCount is the number of salts that a Memo can hold instead of a Tenure.
	SaltCount = 1<<(16-tenureShift) - tenureLimit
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
	s.setTenureField(memo, version, value)
}

// SetSalt stores random, modulo SaltCount, instead of a Tenure in the memo of version.
// Copies of a wallet then tell their memos apart although the nonce is the same.
func (s *Seed) SetSalt(memo *Memo, version Version, random uint64) {
	s.setTenureField(memo, version, tenureLimit+uint16(random%SaltCount))
}

func (s *Seed) setTenureField(memo *Memo, version Version, value uint16) {
	field := memo[len(memo)-2:]
	nonceBits := binary.LittleEndian.Uint16(field) % (1 << tenureShift)
	binary.LittleEndian.PutUint16(field, nonceBits|(value^s.deriveTenureMask(version))<<tenureShift)
}

// GetTenure returns the Tenure in the memo of version, or the zero Tenure if it has none.
func (s *Seed) GetTenure(memo Memo, version Version) Tenure {
	value := binary.LittleEndian.Uint16(memo[len(memo)-2:])>>tenureShift ^ s.deriveTenureMask(version)
	if value >= tenureLimit || memo == (Memo{}) {
		return Tenure{}
	}
	return Tenure{Generation(value / 2), value%2 == 1}
}
