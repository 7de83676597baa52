package wallet

import (
	"context"
	"time"

	"example.com/lodestone/internal/client/claim"
)

// RunLateClaimTask runs a task of w that has the longest backoff, in a schedule of its own.
// It returns the delay of the next task, or 0 if there is none.
func (w *Wallet) RunLateClaimTask(ctx context.Context) time.Duration {
	watcher := &claimWatcher{host: w.host, kind: claim.KindSent}
	watcher.runTask(ctx, claim.Task{Account: w.store.GetNumber(), CheckCount: claim.MaxCheckCount})
	for _, delay := range []time.Duration{claim.MinDelay, claim.MaxDelay} {
		if _, wait := watcher.schedule.Take(w.host.connection.Now() + delay); wait == 0 {
			return delay
		}
	}
	return 0
}

// FillPendingCoins makes the idle host h refuse large receives, but no send, until empty is called.
func (h *Host) FillPendingCoins() (empty func()) {
	const memoryLimit = 1 << 30
	limiter := &h.connection.Limiter
	limiter.GetMemoryLimit = func() int64 { return memoryLimit }
	limiter.AddPendingCoins(memoryLimit)
	return func() { limiter.AddPendingCoins(-memoryLimit) }
}
