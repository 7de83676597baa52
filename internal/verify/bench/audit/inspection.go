package audit

import (
	"context"
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

// All shards together ask one server at most 1,000 times a second, about inspectedCoinsPerSecond coins.
const (
	inspectionIntervalPerShard = time.Millisecond
	inspectedCoinsPerSecond    = 40000
	minInspectedCoinCount      = 64
)

// InspectFractures reads the state of fractured coins from the servers until ctx ends, since
// a coin can pass without a reply that shows it: the acknowledgement of its vote or fix was lost.
// It spares the target while the wallets see more coins fixed than it could read.
func (a *Auditor) InspectFractures(ctx context.Context) {
	shardCount := a.recorder.Plan.ShardCount
	interval := max(control.SampleInterval, time.Duration(shardCount)*inspectionIntervalPerShard)
	coinCount := min(max(int(inspectedCoinsPerSecond*interval.Seconds())/shardCount, minInspectedCoinCount), wire.MaxRequestCoins)
	for control.SleepUntil(ctx, time.Now().Add(interval)) == nil {
		if a.recorder.Tracker.TakeFixedCount() >= coinCount {
			continue
		}
		var group sync.WaitGroup
		for server, ids := range a.recorder.Tracker.ListNextFractures(coinCount) {
			if len(ids) == 0 {
				continue
			}
			group.Go(func() {
				request, sentAt := newReadRequest(ids...), a.recorder.GetTime()
				if reply := a.ask(ctx, coin.ServerIndex(server), request, shortTimeout); reply != nil {
					a.recorder.Observe(checker.Event{Type: "inspection", Server: server}, func(e *record.Event) { e.SetReply(request, reply, sentAt) })
				}
			})
		}
		group.Wait()
	}
}
