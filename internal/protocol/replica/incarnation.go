package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// LineageVersion is the version of the stored form of a Lineage. Version 1 has no Number and no Horizon, which read as 0.
const LineageVersion = 2

// Incarnation is one entry of the incarnation set.
type Incarnation struct {
	Server coin.ServerIndex
	ID     uint64
	// Predecessors, with their own predecessors and so on, are the IDs of Server
	// that it knew of when it took ID.
	Predecessors []uint64
	// Number counts the IDs of Server that it knew of, this one included.
	Number uint32 `json:",omitempty"`
	// Horizon is the lowest stamp of an AN that Server may have lost before it took ID.
	Horizon Stamp `json:",omitempty"`
}

// Lineage is what a server durably knows about incarnations: the fleet's
// grow-only set, and which of its own IDs this disk has lived through.
type Lineage struct {
	Version int `json:"version"`
	// Set is ascending by server, then ID. Merge replaces it and never modifies it.
	Set []Incarnation `json:"set"`
	// Accounted holds the own IDs that were known when Current was taken, and Current.
	Accounted []uint64 `json:"accounted"`
	// Current is the latest own ID, and LastServed the one under which the
	// server last began to serve. Each is 0 if there is none.
	Current    uint64 `json:"current"`
	LastServed uint64 `json:"last_served"`
	// UnservedCount is the number of IDs taken since the server last began to serve.
	UnservedCount int `json:"unserved_count"`
	// Discarded means that no stored record, round or vote may be trusted or reported.
	Discarded bool `json:"discarded"`
}

// ParseLineage decodes the result of Encode. Empty data is the lineage of an empty disk.
func ParseLineage(data []byte) (Lineage, error) {
	lineage := Lineage{Version: LineageVersion}
	if len(data) == 0 {
		return lineage, nil
	}
	if err := json.Unmarshal(data, &lineage); err != nil {
		return Lineage{}, fmt.Errorf("parse incarnation lineage: %w", err)
	}
	if lineage.Version < 1 || lineage.Version > LineageVersion {
		return Lineage{}, fmt.Errorf("incarnation lineage has version %d, expected %d; run a newer release", lineage.Version, LineageVersion)
	}
	lineage.Version = LineageVersion
	return lineage, nil
}

// Encode returns the stored form of l.
func (l *Lineage) Encode() []byte {
	data, err := json.Marshal(l)
	if err != nil {
		panic(err) // A Lineage holds only integers, booleans and slices.
	}
	return data
}

// Merge adds incarnations to the set and reports whether it grew.
func (l *Lineage) Merge(incarnations []Incarnation) bool {
	sizeBefore := len(l.Set)
	for _, incarnation := range incarnations {
		index, found := slices.BinarySearchFunc(l.Set, incarnation, func(a, b Incarnation) int {
			return cmp.Or(cmp.Compare(a.Server, b.Server), cmp.Compare(a.ID, b.ID))
		})
		if !found {
			l.Set = slices.Insert(slices.Clip(l.Set), index, incarnation)
		}
	}
	return len(l.Set) > sizeBefore
}

// ComputeEpoch returns the digest of the set.
func (l *Lineage) ComputeEpoch() quorum.Epoch {
	digest := l.hashSet("")
	return quorum.Epoch(binary.LittleEndian.Uint64(digest[:]))
}

// ComputeDigestKey returns the secret key of this epoch's block digests. It derives
// from the random IDs of the set, which no server shows to a wallet.
func (l *Lineage) ComputeDigestKey() [16]byte {
	digest := l.hashSet("lodestone block digest key")
	return [16]byte(digest[:])
}

func (l *Lineage) hashSet(label string) [sha256.Size]byte {
	encoded := append(make([]byte, 0, len(label)+9*len(l.Set)), label...)
	for _, incarnation := range l.Set {
		encoded = binary.LittleEndian.AppendUint64(append(encoded, byte(incarnation.Server)), incarnation.ID)
	}
	return sha256.Sum256(encoded)
}

// IsAbandoned reports whether the set shows that server self recovered after
// this disk last began to serve, from another disk.
func (l *Lineage) IsAbandoned(self coin.ServerIndex) bool {
	unvisited := map[uint64][]uint64{}
	var ancestors []uint64
	for _, incarnation := range l.Set {
		if incarnation.Server != self {
			continue
		}
		if slices.Contains(l.Accounted, incarnation.ID) {
			unvisited[incarnation.ID] = incarnation.Predecessors
		} else if ancestors = append(ancestors, incarnation.Predecessors...); l.LastServed == 0 {
			return true
		}
	}
	for index := 0; index < len(ancestors); index++ {
		id := ancestors[index]
		ancestors = append(ancestors, unvisited[id]...)
		delete(unvisited, id)
	}
	return slices.Contains(ancestors, l.LastServed)
}

// TakeIncarnation discards the disk if it is abandoned, accounts for all own
// IDs and adds id, which is random and not 0. The set must include a recovery
// quorum's, and the caller stores the result in one atomic write. horizon is the
// disk's stamp. The disk also lacks what was stored under an ID that it never accounted for.
func (l *Lineage) TakeIncarnation(self coin.ServerIndex, id uint64, horizon Stamp) {
	l.Discarded = l.Discarded || l.IsAbandoned(self)
	var known []uint64
	hasSuccessor := map[uint64]bool{}
	for _, incarnation := range l.Set {
		if incarnation.Server == self {
			if known = append(known, incarnation.ID); !slices.Contains(l.Accounted, incarnation.ID) {
				horizon = min(horizon, incarnation.Horizon)
			}
			for _, predecessor := range incarnation.Predecessors {
				hasSuccessor[predecessor] = true
			}
		}
	}
	latest := slices.DeleteFunc(slices.Clone(known), func(knownID uint64) bool { return hasSuccessor[knownID] })
	l.Merge([]Incarnation{{Server: self, ID: id, Predecessors: latest, Number: uint32(len(known) + 1), Horizon: horizon}})
	l.Accounted = append(slices.Clip(known), id)
	l.Current = id
	l.UnservedCount++
}

// BeginServing records that catch-up has replaced all discarded state and that Current serves.
func (l *Lineage) BeginServing() {
	l.LastServed, l.UnservedCount, l.Discarded = l.Current, 0, false
}
