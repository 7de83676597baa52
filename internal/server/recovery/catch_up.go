// Package recovery brings a server's coins up to date with its peers. [CatchUp] compares every block
// after a loss of state, a [Reporter] answers peers, [AntiEntropy] finds the records that a serving server
// missed, and [Conflicts] detects rollbacks beyond the bound. Methods run under the writer lock unless they say otherwise.
package recovery

import (
	"cmp"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/entropy"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/server/step"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/internal/workqueue"
)

const (
	// StragglerTimeout is how long catch-up waits at least, once it has a recovery quorum, for a
	// reachable peer to learn the epoch or to answer. That peer may alone hold a newer record.
	StragglerTimeout = time.Second
	// maxBufferedBytes stops new comparisons while the log lags.
	maxBufferedBytes = 32 << 20
	rangeMutexCount  = 256
)

// CatchUp is the second and third step of recovery: comparing every block with
// a recovery quorum and applying the recovery rules to each coin. Nothing else
// changes a coin until that has happened, and then only a fix.
type CatchUp struct {
	members   *membership.Table
	store     *store.Store
	router    *relay.Relay
	runner    step.Runner
	random    entropy.Source
	logger    *slog.Logger
	digests   *digestCache
	migration Migration
	// adoptedCount and receivedBytes are totals of the process.
	adoptedCount, receivedBytes uint64
	// rangeMutexes is indexed by a hash of the segment, so that all ranges that ever cover a block share one.
	rangeMutexes [rangeMutexCount]sync.Mutex
	// workers verify and apply the ranges. The reader of the last reply must not: it would
	// then be last again for the following ranges, and so compare them all on one core.
	workers *workqueue.Queue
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
	// skippedCount of the finished blocks are empty everywhere. occupiedCount is the most blocks that one peer stores.
	skippedCount, occupiedCount int
	// Each block below firstUnfinished is finished, and each below nextBlock is finished or in flight.
	firstUnfinished, nextBlock int
	// comparisons holds the latest attempt at each range in flight. All are of one epoch.
	comparisons []*rangeComparison
	// exchanges holds the exchange of each element of comparisons, so that a search reads contiguous memory.
	exchanges []wire.Exchange
	// superseded holds the earlier attempts at those ranges, and resumable the attempts that wait for ResumeComparisons.
	superseded, resumable []*rangeComparison
	retries               retryTimer
	// retryAllowance is how many retries the next tick may start without a backoff, because earlier ones have succeeded.
	retryAllowance int
	lateLists      lateLists
	// window and roundTrips are zero until the first range starts.
	window     *comparisonWindow
	roundTrips roundTrips
	// stragglers holds the peers that exceeded StragglerTimeout. Nothing waits for one until it answers in time.
	stragglers quorum.Set
	// falseSources holds the peers that have listed records without their digest. A correct peer never does.
	falseSources quorum.Set
	backlogs     backlogs
	// epochWaitEndsAt is 0 unless catch-up is waiting for a reachable peer to learn the epoch.
	epochWaitEndsAt time.Duration
	// isHorizonTooHigh means that the incarnation must not serve, because it has lost an AN below its horizon.
	isHorizonTooHigh bool
	generations      generationTally
}

// NewCatchUp returns an idle CatchUp. startWorker is as in workqueue.New.
func NewCatchUp(
	members *membership.Table, coins *store.Store, router *relay.Relay, runner step.Runner,
	random entropy.Source, logger *slog.Logger, startWorker func(run func()),
) *CatchUp {
	return &CatchUp{
		members: members, store: coins, router: router, runner: runner, random: random, logger: logger,
		workers: workqueue.New(startWorker, max(runtime.GOMAXPROCS(0)/2, 1)),
	}
}

// Start begins a catch-up under a new incarnation.
func (c *CatchUp) Start(now time.Duration) { c.progress = progress{startedAt: now} }

// Reset forgets the latest catch-up.
func (c *CatchUp) Reset() { c.progress = progress{} }

// GetProgress returns the compared and total blocks of the latest catch-up, both without the ranges that nobody stores.
// The total is an estimate until every block is finished.
func (c *CatchUp) GetProgress() (comparedCount, blockCount int) {
	comparedCount = c.finishedCount - c.skippedCount
	return comparedCount, comparedCount + min(len(c.finished)-c.finishedCount, max(c.occupiedCount-comparedCount, 1))
}

// GetCounts returns the coins adopted and the bytes received since the process started.
func (c *CatchUp) GetCounts() (adoptedCount, receivedBytes uint64) {
	return c.adoptedCount, c.receivedBytes
}

// IsCompared reports whether the latest catch-up has applied the recovery rules to coin id.
func (c *CatchUp) IsCompared(id coin.ID) bool { return c.isFinished(int(id / wire.BlockSize)) }

// GetComparedEnd returns the ID below which the latest catch-up has applied its rules to every coin.
func (c *CatchUp) GetComparedEnd() uint64 { return uint64(c.firstUnfinished) * wire.BlockSize }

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
	if missing != 0 {
		missing &^= c.findSlowDisks(peers)
	}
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
		c.occupiedCount = max(c.occupiedCount, c.members.CountOccupiedBlocks(peer))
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

// startNewComparisons fills the window. It follows interruptComparisons.
func (c *CatchUp) startNewComparisons(s *step.Step, peers quorum.Set) {
	if c.window == nil {
		c.roundTrips = readRoundTrips(c.router, peers)
		c.window = newComparisonWindow(slices.Max(c.roundTrips[:]))
	}
	for c.nextBlock < len(c.finished) && c.store.BufferedBytes() < maxBufferedBytes {
		segment := c.nextBlock / wire.MaxComparedBlocks
		endBlock := min((segment+1)*wire.MaxComparedBlocks, len(c.finished))
		switch {
		case c.finished[c.nextBlock]:
			c.nextBlock++
		case c.isRangeEmpty(segment, peers):
			previousCount := c.finishedCount
			for ; c.nextBlock < endBlock; c.nextBlock++ {
				c.markFinished(c.nextBlock)
			}
			c.skippedCount += c.finishedCount - previousCount
		default:
			blocks := c.admitRange(c.nextBlock, endBlock, s.Now)
			if blocks == nil {
				return
			}
			c.addComparison(c.startComparison(s, blocks, 0, peers, c.falseSources))
			c.nextBlock = blocks.endBlock
		}
	}
}

func (c *progress) markFinished(block int) {
	if !c.finished[block] {
		c.finished[block] = true
		c.finishedCount++
		c.lateLists.removeList(block)
	}
	for c.isFinished(c.firstUnfinished) {
		c.firstUnfinished++
	}
}

// admitRange returns a range from firstBlock to at most endBlock, or nil unless it fits the window and the store.
func (c *CatchUp) admitRange(firstBlock, endBlock int, now time.Duration) *blockRange {
	// Reading the range now would hold the writer lock during disk I/O.
	if c.store.IsBlockLoading(firstBlock) {
		return nil
	}
	isStored := c.store.GetBlockRevision(firstBlock) != 0
	if listedEnd := c.lateLists.findListedEnd(firstBlock, endBlock); listedEnd > firstBlock {
		isStored, endBlock = true, listedEnd
	}
	share, isFitting := c.window.planShare(endBlock-firstBlock, isStored)
	// Any coin may differ, whatever the earlier ranges showed.
	if !isFitting || !c.store.AdmitAdoptions(c.window.openBlockCount*wire.BlockSize, share.blockCount*wire.BlockSize) {
		return nil
	}
	c.window.acquireShare(&share)
	return &blockRange{
		firstBlock: firstBlock, endBlock: firstBlock + share.blockCount, share: share, admittedAt: now,
		mutex: &c.rangeMutexes[firstBlock/wire.MaxComparedBlocks%rangeMutexCount],
	}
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

// noteQuorum follows each reply to r from its quorum on. It ends a finished range, and starts new ones.
func (c *CatchUp) noteQuorum(s *step.Step, r *rangeComparison) {
	isSameRange := func(other *rangeComparison) bool { return other.blockRange == r.blockRange }
	index := slices.IndexFunc(c.comparisons, isSameRange)
	if index < 0 {
		return
	}
	wasReleased, isFinished := r.share.isReleased, c.isRangeFinished(r.blockRange)
	// The wait for the last peers is no sign of queueing here, and a smaller window would multiply it.
	c.window.releaseShare(&r.share, r.listedCount, r.startedAt, s.Now)
	if isFinished {
		c.removeComparison(index)
		c.superseded = slices.DeleteFunc(c.superseded, isSameRange)
		c.window.endShare(&r.share)
		quorumAt := cmp.Or(r.quorumAt, s.Now)
		c.retries.noteReply(r.startedAt, quorumAt)
		if r.attempt > 0 && quorumAt-r.startedAt <= minRetryTimeout {
			c.retryAllowance++
		}
	} else if wasReleased {
		return
	}
	if peers := c.choosePeers(s.Now); peers != 0 {
		c.interruptComparisons(s.Now)
		c.startNewComparisons(s, peers)
	}
}
