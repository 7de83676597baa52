package restore

import (
	"cmp"
	"crypto/cipher"
	"encoding/binary"
	"maps"
	"slices"

	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
)

const (
	// segmentSize is the number of coin IDs whose labels and keystream fit the first-level cache together.
	segmentSize = 2048
	// matchGroupSize is the number of keys that are matched against a segment while it is in that cache.
	matchGroupSize = 16
)

type segmentLabels [segmentSize * coin.LabelStride]byte

// labelSegment holds the labels of segmentSize consecutive IDs, in the layout of a keystream.
type labelSegment struct {
	first  coin.ID
	labels *segmentLabels
	// generations has the version of each label, or 0 for an ID without one.
	generations *[segmentSize]coin.Generation
	// alternatives holds what differs from the first version listed of a coin: votes, and the records of other servers.
	alternatives []LabeledVersion
}

// LabeledVersion is a record or vote of any owner.
type LabeledVersion struct {
	coin.Version
	label coin.Label
}

// LabelTable holds the label of every record and vote in a range of coin IDs, so that one download serves any number of seeds.
type LabelTable struct {
	// Limit is above the ID of every coin of the fleet.
	Limit uint64
	// NextID, if it is above the table's range, ends the IDs after that range that have no coin.
	NextID   uint64
	segments map[coin.ID]*labelSegment
	// isAlternative indexes the alternatives of all segments.
	isAlternative map[LabeledVersion]bool
}

func (t *LabelTable) addVersion(item LabeledVersion) {
	offset := item.Coin % segmentSize
	segment := t.segments[item.Coin-offset]
	if segment == nil {
		segment = &labelSegment{first: item.Coin - offset, labels: new(segmentLabels), generations: new([segmentSize]coin.Generation)}
		lazymap.Put(&t.segments, segment.first, segment)
	}
	switch stored := segment.labels[offset*coin.LabelStride:]; {
	case item.Generation == 0, segment.generations[offset] == item.Generation && coin.ParseLabel(stored) == item.label:
	case segment.generations[offset] == 0:
		segment.generations[offset] = item.Generation
		binary.LittleEndian.PutUint32(stored, uint32(item.label))
	case !t.isAlternative[item]:
		lazymap.Put(&t.isAlternative, item, true)
		segment.alternatives = append(segment.alternatives, item)
	}
}

// FindMatches returns, for each of keys, the versions that have its label. One in 2^24 of
// the other seeds' versions has it too. It is safe for concurrent use.
func (t *LabelTable) FindMatches(keys []coin.FindKey) [][]coin.Version {
	segments := slices.SortedFunc(maps.Values(t.segments), func(a, b *labelSegment) int { return cmp.Compare(a.first, b.first) })
	matches, differences := make([][]coin.Version, len(keys)), new(segmentLabels)
	for start := 0; start < len(keys); start += matchGroupSize {
		var streams [matchGroupSize]cipher.Stream
		for segmentIndex, segment := range segments {
			isContiguous := segmentIndex > 0 && segments[segmentIndex-1].first+segmentSize == segment.first
			for index := start; index < min(start+matchGroupSize, len(keys)); index++ {
				if !isContiguous {
					streams[index-start] = coin.NewLabeler(keys[index]).NewKeystream(segment.first)
				}
				streams[index-start].XORKeyStream(differences[:], segment.labels[:])
				matches[index] = segment.appendMatches(matches[index], differences)
			}
		}
	}
	return matches
}

// SelectMatches returns those of versions that have the label of key.
func SelectMatches(versions map[LabeledVersion]struct{}, key coin.FindKey) (matches []coin.Version) {
	labeler := coin.NewLabeler(key)
	for item := range versions {
		if labeler.BuildMemo(item.Coin, 0).GetLabel() == item.label {
			matches = append(matches, item.Version)
		}
	}
	return matches
}

// appendMatches appends the versions of s that have a key's label. differences is the XOR of its keystream and s.labels.
func (s *labelSegment) appendMatches(matches []coin.Version, differences *segmentLabels) []coin.Version {
	if coin.HasZeroLabel(differences[:]) {
		for offset, generation := range s.generations {
			if generation != 0 && coin.ParseLabel(differences[offset*coin.LabelStride:]) == 0 {
				matches = append(matches, coin.Version{Coin: s.first + coin.ID(offset), Generation: generation})
			}
		}
	}
	for _, item := range s.alternatives {
		if offset := (item.Coin - s.first) * coin.LabelStride; coin.ParseLabel(differences[offset:])^coin.ParseLabel(s.labels[offset:]) == item.label {
			matches = append(matches, item.Version)
		}
	}
	return matches
}
