package server

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// minComparisonTimeout doubles with each attempt at a range, up to maxComparisonTimeout.
	minComparisonTimeout = 2 * time.Second
	maxComparisonTimeout = 8 * time.Second
	// stragglerTimeout is how long catch-up waits, once it has a recovery quorum, for a
	// reachable peer to learn the epoch or to answer. That peer may alone hold a newer record.
	stragglerTimeout = time.Second
	// The window of ranges in flight grows by windowIncrement with each one that has a quorum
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
	// stragglers holds the peers that exceeded stragglerTimeout. Nothing waits for one until it answers in time.
	stragglers quorum.Set
	// epochWaitEndsAt is 0 unless catch-up is waiting for a reachable peer to learn the epoch.
	epochWaitEndsAt time.Duration
	// isHorizonTooHigh means that the incarnation must not serve, because it has lost an AN below its horizon.
	isHorizonTooHigh bool
}

// isDiscarded reports whether the stored state of block is untrusted and not yet replaced.
func (n *Node) isDiscarded(block int) bool {
	return n.lineage.Discarded && !n.catchUp.isFinished(block)
}

func (c *catchUp) isFinished(block int) bool { return block < len(c.finished) && c.finished[block] }

// IsCompared reports whether the latest catch-up has applied the recovery rules to coin id.
func (n *Node) IsCompared(id coin.ID) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.catchUp.isFinished(int(id / wire.BlockSize))
}

// resetHorizon precedes the loss of an AN that may be older than the disk's stamp. It gives the
// next incarnation horizon 0, also after a crash, so that wallets check all their coins here.
func (n *Node) resetHorizon() {
	if n.getHorizon() > 0 {
		n.store.PutStamp(0)
		n.storedStamp, n.catchUp.isHorizonTooHigh = 0, true
	}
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

// choosePeers returns the peers to compare with, or 0 while they are no recovery
// quorum or a reachable peer may still join them.
func (n *Node) choosePeers(now time.Duration) quorum.Set {
	c, peers := &n.catchUp, n.findComparablePeers()
	missing := n.findReachablePeers() &^ peers &^ c.stragglers
	switch {
	case !n.config.Size.IsRecoveryQuorum((peers & n.peers.serving).Len(), peers.Len()):
		peers = 0
	case missing == 0:
	case c.epochWaitEndsAt == 0:
		c.epochWaitEndsAt = now + stragglerTimeout
		return 0
	case now < c.epochWaitEndsAt:
		return 0
	default:
		c.stragglers |= missing
	}
	c.epochWaitEndsAt = 0
	return peers
}

func (n *Node) tickCatchUp(t *turn) {
	c, peers := &n.catchUp, n.choosePeers(t.now)
	if peers == 0 {
		return
	}
	// A heartbeat of the current epoch reports every coin past its BlockCount or in its EmptyRanges
	// as unminted, so a recovery quorum of them clears the coins that nobody stores.
	blockCount := max(len(c.finished), n.store.BlockCount())
	for peer := range peers.Members() {
		blockCount = max(blockCount, int(n.peers.heartbeats[peer].BlockCount))
	}
	c.finished = append(c.finished, make([]bool, blockCount-len(c.finished))...)
	if c.finishedCount == blockCount && c.isHorizonTooHigh {
		n.beginRecovery(t, "catch-up discarded an AN whose record it could not decide")
		return
	}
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
		if t.now-old.quorumAt > stragglerTimeout {
			c.stragglers |= old.missing
		}
		if old.exchange.Epoch != n.epoch || old.missing.With(old.source)&old.awaited&c.stragglers != 0 {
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
		endBlock := min((c.nextBlock/wire.MaxComparedBlocks+1)*wire.MaxComparedBlocks, len(c.finished))
		if n.isRangeEmpty(c.nextBlock/wire.MaxComparedBlocks, peers) {
			for ; c.nextBlock < endBlock; c.nextBlock++ {
				c.finished[c.nextBlock] = true
				c.finishedCount++
			}
			continue
		}
		listedCount := c.meanListedCount
		if n.store.GetBlockRevision(c.nextBlock) == 0 {
			listedCount = wire.MaxComparedBlocks * wire.BlockSize
		}
		if float64(len(c.comparisons))*listedCount >= maxListedInFlight {
			return
		}
		blocks := &blockRange{firstBlock: c.nextBlock, endBlock: endBlock}
		started := n.startComparison(t, blocks, 0, peers)
		c.comparisons, c.exchanges = append(c.comparisons, started), append(c.exchanges, started.exchange)
		c.nextBlock = blocks.endBlock
	}
}

// isRangeEmpty reports whether neither this server nor any of peers stores a coin in range index.
func (n *Node) isRangeEmpty(index int, peers quorum.Set) bool {
	for peer := range peers.Members() {
		heartbeat := &n.peers.heartbeats[peer]
		if index*wire.MaxComparedBlocks < int(heartbeat.BlockCount) && !rangeSet(heartbeat.EmptyRanges).has(index) {
			return false
		}
	}
	return !n.store.HasBlocks(index*wire.MaxComparedBlocks, (index+1)*wire.MaxComparedBlocks)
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
	// The wait for the last peers is no sign of queueing here, and a smaller window would multiply it.
	if ended.attempt == 0 && cmp.Or(ended.quorumAt, t.now)-ended.startedAt <= targetComparisonTime {
		c.window = min(c.window+windowIncrement, maxWindow)
	} else {
		c.window = max(c.window-1, minWindow)
	}
	if peers := n.choosePeers(t.now); peers != 0 {
		n.startNewComparisons(t, peers)
	}
}
