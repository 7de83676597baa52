package server

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

// blockRecordSize is the typical encoded size of a listed coin.
const blockRecordSize = 18

// blockRange is up to wire.MaxComparedBlocks consecutive blocks, which share their messages.
type blockRange struct {
	firstBlock, endBlock int
	// mutex is held while any attempt at the range handles a reply, and is acquired
	// before the Node's lock. Its holder alone finishes blocks of the range.
	mutex sync.Mutex
}

// rangeComparison is one attempt at the unfinished blocks of a range.
type rangeComparison struct {
	*blockRange
	attempt   int
	exchange  wire.Exchange
	hasher    blockHasher
	startedAt time.Duration
	source    coin.ServerIndex
	// awaited holds the peers without whose report no block finishes.
	awaited quorum.Set

	// The Node's lock guards quorumAt, when the source and a recovery quorum had
	// answered, and missing, the awaited peers that a block has lacked since then.
	quorumAt time.Duration
	missing  quorum.Set

	// The range's mutex guards the fields below.
	blocks []blockComparison
	// answered holds the peers that have replied, and reliable those that were serving.
	answered, reliable quorum.Set
	// listedCount is the number of idle coins that the source has listed.
	listedCount int
}

// startComparison asks one of peers, the source, for its differences from the
// own blocks, and the others only for their digests.
func (n *Node) startComparison(t *turn, blocks *blockRange, attempt int, peers quorum.Set) *rangeComparison {
	serving := peers & n.peers.serving
	awaited := peers &^ n.catchUp.stragglers
	sources := cmp.Or(serving&awaited, serving, peers)
	c := &rangeComparison{
		blockRange: blocks, attempt: attempt, exchange: n.newExchange(), hasher: n.getDigestCache().hasher,
		startedAt: t.now, awaited: awaited, source: sources.Select(1, int(n.random.Uint64()>>33)).First(),
		blocks: make([]blockComparison, 0, blocks.endBlock-blocks.firstBlock),
	}
	sketches, digests := &wire.Compare{Exchange: c.exchange, Mode: wire.CompareSketch}, &wire.Compare{Exchange: c.exchange}
	for block := blocks.firstBlock; block < blocks.endBlock; block++ {
		if !n.catchUp.finished[block] {
			c.blocks = append(c.blocks, blockComparison{block: block, own: n.store.ViewBlock(block), awaited: awaited})
			sketches.Blocks = append(sketches.Blocks, c.blocks[len(c.blocks)-1].buildSketch())
			digests.Blocks = append(digests.Blocks, wire.BlockSketch{Block: uint32(block)})
		}
	}
	t.sendTo(c.source, sketches, sendBulk)
	t.send(peers.Without(c.source), digests, sendBulk)
	return c
}

// findComparison returns the index of the attempt with exchange, or -1 if it has ended or is of another epoch.
func (n *Node) findComparison(exchange wire.Exchange) int {
	if exchange.Epoch != n.epoch {
		return -1
	}
	return slices.Index(n.catchUp.exchanges, exchange)
}

func (n *Node) isComparisonCurrent(c *rangeComparison) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.findComparison(c.exchange) >= 0
}

// handleCompareReply collects reply. Once the source, a recovery quorum and the awaited peers
// have answered, it verifies each block outside the Node's lock, and applies it while it is in the CPU cache.
func (n *Node) handleCompareReply(from coin.ServerIndex, reply *wire.CompareReply) {
	var c *rangeComparison
	n.mutex.Lock()
	if index := n.findComparison(reply.Exchange); index >= 0 {
		c = n.catchUp.comparisons[index]
		n.catchUp.stragglers = n.catchUp.stragglers.Without(from)
	}
	for index := range reply.Blocks {
		report := &reply.Blocks[index]
		n.counters.CatchUpBytes += uint64(len(report.Digest) + (len(report.Idle)+len(report.Active))*blockRecordSize)
	}
	n.mutex.Unlock()
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addReply(from, reply)
	// A later attempt may have finished blocks since the search above, which ends their views.
	if !c.answered.Has(c.source) || !n.config.Size.IsRecoveryQuorum(c.reliable.Len(), c.answered.Len()) || !n.isComparisonCurrent(c) {
		return
	}
	var retries retryRequests
	missing := c.awaited &^ c.answered
	if missing == 0 {
		for index := range c.blocks {
			b := &c.blocks[index]
			if b.unverified != 0 {
				retries.addBlock(b, b.verifyReports(n.config.Size, c.hasher, c.source))
			}
			if b.hasRecoveryQuorum(n.config.Size) && b.awaited&^b.verified == 0 {
				n.finishBlock(c, b)
			} else if b.hasRecoveryQuorum(n.config.Size) {
				missing |= b.awaited &^ b.verified
			}
		}
		n.config.Host.RequestFlush()
	}

	t := n.beginTurn()
	defer n.endTurn(t)
	if missing&^c.missing != 0 {
		c.quorumAt = t.now
	}
	c.missing = missing
	retries.send(t, c.exchange)
	n.endComparisonIfFinished(t, c)
}

func (c *rangeComparison) addReply(from coin.ServerIndex, reply *wire.CompareReply) {
	c.answered = c.answered.With(from)
	if reply.Serving {
		c.reliable = c.reliable.With(from)
	}
	// A reply has its blocks in the order of c.blocks.
	reports := reply.Blocks
	for index := range c.blocks {
		if b := &c.blocks[index]; len(reports) > 0 && int(reports[0].Block) == b.block {
			b.addReport(from, reply, &reports[0])
			if from == c.source {
				c.listedCount += len(reports[0].Idle)
			}
			reports = reports[1:]
		}
	}
}

// retryRequests holds the blocks to ask for again, by peer and by the mode that failed.
type retryRequests [coin.MaxServers][wire.CompareFull][]wire.BlockSketch

func (r *retryRequests) addBlock(b *blockComparison, mismatched quorum.Set) {
	if mismatched == 0 {
		return
	}
	sketch := b.buildSketch()
	for peer := range mismatched.Members() {
		if mode := b.modes[peer]; mode < wire.CompareFull {
			r[peer][mode] = append(r[peer][mode], sketch)
		}
	}
}

func (r *retryRequests) send(t *turn, exchange wire.Exchange) {
	for peer := range r {
		for failedMode, blocks := range r[peer] {
			if len(blocks) > 0 {
				t.sendTo(coin.ServerIndex(peer), &wire.Compare{Exchange: exchange, Mode: wire.CompareMode(failedMode + 1), Blocks: blocks}, sendBulk)
			}
		}
	}
}

// finishBlock applies the recovery rules to b, unless c has ended. It acquires the Node's lock.
//
// For a coin that is idle everywhere, and whose newest record enough peers hold to adopt it,
// the rules reduce to two cases: an equal record stays as it is, and a newer one is
// adopted without an AN. Every other coin goes through replica.State.CatchUp.
func (n *Node) finishBlock(c *rangeComparison, b *blockComparison) {
	var irregular offsetSet
	newer := b.classifyCoins(n.config.Size, c.source, make([]uint16, 0, len(b.reports[c.source].Idle)), &irregular)
	firstID := coin.ID(b.block * store.BlockSize)

	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.findComparison(c.exchange) < 0 {
		return
	}
	for _, id := range n.store.AppendActive(b.block, nil) {
		irregular.add(uint16(id - firstID))
	}
	newer = slices.DeleteFunc(newer, irregular.has)
	n.store.AdoptRecords(b.block, newer, b.baseline)
	n.counters.CoinsAdopted += uint64(len(newer))
	var reports [coin.MaxServers]quorum.Report
	for offset := range irregular.listMembers() {
		id := firstID + coin.ID(offset)
		stored := n.store.Get(id)
		state := stored
		state.CatchUp(n.config.Size, b.takeReports(reports[:0], offset), n.isDiscarded(b.block))
		if state.Fenced && stored.HasNumberAfter(state.Record.Generation) && n.isDiscarded(b.block) {
			n.resetHorizon()
		}
		if state.Report != stored.Report {
			n.store.Put(id, state)
		}
		if state.Record.Generation > stored.Record.Generation {
			n.counters.CoinsAdopted++
		}
	}
	n.catchUp.finished[b.block] = true
	n.catchUp.finishedCount++
	recordsPool.Put(b.baseline)
	*b = blockComparison{block: b.block, isFinished: true}
}
