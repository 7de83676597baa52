package report

import (
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/verify/checker"
)

// buildExample reports a restore of server 7 at 10 s, which serves at 12 s. A
// payment arrives every 100 ms and takes 5 ms, or 50 ms after the restore.
func buildExample(change func(*control.ShardResult)) *Report {
	plan := &control.Plan{Workload: workload.Workload{Duration: 30, Faults: []workload.Fault{{At: 10, Kind: workload.RestoreSnapshot, Servers: []int{7}}}}}
	shard := &control.ShardResult{FaultWakeEnd: 25 * time.Second}
	for arrival := time.Millisecond; arrival < 30*time.Second; arrival += 100 * time.Millisecond {
		payment := control.Payment{Arrival: arrival, PresentedAt: arrival, SavedAt: arrival + 5*time.Millisecond, CoinCount: 2}
		if arrival > 10*time.Second {
			payment.SavedAt = arrival + 50*time.Millisecond
		}
		if arrival > 21*time.Second {
			payment.AnsweredBy = 1 << 7
		}
		shard.Payments = append(shard.Payments, payment)
	}
	for index := range 100 {
		shard.Fractures.Healings = append(shard.Fractures.Healings, fracture.Healing{At: 13*time.Second + time.Duration(index/99)*time.Second, Cause: fracture.HealedByFix})
	}
	shard.Fractures.Healings = append(shard.Fractures.Healings, fracture.Healing{At: 27 * time.Second, WokenAt: 25 * time.Second, Cause: fracture.HealedByTransfer})
	for index := range 300 {
		shard.Samples = append(shard.Samples, control.Sample{RepairRequests: int64(10 * index)})
	}
	change(shard)
	server := &control.ServerResult{Starts: []control.ProcessStart{
		{At: 10 * time.Second, LoadedAt: 11 * time.Second, ServingAt: 12 * time.Second, IsAfterDataLoss: true},
	}}
	return Build(plan, control.Repetition{Number: 1, Results: []*control.Result{{Role: control.Role{Kind: control.KindServer, Index: 7}, Server: server}, {Shard: shard}}})
}

func TestFigures(t *testing.T) {
	r := buildExample(func(*control.ShardResult) {})
	for name, values := range map[string][2]float64{
		"heal_seconds": {*r.HealSeconds, 4}, "heal_p99_seconds": {*r.HealP99Seconds, 3}, "woken_heal_seconds": {*r.WokenHealSeconds, 2},
		"serving_seconds": {*r.ServingSeconds, 2}, "quiet_p99_ms": {*r.QuietP99, 5}, "storm_p99_ms": {*r.StormP99, 50},
		"restored_server_share": {*r.RestoredServerShare, 0.5}, "restored_server_share_during_heal": {*r.RestoredServerShareInRepair, 0},
		"transfers_per_s": {r.TransfersPerSecond, 20}, "fractured_coins": {float64(r.FracturedCoins), 101},
	} {
		if values[0] != values[1] {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
	if !r.Passed {
		t.Error("a report without findings did not pass")
	}
}

func TestFiguresOfConfirmationsAndSleepingWallets(t *testing.T) {
	r := buildExample(func(shard *control.ShardResult) {
		shard.FinalWakeAt, shard.Counts = 31*time.Second, control.Counts{IdlePackets: 1000, IdleWalletHours: 2}
		shard.FaultWakeEnd = 0
		shard.Fractures.Confirmations = []fracture.Healing{
			{At: 16 * time.Second, Cause: fracture.HealedByFix},
			{At: 29 * time.Second, WokenAt: 25 * time.Second, Cause: fracture.HealedByFix},
		}
		shard.Fractures.Wakes = []fracture.Wake{
			{At: 25 * time.Second, HealedAt: 27 * time.Second}, {At: 32 * time.Second, HealedAt: 50 * time.Second},
		}
	})
	for name, values := range map[string][2]float64{
		"confirmed_seconds":        {*r.ConfirmedSeconds, 6},
		"online_fractured_coins":   {float64(r.OnlineFracturedCoins), 100},
		"wake_to_heal_p99_seconds": {*r.WakeToHealP99Seconds, 2}, "table_load_seconds": {*r.TableLoadSeconds, 1},
		"idle_packets_per_wallet_hour": {*r.IdlePacketRate, 500}, "settle_seconds": {*r.SettleSeconds, 4},
	} {
		if values[0] != values[1] {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
}

func TestAuditWithoutAServerNeverPasses(t *testing.T) {
	for serverCount, expected := range []string{VerdictPassed, VerdictIncomplete} {
		r := buildExample(func(shard *control.ShardResult) {
			shard.Findings.Counts = map[string]int64{"unaudited_servers": int64(serverCount)}
		})
		if r.Verdict != expected {
			t.Errorf("verdict with %d unaudited servers = %s, expected %s", serverCount, r.Verdict, expected)
		}
	}
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	r := buildExample(func(shard *control.ShardResult) {
		shard.Payments[298].SavedAt, shard.Payments[299].SavedAt = 0, 0
		shard.Fractures.Healings[0].Cause = fracture.NotHealed
		shard.Findings.Violations = map[string]checker.Finding{"coin_unhealed": {Count: 1, Examples: []string{"example"}}}
	})
	if r.Passed || r.CoinsUnhealed != 1 || r.FailedTransfers != 2 || *r.StormP99 != math.MaxFloat64 || *r.HealSeconds != math.MaxFloat64 || *r.SettleSeconds != math.MaxFloat64 {
		t.Errorf("report hides a failure:\n%s", r.Summarize())
	}
	if err := r.Save(filepath.Join(t.TempDir(), "report.json")); err != nil {
		t.Error(err)
	}
}

func TestSettlingFigures(t *testing.T) {
	r := buildExample(func(shard *control.ShardResult) {
		shard.FinalWakeAt, shard.FaultWakeEnd = 25*time.Second, 0
		shard.Payments[99].SavedAt = 11500 * time.Millisecond
		for index := 100; index < 120; index++ { // These arrive within 2 s of the restore.
			shard.Payments[index].SavedAt += 3 * time.Second
		}
	})
	for name, values := range map[string][2]float64{
		"settle_seconds": {*r.SettleSeconds, 4}, "settle_target_seconds": {*r.SettleTargetSeconds, 4}, "settle_p99_ms": {*r.SettleP99, 50},
		"stalled_payment_seconds": {*r.StalledPaymentSeconds, 1.5}, "repair_requests": {float64(*r.RepairRequests), 410},
		"last_save_s": {*r.Series[9].LastSaveSeconds, 11.5},
	} {
		if values[0] != values[1] {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
	if !*r.IsSettleTargetMet || r.WalletsWereLimit {
		t.Errorf("expected a met target and no saturation:\n%s", r.Summarize())
	}
	if r = buildExample(func(*control.ShardResult) {}); *r.SettleSeconds != 17 || *r.IsSettleTargetMet {
		t.Errorf("expected the coin of a wallet that a fault woke to settle after 17 s:\n%s", r.Summarize())
	}
}

func TestSaturatedShardIsFlagged(t *testing.T) {
	for _, sample := range []control.Sample{{CPUShare: 0.95}, {Lag: 60 * time.Millisecond}} {
		r := buildExample(func(shard *control.ShardResult) {
			copy(shard.Samples[100:], slices.Repeat([]control.Sample{sample}, 5))
		})
		if !r.WalletsWereLimit || r.WalletSaturatedSeconds != 0.5 {
			t.Errorf("five samples of %+v are not flagged:\n%s", sample, r.Summarize())
		}
	}
}

func TestShortLagsOfManyShardsAreNotFlagged(t *testing.T) {
	var results []*control.Result
	for index := range 50 {
		samples := make([]control.Sample, 100)
		samples[2*index].Lag = time.Second
		results = append(results, &control.Result{Shard: &control.ShardResult{Samples: samples}})
	}
	if r := Build(&control.Plan{Workload: workload.Workload{Duration: 10}}, control.Repetition{Results: results}); r.WalletsWereLimit || r.WalletSaturatedSeconds != 0.1 {
		t.Errorf("expected 0.1 s of saturation and no flag:\n%s", r.Summarize())
	}
}

func TestShardThatWaitsForTheCoresOfServersIsNotTheLimit(t *testing.T) {
	r := buildExample(func(shard *control.ShardResult) {
		copy(shard.Samples[100:], slices.Repeat([]control.Sample{{CPUShare: 0.1, BusyShare: 1, Lag: time.Second}}, 5))
	})
	if r.WalletsWereLimit || !r.MachineWasLimit {
		t.Errorf("expected the machine alone as the limit:\n%s", r.Summarize())
	}
}
