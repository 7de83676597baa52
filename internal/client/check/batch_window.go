package check

import (
	"example.com/lodestone/internal/client/rpc"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
	"example.com/lodestone/internal/wire"
)

const (
	// firstBatchSize keeps the first batch within a datagram and its timeout
	// short, so that a server that is down is found out quickly.
	firstBatchSize = 128
	// maxActiveBatches run at once after the first batch. Up to maxOpenBatches, which bounds
	// the memory of their replies, do if the others only await servers that have answered no batch.
	maxActiveBatches, maxOpenBatches = 4, 16
)

// batch is the exchange about some coins of a check.
type batch struct {
	rpc.Exchange
	set tally.ReportSet
}

// batchWindow splits a list of coins into batches: a small one alone, then full ones in parallel.
// The wait for a silent server, which may outlast the caller's timeout, delays no further batch.
type batchWindow struct {
	nextIndex int
	open      []*batch
	// replied holds the servers that have answered any batch.
	replied quorum.Set
}

// awaitsOnlySilentServers reports whether b has a quorum, and the reply of each server that has answered any batch.
func (w *batchWindow) awaitsOnlySilentServers(b *batch) bool {
	return b.set.Answered.Len() >= b.Caller.Engine.Size.Quorum() && b.FindUnanswered()&w.replied == 0
}

// noteReply follows the reply to k. A server whose first reply needed
// a retransmission has probably lost the requests of the other batches too.
func (w *batchWindow) noteReply(k *rpc.Call) {
	if !w.replied.Has(k.Server) && k.IsRetransmitted() {
		for _, b := range w.open {
			b.RetransmitOutside(b.Caller.Engine.Size.All().Without(k.Server))
		}
	}
	w.replied = w.replied.With(k.Server)
}

// canStart reports whether another batch of a list of coinCount coins may start now.
func (w *batchWindow) canStart(coinCount int) bool {
	if w.nextIndex >= coinCount || len(w.open) >= maxOpenBatches {
		return false
	}
	activeCount := 0
	for _, b := range w.open {
		if !w.awaitsOnlySilentServers(b) {
			activeCount++
		}
	}
	return activeCount == 0 || activeCount < maxActiveBatches && w.nextIndex > firstBatchSize
}

// start returns the index range of the next batch.
func (w *batchWindow) start(coinCount int) (start, end int) {
	size := firstBatchSize
	if w.nextIndex > 0 {
		size = wire.MaxRequestCoins
	}
	start, w.nextIndex = w.nextIndex, min(w.nextIndex+size, coinCount)
	return start, w.nextIndex
}
