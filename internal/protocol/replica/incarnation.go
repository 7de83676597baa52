package replica

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// MaxPredecessors is the longest Incarnation.Predecessors.
	MaxPredecessors = 16
	// MaxIncarnationsPerKey is the number of highest entries of each signing key that the epoch covers. A set evicts
	// the others, except for as many of the highest vouched ones, which entries that nobody vouches for must not displace.
	MaxIncarnationsPerKey = 128
)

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
	// Number is higher than that of each of those IDs.
	Number uint32 `json:",omitempty"`
	// Horizon is the lowest stamp of an AN that Server may have lost before it took ID.
	Horizon Stamp `json:",omitempty"`
	// KeyNumber says which identity key of Server made Signature, counted from 1. It is 0 for an
	// unsigned entry, which only a converted lineage has.
	KeyNumber uint16     `json:",omitempty"`
	Signature []byte     `json:",omitempty"`
	Trust     TrustLevel `json:",omitempty"`
}

// CompareIncarnations orders a set by server, key and number. It ignores Trust.
func CompareIncarnations(a, b Incarnation) int {
	if order := cmp.Or(a.compareKey(b.Server, b.KeyNumber), cmp.Compare(a.Number, b.Number), cmp.Compare(a.ID, b.ID)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Horizon, b.Horizon), slices.Compare(a.Predecessors, b.Predecessors), bytes.Compare(a.Signature, b.Signature))
}

func (i *Incarnation) compareKey(server coin.ServerIndex, keyNumber uint16) int {
	return cmp.Or(cmp.Compare(i.Server, server), cmp.Compare(i.KeyNumber, keyNumber))
}

// appendFields appends every field but Signature and Trust.
func (i *Incarnation) appendFields(encoded []byte) []byte {
	encoded = append(encoded, byte(i.Server), byte(len(i.Predecessors)))
	encoded = binary.LittleEndian.AppendUint16(encoded, i.KeyNumber)
	encoded = binary.LittleEndian.AppendUint64(encoded, i.ID)
	encoded = binary.LittleEndian.AppendUint32(encoded, i.Number)
	//safeguard:replace epoch-covers-every-field uint32(i.Horizon) => 0
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(i.Horizon))
	for _, predecessor := range i.Predecessors {
		encoded = binary.LittleEndian.AppendUint64(encoded, predecessor)
	}
	return encoded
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

// Add returns the union of s and incarnations, with the highest Trust of each entry, and
// without the evicted entries. The epoch of the result does not depend on the order of additions.
func (s IncarnationSet) Add(incarnations ...Incarnation) IncarnationSet {
	union := slices.Concat(s, incarnations)
	slices.SortFunc(union, func(a, b Incarnation) int { return cmp.Or(CompareIncarnations(a, b), cmp.Compare(b.Trust, a.Trust)) })
	union = slices.CompactFunc(union, func(a, b Incarnation) bool { return CompareIncarnations(a, b) == 0 })
	//safeguard:true bound-set-evicts-entries
	if len(union) <= MaxIncarnationsPerKey {
		return union
	}
	return slices.DeleteFunc(slices.Clone(union), union.isEvicted)
}

// selectFullKey returns the MaxIncarnationsPerKey highest entries of one key of server, or nil if s has fewer.
func (s IncarnationSet) selectFullKey(server coin.ServerIndex, keyNumber uint16) IncarnationSet {
	end := sort.Search(len(s), func(index int) bool { return s[index].compareKey(server, keyNumber) > 0 })
	if first := end - MaxIncarnationsPerKey; keyNumber != 0 && first >= 0 && s[first].compareKey(server, keyNumber) == 0 {
		return s[first:end]
	}
	return nil
}

// getEvictedNumber returns the highest Number that s may have evicted of one key of server, or 0.
func (s IncarnationSet) getEvictedNumber(server coin.ServerIndex, keyNumber uint16) uint32 {
	if entries := s.selectFullKey(server, keyNumber); entries != nil {
		return entries[0].Number
	}
	return 0
}

// isOutranked reports whether s has MaxIncarnationsPerKey higher entries of the key of incarnation.
func (s IncarnationSet) isOutranked(incarnation Incarnation) bool {
	entries := s.selectFullKey(incarnation.Server, incarnation.KeyNumber)
	return entries != nil && CompareIncarnations(incarnation, entries[0]) < 0
}

// isEvicted reports whether Add would drop incarnation.
func (s IncarnationSet) isEvicted(incarnation Incarnation) bool {
	if !s.isOutranked(incarnation) {
		return false
	}
	vouchedCount := 0
	for index, _ := slices.BinarySearchFunc(s, incarnation, CompareIncarnations); index < len(s) && s[index].compareKey(incarnation.Server, incarnation.KeyNumber) == 0; index++ {
		if s[index].Trust >= TrustVouched && CompareIncarnations(s[index], incarnation) != 0 {
			vouchedCount++
		}
	}
	//safeguard:true eviction-spares-vouched-entries
	return incarnation.Trust == TrustNone || vouchedCount >= MaxIncarnationsPerKey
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

// SelectAnnounced returns the vouched entries for FindHorizon. It omits a Number of which s may have evicted another entry.
func (s IncarnationSet) SelectAnnounced() (selected IncarnationSet) {
	for _, incarnation := range s {
		//safeguard:true eviction-hides-no-horizon-from-wallet Number
		if incarnation.Trust >= TrustVouched && incarnation.Number > s.getEvictedNumber(incarnation.Server, incarnation.KeyNumber) {
			selected = append(selected, incarnation)
		}
	}
	return selected
}

// ComputeNumbers returns each server's highest Number among the entries with at least level.
// The Number of an unsigned entry counts up to the count of that server's unsigned entries.
func (s IncarnationSet) ComputeNumbers(level TrustLevel) (numbers [coin.MaxServers]uint32) {
	var unsignedCounts, unsignedNumbers, unnumberedCounts [coin.MaxServers]uint32
	for _, incarnation := range s {
		server := incarnation.Server
		if incarnation.KeyNumber == 0 {
			unsignedCounts[server]++
		}
		switch {
		case incarnation.Trust < level:
		case incarnation.KeyNumber != 0:
			numbers[server] = max(numbers[server], incarnation.Number)
		case incarnation.Number == 0:
			unnumberedCounts[server]++
		default:
			unsignedNumbers[server] = max(unsignedNumbers[server], incarnation.Number)
		}
	}
	for server := range numbers {
		numbers[server] = max(numbers[server], unnumberedCounts[server], min(unsignedNumbers[server], unsignedCounts[server]))
	}
	return numbers
}

// ComputeEpoch returns a digest of the highest signed entries of each key, without Trust. No server takes an
// unsigned entry from one peer, so a server that alone holds one would otherwise never share an epoch.
func (s IncarnationSet) ComputeEpoch() quorum.Epoch {
	var encoded []byte
	for index := range s {
		//safeguard:true bound-unsigned-entries-outside-epoch s[index].KeyNumber != 0
		if s[index].KeyNumber != 0 && !s.isOutranked(s[index]) {
			encoded = append(s[index].appendFields(encoded), s[index].Signature...)
		}
	}
	return quorum.Epoch(computeDigest(encoded))
}

// ComputeRevision returns a digest of every field of every entry.
func (s IncarnationSet) ComputeRevision() uint64 {
	var encoded []byte
	for index := range s {
		encoded = append(s[index].appendFields(append(encoded, byte(s[index].Trust))), s[index].Signature...)
	}
	return computeDigest(encoded)
}

func computeDigest(encoded []byte) uint64 {
	digest := sha256.Sum256(encoded)
	return binary.LittleEndian.Uint64(digest[:])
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
// A new entry that no other peer shows is returned only if isAdmitted returns true for it.
func (p *PeerSets) FindUpdates(own IncarnationSet, from coin.ServerIndex, hasIncarnation bool, isAdmitted func(Incarnation) bool) (updates []Incarnation) {
	remaining := own
	for _, incarnation := range p[from] {
		for len(remaining) > 0 && CompareIncarnations(remaining[0], incarnation) < 0 {
			remaining = remaining[1:]
		}
		ownLevel, isKnown := remaining[:min(len(remaining), 1)].GetTrust(incarnation)
		if isKnown && ownLevel >= incarnation.Trust {
			continue
		}
		//safeguard:true vouching-follows-only-id-own-server incarnation.Server == from
		isFromOwner := hasIncarnation && incarnation.Server == from
		//safeguard:replace vouching-needs-two-peers incarnation.Trust).Len() < 2 => incarnation.Trust).Len() < 1
		//safeguard:replace vouching-follows-two-peers incarnation.Trust).Len() < 2 => incarnation.Trust).Len() < 4
		for !isFromOwner && incarnation.Trust > TrustNone && p.FindPeers(incarnation, incarnation.Trust).Len() < 2 {
			incarnation.Trust--
		}
		if isKnown && ownLevel < incarnation.Trust || !isKnown && !own.isEvicted(incarnation) && (p.FindPeers(incarnation, TrustNone).Len() >= 2 || isAdmitted(incarnation)) {
			updates = append(updates, incarnation)
		}
	}
	return updates
}
