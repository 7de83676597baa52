package replica

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// TrustDisk undoes a discard. Until the disk serves, neither the own IDs in overridden nor their predecessors
// cause another, and the disk is not checked for being foreign. A repeated call adds to the named IDs.
func (l *Lineage) TrustDisk(overridden []uint64) {
	l.Discarded, l.NeedsArchive, l.IsTrusted = false, false, true
	l.Overridden = slices.Compact(slices.Sorted(slices.Values(slices.Concat(l.Overridden, overridden))))
}

// ClearTrustMark removes the mark of TrustDisk.
func (l *Lineage) ClearTrustMark() { l.IsTrusted, l.Overridden = false, nil }

// HasOutdatedTrustMark reports whether the disk is trusted, but abandoned by an ID of self that the mark does not
// override. That is so for every copy of a marked disk once self has recovered again, because IDs are random.
func (l *Lineage) HasOutdatedTrustMark(self coin.ServerIndex) bool {
	if !l.IsTrusted {
		return false
	}
	predecessors := map[uint64][]uint64{}
	for _, incarnation := range l.Set {
		if incarnation.Server == self {
			predecessors[incarnation.ID] = incarnation.Predecessors
		}
	}
	overriding := *l
	overriding.Accounted = slices.Concat(l.Accounted, listAncestors(l.Overridden, predecessors))
	return overriding.IsAbandoned(self)
}

// listAncestors returns ids, their predecessors and so on. It deletes the visited entries of predecessors.
func listAncestors(ids []uint64, predecessors map[uint64][]uint64) []uint64 {
	ancestors := slices.Clone(ids)
	for index := 0; index < len(ancestors); index++ {
		id := ancestors[index]
		ancestors = append(ancestors, predecessors[id]...)
		delete(predecessors, id)
	}
	return ancestors
}

// ListLatestIDs returns up to MaxPredecessors vouched IDs of each server that precede no other vouched ID.
func (s IncarnationSet) ListLatestIDs() (latest [coin.MaxServers][]uint64) {
	hasSuccessor := map[[2]uint64]bool{}
	// An ID follows its predecessors in the order of a set.
	for _, incarnation := range slices.Backward(s) {
		if incarnation.Trust < TrustVouched {
			continue
		}
		server := incarnation.Server
		if !hasSuccessor[[2]uint64{uint64(server), incarnation.ID}] && len(latest[server]) < MaxPredecessors {
			latest[server] = append(latest[server], incarnation.ID)
		}
		for _, predecessor := range incarnation.Predecessors {
			hasSuccessor[[2]uint64{uint64(server), predecessor}] = true
		}
	}
	return latest
}
