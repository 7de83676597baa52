package recovery

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
)

// Migration supplies the peers and the rules of a catch-up while the store has votes of an earlier release.
// Such a catch-up uses only the reports of migrating peers, and any other catch-up uses none of them.
type Migration interface {
	IsRunning() bool
	// IsAttesting reports whether the store is known to have lost nothing.
	IsAttesting() bool
	// ChoosePeers returns the peers that must all report on each block, or 0 to wait.
	ChoosePeers() quorum.Set
	// SettleCoin applies peerReports to the state of coin id.
	SettleCoin(id coin.ID, state *replica.State, peerReports []quorum.Report)
}

// SetMigration must precede every other call.
func (c *CatchUp) SetMigration(migration Migration) { c.migration = migration }

// FindUnansweredPeers returns the peers that have not replied to a request in flight.
func (c *CatchUp) FindUnansweredPeers() (peers quorum.Set) {
	for _, r := range c.comparisons {
		peers |= r.unanswered
	}
	return peers
}

// GetBlockDigest returns the digest of the records of block in the current epoch, and whether any coin is minted.
func (c *CatchUp) GetBlockDigest(block int) (digest [16]byte, hasRecords bool) {
	c.store.ReadBlock(block, func(content *store.BlockContent) {
		digest, hasRecords = c.getDigestCache().getDigest(uint32(block), content), len(content.Generations) > 0
	})
	return digest, hasRecords
}
