package replica

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"example.com/lodestone/internal/migrate/storeformat"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// LineageVersion is the version of the stored form of a Lineage. Package migrate/storeformat converts the earlier ones.
const LineageVersion = 4

// Lineage is what a server durably knows about incarnations: the fleet's
// set, and which of its own IDs this disk has lived through.
type Lineage struct {
	Version int            `json:"version"`
	Set     IncarnationSet `json:"set"`
	// Accounted holds the own IDs that were vouched for when Current was taken, and Current.
	Accounted []uint64 `json:"accounted"`
	// Current is the latest own ID, and LastServed the one under which the
	// server last began to serve. Each is 0 if there is none.
	Current    uint64 `json:"current"`
	LastServed uint64 `json:"last_served"`
	// Number is that of Current.
	Number uint32 `json:"number"`
	// UnservedCount is the number of IDs taken since the server last began to serve.
	UnservedCount int `json:"unserved_count"`
	// GenerationCeiling bounds the sum of all coins' generations before LastServed was taken, by what its catch-up
	// found. It is 0 if it is unknown. It only raises alerts, so a release that drops the field needs no other Version.
	GenerationCeiling uint64 `json:"generation_ceiling,omitempty"`
	// Discarded means that no stored record, round or vote may be trusted or reported.
	Discarded bool `json:"discarded"`
	// NeedsArchive means that the discarded data must not be overwritten, because it has no copy yet.
	NeedsArchive bool `json:"needs_archive,omitempty"`
	// IsTrusted is an operator's order not to discard this disk before it serves.
	IsTrusted bool `json:"is_trusted,omitempty"`
	// Overridden holds the own IDs that the order covers, with their predecessors.
	// A mark without the field covers none.
	Overridden []uint64 `json:"overridden,omitempty"`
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
	if lineage.Version < LineageVersion {
		converted, err := storeformat.ConvertLineage(lineage.Version, data)
		if err == nil {
			err = json.Unmarshal(converted, &lineage)
		}
		if err != nil {
			return Lineage{}, fmt.Errorf("convert incarnation lineage: %w", err)
		}
	}
	for _, incarnation := range lineage.Set {
		if incarnation.Server >= coin.MaxServers {
			return Lineage{}, fmt.Errorf("incarnation lineage names server %d, expected less than %d; restore a snapshot", incarnation.Server, coin.MaxServers)
		}
	}
	slices.SortFunc(lineage.Set, CompareIncarnations)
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

// listOwn returns the vouched incarnations of self. No other entry affects a decision about the disk.
func (l *Lineage) listOwn(self coin.ServerIndex) IncarnationSet {
	return l.Set.SelectVouched(quorum.Set(0).With(self))
}

func (l *Lineage) isUnaccounted(incarnation Incarnation) bool {
	return !slices.Contains(l.Accounted, incarnation.ID)
}

// hasUnaccountedGap reports whether the set has a vouched ID of self that this disk never accounted
// for, and may have evicted the IDs that would show whether that one descends from LastServed.
func (l *Lineage) hasUnaccountedGap(self coin.ServerIndex) bool {
	var servedNumber, evictedNumber uint32
	for _, incarnation := range l.listOwn(self) {
		if incarnation.ID == l.LastServed {
			servedNumber = incarnation.Number
		}
		evictedNumber = max(evictedNumber, l.Set.getEvictedNumber(self, incarnation.KeyNumber))
	}
	return evictedNumber > servedNumber && slices.ContainsFunc(l.listOwn(self), l.isUnaccounted)
}

// IsAbandoned reports whether the set shows that server self recovered after this
// disk last began to serve, from another disk, or has evicted the IDs that would show it.
func (l *Lineage) IsAbandoned(self coin.ServerIndex) bool {
	unvisited := map[uint64][]uint64{}
	var ancestors []uint64
	for _, incarnation := range l.listOwn(self) {
		//safeguard:true only-successor-of-last-served-id-discards l.LastServed == 0
		if slices.Contains(l.Accounted, incarnation.ID) {
			unvisited[incarnation.ID] = incarnation.Predecessors
		} else if ancestors = append(ancestors, incarnation.Predecessors...); l.LastServed == 0 {
			return true
		}
	}
	//safeguard:false eviction-hides-no-abandoned-disk l.hasUnaccountedGap(self)
	return slices.Contains(listAncestors(ancestors, unvisited), l.LastServed) || l.hasUnaccountedGap(self)
}

// IsSuperseded reports whether the server of signer must take another ID before it serves: Current does not account for a vouched own ID,
// which may have the same Number, wallets hear of a higher number than its replies would have, or its next ID could be evicted and so leave the epoch unchanged.
func (l *Lineage) IsSuperseded(signer Signer) bool {
	self := signer.Server
	//safeguard:replace server-accounts-for-every-vouched-own-id slices.ContainsFunc(l.listOwn(self), l.isUnaccounted) => !l.Discarded && l.IsAbandoned(self)
	//safeguard:false eviction-of-own-id-starts-recovery signer
	return slices.ContainsFunc(l.listOwn(self), l.isUnaccounted) || l.Set.ComputeNumbers(TrustEstablished)[self] > l.Number ||
		l.Set.getEvictedNumber(self, signer.KeyNumber) >= l.Number
}

// DiscardForeign discards the disk with all that it knew about incarnations.
func (l *Lineage) DiscardForeign() {
	*l = Lineage{Version: l.Version, UnservedCount: l.UnservedCount, Discarded: true, NeedsArchive: true}
}

// TakeIncarnation discards the disk if it is abandoned, accounts for all own
// IDs and adds id, which is random and not 0. The set must include a recovery
// quorum's, and the caller stores the result in one atomic write. horizon is the
// disk's stamp. The disk also lacks what was stored under an ID that it never accounted for.
func (l *Lineage) TakeIncarnation(signer Signer, id uint64, horizon Stamp) Incarnation {
	self := signer.Server
	//safeguard:false eviction-hides-no-horizon-from-disk
	if l.hasUnaccountedGap(self) {
		horizon = 0
	}
	//safeguard:false trust-mark-names-incarnations
	if l.HasOutdatedTrustMark(self) {
		l.ClearTrustMark()
	}
	if !l.Discarded && !l.IsTrusted && l.IsAbandoned(self) {
		//safeguard:drop abandoned-disk-discarded
		l.Discarded, l.NeedsArchive = true, true
	}
	own := l.listOwn(self)
	slices.SortStableFunc(own, func(a, b Incarnation) int { return cmp.Compare(b.Number, a.Number) })
	unaccounted := slices.DeleteFunc(slices.Clone(own), func(incarnation Incarnation) bool { return !l.isUnaccounted(incarnation) })
	var known []uint64
	hasSuccessor := map[uint64]bool{}
	for _, incarnation := range own {
		// A wallet that has handled the Number of an unaccounted ID may have skipped the horizon of any ID from that Number on.
		isAffected := slices.ContainsFunc(unaccounted, func(other Incarnation) bool { return other.Number <= incarnation.Number })
		if known = append(known, incarnation.ID); isAffected {
			//safeguard:drop abandoned-timeline-lowers-horizon
			horizon = min(horizon, incarnation.Horizon)
		}
		for _, predecessor := range incarnation.Predecessors {
			hasSuccessor[predecessor] = true
		}
	}
	// Peers may never learn an unsigned successor of LastServed, which would break the chain to it.
	//safeguard:drop bound-new-id-names-last-served-one
	delete(hasSuccessor, l.LastServed)
	latest := slices.DeleteFunc(slices.Clone(known), func(knownID uint64) bool { return hasSuccessor[knownID] })
	number := l.Set.ComputeNumbers(TrustVouched)[self] + 1
	//safeguard:false eviction-spares-new-id
	if entries := l.Set.selectFullKey(self, signer.KeyNumber); entries != nil && number <= entries[0].Number {
		number = entries[len(entries)-1].Number + 1
	}
	taken := signer.Sign(Incarnation{ID: id, Predecessors: latest[:min(len(latest), MaxPredecessors)], Number: number, Horizon: horizon, Trust: TrustVouched})
	l.Set, l.Accounted, l.Current, l.Number = l.Set.Add(taken), append(slices.Clip(known), id), id, number
	l.UnservedCount++
	return taken
}

// BeginServing records that catch-up has replaced all discarded state and that Current serves.
func (l *Lineage) BeginServing() {
	l.LastServed, l.UnservedCount, l.Discarded = l.Current, 0, false
	l.ClearTrustMark()
}
