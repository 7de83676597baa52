package recovery

import (
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/wire"
)

const (
	// A block takes blockOverheadBytes for its sketch and digests, and listedCoinBytes for each differing coin.
	blockOverheadBytes, listedCoinBytes = 2600, 28
	maxBlockBytes                       = blockOverheadBytes + wire.BlockSize*listedCoinBytes
	// initialListedCount is the estimate of the differing coins in a stored block before the first reply.
	initialListedCount = wire.BlockSize / 16

	// The first window is what initialBytesPerSecond fills in a round trip of at least minInitialRoundTrip.
	initialBytesPerSecond = 50e6
	minInitialRoundTrip   = 60 * time.Millisecond
	maxWindowBytes        = 32 << 20
	// maxOpenBytes bounds the memory of the ranges that have left the window, and wait for their last peers.
	maxOpenBytes = 2 * maxWindowBytes
	// A window is congested if it queues for more than maxQueueing and exceeds parallelWindowBytes.
	// Packet loss limits each connection, not the link, so a smaller window may shorten no range.
	maxQueueing         = time.Second
	parallelWindowBytes = 2 * parallelRangeCount * maxBlockBytes
	// parallelRangeCount is the number of ranges into which a window is divided, unless that exceeds their limits.
	parallelRangeCount = 16
)

// comparisonWindow bounds the estimated bytes of the ranges without a quorum of replies, and chooses their size.
type comparisonWindow struct {
	bytes     flow.Window
	roundTrip time.Duration
	// meanListedCount is a moving average of the differing coins in a stored block.
	meanListedCount float64
	// openBytes and openBlockCount are the sums over the unfinished ranges.
	openBytes, openBlockCount int
	// endedBytes is the sum over the ranges that have finished since the last interruption.
	endedBytes int
}

// windowShare is the part of a comparisonWindow that one range has.
type windowShare struct {
	blockCount, byteCount int
	// isStored means that the own store or a late list has the range's coins.
	// isReleased means that a quorum has replied.
	isStored, isReleased bool
}

func newComparisonWindow(roundTrip time.Duration) *comparisonWindow {
	initialBytes := int(initialBytesPerSecond * max(roundTrip, minInitialRoundTrip).Seconds())
	return &comparisonWindow{
		bytes:     flow.NewWindow(maxBlockBytes, initialBytes, maxWindowBytes),
		roundTrip: roundTrip, meanListedCount: initialListedCount,
	}
}

// planShare returns the share of a new range of at most maxBlockCount blocks, and whether it fits.
func (w *comparisonWindow) planShare(maxBlockCount int, isStored bool) (share windowShare, isFitting bool) {
	blockBytes := maxBlockBytes
	if isStored {
		blockBytes = blockOverheadBytes + int(w.meanListedCount)*listedCoinBytes
	}
	blockCount := min(max(w.bytes.GetSize()/parallelRangeCount/blockBytes, 1), maxBlockCount)
	share = windowShare{blockCount: blockCount, byteCount: blockCount * blockBytes, isStored: isStored}
	return share, share.byteCount <= w.bytes.GetRoom() && w.openBytes < maxOpenBytes
}

func (w *comparisonWindow) acquireShare(share *windowShare) {
	w.bytes.Acquire(share.byteCount)
	w.openBytes, w.openBlockCount = w.openBytes+share.byteCount, w.openBlockCount+share.blockCount
}

// releaseShare follows the quorum of an attempt from startedAt, whose source has listed listedCount coins.
func (w *comparisonWindow) releaseShare(share *windowShare, listedCount int, startedAt, now time.Duration) {
	if share.isReleased {
		return
	}
	share.isReleased = true
	isCongested := now-startedAt > w.roundTrip+maxQueueing && w.bytes.GetSize() > parallelWindowBytes
	w.bytes.Release(share.byteCount, isCongested, startedAt, now)
	if share.isStored {
		// Repeated replies count too. Above wire.BlockSize a block might never fit the window again.
		blockListedCount := min(float64(listedCount)/float64(share.blockCount), wire.BlockSize)
		w.meanListedCount += (blockListedCount - w.meanListedCount) / 4
	}
}

// endShare follows releaseShare, once the range has finished.
func (w *comparisonWindow) endShare(share *windowShare) {
	w.openBytes, w.openBlockCount = w.openBytes-share.byteCount, w.openBlockCount-share.blockCount
	w.endedBytes += share.byteCount
}

// interruptShares ends every share, the first of which is from startedAt. If they were slow, it shrinks the
// window: ranges that share a slow link finish together, so restarting as many in each epoch could finish none.
func (w *comparisonWindow) interruptShares(startedAt, now time.Duration) {
	inFlightBytes, isSlow := w.bytes.GetInFlight(), now-startedAt > w.roundTrip+maxQueueing
	if isSlow && inFlightBytes > w.endedBytes {
		w.bytes.Release(inFlightBytes, true, now, now)
	} else {
		w.bytes.Cancel(inFlightBytes)
	}
	// Their replies still fill the link.
	if isSlow && inFlightBytes > 0 && w.endedBytes == 0 {
		w.restart(0)
	}
	w.openBytes, w.openBlockCount, w.endedBytes = 0, 0, 0
}

// noteTimeout halves the window.
func (w *comparisonWindow) noteTimeout() { w.restart(w.bytes.GetSize() / 2) }

// restart sets the window to sizeBytes, from which it doubles with each round trip.
func (w *comparisonWindow) restart(sizeBytes int) {
	inFlightBytes := w.bytes.GetInFlight()
	w.bytes = flow.NewWindow(maxBlockBytes, sizeBytes, maxWindowBytes)
	w.bytes.Acquire(inFlightBytes)
}
