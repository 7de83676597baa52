package wallets

import (
	"context"
	"fmt"
	"math"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
)

const (
	// preludeStagger is the time between the first prelude payments of two shards.
	preludeStagger = 5 * time.Millisecond
	// burstSize is the number of prelude payments that start together, so that they share a host's commits.
	burstSize = 32
	// maxPreludeLatency is the latency, without the network's delay, above which a payment reduces the
	// window. It is well below the first retransmission timeout.
	maxPreludeLatency = 200 * time.Millisecond
	maxSlotIdleTime   = 10 * time.Second
)

// preludeWindow bounds the prelude payments that a shard has in progress.
type preludeWindow struct {
	// limit follows the latency, between minSize and maxSize.
	limit, minSize, maxSize float64
	maxLatency              time.Duration
}

func newPreludeWindow(walletCount int, roundTrip time.Duration) *preludeWindow {
	maxSize := float64(max(walletCount/4, 1))
	minSize := min(burstSize, maxSize)
	return &preludeWindow{limit: minSize, minSize: minSize, maxSize: maxSize,
		maxLatency: maxPreludeLatency + 2*roundTrip}
}

// addLatency adapts w to a finished payment. share is the shard's part of Plan.PreludeWindow.
func (w *preludeWindow) addLatency(latency time.Duration, share float64) {
	change := 0.25
	if latency > w.maxLatency {
		change = -0.5
	}
	w.limit = max(min(w.limit+change, share, w.maxSize), w.minSize)
}

// countFreeSlots returns how many payments may start beside usedCount others. It is 0 until a whole burst fits.
func (w *preludeWindow) countFreeSlots(usedCount int) int {
	if freeCount := int(w.limit) - usedCount; freeCount >= int(w.minSize) {
		return freeCount
	}
	return 0
}

// computeIdleTime returns how long a slot stays unused after a payment, so that on average at most share
// payments are in progress.
func (w *preludeWindow) computeIdleTime(latency time.Duration, share float64) time.Duration {
	return min(time.Duration(max(w.minSize/share-1, 0)*float64(latency)), maxSlotIdleTime)
}

// runHostPrelude makes the shard's share of changes through HTTP, as fast as the hosts take them.
func (s *shard) runHostPrelude(ctx context.Context, changes int, progress *control.Progress) error {
	if err := control.SleepUntil(ctx, time.Now().Add(time.Duration(min(s.Index, changes))*preludeStagger)); err != nil {
		return err
	}
	getShare := func() float64 { return progress.ScaleWindow(float64(s.plan.PreludeWindow) * s.members.RateShare) }
	window := newPreludeWindow(len(s.wallets), s.workload.GetSlowestNetwork().GetMaxRoundTrip())
	latencies := make(chan time.Duration, int(window.maxSize))
	stall := time.NewTimer(s.plan.HealTimeout)
	defer stall.Stop()
	for remainingCount, usedCount := int(math.Round(float64(changes)*s.members.RateShare)), 0; remainingCount > 0 || usedCount > 0; {
		var redraw <-chan time.Time
		for freeCount := window.countFreeSlots(usedCount); freeCount > 0 && remainingCount > 0; freeCount-- {
			p, startedAt := s.ledger.drawPayment(), time.Now()
			if p == nil {
				redraw = time.After(time.Millisecond)
				break
			}
			remainingCount, usedCount = remainingCount-len(p.coins), usedCount+1
			p.finish = func() {
				latency := time.Since(startedAt)
				time.AfterFunc(window.computeIdleTime(latency, getShare()), func() { latencies <- latency })
			}
			s.startPayment(p)
		}
		progress.SetRemainingCount(max(remainingCount, 0) + usedCount)
		select {
		case latency := <-latencies:
			usedCount--
			window.addLatency(latency, getShare())
			stall.Reset(s.plan.HealTimeout)
		case <-redraw:
		case <-stall.C:
			return fmt.Errorf("no payment has finished for %v, with %d in progress and %d changes to go",
				s.plan.HealTimeout, usedCount, remainingCount)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}
