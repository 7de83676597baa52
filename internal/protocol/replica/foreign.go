package replica

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// FindUnconfirmed returns the members of peers whose disks may be foreign: more servers than the rollback bound have an
// established ID in their set whose vouchers among peers are within that bound, and so may all have foreign disks.
// ahead holds those of them with no such ID whose Number the other peers have reached. They may
// instead be the only servers that a rollback beyond the bound has not affected.
func (p *PeerSets) FindUnconfirmed(size quorum.Size, peers quorum.Set) (unconfirmed, ahead quorum.Set) {
	vouchers := map[[2]uint64]quorum.Set{}
	getKey := func(incarnation Incarnation) [2]uint64 { return [2]uint64{uint64(incarnation.Server), incarnation.ID} }
	//safeguard:replace foreign-disk-not-confirmed-by-other-foreign-disks size.RollbackBound() => 1
	isConfirmed := func(incarnation Incarnation) bool { return vouchers[getKey(incarnation)].Len() > size.RollbackBound() }
	for peer := range peers.Members() {
		for _, incarnation := range p[peer] {
			if key := getKey(incarnation); incarnation.Trust >= TrustVouched {
				vouchers[key] = vouchers[key].With(peer)
			}
		}
	}
	var confirmedNumbers [coin.MaxServers]uint32
	for peer := range peers.Members() {
		if p.hasDiverged(size, peer, p[peer], isConfirmed) {
			unconfirmed = unconfirmed.With(peer)
		}
		for _, incarnation := range p[peer] {
			if incarnation.Trust == TrustEstablished && incarnation.Number > confirmedNumbers[incarnation.Server] && isConfirmed(incarnation) {
				confirmedNumbers[incarnation.Server] = incarnation.Number
			}
		}
	}
	// An unsigned incarnation may have no Number.
	isConflicting := func(incarnation Incarnation) bool {
		return incarnation.Trust == TrustEstablished && !isConfirmed(incarnation) &&
			incarnation.Number != 0 && incarnation.Number <= confirmedNumbers[incarnation.Server]
	}
	for peer := range unconfirmed.Members() {
		if !slices.ContainsFunc(p[peer], isConflicting) {
			ahead = ahead.With(peer)
		}
	}
	return unconfirmed, ahead
}

// IsForeign reports whether stored is the set of a disk that ran in another copy of the fleet: more servers than the rollback
// bound have an established ID in it for which no peer vouches. p must hold a recovery quorum's sets, none unconfirmed or older than stored.
func (p *PeerSets) IsForeign(size quorum.Size, self coin.ServerIndex, stored IncarnationSet) bool {
	return p.hasDiverged(size, self, stored, func(incarnation Incarnation) bool { return p.FindPeers(incarnation, TrustVouched) != 0 })
}

// FindLoneVouchers returns the members of peers on whose word alone stored would not be foreign. A recovery quorum
// without them has two vouchers of each established ID, so a set read that does not count them still recognizes the fleet's disks.
func (p *PeerSets) FindLoneVouchers(size quorum.Size, peers quorum.Set, self coin.ServerIndex, stored IncarnationSet) (lone quorum.Set) {
	hasTwoVouchers := func(incarnation Incarnation) bool {
		vouchers := p.FindPeers(incarnation, TrustVouched) & peers
		if vouchers.Len() == 1 {
			lone |= vouchers
		}
		//safeguard:replace foreign-disk-not-confirmed-by-one-peer vouchers.Len() >= 2 => vouchers.Len() >= 1
		return vouchers.Len() >= 2
	}
	if !p.hasDiverged(size, self, stored, hasTwoVouchers) {
		return 0
	}
	return lone
}

// hasDiverged reports whether more servers than the rollback bound have an established ID in stored, the set of holder, that fails isConfirmed.
// Nobody can confirm an ID that the peers may have evicted, so that counts only if one of holder itself fails too, which no disk of this fleet has.
func (p *PeerSets) hasDiverged(size quorum.Size, holder coin.ServerIndex, stored IncarnationSet, isConfirmed func(Incarnation) bool) bool {
	var servers, evictedServers quorum.Set
	for _, incarnation := range stored {
		//safeguard:replace foreign-disk-has-established-ids incarnation.Trust == TrustEstablished => incarnation.Trust >= TrustVouched
		if incarnation.Trust == TrustEstablished && !isConfirmed(incarnation) {
			//safeguard:false eviction-makes-no-disk-foreign
			if p.countEvictions(incarnation) >= 2 {
				evictedServers = evictedServers.With(incarnation.Server)
			} else {
				servers = servers.With(incarnation.Server)
			}
		}
	}
	//safeguard:false eviction-hides-no-foreign-disk
	if servers.Has(holder) {
		servers |= evictedServers
	}
	return servers.Len() > size.RollbackBound()
}

func (p *PeerSets) countEvictions(incarnation Incarnation) (peerCount int) {
	for _, set := range p {
		if set.isOutranked(incarnation) {
			peerCount++
		}
	}
	return peerCount
}
