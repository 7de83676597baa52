package audit

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/record"
	"example.com/lodestone/internal/verify/checker"
	"example.com/lodestone/internal/wire"
)

// All shards together ask one server at most 1,000 times a second, about sampledCoinsPerSecond coins.
// With hosts, whose traffic the record lacks, it is inspectedCoinsPerSecond.
const (
	inspectionIntervalPerShard = time.Millisecond
	inspectedCoinsPerSecond    = 40000
	sampledCoinsPerSecond      = 10000
	minInspectedCoinCount      = 64
)

const (
	// With hosts, two more follow a request that shows one healed coin for each maxCoinsPerHealing that it could hold.
	// The inspection so keeps up with any rate of repair, and reads about that many coins for each.
	maxCoinsPerHealing = 4
	// maxOpenInspections bounds the unanswered requests of one shard to one server that are younger than maxSlotTime.
	// Older ones may be lost with a connection to a loading server, and would hide its heal until their timeout.
	maxOpenInspections = 16
	maxSlotTime        = 400 * time.Millisecond
	inspectionTimeout  = 5 * time.Second
)

// InspectFractures reads the state of fractured coins from the servers until ctx ends, since a coin can pass
// without a reply that shows it: the acknowledgement of its vote or fix was lost, or went to a host.
// The reads also test the servers' reports of their installs. With simulated wallets they are a small sample.
func (a *Auditor) InspectFractures(ctx context.Context) {
	shardCount := a.recorder.Plan.ShardCount
	interval := max(control.SampleInterval, time.Duration(shardCount)*inspectionIntervalPerShard)
	rate := float64(sampledCoinsPerSecond)
	if a.hasHosts() {
		rate = inspectedCoinsPerSecond
	}
	coinCount := max(int(rate*interval.Seconds())/shardCount, minInspectedCoinCount)
	var inspectors [coin.MaxServers]inspector
	for server := range coin.ServerIndex(coin.MaxServers) {
		inspectors[server] = inspector{a, server, semaphore.NewWeighted(maxOpenInspections)}
	}
	for control.SleepUntil(ctx, time.Now().Add(interval)) == nil {
		for _, i := range inspectors {
			hasMore := true
			for remainingCount := coinCount; hasMore && remainingCount > 0; remainingCount -= wire.MaxRequestCoins {
				hasMore = i.startRequest(ctx, min(remainingCount, wire.MaxRequestCoins))
			}
		}
	}
}

func (a *Auditor) hasHosts() bool { return a.recorder.Plan.Workload.Hosts > 0 }

// inspector asks one server, so that a slow one delays no other.
type inspector struct {
	*Auditor
	server coin.ServerIndex
	slots  *semaphore.Weighted
}

// acquireSlot returns nil if no slot is free. The slot ends with the first call of release, or after maxSlotTime.
func (i inspector) acquireSlot() (release func()) {
	if !i.slots.TryAcquire(1) {
		return nil
	}
	timer := time.AfterFunc(maxSlotTime, func() { i.slots.Release(1) })
	return func() {
		if timer.Stop() {
			i.slots.Release(1)
		}
	}
}

// startRequest asks about up to maxCount coins in the background, unless maxOpenInspections requests are open.
// It reports whether the request is full.
func (i inspector) startRequest(ctx context.Context, maxCount int) bool {
	releaseSlot := i.acquireSlot()
	if releaseSlot == nil {
		return false
	}
	tracker := i.recorder.Tracker
	ids := tracker.ListNextCoins(i.server, maxCount)
	if len(ids) == 0 {
		releaseSlot()
		return false
	}
	go func() {
		reply := i.inspectCoins(ctx, i.server, ids, inspectionTimeout)
		releaseSlot()
		if reply != nil && i.hasHosts() && tracker.CountPassing(i.server, ids)*maxCoinsPerHealing >= maxCount {
			i.startRequest(ctx, wire.MaxRequestCoins)
			i.startRequest(ctx, wire.MaxRequestCoins)
		}
	}()
	return len(ids) == maxCount
}

// inspectCoins records and returns the reply of server to a read of ids, which are ascending, or nil after timeout.
func (a *Auditor) inspectCoins(
	ctx context.Context, server coin.ServerIndex, ids []coin.ID, timeout time.Duration,
) *wire.Reply {
	request, sentAt := newReadRequest(ids...), a.recorder.GetTime()
	reply := a.ask(ctx, server, request, timeout)
	if reply != nil {
		a.recorder.Observe(checker.Event{Type: "inspection", Server: int(server)}, func(e *record.Event) {
			e.SetReply(request, reply, sentAt)
		})
	}
	return reply
}

// HasVoted reports whether server shows, within timeout, that it has stored a new AN for each of spent,
// which is ascending.
func (a *Auditor) HasVoted(
	ctx context.Context, server coin.ServerIndex, spent []coin.Version, timeout time.Duration,
) bool {
	for versions := range slices.Chunk(spent, wire.MaxRequestCoins) {
		var ids []coin.ID
		for _, version := range versions {
			ids = append(ids, version.Coin)
		}
		reply := a.inspectCoins(ctx, server, ids, timeout)
		if reply == nil || !slices.EqualFunc(reply.Reports, versions, showsTransfer) {
			return false
		}
	}
	return true
}

func showsTransfer(report quorum.Report, spent coin.Version) bool {
	if report.Record.Generation == spent.Generation {
		return report.HasVoteNumber
	}
	return report.Record.Generation > spent.Generation && report.HasNumber
}
