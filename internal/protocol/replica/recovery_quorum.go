package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// RecoveryQuorum decides which peers suffice for the catch-up of server Self.
type RecoveryQuorum struct {
	Size quorum.Size
	Self coin.ServerIndex
	// Discarded holds the servers, Self included, that have discarded their disks and do not serve yet.
	Discarded quorum.Set
	// Required, if not empty, replaces the counts: all of these peers are needed, and they suffice.
	Required quorum.Set
}

// IsReached reports whether peers, of which those in serving serve, are a recovery quorum. A discarded
// server reports every coin as unminted, so those beyond the rollback bound do not count.
func (q RecoveryQuorum) IsReached(peers, serving quorum.Set) bool {
	if q.Required != 0 {
		return q.Required&^peers == 0
	}
	excessCount := max((peers.With(q.Self)&q.Discarded&^serving).Len()-q.Size.RollbackBound(), 0)
	//safeguard:replace discarded-servers-count-up-to-rollback-bound excessCount => 0*excessCount
	return q.Size.IsRecoveryQuorum((peers & serving).Len(), peers.Len()-excessCount)
}
