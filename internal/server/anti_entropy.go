package server

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// diffPassInterval is the time from the end of one pass over all blocks to the next.
	diffPassInterval = time.Second
	// lateBallotDelay is how long a server keeps a record that a peer has replaced. Until
	// then a delayed or retransmitted ballot can bring the new AN, which saves a repair.
	lateBallotDelay = 2 * time.Second
	// maxMissedVersions pauses a pass until queries have consumed what it found.
	maxMissedVersions = 1 << 18
)

// antiEntropy finds the records that a serving server has missed. Each pass compares
// the generations of all blocks with one random peer. What it finds is only a hint:
// a query then adopts the record on a certificate.
type antiEntropy struct {
	checksums checksumCache
	// nextBlock is where the pass continues. It is 0 between passes.
	nextBlock uint32
	peer      coin.ServerIndex
	// requestID identifies the request that was sent at sentAt, while isWaiting.
	requestID  uint64
	isWaiting  bool
	sentAt     time.Duration
	nextPassAt time.Duration
	missed     fifo.Queue[missedVersion]
}

// missedVersion is a generation that a peer had and this server did not.
type missedVersion struct {
	coin.Version
	dueAt time.Duration
}

// checksumCache holds the checksum of each block at one store revision.
type checksumCache map[int]cachedChecksum

type cachedChecksum struct {
	revision uint64
	checksum uint32
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// getChecksum returns the checksum of block, which is 0 if it has no minted coin.
func (c checksumCache) getChecksum(coins *store.Store, block int) uint32 {
	revision := coins.GetBlockRevision(block)
	if c[block].revision != revision {
		records := coins.ViewBlock(block)
		generations, _ := records.ViewBytes()
		c[block] = cachedChecksum{revision, crc32.Checksum(generations, castagnoliTable)}
	}
	return c[block].checksum
}

func (n *Node) tickAntiEntropy(t *turn) {
	a := &n.antiEntropy
	if a.isWaiting && n.peers.serving.Has(a.peer) && t.now-a.sentAt <= queryTimeout {
		return
	}
	// A new pass would find again whatever is still queued.
	isPassDue := t.now >= a.nextPassAt && a.missed.Len() == 0
	if a.nextBlock == 0 && !isPassDue || n.peers.serving.Len() < n.config.Size.Quorum() {
		return
	}
	if a.nextBlock == 0 || a.isWaiting {
		a.peer = n.peers.serving.Select(1, int(n.random.Uint64()>>33)).First()
	}
	n.sendDiff(t)
}

func (n *Node) sendDiff(t *turn) {
	a := &n.antiEntropy
	if a.isWaiting = a.missed.Len() < maxMissedVersions; !a.isWaiting {
		return
	}
	request := &wire.Diff{Exchange: n.newExchange(), FirstBlock: a.nextBlock}
	block := n.store.FindNextBlock(int(a.nextBlock))
	for ; block < wire.BlockLimit && len(request.Checksums) < wire.MaxDiffChecksums; block = n.store.FindNextBlock(block + 1) {
		request.Checksums = append(request.Checksums, wire.BlockChecksum{Block: uint32(block), Checksum: a.checksums.getChecksum(n.store, block)})
	}
	request.EndBlock, a.requestID, a.sentAt = uint32(block), request.ID, t.now
	t.sendTo(a.peer, request, sendBulk)
}

func (n *Node) answerDiff(t *turn, from coin.ServerIndex, request *wire.Diff) {
	if n.phase != PhaseServing {
		return
	}
	reply := &wire.DiffReply{Exchange: n.answerExchange(request.Exchange)}
	block := n.store.FindNextBlock(int(request.FirstBlock))
	for ; block < int(request.EndBlock) && len(reply.Blocks) < wire.MaxDiffBlocks; block = n.store.FindNextBlock(block + 1) {
		if n.antiEntropy.checksums.getChecksum(n.store, block) != findChecksum(request.Checksums, uint32(block)) {
			reply.Blocks = append(reply.Blocks, wire.BlockGenerations{Block: uint32(block), Generations: slices.Clone(n.store.ViewBlock(block).Generations)})
		}
	}
	reply.NextBlock = uint32(block)
	t.sendTo(from, reply, sendAfterSync)
}

// findChecksum returns the checksum of block in the ascending checksums, or 0 if it is omitted.
func findChecksum(checksums []wire.BlockChecksum, block uint32) uint32 {
	index, found := slices.BinarySearchFunc(checksums, block, func(c wire.BlockChecksum, block uint32) int { return cmp.Compare(c.Block, block) })
	if !found {
		return 0
	}
	return checksums[index].Checksum
}

func (n *Node) handleDiffReply(t *turn, reply *wire.DiffReply) {
	a := &n.antiEntropy
	if !a.isWaiting || reply.ID != a.requestID {
		return
	}
	for _, block := range reply.Blocks {
		own := n.store.ViewBlock(int(block.Block)).Generations
		for offset, generation := range block.Generations {
			if generation > 0 && (offset >= len(own) || generation > own[offset]) {
				id := coin.ID(block.Block*store.BlockSize) + coin.ID(offset)
				a.missed.Push(missedVersion{coin.Version{Coin: id, Generation: generation}, t.now + lateBallotDelay})
			}
		}
	}
	if reply.NextBlock < wire.BlockLimit {
		a.nextBlock = reply.NextBlock
		n.sendDiff(t)
		return
	}
	a.isWaiting, a.nextBlock, a.nextPassAt = false, 0, t.now+diffPassInterval
	n.conflicts.removeReplaced(n.store)
}

// appendMissedCoins appends the due coins that coins still lacks, until ids fills a query.
func (a *antiEntropy) appendMissedCoins(ids []coin.ID, coins *store.Store, now time.Duration) []coin.ID {
	for len(ids) < wire.MaxRequestCoins && a.missed.Len() > 0 && a.missed.At(0).dueAt <= now {
		missed := a.missed.Pop()
		if generation, _, _ := coins.GetSummary(missed.Coin); generation < missed.Generation {
			ids = append(ids, missed.Coin)
		}
	}
	return ids
}
