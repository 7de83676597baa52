package recovery

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// blockRecordSize is the typical encoded size of a listed coin.
const blockRecordSize = 18

// blockRange is consecutive blocks of one segment of wire.MaxComparedBlocks, which share their messages.
type blockRange struct {
	firstBlock, endBlock int
	// mutex is held while any attempt at the range handles a reply, and is acquired
	// before the writer lock. Its holder alone finishes blocks of the range.
	mutex *sync.Mutex
	// The writer lock guards share, which the range has had since admittedAt.
	share      windowShare
	admittedAt time.Duration
}

// rangeComparison is one attempt at the unfinished blocks of a range.
type rangeComparison struct {
	*blockRange
	attempt  int
	exchange wire.Exchange
	// key is nil or the key of hasher. The source never learns it, and so cannot forge records that match the other peers' digests.
	key       *[16]byte
	hasher    blockHasher
	rule      replica.RecoveryQuorum
	startedAt time.Duration
	source    coin.ServerIndex
	// isQueued means that a worker will call advanceComparison.
	isQueued atomic.Bool

	// The writer lock guards quorumAt, when the source and a recovery quorum had
	// answered or a peer was last asked again, and missing, the awaited peers that a block has lacked since then.
	quorumAt time.Duration
	missing  quorum.Set
	// It also guards quorumDelay, the time until they first had answered, unanswered, the peers that
	// have not replied since their latest request, and skipped, the stragglers that are no longer awaited.
	quorumDelay         time.Duration
	unanswered, skipped quorum.Set
	// openRequests, which it guards too, is nil unless rule has required peers.
	openRequests *openRequests

	// The range's mutex guards the fields below.
	blocks []blockComparison
	// awaited holds the peers without whose report no block finishes.
	awaited quorum.Set
	// answered holds the peers that have replied, and reliable those that were serving.
	answered, reliable quorum.Set
	// listedCount is the number of idle coins that the source has listed.
	listedCount int
	// hasFalseSource means that even the source's full list of a block does not have its digest.
	hasFalseSource bool
}

// startComparison asks one of peers, the source, for its differences from the
// own blocks, and the others only for their digests. The source is one of avoided only if it must be.
func (c *CatchUp) startComparison(
	s *step.Step, blocks *blockRange, attempt int, peers, avoided quorum.Set,
) *rangeComparison {
	if attempt == 0 {
		peers &^= c.findSlowDisks(peers)
		peers &^= c.backlogs.findOverloaded(c.members.Size, peers&c.members.GetServingPeers())
	}
	serving := peers & c.members.GetServingPeers()
	//safeguard:replace catch-up-waits-for-every-reachable-peer peers &^ c.stragglers => quorum.Set(0)
	awaited := peers &^ c.stragglers
	sources := cmp.Or(serving&awaited&^avoided, serving&^avoided, peers&^avoided, peers)
	sources = c.backlogs.selectShortest(sources, c.members.Size.Quorum(), 0)
	if attempt == 0 {
		sources = c.roundTrips.selectNearest(sources, c.members.Size.Quorum()/2+1)
	}
	r := &rangeComparison{
		blockRange: blocks, attempt: attempt, exchange: c.members.NewExchange(), hasher: epochHasher(c.members.GetEpoch()),
		startedAt: s.Now, awaited: awaited, source: sources.Select(1, int(c.random.Uint64()>>33)).First(),
		rule: c.members.GetRecoveryQuorum(), blocks: make([]blockComparison, 0, blocks.endBlock-blocks.firstBlock),
	}
	if c.migration.IsRunning() {
		r.rule.Required, r.openRequests = peers, new(openRequests)
	}
	// While most of the fleet recovers, a key for each asker would make every server hash its table 24 times.
	if r.rule.IsReached(serving, serving) {
		r.key = new([16]byte)
		c.random.Fill(r.key[:])
		r.hasher = newKeyedHasher(*r.key)
	}
	var requests compareRequests
	for block := blocks.firstBlock; block < blocks.endBlock; block++ {
		if !c.finished[block] {
			r.blocks = append(r.blocks, blockComparison{
				block: block, own: c.store.ViewBlock(block), lateList: c.lateLists.records[block], awaited: awaited,
			})
			requests.requestListAndDigests(&r.blocks[len(r.blocks)-1], r.source, peers)
		}
	}
	requests.send(s, r, &c.backlogs)
	return r
}

// findComparison returns the attempt with exchange, or nil if it has ended or is of another epoch.
func (c *CatchUp) findComparison(exchange wire.Exchange) *rangeComparison {
	if exchange.Epoch != c.members.GetEpoch() {
		return nil
	}
	if index := slices.Index(c.exchanges, exchange); index >= 0 {
		return c.comparisons[index]
	}
	if index := slices.IndexFunc(c.superseded, func(r *rangeComparison) bool { return r.exchange == exchange }); index >= 0 {
		return c.superseded[index]
	}
	return nil
}

// acceptReply counts reply, and returns its attempt, or nil if that has ended.
func (c *CatchUp) acceptReply(from coin.ServerIndex, reply *wire.CompareReply) *rangeComparison {
	for index := range reply.Blocks {
		report := &reply.Blocks[index]
		c.receivedBytes += uint64(len(report.Digest) + (len(report.Idle)+len(report.Active))*blockRecordSize)
	}
	c.backlogs[from] = max(c.backlogs[from]-1, 0)
	if reply.IsMigrating != c.migration.IsRunning() {
		return nil
	}
	//safeguard:replace comparisons-of-current-epoch reply.Exchange => wire.Exchange{ID: reply.ID, Epoch: c.members.GetEpoch()}
	r := c.findComparison(reply.Exchange)
	if r != nil {
		c.stragglers, r.unanswered = c.stragglers.Without(from), r.unanswered.Without(from)
		r.openRequests.remove(from, reply.Mode)
		return r
	}
	for _, report := range reply.Blocks {
		block := int(report.Block)
		if reply.Mode != wire.CompareDigest && block < len(c.finished) && !c.finished[block] {
			c.lateLists.addList(block, report.Idle)
		}
	}
	return nil
}

// refreshComparison reports whether r has not ended. If so, it removes from r the skipped peers,
// and the blocks that another attempt has finished, whose views have ended. It acquires the writer lock.
func (c *CatchUp) refreshComparison(r *rangeComparison) (isCurrent bool) {
	c.runner.RunLocked(func() {
		if isCurrent = c.findComparison(r.exchange) != nil; !isCurrent {
			return
		}
		r.awaited &^= r.skipped
		for index := range r.blocks {
			b := &r.blocks[index]
			if b.awaited &^= r.skipped; !b.isFinished && c.finished[b.block] {
				*b = blockComparison{block: b.block, isFinished: true}
			}
		}
	})
	return isCurrent
}

// HandleReply collects reply. The caller does not hold the writer lock.
func (c *CatchUp) HandleReply(from coin.ServerIndex, reply *wire.CompareReply) {
	var r *rangeComparison
	c.runner.RunLocked(func() { r = c.acceptReply(from, reply) })
	if r == nil {
		return
	}
	r.mutex.Lock()
	r.addReply(from, reply)
	hasQuorum := r.hasQuorum()
	r.mutex.Unlock()
	if hasQuorum {
		c.queueComparison(r)
	}
}

// hasQuorum reports whether the source and a recovery quorum have answered. The caller holds the range's mutex.
func (r *rangeComparison) hasQuorum() bool {
	return r.answered.Has(r.source) && r.rule.IsReached(r.answered, r.reliable)
}

// queueComparison has a worker advance r, once for all replies until then. The caller holds no lock.
func (c *CatchUp) queueComparison(r *rangeComparison) {
	if r.isQueued.Swap(true) {
		return
	}
	c.workers.Push(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isQueued.Store(false)
		c.advanceComparison(r)
	})
}

// advanceComparison runs under the range's mutex. Once the source, a recovery quorum and the awaited peers
// have answered, it verifies each block outside the writer lock, and applies it while it is in the CPU cache.
func (c *CatchUp) advanceComparison(r *rangeComparison) {
	if !r.hasQuorum() || !c.refreshComparison(r) {
		return
	}
	var retries compareRequests
	missing := r.awaited &^ r.answered
	if missing == 0 {
		for index := range r.blocks {
			b := &r.blocks[index]
			if b.unverified != 0 && b.relisting == 0 {
				b.verifyReports(r, &retries)
			}
			if hasQuorum := r.rule.IsReached(b.verified, b.serving); hasQuorum && b.awaited&^b.verified == 0 {
				c.finishBlock(r, b)
			} else if hasQuorum {
				missing |= b.awaited &^ b.verified &^ b.unverified
			}
			missing |= b.relisting
		}
		c.runner.RequestFlush()
	}

	c.runner.RunStep(func(s *step.Step) {
		if hasAsked := retries.send(s, r, &c.backlogs); hasAsked || missing&^r.missing != 0 {
			r.quorumAt = s.Now
		}
		if r.hasFalseSource {
			c.falseSources = c.falseSources.With(r.source)
		}
		r.missing, r.quorumDelay = missing, cmp.Or(r.quorumDelay, s.Now-r.startedAt)
		c.noteQuorum(s, r)
	})
}

func (r *rangeComparison) addReply(from coin.ServerIndex, reply *wire.CompareReply) {
	r.answered = r.answered.With(from)
	if reply.Serving {
		r.reliable = r.reliable.With(from)
	}
	// A reply has its blocks in the order of r.blocks.
	reports := reply.Blocks
	for index := range r.blocks {
		if b := &r.blocks[index]; len(reports) > 0 && int(reports[0].Block) == b.block {
			if from == r.source {
				r.listedCount += len(reports[0].Idle)
			}
			if from == r.source && b.baseline == nil {
				reports[0].Idle = mergeLists(b.lateList, reports[0].Idle)
			}
			b.addReport(from, reply, &reports[0])
			reports = reports[1:]
		}
	}
}

// finishBlock applies the recovery rules to b, unless r has ended. It acquires the writer lock.
//
// For a coin that is idle everywhere, and whose newest record enough peers hold to adopt it,
// the rules reduce to two cases: an equal record stays as it is, and a newer one is
// adopted without an AN. Every other coin goes through replica.State.CatchUp.
func (c *CatchUp) finishBlock(r *rangeComparison, b *blockComparison) {
	var irregular offsetSet
	newer := b.classifyCoins(c.members.Size, r.source, make([]uint16, 0, len(b.reports[r.source].Idle)), &irregular)
	newer = slices.DeleteFunc(newer, irregular.has)
	c.store.ReserveRecords(b.block, newer)
	c.runner.RunLocked(func() {
		if c.findComparison(r.exchange) != nil {
			c.applyBlock(b, newer, &irregular)
		}
	})
}

// applyBlock adopts the baseline at the offsets in newer, and decides each irregular coin from all reports.
func (c *CatchUp) applyBlock(b *blockComparison, newer []uint16, irregular *offsetSet) {
	firstID := coin.ID(b.block * store.BlockSize)
	for _, id := range c.store.AppendActive(b.block, nil) {
		irregular.add(uint16(id - firstID))
	}
	newer = slices.DeleteFunc(newer, irregular.has)
	c.generations.addAdopted(&b.own, b.baseline, newer)
	c.store.AdoptRecords(b.block, newer, b.baseline)
	c.adoptedCount += uint64(len(newer))
	var reports [coin.MaxServers]quorum.Report
	for offset := range irregular.listMembers() {
		id := firstID + coin.ID(offset)
		stored := c.store.Get(id)
		state := stored
		peerReports := b.takeReports(reports[:0], offset)
		if c.migration.IsRunning() {
			c.migration.SettleCoin(id, &state, peerReports)
		} else {
			state.CatchUp(c.members.Size.Thresholds(), peerReports, c.isDiscarded(b.block))
		}
		c.generations.addDecided(c.members.Size, &stored, &state, peerReports)
		isReverted := stored.Record.Generation > state.Record.Generation
		//safeguard:replace discarded-record-without-an-resets-horizon-2 (isReverted || => (isReverted && stored.HasNumber ||
		//safeguard:false discarded-record-resets-horizon-after-rejoin-too isReverted
		if (isReverted || state.Fenced && stored.HasChangedAfter(state.Record.Generation)) && c.isDiscarded(b.block) && c.members.ResetHorizon() {
			c.isHorizonTooHigh = true
		}
		if state.Report != stored.Report {
			c.store.Put(id, state)
		}
		if state.Record.Generation > stored.Record.Generation {
			c.adoptedCount++
		}
	}
	c.markFinished(b.block)
	recordsPool.Put(b.baseline)
	*b = blockComparison{block: b.block, isFinished: true}
}
