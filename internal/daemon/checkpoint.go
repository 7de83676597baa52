package daemon

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/wire"
)

const (
	// maxCheckpointJitter spreads the checkpoints of a fleet, whose logs all
	// grow alike, so that they do not slow a quorum at once.
	maxCheckpointJitter  = 10 * time.Second
	urgencyPollInterval  = 50 * time.Millisecond
	checkpointRetryDelay = 10 * time.Second
	// stormRequestRate is the number of issued tickets and fixes a second from which checkpoints pause.
	stormRequestRate    = 2000
	stormSampleInterval = 500 * time.Millisecond
)

// stormDetector tells from a server's statuses whether it is recovering, or serving a repair storm.
type stormDetector struct {
	sampledAt    time.Duration
	requestCount uint64
	isStorm      bool
}

func (d *stormDetector) update(status *server.Status, now time.Duration) bool {
	if elapsed := now - d.sampledAt; elapsed >= stormSampleInterval {
		requestCount := status.Counters.TicketsIssued + status.Counters.Requests[wire.OpFix]
		*d = stormDetector{now, requestCount, float64(requestCount-d.requestCount) >= stormRequestRate*elapsed.Seconds()}
	}
	return d.isStorm || status.Phase != server.PhaseServing
}

// isInRepairStorm is store.Options.IsBusy. A checkpoint rewrites the whole table,
// which would slow both the repairs and the payments beside them.
func (p *process) isInRepairStorm() bool {
	return p.storm.update(new(p.running.Load().node.GetStatus()), readBootClock())
}

// runCheckpoints writes a checkpoint, if one is due, after each signal on
// requests. A failure is not fatal: the log still holds every change.
func (p *process) runCheckpoints(ctx context.Context, coins *store.Store, requests <-chan struct{}) {
	for waitForValue(ctx, requests) {
		tuneHeap(coins.CountOccupiedBlocks())
		err := coins.FinishArchive()
		if p.recordCheckpoint(err); err != nil {
			p.Logger.Error("cannot archive the discarded data; checkpoints fail until then", "error", err)
		}
		if coins.NeedsCheckpoint() {
			waitForJitter(ctx, rand.N(maxCheckpointJitter), coins.IsCheckpointUrgent)
		}
		for delay := time.Duration(0); coins.NeedsCheckpoint() && waitForValue(ctx, time.After(delay)); delay = checkpointRetryDelay {
			start := time.Now()
			if err := coins.Checkpoint(ctx); err == nil {
				p.recordCheckpoint(nil)
				p.Logger.Info("checkpoint written", "seconds", time.Since(start).Seconds())
				break
			} else if ctx.Err() == nil {
				p.recordCheckpoint(err)
				p.Logger.Error("checkpoint failed; the log grows until one succeeds", "error", err)
			}
		}
	}
}

func (p *process) recordCheckpoint(err error) {
	if p.health.isCheckpointFailing.Store(err != nil); err != nil {
		p.metrics.CheckpointFailures.Inc()
	}
}

// waitForJitter returns after jitter, or once isUrgent returns true or ctx ends.
func waitForJitter(ctx context.Context, jitter time.Duration, isUrgent func() bool) {
	for jitter > 0 && !isUrgent() && waitForValue(ctx, time.After(urgencyPollInterval)) {
		jitter -= urgencyPollInterval
	}
}

// waitForValue reports whether values delivered one before ctx ended.
func waitForValue[Value any](ctx context.Context, values <-chan Value) bool {
	select {
	case <-values:
		return true
	case <-ctx.Done():
		return false
	}
}
