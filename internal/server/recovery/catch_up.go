// Package recovery brings a server's coins up to date with its peers. [CatchUp] compares every block
// after a loss of state, a [Reporter] answers peers, [AntiEntropy] finds the records that a serving server
// missed, and [Conflicts] detects rollbacks beyond the bound. Methods run under the writer lock unless they say otherwise.
package recovery

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// StragglerTimeout is how long catch-up waits at least, once it has a recovery quorum, for a
	// reachable peer to learn the epoch or to answer. That peer may alone hold a newer record.
	StragglerTimeout = time.Second
	// The window of ranges in flight grows by windowIncrement with each one that has a quorum
	// within targetComparisonTime, and shrinks by one with each slower one. Only a
	// timeout, or a range that takes longer than minRetryTimeout, takes it below minWindow.
	minWindow, initialWindow, maxWindow = 32, 128, 256
	windowIncrement                     = 4
	targetComparisonTime                = minRetryTimeout / 4
	// Packet loss limits each connection, not the link, so a smaller window may shorten no range. Up to maxRangeFloor
	// ranges thus stay in flight while each takes at most maxParallelRangeTime.
	maxRangeFloor        = 8
	maxParallelRangeTime = 45 * time.Second
	// After a new epoch, the floor rises again once that has lasted stableEpochFactor times a range's delay.
	stableEpochFactor = 4
	// A range in which more than listedCoinsPerRange coins differ counts as several.
	listedCoinsPerRange = 4096
	rangeCoinCount      = wire.MaxComparedBlocks * wire.BlockSize
	// maxBufferedBytes stops new comparisons while the log lags.
	maxBufferedBytes = 32 << 20
)

// CatchUp is the second and third step of recovery: comparing every block with
// a recovery quorum and applying the recovery rules to each coin. Nothing else
// changes a coin meanwhile.
type CatchUp struct {
	members   *membership.Table
	store     *store.Store
	runner    step.Runner
	random    entropy.Source
	logger    *slog.Logger
	digests   *digestCache
	migration Migration
	// adoptedCount and receivedBytes are totals of the process.
	adoptedCount, receivedBytes uint64
	progress
}

// Outcome is the state of a catch-up after a tick.
type Outcome uint8

const (
	// OutcomePending means that blocks remain.
	OutcomePending Outcome = iota
	// OutcomeFinished means that the server may serve.
	OutcomeFinished
	// OutcomeHorizonTooHigh means that the server must recover again, under a new incarnation.
	OutcomeHorizonTooHigh
)

// progress is the state of one catch-up.
type progress struct {
	startedAt time.Duration
	// finished has an element for each block of this server or a peer.
	finished      []bool
	finishedCount int
	nextBlock     int
	// comparisons holds the latest attempt at each range in flight.
	comparisons []*rangeComparison
	// exchanges holds the exchange of each element of comparisons, so that a search reads contiguous memory.
	exchanges []wire.Exchange
	// superseded holds the earlier attempts at those ranges, and resumable the attempts that wait for ResumeComparisons.
	superseded, resumable []*rangeComparison
	// interrupted holds the last attempt at each range that a new epoch took out of flight. It accepts no
	// replies. The next attempt shares its blockRange, whose mutex a handler of the old epoch may still hold.
	interrupted []*rangeComparison
	// interruptedAt is 0, or when interrupted last grew. endedCount ranges have finished since then.
	interruptedAt time.Duration
	endedCount    int
	retries       retryTimer
	// retryAllowance is how many retries the next tick may start without a backoff, because earlier ones have succeeded.
	retryAllowance int
	window         int
	// rangeFloor is how many ranges may be in flight, whatever window is.
	rangeFloor int
	// meanListedCount is a moving average of the differing coins in a range.
	meanListedCount float64
	// stragglers holds the peers that exceeded StragglerTimeout. Nothing waits for one until it answers in time.
	stragglers quorum.Set
	backlogs   backlogs
	// epochWaitEndsAt is 0 unless catch-up is waiting for a reachable peer to learn the epoch.
	epochWaitEndsAt time.Duration
	// isHorizonTooHigh means that the incarnation must not serve, because it has lost an AN below its horizon.
	isHorizonTooHigh bool
	generations      generationTally
}

// NewCatchUp returns an idle CatchUp.
func NewCatchUp(members *membership.Table, coins *store.Store, runner step.Runner, random entropy.Source, logger *slog.Logger) *CatchUp {
	return &CatchUp{members: members, store: coins, runner: runner, random: random, logger: logger}
}

// Start begins a catch-up under a new incarnation.
func (c *CatchUp) Start(now time.Duration) {
	// Until the first replies, a quarter of the coins count as differing, so that an old snapshot cannot flood a slow link.
	c.progress = progress{startedAt: now, window: initialWindow, meanListedCount: rangeCoinCount / 4}
}

// Reset forgets the latest catch-up.
func (c *CatchUp) Reset() { c.progress = progress{} }

// GetProgress returns the finished and total blocks of the latest catch-up.
func (c *CatchUp) GetProgress() (finishedCount, blockCount int) {
	return c.finishedCount, len(c.finished)
}

// GetCounts returns the coins adopted and the bytes received since the process started.
func (c *CatchUp) GetCounts() (adoptedCount, receivedBytes uint64) {
	return c.adoptedCount, c.receivedBytes
}

// IsCompared reports whether the latest catch-up has applied the recovery rules to coin id.
func (c *CatchUp) IsCompared(id coin.ID) bool { return c.isFinished(int(id / wire.BlockSize)) }

// isDiscarded reports whether the stored state of block is untrusted and not yet replaced.
func (c *CatchUp) isDiscarded(block int) bool {
	return c.members.GetLineage().Discarded && !c.isFinished(block)
}

func (c *progress) isFinished(block int) bool { return block < len(c.finished) && c.finished[block] }

// choosePeers returns the peers to compare with, or 0 while they are no recovery
// quorum or a reachable peer may still join them.
func (c *CatchUp) choosePeers(now time.Duration) quorum.Set {
	if c.migration.IsRunning() {
		return c.migration.ChoosePeers()
	}
	peers := c.members.FindVouchers() &^ c.members.FindMigratingPeers()
	missing := c.members.FindReachablePeers() &^ peers &^ c.stragglers
	switch {
	case !c.members.GetRecoveryQuorum().IsReached(peers, c.members.GetServingPeers()):
		peers = 0
	case !c.members.EstablishIncarnation():
		c.runner.RequestFlush() // The commit loop writes the archive.
		peers = 0
	case missing == 0:
	case c.epochWaitEndsAt == 0:
		c.epochWaitEndsAt = now + StragglerTimeout
		return 0
	case now < c.epochWaitEndsAt:
		return 0
	default:
		c.stragglers |= missing
	}
	c.epochWaitEndsAt = 0
	return peers
}

// Tick starts and retries comparisons. ResumeComparisons must follow it.
func (c *CatchUp) Tick(s *step.Step) Outcome {
	c.skipStragglers(s.Now)
	peers := c.choosePeers(s.Now)
	if peers == 0 {
		return OutcomePending
	}
	// A heartbeat of the current epoch reports every coin past its BlockCount or in its EmptyRanges
	// as unminted, so a recovery quorum of them clears the coins that nobody stores.
	blockCount := max(len(c.finished), c.store.BlockCount())
	for peer := range peers.Members() {
		blockCount = max(blockCount, int(c.members.GetHeartbeat(peer).BlockCount))
	}
	c.finished = append(c.finished, make([]bool, blockCount-len(c.finished))...)
	if c.finishedCount == blockCount && c.isHorizonTooHigh {
		return OutcomeHorizonTooHigh
	}
	if c.finishedCount == blockCount {
		c.logger.Info("caught up", "blocks", blockCount, "adopted_coins", c.adoptedCount, "duration", s.Now-c.startedAt)
		return OutcomeFinished
	}
	c.interruptComparisons(s.Now)
	c.retryComparisons(s, peers)
	c.startNewComparisons(s, peers)
	return OutcomePending
}

func (c *progress) isRangeFinished(blocks *blockRange) bool {
	return !slices.Contains(c.finished[blocks.firstBlock:blocks.endBlock], false)
}

// startNewComparisons fills the window, first with the interrupted ranges.
func (c *CatchUp) startNewComparisons(s *step.Step, peers quorum.Set) {
	for len(c.interrupted) > 0 {
		old := c.interrupted[0]
		if !c.hasWindowSpace() || !c.admitRange(old.firstBlock) {
			return
		}
		c.interrupted = slices.Delete(c.interrupted, 0, 1)
		c.addComparison(c.startComparison(s, old.blockRange, old.attempt, peers))
	}
	for c.nextBlock < len(c.finished) && c.hasWindowSpace() {
		endBlock := min((c.nextBlock/wire.MaxComparedBlocks+1)*wire.MaxComparedBlocks, len(c.finished))
		if c.isRangeEmpty(c.nextBlock/wire.MaxComparedBlocks, peers) {
			for ; c.nextBlock < endBlock; c.nextBlock++ {
				c.finished[c.nextBlock] = true
				c.finishedCount++
			}
			continue
		}
		if !c.admitRange(c.nextBlock) {
			return
		}
		blocks := &blockRange{firstBlock: c.nextBlock, endBlock: endBlock}
		c.addComparison(c.startComparison(s, blocks, 0, peers))
		c.nextBlock = blocks.endBlock
	}
}

func (c *CatchUp) hasWindowSpace() bool {
	return len(c.comparisons) < max(c.window, c.rangeFloor) && c.store.BufferedBytes() < maxBufferedBytes
}

// admitRange reports whether the window and the store have capacity for the coins that the range at firstBlock may list.
func (c *CatchUp) admitRange(firstBlock int) bool {
	// Reading the range now would hold the writer lock during disk I/O.
	if c.store.IsBlockLoading(firstBlock) {
		return false
	}
	listedCount := c.meanListedCount
	if c.store.GetBlockRevision(firstBlock) == 0 {
		listedCount = rangeCoinCount
	}
	if len(c.comparisons) >= c.rangeFloor && float64(len(c.comparisons))*listedCount >= float64(c.window*listedCoinsPerRange) {
		return false
	}
	// Any coin may differ, whatever the earlier ranges showed.
	return c.store.AdmitAdoptions(len(c.comparisons)*rangeCoinCount, rangeCoinCount)
}

func (c *progress) addComparison(r *rangeComparison) {
	c.comparisons, c.exchanges = append(c.comparisons, r), append(c.exchanges, r.exchange)
}

func (c *progress) removeComparison(index int) {
	c.comparisons, c.exchanges = slices.Delete(c.comparisons, index, index+1), slices.Delete(c.exchanges, index, index+1)
}

// isRangeEmpty reports whether neither this server nor any of peers stores a coin in range index.
func (c *CatchUp) isRangeEmpty(index int, peers quorum.Set) bool {
	for peer := range peers.Members() {
		if !c.members.IsRangeEmpty(peer, index) {
			return false
		}
	}
	return !c.store.HasBlocks(index*wire.MaxComparedBlocks, (index+1)*wire.MaxComparedBlocks)
}

// endComparisonIfFinished replaces ended with new ranges if all its blocks are finished.
func (c *CatchUp) endComparisonIfFinished(s *step.Step, ended *rangeComparison) {
	isSameRange := func(r *rangeComparison) bool { return r.blockRange == ended.blockRange }
	index := slices.IndexFunc(c.comparisons, isSameRange)
	if index < 0 || !c.isRangeFinished(ended.blockRange) {
		return
	}
	c.removeComparison(index)
	c.endedCount++
	c.superseded = slices.DeleteFunc(c.superseded, isSameRange)
	c.meanListedCount += (float64(ended.listedCount) - c.meanListedCount) / 4
	// The wait for the last peers is no sign of queueing here, and a smaller window would multiply it.
	delay := cmp.Or(ended.quorumAt, s.Now) - ended.startedAt
	switch {
	case delay <= targetComparisonTime:
		c.window = min(c.window+windowIncrement, maxWindow)
	case delay > minRetryTimeout || c.window > minWindow:
		c.window = max(c.window-1, 1)
	default:
		c.window = min(c.window+1, minWindow)
	}
	if delay > maxParallelRangeTime {
		c.rangeFloor /= 2
	} else if c.interruptedAt == 0 || s.Now-c.interruptedAt >= stableEpochFactor*delay {
		c.rangeFloor = min(c.rangeFloor+1, maxRangeFloor)
	}
	if c.retries.noteReply(delay); ended.attempt > 0 && delay <= minRetryTimeout {
		c.retryAllowance++
	}
	if peers := c.choosePeers(s.Now); peers != 0 {
		c.startNewComparisons(s, peers)
	}
}
