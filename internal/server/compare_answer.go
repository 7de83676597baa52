package server

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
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
func (n *Node) getDigestCache() *digestCache {
	if n.digestCache == nil || n.digestCache.epoch != n.epoch {
		n.digestCache = &digestCache{n.epoch, newBlockHasher(n.lineage.ComputeDigestKey()), map[uint32]cachedDigest{}}
	}
	return n.digestCache
}

// answerCompare reports blocks to a recovering peer. It copies each block under
// the lock and hashes it outside, so that payments run in between.
func (n *Node) answerCompare(from coin.ServerIndex, request *wire.Compare) {
	n.mutex.Lock()
	if n.phase == PhaseIncarnation {
		n.mutex.Unlock()
		return
	}
	reply := &wire.CompareReply{
		Exchange: n.answerExchange(request.Exchange), Mode: request.Mode, Serving: n.phase == PhaseServing,
		Blocks: make([]wire.BlockReport, len(request.Blocks)),
	}
	process, cache := n.process, n.getDigestCache()
	for index := range request.Blocks {
		n.reportBlock(cache, request.Mode, &request.Blocks[index], &reply.Blocks[index])
	}
	n.mutex.Unlock()

	t := n.beginTurn()
	defer n.endTurn(t)
	// Otherwise the reply's header does not describe every block; the peer asks again.
	if n.process == process && n.epoch == reply.Epoch {
		t.sendTo(from, reply, sendAfterSync)
	}
}

// reportBlock fills report. The caller holds the Node's lock, which reportBlock releases while it hashes.
func (n *Node) reportBlock(cache *digestCache, mode wire.CompareMode, request *wire.BlockSketch, report *wire.BlockReport) {
	block := int(request.Block)
	var view store.Records
	var revision uint64 // As in the store, 0 means that every record is zero.
	if !n.isDiscarded(block) {
		view, revision = n.store.ViewBlock(block), n.store.GetBlockRevision(block)
		for _, id := range n.store.AppendActive(block, nil) {
			report.Active = append(report.Active, wire.BlockEntry{Offset: uint16(id % store.BlockSize), Report: n.getReport(id)})
		}
	}
	cached, isCached := cache.digests[request.Block]
	isCached = isCached && cached.revision == revision
	report.Block, report.Digest = request.Block, cached.digest
	if isCached && mode == wire.CompareDigest {
		return
	}
	records := copyRecords(&view)
	n.mutex.Unlock()
	if !isCached {
		report.Digest = cache.hasher.computeDigest(records)
	}
	if mode != wire.CompareDigest {
		report.Idle = listIdleRecords(records, mode, request.Sketch, report.Active)
	}
	recordsPool.Put(records)
	n.mutex.Lock()
	cache.digests[request.Block] = cachedDigest{revision, report.Digest}
}
