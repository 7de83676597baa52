package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

const healStep = 250 * time.Millisecond

// Restore holds the figures of one restore or wipe, up to the next one. Durations count from its process start.
type Restore struct {
	Servers        []int    `json:"servers"`
	At             float64  `json:"at_s"`
	FracturedCoins int      `json:"fractured_coins"`
	HealSeconds    *float64 `json:"heal_seconds"`
	HealP99Seconds *float64 `json:"heal_p99_seconds"`
	ServingSeconds *float64 `json:"serving_seconds"`

	// These four sum to HealSeconds.
	StartupSeconds *float64 `json:"startup_seconds"`
	RampSeconds    *float64 `json:"ramp_seconds"`
	BulkSeconds    *float64 `json:"bulk_seconds"`
	TailSeconds    *float64 `json:"tail_seconds"`

	PeakCoinsPerSecond     int      `json:"peak_coins_per_s"`
	PeakFixesPerSecond     int64    `json:"peak_fixes_per_s"`
	RepairRequests         int64    `json:"repair_requests"`
	StormP99               *float64 `json:"storm_p99_ms"`
	RestoredServerShare    *float64 `json:"restored_server_share"`
	WalletSaturatedSeconds float64  `json:"wallet_saturated_seconds"`
	WalletCollections      int      `json:"wallet_garbage_collections"`
	HealedPerStep          []int    `json:"healed_per_250_ms"`

	Breakdown Breakdown `json:"breakdown"`
}

// measureRestores needs the payments as measurePayments leaves them.
func (r *Report) measureRestores(t *timeline) {
	losses := slices.DeleteFunc(slices.Clone(r.Workload.Faults), func(fault workload.Fault) bool { return !fault.LosesData() })
	slices.SortStableFunc(losses, func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
	for _, fault := range losses {
		start, isFound := t.findRestart(fault)
		if !isFound {
			continue
		}
		end := never
		if next := slices.IndexFunc(losses, func(other workload.Fault) bool { return other.At.Duration() > start.At }); next >= 0 {
			end = losses[next].At.Duration()
		}
		restore := Restore{
			Servers: fault.Servers, At: start.At.Seconds(),
			StormP99:            t.findWorstP99(fault.At.Duration(), min(end, r.Workload.Duration.Duration())),
			RestoredServerShare: t.measureShare(start.At, end, r.Workload.Faults),
		}
		healTime := restore.measureHealing(t.getHealTimes(start.At, end), subtract(start.ServingAt, start.At))
		healedAt := start.At + min(healTime, end-start.At)
		restore.Breakdown = t.measureBreakdown(start.At, healedAt)
		samples := selectSamples(r.samples, start.At, healedAt)
		saturatedTime, _ := t.sumSaturatedTime(bottleneckShard, start.At, healedAt)
		restore.RepairRequests, restore.WalletSaturatedSeconds = countRepairRequests(samples), saturatedTime.Seconds()
		for index, sample := range samples {
			restore.WalletCollections += sample.Collections
			restore.PeakFixesPerSecond = max(restore.PeakFixesPerSecond, sample.Fixes-samples[max(index-int(time.Second/control.SampleInterval), 0)].Fixes)
		}
		r.Restores = append(r.Restores, restore)
	}
}

// findRestart returns the time at which the last server of fault had started again, and that at which all had served.
func (t *timeline) findRestart(fault workload.Fault) (last control.ProcessStart, isFound bool) {
	for _, server := range fault.Servers {
		starts := t.starts[server]
		if index := slices.IndexFunc(starts, func(start control.ProcessStart) bool { return start.At >= fault.At.Duration() }); index >= 0 {
			last.At, last.ServingAt, isFound = max(last.At, starts[index].At), max(last.ServingAt, getServingTime(starts[index:])), true
		}
	}
	return last, isFound
}

// getHealTimes returns the times from start until each coin healed that fractured before end, and whose owner was online.
func (t *timeline) getHealTimes(start, end time.Duration) (healTimes []time.Duration) {
	for _, healing := range t.healings {
		if healing.WokenAt <= start && healing.At > start && healing.FracturedAt < end {
			healTimes = append(healTimes, subtract(healing.At, start))
		}
	}
	return healTimes
}

// measureHealing sorts healTimes, sets the figures that follow from them, and returns the longest.
func (r *Restore) measureHealing(healTimes []time.Duration, servingTime time.Duration) (healTime time.Duration) {
	var p99Time, rampEnd time.Duration
	if r.FracturedCoins = len(healTimes); r.FracturedCoins > 0 {
		p99Time = selectQuantile(healTimes, 0.99)
		healTime = healTimes[len(healTimes)-1]
	}
	r.HealedPerStep = []int{}
	for _, duration := range healTimes {
		if step := int(duration / healStep); duration != never {
			r.HealedPerStep = append(r.HealedPerStep, make([]int, step+1-len(r.HealedPerStep))...)
			r.HealedPerStep[step]++
		}
	}
	for first, last := 0, 0; last < len(healTimes) && healTimes[last] != never; last++ {
		for healTimes[last]-healTimes[first] >= time.Second {
			first++
		}
		r.PeakCoinsPerSecond = max(r.PeakCoinsPerSecond, last-first+1)
	}
	if len(r.HealedPerStep) > 0 {
		peakCount := slices.Max(r.HealedPerStep)
		rampEnd = healStep * time.Duration(slices.IndexFunc(r.HealedPerStep, func(count int) bool { return 2*count >= peakCount }))
	}
	startupEnd := min(servingTime, healTime)
	bulkEnd := max(p99Time, startupEnd)
	rampEnd = min(max(rampEnd, startupEnd), bulkEnd)
	toSeconds := func(from, to time.Duration) *float64 { return toFigure(subtract(to, from), time.Second) }
	r.HealSeconds, r.HealP99Seconds, r.ServingSeconds = toSeconds(0, healTime), toSeconds(0, p99Time), toSeconds(0, servingTime)
	r.StartupSeconds, r.RampSeconds = toSeconds(0, startupEnd), toSeconds(startupEnd, rampEnd)
	r.BulkSeconds, r.TailSeconds = toSeconds(rampEnd, bulkEnd), toSeconds(bulkEnd, healTime)
	return healTime
}

func (r *Restore) describe() string {
	return fmt.Sprintf("at %.0f s: %d coins in %s s (start-up %s, ramp %s, bulk %s, tail %s); peak %d fixes/s; p99 %s ms, share %s; wallets saturated %.1f s, %d collections",
		r.At, r.FracturedCoins, formatFigure(r.HealSeconds, 2), formatFigure(r.StartupSeconds, 2), formatFigure(r.RampSeconds, 2),
		formatFigure(r.BulkSeconds, 2), formatFigure(r.TailSeconds, 2), r.PeakFixesPerSecond,
		formatFigure(r.StormP99, 1), formatFigure(r.RestoredServerShare, 4), r.WalletSaturatedSeconds, r.WalletCollections)
}
