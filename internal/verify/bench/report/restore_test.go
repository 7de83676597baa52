package report

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/workload"
)

func TestEachRestoreHasItsOwnFigures(t *testing.T) {
	plan := &control.Plan{Workload: workload.Workload{Duration: 50}}
	shard, server := &control.ShardResult{}, &control.ServerResult{}
	// The second restore takes twice as long as the first in every phase.
	for index, at := range []time.Duration{10 * time.Second, 30 * time.Second} {
		unit := time.Duration(index+1) * time.Second
		plan.Workload.Faults = append(plan.Workload.Faults, workload.Fault{At: workload.Seconds(at.Seconds()), Kind: workload.RestoreSnapshot, Servers: []int{7}})
		server.Starts = append(server.Starts, control.ProcessStart{At: at, ServingAt: at + unit, IsAfterDataLoss: true})
		for healTime, count := range map[time.Duration]int{unit: 9, 3 * unit: 50, 6 * unit: 40, 6*unit + unit/2: 1} {
			healing := fracture.Healing{FracturedAt: at, At: at + healTime, Cause: fracture.HealedByFix, IsSuperseded: index == 0}
			shard.Fractures.Healings = append(shard.Fractures.Healings, slices.Repeat([]fracture.Healing{healing}, count)...)
		}
		arrival := at + 5*time.Second
		shard.Payments = append(shard.Payments, control.Payment{Arrival: arrival, PresentedAt: arrival, SavedAt: arrival + unit, AnsweredBy: 1 << (7 + index)})
	}
	for index := range 500 {
		shard.Samples = append(shard.Samples, control.Sample{Fixes: int64(index + max(index-300, 0))})
	}
	r := Build(plan, control.Repetition{Results: []*control.Result{{Role: control.Role{Kind: control.KindServer, Index: 7}, Server: server}, {Shard: shard}}})
	if len(r.Restores) != 2 || r.FracturedCoins != 100 || *r.HealSeconds != 13 {
		t.Fatalf("expected 2 restores of 100 coins, the last healed in 13 s:\n%s", r.Summarize())
	}
	for index, restore := range r.Restores {
		unit := float64(index + 1)
		for name, values := range map[string][2]float64{
			"heal_seconds": {*restore.HealSeconds, 6.5 * unit}, "startup_seconds": {*restore.StartupSeconds, unit},
			"ramp_seconds": {*restore.RampSeconds, 2 * unit}, "bulk_seconds": {*restore.BulkSeconds, 3 * unit}, "tail_seconds": {*restore.TailSeconds, unit / 2},
			"fractured_coins": {float64(restore.FracturedCoins), 100}, "healed_per_250_ms": {float64(restore.HealedPerStep[12*(index+1)]), 50},
			"peak_coins_per_s": {float64(restore.PeakCoinsPerSecond), 50}, "peak_fixes_per_s": {float64(restore.PeakFixesPerSecond), 10 * unit},
			"storm_p99_ms": {*restore.StormP99, 1000 * unit}, "restored_server_share": {*restore.RestoredServerShare, 2 - unit},
		} {
			if values[0] != values[1] {
				t.Errorf("restores[%d].%s is %v, expected %v", index, name, values[0], values[1])
			}
		}
	}
}
