package client

import (
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// firstBatchSize keeps the first batch within a datagram and its timeout
	// short, so that a server that is down is found out quickly.
	firstBatchSize = 128
	// baseActiveBatches run at once after the first batch, and up to maxExtraBatches more
	// while batches finish within maxBatchDuration. That is below a full batch's timeout,
	// so a slow link, wallet or server stops the growth before it causes a retransmission.
	baseActiveBatches = 4
	maxExtraBatches   = 28
	maxBatchDuration  = time.Second
	// maxExtraBatchesWhileReceiving leaves the Client's lock mostly free for payments.
	maxExtraBatchesWhileReceiving = 3
)

// batchWindow splits a list of coins into batches: a small one alone, then full ones in parallel.
type batchWindow struct {
	nextIndex   int
	activeCount int
	extraCount  int
	hasFinished bool
}

// canStart reports whether another batch of a list of coinCount coins may start now.
func (w *batchWindow) canStart(coinCount int) bool {
	return w.nextIndex < coinCount && (w.activeCount == 0 || w.hasFinished && w.activeCount < baseActiveBatches+w.extraCount)
}

// start returns the index range of the next batch.
func (w *batchWindow) start(coinCount int) (start, end int) {
	size := firstBatchSize
	if w.hasFinished {
		size = wire.MaxRequestCoins
	}
	start, w.nextIndex = w.nextIndex, min(w.nextIndex+size, coinCount)
	w.activeCount++
	return start, w.nextIndex
}

func (w *batchWindow) finish() { w.activeCount, w.hasFinished = w.activeCount-1, true }

// resize grows or shrinks the window by one, after a batch that took duration.
// isReceiving means that the wallet saved a coin meanwhile.
func (w *batchWindow) resize(duration time.Duration, isReceiving bool) {
	if duration < maxBatchDuration {
		w.extraCount = min(w.extraCount+1, maxExtraBatches)
	} else {
		w.extraCount = max(w.extraCount-1, 0)
	}
	if isReceiving {
		w.extraCount = min(w.extraCount, maxExtraBatchesWhileReceiving)
	}
}
