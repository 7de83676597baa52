package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// MaxPredecessors is the longest Incarnation.Predecessors.
const MaxPredecessors = 16

// TrustLevel is what one server asserts about an Incarnation. A server takes
// it from the incarnation's own server or from two peers, so one peer cannot forge it.
type TrustLevel uint8

const (
	// TrustNone asserts nothing: the entry only counts toward the epoch.
	TrustNone TrustLevel = iota
	// TrustVouched means that Incarnation.Server took the ID.
	TrustVouched
	// TrustEstablished means that a recovery quorum has vouched for the ID, so every later ID of its server has a higher Number.
	TrustEstablished
)

// Incarnation is one entry of the incarnation set. All fields but Trust identify it.
type Incarnation struct {
	Server coin.ServerIndex
	ID     uint64
	// Predecessors, with their own predecessors and so on, are the IDs of Server
	// that it vouched for when it took ID.
	Predecessors []uint64
	// Number counts those IDs and this one.
	Number uint32 `json:",omitempty"`
	// Horizon is the lowest stamp of an AN that Server may have lost before it took ID.
	Horizon Stamp      `json:",omitempty"`
	Trust   TrustLevel `json:",omitempty"`
}

// CompareIncarnations orders a set. It ignores Trust.
func CompareIncarnations(a, b Incarnation) int {
	return cmp.Or(cmp.Compare(a.Server, b.Server), cmp.Compare(a.ID, b.ID), cmp.Compare(a.Number, b.Number),
		cmp.Compare(a.Horizon, b.Horizon), slices.Compare(a.Predecessors, b.Predecessors))
}

// IncarnationSet is one server's copy of the fleet's incarnations, in the order of CompareIncarnations. It is never modified.
type IncarnationSet []Incarnation

// GetTrust returns the level of incarnation in s, and whether s has it.
func (s IncarnationSet) GetTrust(incarnation Incarnation) (level TrustLevel, isFound bool) {
	index, isFound := slices.BinarySearchFunc(s, incarnation, CompareIncarnations)
	if !isFound {
		return TrustNone, false
	}
	return s[index].Trust, true
}

// Add returns the union of s and incarnations, with the highest Trust of each entry.
func (s IncarnationSet) Add(incarnations ...Incarnation) IncarnationSet {
	union := slices.Concat(s, incarnations)
	slices.SortFunc(union, func(a, b Incarnation) int { return cmp.Or(CompareIncarnations(a, b), cmp.Compare(b.Trust, a.Trust)) })
	return slices.CompactFunc(union, func(a, b Incarnation) bool { return CompareIncarnations(a, b) == 0 })
}

// SelectVouched returns the entries of servers that have at least TrustVouched.
func (s IncarnationSet) SelectVouched(servers quorum.Set) (selected IncarnationSet) {
	for _, incarnation := range s {
		if servers.Has(incarnation.Server) && incarnation.Trust >= TrustVouched {
			selected = append(selected, incarnation)
		}
	}
	return selected
}

// ComputeEstablishedNumbers returns the highest Number of each server's established
// incarnations. It is at most the count of that server's vouched IDs.
func (s IncarnationSet) ComputeEstablishedNumbers() (numbers [coin.MaxServers]uint32) {
	var vouchedCounts, version1Counts [coin.MaxServers]uint32
	for _, incarnation := range s {
		server := incarnation.Server
		if incarnation.Trust >= TrustVouched {
			vouchedCounts[server]++
		}
		if incarnation.Trust < TrustEstablished {
			continue
		}
		if incarnation.Number == 0 {
			version1Counts[server]++
		}
		numbers[server] = max(numbers[server], incarnation.Number, version1Counts[server])
	}
	for server := range numbers {
		numbers[server] = min(numbers[server], vouchedCounts[server])
	}
	return numbers
}

// ComputeEpoch returns a digest of every field but Trust.
func (s IncarnationSet) ComputeEpoch() quorum.Epoch {
	digest := s.hashEntries(nil)
	return quorum.Epoch(binary.LittleEndian.Uint64(digest[:]))
}

// ComputeRevision returns a digest of every field.
func (s IncarnationSet) ComputeRevision() uint64 {
	levels := make([]byte, len(s))
	for index := range s {
		levels[index] = byte(s[index].Trust)
	}
	digest := s.hashEntries(levels)
	return binary.LittleEndian.Uint64(digest[:])
}

// hashEntries hashes prefix, which it extends, and every field but Trust.
func (s IncarnationSet) hashEntries(prefix []byte) [sha256.Size]byte {
	encoded := prefix
	for _, incarnation := range s {
		encoded = append(encoded, byte(incarnation.Server), byte(len(incarnation.Predecessors)))
		encoded = binary.LittleEndian.AppendUint64(encoded, incarnation.ID)
		encoded = binary.LittleEndian.AppendUint32(encoded, incarnation.Number)
		encoded = binary.LittleEndian.AppendUint32(encoded, uint32(incarnation.Horizon))
		for _, predecessor := range incarnation.Predecessors {
			encoded = binary.LittleEndian.AppendUint64(encoded, predecessor)
		}
	}
	return sha256.Sum256(encoded)
}

// PeerSets holds the set that each peer has shown.
type PeerSets [coin.MaxServers]IncarnationSet

// FindPeers returns the peers whose set has incarnation with at least level.
func (p *PeerSets) FindPeers(incarnation Incarnation, level TrustLevel) (peers quorum.Set) {
	for peer := range p {
		if shown, isFound := p[peer].GetTrust(incarnation); isFound && shown >= level {
			peers = peers.With(coin.ServerIndex(peer))
		}
	}
	return peers
}

// FindUpdates returns the entries of peer from that own lacks or must trust more, each with its new Trust.
// hasIncarnation means that from has checked its disk, and so speaks for its own IDs.
// A new entry that no other peer shows is returned only if takeQuota returns true.
func (p *PeerSets) FindUpdates(own IncarnationSet, from coin.ServerIndex, hasIncarnation bool, takeQuota func() bool) (updates []Incarnation) {
	for _, incarnation := range p[from] {
		ownLevel, isKnown := own.GetTrust(incarnation)
		if isKnown && ownLevel >= incarnation.Trust {
			continue
		}
		isFromOwner := hasIncarnation && incarnation.Server == from
		for !isFromOwner && incarnation.Trust > TrustNone && p.FindPeers(incarnation, incarnation.Trust).Len() < 2 {
			incarnation.Trust--
		}
		if isKnown && ownLevel < incarnation.Trust || !isKnown && (p.FindPeers(incarnation, TrustNone).Len() >= 2 || takeQuota()) {
			updates = append(updates, incarnation)
		}
	}
	return updates
}
