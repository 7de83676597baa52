package daemon

import (
	"context"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/server"
)

const (
	// ticksPerPeriod is how many ticks at server.TickInterval follow any activity.
	ticksPerPeriod = 25
	// idleTickInterval applies to a serving Node that only exchanges heartbeats.
	// Timer wake-ups are most of an idle server's CPU time (journal/transport.md).
	idleTickInterval = 100 * time.Millisecond
)

// runTicks calls Node.Tick until ctx ends, and signals checkpointRequests after each active period.
func (r *runningNode) runTicks(ctx context.Context, self coin.ServerIndex, checkpointRequests chan<- struct{}) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for remainingTicks := ticksPerPeriod; ; {
		interval, activity := server.TickInterval, (<-chan struct{})(nil)
		if remainingTicks == 0 {
			interval, activity = idleTickInterval, r.activity
		}
		// Idle servers on one machine tick together, which shares wake-ups. Busy ones take turns, which avoids bursts.
		phase := time.Duration(0)
		if remainingTicks > 0 {
			phase = interval * time.Duration(self) / coin.MaxServers
		}
		timer.Reset(interval - (readBootClock()+phase)%interval)
		select {
		case <-ctx.Done():
			return
		case <-activity:
			remainingTicks = ticksPerPeriod
		case <-timer.C:
			r.node.Tick()
			if remainingTicks == 1 {
				signal(checkpointRequests)
				if r.node.GetStatus().Phase != server.PhaseServing {
					signal(r.activity)
				}
			}
			remainingTicks = max(remainingTicks-1, 0)
		}
	}
}
