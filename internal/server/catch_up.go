package server

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// minComparisonTimeout doubles with each attempt at a range, up to maxComparisonTimeout.
	minComparisonTimeout = 2 * time.Second
	maxComparisonTimeout = 8 * time.Second
	// maxEpochWait is how long the first comparisons wait for every serving peer to learn the incarnation.
	// A peer that learns it later gets no fracture list for their blocks, and sends wallets to this server.
	maxEpochWait = 200 * time.Millisecond
	// The window of ranges in flight grows by windowIncrement with each one that finishes
	// within targetComparisonTime, and shrinks by one with each slower one.
	minWindow, initialWindow, maxWindow = 2, 32, 256
	windowIncrement                     = 4
	targetComparisonTime                = minComparisonTimeout / 4
	// maxListedInFlight limits the window where many coins differ.
	maxListedInFlight = 1 << 20
	// maxBufferedBytes stops new comparisons while the log lags.
	maxBufferedBytes = 32 << 20
)

// catchUp is the second and third step of recovery: comparing every block with
// a recovery quorum and applying the recovery rules to each coin. Nothing else
// changes a coin meanwhile.
type catchUp struct {
	startedAt time.Duration
	// finished has an element for each block of this server or a peer.
	finished      []bool
	finishedCount int
	nextBlock     int
	// comparisons holds the latest attempt at each range in flight.
	comparisons []*rangeComparison
	// exchanges holds the exchange of each element of comparisons, so that a search reads contiguous memory.
	exchanges []wire.Exchange
	window    int
	// meanListedCount is a moving average of the differing coins in a range.
	meanListedCount float64
}

// isDiscarded reports whether the stored state of block is untrusted and not yet replaced.
func (n *Node) isDiscarded(block int) bool {
	return n.lineage.Discarded && (block >= len(n.catchUp.finished) || !n.catchUp.finished[block])
}

// findComparablePeers returns the live peers that have an incarnation and share the epoch.
func (n *Node) findComparablePeers() quorum.Set {
	var peers quorum.Set
	for peer := range n.peers.live.Members() {
		if heartbeat := &n.peers.heartbeats[peer]; heartbeat.HasIncarnation && heartbeat.Epoch == n.epoch {
			peers = peers.With(peer)
		}
	}
	return peers
}

func (n *Node) tickCatchUp(t *turn) {
	// A heartbeat of the current epoch reports every coin past its BlockCount as
	// unminted, so a recovery quorum of them clears the coins that nobody stores.
	peers := n.findComparablePeers()
	if !n.config.Size.IsRecoveryQuorum((peers & n.peers.serving).Len(), peers.Len()) {
		return
	}
	c := &n.catchUp
	if c.finished == nil && n.peers.serving&^peers != 0 && t.now-c.startedAt < maxEpochWait {
		return
	}
	blockCount := max(len(c.finished), n.store.BlockCount())
	for peer := range peers.Members() {
		blockCount = max(blockCount, int(n.peers.heartbeats[peer].BlockCount))
	}
	c.finished = append(c.finished, make([]bool, blockCount-len(c.finished))...)
	if c.finishedCount == blockCount {
		n.config.Logger.Info("caught up", "blocks", blockCount, "adopted_coins", n.counters.CoinsAdopted, "duration", t.now-c.startedAt)
		n.beginServing(t)
		return
	}
	for index, old := range c.comparisons {
		if c.isRangeFinished(old.blockRange) {
			continue // The handler that finished it is about to end it.
		}
		timeout := min(minComparisonTimeout<<min(old.attempt, 8), maxComparisonTimeout)
		if old.exchange.Epoch != n.epoch {
			c.comparisons[index] = n.startComparison(t, old.blockRange, old.attempt, peers)
		} else if t.now-old.startedAt > timeout || !peers.Has(old.source) {
			c.comparisons[index] = n.startComparison(t, old.blockRange, old.attempt+1, peers)
		}
		c.exchanges[index] = c.comparisons[index].exchange
	}
	n.startNewComparisons(t, peers)
}

func (c *catchUp) isRangeFinished(blocks *blockRange) bool {
	return !slices.Contains(c.finished[blocks.firstBlock:blocks.endBlock], false)
}

func (n *Node) startNewComparisons(t *turn, peers quorum.Set) {
	c := &n.catchUp
	for c.nextBlock < len(c.finished) && len(c.comparisons) < c.window && n.store.BufferedBytes() < maxBufferedBytes {
		listedCount := c.meanListedCount
		if n.store.GetBlockRevision(c.nextBlock) == 0 {
			listedCount = wire.MaxComparedBlocks * wire.BlockSize
		}
		if float64(len(c.comparisons))*listedCount >= maxListedInFlight {
			return
		}
		blocks := &blockRange{firstBlock: c.nextBlock, endBlock: min(c.nextBlock+wire.MaxComparedBlocks, len(c.finished))}
		started := n.startComparison(t, blocks, 0, peers)
		c.comparisons, c.exchanges = append(c.comparisons, started), append(c.exchanges, started.exchange)
		c.nextBlock = blocks.endBlock
	}
}

// endComparisonIfFinished replaces ended with new ranges if all its blocks are finished.
func (n *Node) endComparisonIfFinished(t *turn, ended *rangeComparison) {
	c := &n.catchUp
	index := slices.Index(c.exchanges, ended.exchange)
	if index < 0 || !c.isRangeFinished(ended.blockRange) {
		return
	}
	c.comparisons, c.exchanges = slices.Delete(c.comparisons, index, index+1), slices.Delete(c.exchanges, index, index+1)
	c.meanListedCount += (float64(ended.listedCount) - c.meanListedCount) / 4
	if ended.attempt == 0 && t.now-ended.startedAt <= targetComparisonTime {
		c.window = min(c.window+windowIncrement, maxWindow)
	} else {
		c.window = max(c.window-1, minWindow)
	}
	if peers := n.findComparablePeers(); peers != 0 {
		n.startNewComparisons(t, peers)
	}
}
