package recovery

import (
	"cmp"
	"encoding/binary"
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
	// It grows to 1 s for each diffPassChangeRate changes a second, up to maxDiffPassInterval, because
	// a pass transfers each block with a change in progress.
	diffPassInterval    = time.Second
	maxDiffPassInterval = 10 * time.Second
	diffPassChangeRate  = 1000
	// LateBallotDelay is how long a server keeps a record that a peer has replaced. Until
	// then a delayed or retransmitted ballot can bring the new AN, which saves a repair.
	LateBallotDelay = 2 * time.Second
	// maxMissedVersions pauses a pass until queries have consumed what it found.
	maxMissedVersions = 1 << 18
)

// AntiEntropy finds the records that a serving server has missed, and those that conflict with its own. Each
// pass compares the generations of all blocks, and the tags of a few, with random peers. What it finds
// is only a hint: a query then adopts the record on a certificate, or reports the conflict.
type AntiEntropy struct {
	members   *membership.Table
	store     *store.Store
	random    entropy.Source
	conflicts *Conflicts
	passState
}

// NewAntiEntropy returns an AntiEntropy that uses the store of catchUp, and reviews conflicts after each pass.
func NewAntiEntropy(catchUp *CatchUp, conflicts *Conflicts) *AntiEntropy {
	return &AntiEntropy{members: catchUp.members, store: catchUp.store, random: catchUp.random, conflicts: conflicts}
}

// Reset forgets the current pass and what it has found.
func (a *AntiEntropy) Reset() { a.passState = passState{} }

type passState struct {
	// nextBlock is where the pass continues. It is 0 between passes.
	nextBlock uint32
	// attempts holds the unanswered requests for the part at nextBlock, oldest first. The first reply to any of them counts.
	attempts   []diffAttempt
	retries    retryTimer
	nextPassAt time.Duration
	missed     fifo.Queue[missedVersion]
	// The latest pass ended at endedAt, when the store had generationSum. endedAt is 0 before the first.
	endedAt       time.Duration
	generationSum int64
}

type diffAttempt struct {
	request *wire.Diff
	peer    coin.ServerIndex
	sentAt  time.Duration
}

// missedVersion is a coin of which a peer had another record. It needs no query once this server is past Generation.
type missedVersion struct {
	coin.Version
	dueAt time.Duration
}

// Tick starts or continues a pass.
func (a *AntiEntropy) Tick(s *step.Step) {
	if a.isAwaitingReply(s.Now) {
		return
	}
	// A server whose peers and itself are no quorum probably misses records, so it does not wait for a lengthened interval.
	if a.members.GetServingPeers().Len() < max(a.members.Size.Quorum()-1, 1) {
		a.nextPassAt = min(a.nextPassAt, a.endedAt+diffPassInterval)
		return
	}
	// A new pass would find again whatever is still queued.
	if a.nextBlock != 0 || s.Now >= a.nextPassAt && a.missed.Len() == 0 {
		if len(a.attempts) > 0 {
			a.retries.noteRetry(s.Now)
		}
		a.sendDiff(s)
	}
}

// isPeerBlocked reports whether only other servers hear the heartbeats of peer.
func (a *AntiEntropy) isPeerBlocked(peer coin.ServerIndex) bool {
	return (a.members.FindReachablePeers() &^ a.members.GetLivePeers()).Has(peer)
}

// isAwaitingReply reports whether the latest attempt has not timed out, and its peer is reachable and not known to recover.
func (a *AntiEntropy) isAwaitingReply(now time.Duration) bool {
	if len(a.attempts) == 0 {
		return false
	}
	latest := a.attempts[len(a.attempts)-1]
	isBlocked := a.isPeerBlocked(latest.peer)
	// A reply has about a byte for each coin of its blocks.
	isDue := a.retries.isDue(latest.sentAt, now, min(len(latest.request.Checksums), wire.MaxDiffBlocks)*wire.BlockSize)
	return (isBlocked || a.members.GetServingPeers().Has(latest.peer)) && !isDue
}

// endPass schedules the next pass by the rate of changes since the previous one ended.
func (a *AntiEntropy) endPass(now time.Duration) {
	interval, generationSum := diffPassInterval, a.store.GetCounts().GenerationSum
	if a.endedAt != 0 {
		changeRate := float64(generationSum-a.generationSum) / max(now-a.endedAt, diffPassInterval).Seconds()
		interval = max(interval, time.Duration(min(changeRate/diffPassChangeRate*float64(time.Second), float64(maxDiffPassInterval))))
	}
	a.nextBlock, a.nextPassAt, a.endedAt, a.generationSum = 0, now+interval, now, generationSum
}

// sendDiff asks a new peer for each part of a pass, so that none can hold up or skip the rest.
func (a *AntiEntropy) sendDiff(s *step.Step) {
	// While a reply fills the link, no heartbeat may arrive.
	if a.missed.Len() >= maxMissedVersions || a.members.GetServingPeers() == 0 {
		return
	}
	request := &wire.Diff{Exchange: a.members.NewExchange(), FirstBlock: a.nextBlock}
	block := a.store.FindNextBlock(int(a.nextBlock))
	for ; block < wire.BlockLimit && len(request.Checksums) < wire.MaxDiffChecksums; block = a.store.FindNextBlock(block + 1) {
		checksum := wire.BlockChecksum{Block: uint32(block), Checksum: a.store.GetBlockChecksum(block)}
		request.Checksums = append(request.Checksums, checksum)
	}
	firstIndex := int(a.random.Uint64() >> 33)
	for index := range min(len(request.Checksums), wire.MaxDiffDigests) {
		request.Digests = append(request.Digests, a.computeDigest(request.Exchange, request.Checksums[(firstIndex+index)%len(request.Checksums)].Block))
	}
	request.EndBlock = uint32(block)
	peer := a.members.GetServingPeers().Select(1, int(a.random.Uint64()>>33)).First()
	a.attempts = append(a.attempts[max(len(a.attempts)+1-maxOpenAttempts, 0):], diffAttempt{request, peer, s.Now})
	s.SendTo(peer, request, step.SendBulk)
}

// computeDigest is keyed by exchange, which no wallet sees. A peer that forges a match only hides its own records.
func (a *AntiEntropy) computeDigest(exchange wire.Exchange, block uint32) wire.BlockDigest {
	key := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, exchange.ID), uint64(exchange.Epoch))
	return wire.BlockDigest{Block: block, Digest: newKeyedHasher([16]byte(key)).computeDigest(new(a.store.ViewBlock(int(block))))}
}

// AnswerDiff sends the generations of the blocks whose checksums differ from those of request, and the tags of those whose digests do.
func (a *AntiEntropy) AnswerDiff(s *step.Step, from coin.ServerIndex, request *wire.Diff) {
	if !a.members.IsServing() {
		return
	}
	reply := &wire.DiffReply{Exchange: a.members.AnswerExchange(request.Exchange)}
	block := a.store.FindNextBlock(int(request.FirstBlock))
	for ; block < int(request.EndBlock) && len(reply.Blocks) < wire.MaxDiffBlocks; block = a.store.FindNextBlock(block + 1) {
		needsTags := slices.ContainsFunc(request.Digests, func(d wire.BlockDigest) bool {
			return int(d.Block) == block && d != a.computeDigest(request.Exchange, d.Block)
		})
		if !needsTags && a.store.GetBlockChecksum(block) == findChecksum(request.Checksums, uint32(block)) {
			continue
		}
		records := a.store.ViewBlock(block)
		listed := wire.BlockGenerations{Block: uint32(block), Generations: slices.Clone(records.Generations)}
		//safeguard:false anti-entropy-compares-tags
		if needsTags {
			listed.Tags = slices.Clone(records.Tags)
		}
		reply.Blocks = append(reply.Blocks, listed)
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

// HandleDiffReply queues the newer and the rival records of reply, and continues the pass.
func (a *AntiEntropy) HandleDiffReply(s *step.Step, from coin.ServerIndex, reply *wire.DiffReply) {
	position := slices.IndexFunc(a.attempts, func(attempt diffAttempt) bool { return attempt.request.ID == reply.ID && attempt.peer == from })
	if position < 0 {
		return
	}
	request := a.attempts[position].request
	a.retries.noteReply(a.attempts[position].sentAt, s.Now)
	a.attempts = nil
	for index := range reply.Blocks {
		//safeguard:replace catching-up-waits-for-late-ballots s.Now+LateBallotDelay => s.Now
		a.queueDifferences(&reply.Blocks[index], s.Now+LateBallotDelay)
	}
	if nextBlock := min(max(reply.NextBlock, request.FirstBlock+1), request.EndBlock); nextBlock < wire.BlockLimit {
		a.nextBlock = nextBlock
		a.sendDiff(s)
		return
	}
	a.endPass(s.Now)
	if a.conflicts.removeReplaced(a.store); a.conflicts.IsOpen() {
		a.missed.Push(missedVersion{a.conflicts.latest, s.Now})
	}
}

func (a *AntiEntropy) queueDifferences(block *wire.BlockGenerations, dueAt time.Duration) {
	own := a.store.ViewBlock(int(block.Block))
	for offset, generation := range block.Generations {
		switch id := coin.ID(block.Block*store.BlockSize) + coin.ID(offset); {
		case generation == 0:
		case offset >= len(own.Generations) || generation > own.Generations[offset]:
			a.missed.Push(missedVersion{coin.Version{Coin: id, Generation: generation - 1}, dueAt})
		case offset < len(block.Tags) && generation == own.Generations[offset] && block.Tags[offset] != own.Tags[offset]:
			a.missed.Push(missedVersion{coin.Version{Coin: id, Generation: generation}, dueAt})
		}
	}
}

// AppendMissedCoins appends the due coins that the store has not moved past, until ids has limit elements.
func (a *AntiEntropy) AppendMissedCoins(ids []coin.ID, limit int, now time.Duration) []coin.ID {
	for len(ids) < limit && a.missed.Len() > 0 && a.missed.At(0).dueAt <= now {
		missed := a.missed.Pop()
		//safeguard:false serving-server-catches-up
		if generation, _, _ := a.store.GetSummary(missed.Coin); generation <= missed.Generation {
			ids = append(ids, missed.Coin)
		}
	}
	return ids
}
