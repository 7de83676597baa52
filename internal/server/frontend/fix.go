package frontend

import (
	"slices"
	"sync/atomic"

	"example.com/lodestone/internal/fifo"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server/repair"
	"example.com/lodestone/internal/server/route"
	"example.com/lodestone/internal/wire"
	"example.com/lodestone/internal/workqueue"
)

const (
	// maxCoinsPerLock is the number of coins after which fixes release the writer lock, so that payments run in between.
	maxCoinsPerLock = 64
	// fixesPerTask is how many sealed fixes a verifier takes at once.
	fixesPerTask = 4 * sliceSize
	// maxSealedFixBytes bounds the fixes that wait for a verifier. Only those that were not pulled can reach it.
	maxSealedFixBytes = 64 << 20
)

// fixPipeline keeps fixes off the goroutines that read sockets. A bounded pool opens and verifies
// them, and one goroutine checks and installs them, so a vote waits behind at most one holder of the writer lock.
type fixPipeline struct {
	verifiers, installer *workqueue.Queue
	sealedBytes          atomic.Int64
}

// queueSealedFixes copies the frames of requests, and has the verifiers serve them.
func (f *Frontend) queueSealedFixes(b *requestBatch, requests []route.Request) {
	size := 0
	for index := range requests {
		size += len(requests[index].Frame)
	}
	if f.fixes.sealedBytes.Load() > maxSealedFixBytes {
		b.counters.RateLimitedFrames += uint64(len(requests))
		return
	}
	f.fixes.sealedBytes.Add(int64(size))
	copied, frames := slices.Clone(requests), make([]byte, 0, size)
	for index := range copied {
		frames = append(frames, copied[index].Frame...)
		copied[index].Frame, frames = frames, frames[len(frames):]
	}
	f.fixes.verifiers.Push(func() {
		verifying := f.newRequestBatch()
		f.serveSlices(verifying, copied)
		f.finishRequestBatch(verifying)
		f.fixes.sealedBytes.Add(-int64(size))
	})
}

// runInstaller has the installer call decide, which uses the Target, and then install the fixes that it has added to b.decided.
func (f *Frontend) runInstaller(decide func(b *requestBatch)) {
	f.fixes.installer.Push(func() {
		b := f.newRequestBatch()
		decide(b)
		f.applyFixes(b)
		f.finishRequestBatch(b)
	})
}

func (f *Frontend) submitFixes(fixes []*repair.Fix) {
	f.runInstaller(func(b *requestBatch) { b.decided = f.config.Target.Submit(b.decided, fixes, b.now) })
}

func (f *Frontend) handleVerdicts(from coin.ServerIndex, reply *wire.TicketCheckReply) {
	f.runInstaller(func(b *requestBatch) {
		decided, askedAt := f.config.Target.HandleVerdicts(b.decided, from, reply)
		if b.decided = decided; askedAt != 0 && f.config.ObserveLatency != nil {
			f.config.ObserveLatency(from, b.now-askedAt)
		}
	})
}

func (f *Frontend) tickTarget() {
	if pendingCoinCount, _ := f.config.Target.GetCounts(); pendingCoinCount > 0 {
		f.runInstaller(func(b *requestBatch) { b.decided = f.config.Target.Tick(b.decided, b.view.Live, b.now) })
	}
}

// applyFixes installs and answers the decided fixes of b.
func (f *Frontend) applyFixes(b *requestBatch) {
	for fixes := b.decided; len(fixes) > 0; {
		var coinCounts [maxCoinsPerLock]int
		fixCount := 0
		for b.ids = b.ids[:0]; fixCount < len(fixes) && len(b.ids) < maxCoinsPerLock; fixCount++ {
			previousCount := len(b.ids)
			b.ids = fixes[fixCount].AppendCoins(b.ids)
			coinCounts[fixCount] = len(b.ids) - previousCount
		}
		f.config.Store.Prefetch(b.ids)
		if results, view, now := f.config.Writer.InstallFixes(b.results[:0], fixes[:fixCount]); view != nil {
			reply := f.buildReply(wire.OpFix, view, now)
			b.results = results
			f.flow.allowance.AddInstalled(len(results))
			b.sealer.Expect(f.config.Random, fixCount)
			for index, fix := range fixes[:fixCount] {
				reply.Results, results = results[:coinCounts[index]], results[coinCounts[index]:]
				b.sealer.AddReply(&fix.Route, &fix.Session, &reply)
			}
		}
		fixes = fixes[fixCount:]
	}
	b.decided = fifo.Truncate(b.decided)
	f.sendOutput(b)
}
