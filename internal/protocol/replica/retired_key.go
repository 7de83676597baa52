package replica

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// KeyNumbers holds one Incarnation.KeyNumber for each server.
type KeyNumbers [coin.MaxServers]uint16

// FindActiveKeys returns each server's latest key that has an entry in s, or 0 for its first. It ignores a KeyNumber
// above countKeys, the number of that server's keys in the fleet file, because a rehearsal's disks can bring one.
func (s IncarnationSet) FindActiveKeys(size quorum.Size, countKeys func(coin.ServerIndex) int) (active KeyNumbers) {
	for index := range s {
		server, keyNumber := s[index].Server, s[index].KeyNumber
		//safeguard:true active-key-is-in-fleet-file countKeys
		if keyNumber > max(active[server], 1) && size.All().Has(server) && int(keyNumber) <= countKeys(server) {
			active[server] = keyNumber
		}
	}
	return active
}

// IsRetired reports whether a successor has taken an ID since the key of incarnation was replaced.
func (active *KeyNumbers) IsRetired(incarnation Incarnation) bool {
	return int(incarnation.Server) < len(active) && incarnation.KeyNumber < active[incarnation.Server]
}

// ComputeActiveEpoch is [IncarnationSet.ComputeEpoch] without the retired entries. No server that has adopted
// a succession hears the old key, so its recoveries need not change the epoch. Its holder then cannot change it.
func (s IncarnationSet) ComputeActiveEpoch(active KeyNumbers) quorum.Epoch {
	return slices.DeleteFunc(slices.Clone(s), active.IsRetired).ComputeEpoch()
}
