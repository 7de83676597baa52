package check

import (
	"example.com/lodestone/internal/wire"
)

const (
	// firstBatchSize keeps the first batch within a datagram and its timeout
	// short, so that a server that is down is found out quickly.
	firstBatchSize = 128
	// maxActiveBatches run at once after the first batch.
	maxActiveBatches = 4
)

// batchWindow splits a list of coins into batches: a small one alone, then full ones in parallel.
type batchWindow struct {
	nextIndex   int
	activeCount int
	hasFinished bool
}

// canStart reports whether another batch of a list of coinCount coins may start now.
func (w *batchWindow) canStart(coinCount int) bool {
	return w.nextIndex < coinCount && (w.activeCount == 0 || w.hasFinished && w.activeCount < maxActiveBatches)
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
