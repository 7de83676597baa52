package recovery

import (
	"sync"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
)

// digestCache holds the digests of one epochHasher,
// so that a block is hashed once for all peers that recover together. It is safe for concurrent use.
type digestCache struct {
	epoch quorum.Epoch

	mutex   sync.Mutex
	digests map[uint32]cachedDigest
}

// cachedDigest is the digest of a block at one store revision.
type cachedDigest struct {
	revision uint64
	digest   blockDigest
}

// getDigest returns the digest of content, the current one of block.
func (c *digestCache) getDigest(block uint32, content *store.BlockContent) blockDigest {
	c.mutex.Lock()
	cached, isCached := c.digests[block]
	c.mutex.Unlock()
	if !isCached || cached.revision != content.Revision {
		cached = cachedDigest{content.Revision, epochHasher(c.epoch).computeDigest(&content.Records)}
		c.mutex.Lock()
		c.digests[block] = cached
		c.mutex.Unlock()
	}
	return cached.digest
}

// getDigestCache returns the cache of the current epoch.
func (c *CatchUp) getDigestCache() *digestCache {
	if c.digests == nil || c.digests.epoch != c.members.GetEpoch() {
		c.digests = &digestCache{epoch: c.members.GetEpoch(), digests: map[uint32]cachedDigest{}}
	}
	return c.digests
}
