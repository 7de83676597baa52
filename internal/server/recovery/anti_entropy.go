package recovery

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// diffPassInterval is the time from the end of one pass over all blocks to the next.
	diffPassInterval = time.Second
	// diffTimeout is how long a pass waits for a reply before it asks another peer.
	diffTimeout = 2 * time.Second
	// LateBallotDelay is how long a server keeps a record that a peer has replaced. Until
	// then a delayed or retransmitted ballot can bring the new AN, which saves a repair.
	LateBallotDelay = 2 * time.Second
	// maxMissedVersions pauses a pass until queries have consumed what it found.
	maxMissedVersions = 1 << 18
)

// AntiEntropy finds the records that a serving server has missed. Each pass compares
// the generations of all blocks with one random peer. What it finds is only a hint:
// a query then adopts the record on a certificate.
type AntiEntropy struct {
	members   *membership.Table
	store     *store.Store
	random    entropy.Source
	conflicts *Conflicts
	passState
}

// NewAntiEntropy returns an AntiEntropy that prunes conflicts after each pass.
func NewAntiEntropy(members *membership.Table, coins *store.Store, random entropy.Source, conflicts *Conflicts) *AntiEntropy {
	a := &AntiEntropy{members: members, store: coins, random: random, conflicts: conflicts}
	a.Reset()
	return a
}

// Reset forgets the current pass and what it has found.
func (a *AntiEntropy) Reset() { a.passState = passState{checksums: checksumCache{}} }

type passState struct {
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

// Tick starts or continues a pass.
func (a *AntiEntropy) Tick(s *step.Step) {
	if a.isWaiting && a.members.GetServingPeers().Has(a.peer) && s.Now-a.sentAt <= diffTimeout {
		return
	}
	// A new pass would find again whatever is still queued.
	isPassDue := s.Now >= a.nextPassAt && a.missed.Len() == 0
	if a.nextBlock == 0 && !isPassDue || a.members.GetServingPeers().Len() < a.members.Size.Quorum() {
		return
	}
	if a.nextBlock == 0 || a.isWaiting {
		a.peer = a.members.GetServingPeers().Select(1, int(a.random.Uint64()>>33)).First()
	}
	a.sendDiff(s)
}

func (a *AntiEntropy) sendDiff(s *step.Step) {
	if a.isWaiting = a.missed.Len() < maxMissedVersions; !a.isWaiting {
		return
	}
	request := &wire.Diff{Exchange: a.members.NewExchange(), FirstBlock: a.nextBlock}
	block := a.store.FindNextBlock(int(a.nextBlock))
	for ; block < wire.BlockLimit && len(request.Checksums) < wire.MaxDiffChecksums; block = a.store.FindNextBlock(block + 1) {
		request.Checksums = append(request.Checksums, wire.BlockChecksum{Block: uint32(block), Checksum: a.checksums.getChecksum(a.store, block)})
	}
	request.EndBlock, a.requestID, a.sentAt = uint32(block), request.ID, s.Now
	s.SendTo(a.peer, request, step.SendBulk)
}

// AnswerDiff sends the generations of the blocks whose checksums differ from those of request.
func (a *AntiEntropy) AnswerDiff(s *step.Step, from coin.ServerIndex, request *wire.Diff) {
	if !a.members.IsServing() {
		return
	}
	reply := &wire.DiffReply{Exchange: a.members.AnswerExchange(request.Exchange)}
	block := a.store.FindNextBlock(int(request.FirstBlock))
	for ; block < int(request.EndBlock) && len(reply.Blocks) < wire.MaxDiffBlocks; block = a.store.FindNextBlock(block + 1) {
		if a.checksums.getChecksum(a.store, block) != findChecksum(request.Checksums, uint32(block)) {
			reply.Blocks = append(reply.Blocks, wire.BlockGenerations{Block: uint32(block), Generations: slices.Clone(a.store.ViewBlock(block).Generations)})
		}
	}
	reply.NextBlock = uint32(block)
	s.SendTo(from, reply, step.SendAfterSync)
}

// findChecksum returns the checksum of block in the ascending checksums, or 0 if it is omitted.
func findChecksum(checksums []wire.BlockChecksum, block uint32) uint32 {
	index, found := slices.BinarySearchFunc(checksums, block, func(c wire.BlockChecksum, block uint32) int { return cmp.Compare(c.Block, block) })
	if !found {
		return 0
	}
	return checksums[index].Checksum
}

// HandleDiffReply queues the newer generations of reply, and continues the pass.
func (a *AntiEntropy) HandleDiffReply(s *step.Step, reply *wire.DiffReply) {
	if !a.isWaiting || reply.ID != a.requestID {
		return
	}
	for _, block := range reply.Blocks {
		own := a.store.ViewBlock(int(block.Block)).Generations
		for offset, generation := range block.Generations {
			if generation > 0 && (offset >= len(own) || generation > own[offset]) {
				id := coin.ID(block.Block*store.BlockSize) + coin.ID(offset)
				a.missed.Push(missedVersion{coin.Version{Coin: id, Generation: generation}, s.Now + LateBallotDelay})
			}
		}
	}
	if reply.NextBlock < wire.BlockLimit {
		a.nextBlock = reply.NextBlock
		a.sendDiff(s)
		return
	}
	a.isWaiting, a.nextBlock, a.nextPassAt = false, 0, s.Now+diffPassInterval
	a.conflicts.removeReplaced(a.store)
}

// AppendMissedCoins appends the due coins that the store still lacks, until ids fills a query.
func (a *AntiEntropy) AppendMissedCoins(ids []coin.ID, now time.Duration) []coin.ID {
	for len(ids) < wire.MaxRequestCoins && a.missed.Len() > 0 && a.missed.At(0).dueAt <= now {
		missed := a.missed.Pop()
		if generation, _, _ := a.store.GetSummary(missed.Coin); generation < missed.Generation {
			ids = append(ids, missed.Coin)
		}
	}
	return ids
}
