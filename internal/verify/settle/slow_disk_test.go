package settle

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/workload"
)

// The fast quorum needs the three slow disks, which the first coordinators have. The other 16 servers can lock instead.
func TestPaymentsAwaitNoSlowDiskThatAQuorumCanSpare(t *testing.T) {
	t.Parallel()
	const syncDelay, noticeTime, measuredTime = 700, 2 * time.Second, time.Second
	const maxQueryCount = 10
	load := &workload.Workload{Network: workload.Network{RoundTrip: 20}, Faults: []workload.Fault{
		{Kind: workload.SlowDisk, Servers: []int{0, 1, 2}, Delay: syncDelay, Duration: 10},
		{Kind: workload.Kill, Servers: []int{5, 9, 13, 17, 21, 24}, Duration: 10},
	}}
	r := newOverloadRun(t, overload{
		Workload: load, capacity: capacity{slowdown: 8, syncTime: time.Millisecond, socketLimit: 6000},
		loadFactor: 0.2, loadTime: noticeTime + measuredTime,
	})
	r.runUntil(warmUpTime)
	for index := range load.Faults {
		r.scheduleFault(index)
	}
	r.schedulePayments()
	r.runUntil(warmUpTime + noticeTime)
	// The 19 running servers would otherwise decide each payment without locks.
	if counts := r.machines[10].node.GetStatus().Counters; counts.Locks <= counts.Votes/2 {
		t.Fatalf("a server locked %d of %d votes, expected most, as an effect of the slow disks", counts.Locks, counts.Votes)
	}
	r.paymentLatencies = nil
	queryCount := r.machines[10].node.GetStatus().Counters.Queries
	r.runUntil(warmUpTime + noticeTime + measuredTime)
	if longest, limit := slices.Max(r.paymentLatencies), syncDelay*time.Millisecond/2; longest > limit {
		t.Errorf("the slowest payment took %v, expected at most %v", longest, limit)
	}
	if count := r.machines[10].node.GetStatus().Counters.Queries - queryCount; count > maxQueryCount {
		t.Errorf("a server made %d queries, expected at most %d beside the certificates", count, maxQueryCount)
	}
}
