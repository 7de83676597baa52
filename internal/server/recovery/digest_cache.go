package recovery

import (
	"example.com/lodestone/internal/protocol/quorum"
)

// digestCache holds the hasher of one epoch and the digests that it has computed,
// so that a block is hashed once for all peers that recover together.
type digestCache struct {
	epoch   quorum.Epoch
	hasher  blockHasher
	digests map[uint32]cachedDigest
}

// cachedDigest is the digest of a block at one store revision.
type cachedDigest struct {
	revision uint64
	digest   blockDigest
}

// getDigestCache returns the cache of the current epoch.
func (c *CatchUp) getDigestCache() *digestCache {
	if c.digests == nil || c.digests.epoch != c.members.GetEpoch() {
		c.digests = &digestCache{c.members.GetEpoch(), newBlockHasher(c.members.GetLineage().Set.ComputeDigestKey()), map[uint32]cachedDigest{}}
	}
	return c.digests
}
