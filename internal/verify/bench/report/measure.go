package report

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/workload"
)

const (
	// never is the duration of what did not happen. It is reported as the largest float, since JSON has no infinity.
	never       = time.Duration(math.MaxInt64)
	stormWindow = 10 * time.Second
)

// timeline is the events of all roles. Times count from the start of the load.
type timeline struct {
	starts map[int][]control.ProcessStart
	// shards is ordered by index.
	shards      []*control.ShardResult
	payments    []control.Payment
	healings    []fracture.Healing
	noticeTimes []time.Duration
	// bottlenecks has one element for each shard and sample.
	bottlenecks    [][]bottleneck
	quietPolls     int64
	otherFractures []time.Duration
	confirmations  []fracture.Healing
	// wakeToHealTimes has one element for each wallet that woke with fractured coins before the final checks.
	wakeToHealTimes []time.Duration
	// faultWakeEnd is when a fault last woke a wallet.
	faultWakeEnd time.Duration
	// settledAt is when the last fractured coin healed whose owner did not wake after the last fault.
	settledAt time.Duration
	// healedAt is when the last fractured coin of an online wallet healed.
	healedAt time.Duration
}

func (t *timeline) addShard(shard *control.ShardResult) {
	t.shards = append(t.shards, shard)
	t.payments = append(t.payments, shard.Payments...)
	t.noticeTimes = append(t.noticeTimes, shard.NoticeTimes...)
	t.quietPolls += shard.Counts.QuietPolls
	t.otherFractures = append(t.otherFractures, shard.Fractures.OtherDurations...)
	t.faultWakeEnd = max(t.faultWakeEnd, shard.FaultWakeEnd)
	t.healings = appendHealings(t.healings, shard.Fractures.Healings)
	t.confirmations = appendHealings(t.confirmations, shard.Fractures.Confirmations)
	for _, wake := range shard.Fractures.Wakes {
		if shard.FinalWakeAt == 0 || wake.At < shard.FinalWakeAt {
			t.wakeToHealTimes = append(t.wakeToHealTimes, subtract(cmp.Or(wake.HealedAt, never), wake.At))
		}
	}
}

// countHealings sizes timeline.healings, which takes gigabytes after a wipe.
func countHealings(results []*control.Result) (count int) {
	for _, result := range results {
		if result.Shard != nil {
			count += len(result.Shard.Fractures.Healings)
		}
	}
	return count
}

// appendHealings gives those of added that are unfinished the time never.
func appendHealings(healings, added []fracture.Healing) []fracture.Healing {
	for _, healing := range added {
		if healing.Cause == fracture.NotHealed {
			healing.At = never
		}
		healings = append(healings, healing)
	}
	return healings
}

// getQuantile sorts durations and returns the nearest-rank quantile in unit, or nil if there are none.
func getQuantile(durations []time.Duration, quantile float64, unit time.Duration) *float64 {
	if len(durations) == 0 {
		return nil
	}
	return toFigure(selectQuantile(durations, quantile), unit)
}

// selectQuantile sorts durations, which must not be empty, and returns the nearest-rank quantile.
func selectQuantile(durations []time.Duration, quantile float64) time.Duration {
	slices.Sort(durations)
	return durations[max(int(math.Ceil(quantile*float64(len(durations))))-1, 0)]
}

func toFigure(value, unit time.Duration) *float64 {
	if value == never {
		return new(math.MaxFloat64)
	}
	return new(float64(value.Round(time.Microsecond)) / float64(unit))
}

// findLastRestore returns the last start after a loss of data, with the time at which that server next served.
func (t *timeline) findLastRestore() (last control.ProcessStart, isFound bool) {
	for _, starts := range t.starts {
		for index, start := range starts {
			if start.IsAfterDataLoss && (!isFound || start.At > last.At) {
				last, isFound = start, true
				last.ServingAt, last.LoadedAt = getServingTime(starts[index:]), getLoadedTime(starts[index:])
			}
		}
	}
	return last, isFound
}

func getServingTime(starts []control.ProcessStart) time.Duration {
	for _, start := range starts {
		if start.ServingAt != 0 {
			return start.ServingAt
		}
	}
	return never
}

func getLoadedTime(starts []control.ProcessStart) time.Duration {
	for _, start := range starts {
		if start.LoadedAt != 0 {
			return start.LoadedAt
		}
	}
	return never
}

func subtract(end, start time.Duration) time.Duration {
	if end == never {
		return never
	}
	return end - start
}

// postponeEarlyHealings moves each healing during a recovery from a loss of data to its end.
// A server installs fixes during its catch-up, but no coin passes on it before it serves.
func (t *timeline) postponeEarlyHealings() {
	var recoveries []control.ProcessStart
	for _, starts := range t.starts {
		for index, start := range starts {
			if start.IsAfterDataLoss {
				start.ServingAt = getServingTime(starts[index:])
				recoveries = append(recoveries, start)
			}
		}
	}
	slices.SortFunc(recoveries, func(a, b control.ProcessStart) int { return cmp.Compare(a.At, b.At) })
	for _, healings := range [][]fracture.Healing{t.healings, t.confirmations} {
		for index := range healings {
			for _, recovery := range recoveries {
				if healing := &healings[index]; healing.At > recovery.At {
					healing.At = max(healing.At, recovery.ServingAt)
				}
			}
		}
	}
}

func (r *Report) measureHealing(t *timeline) {
	t.postponeEarlyHealings()
	restore, hasRestore := t.findLastRestore()
	var online, woken []time.Duration
	r.OtherFractures = len(t.otherFractures)
	r.OtherFractureSeconds, r.OtherFractureP99Seconds = getQuantile(t.otherFractures, 1, time.Second), getQuantile(t.otherFractures, 0.99, time.Second)
	for _, healing := range t.healings {
		if healing.IsSuperseded {
			continue
		}
		r.FracturedCoins++
		switch healing.Cause {
		case fracture.HealedByFix:
			r.HealedByFix++
		case fracture.HealedByTransfer:
			r.HealedByTransfer++
		case fracture.HealedUnobserved:
			r.HealedUnobserved++
		case fracture.NotHealed:
		}
		if healing.WokenAt > restore.At {
			woken = append(woken, subtract(healing.At, healing.WokenAt))
		} else if healing.At > restore.At {
			online = append(online, subtract(healing.At, restore.At))
			t.healedAt = max(t.healedAt, healing.At)
		}
	}
	r.WokenHealSeconds, r.WokenHealP99Seconds = getQuantile(woken, 1, time.Second), getQuantile(woken, 0.99, time.Second)
	r.FracturedWakes = len(t.wakeToHealTimes)
	r.WakeToHealP99Seconds = getQuantile(t.wakeToHealTimes, 0.99, time.Second)
	if !hasRestore {
		return
	}
	confirmedAt := max(t.healedAt, restore.At)
	for _, healing := range t.healings {
		if healing.WokenAt <= restore.At && !healing.IsSuperseded {
			confirmedAt = max(confirmedAt, healing.SeenAt)
		}
	}
	for _, confirmation := range t.confirmations {
		if confirmation.WokenAt <= restore.At {
			confirmedAt = max(confirmedAt, confirmation.At)
		}
	}
	r.OnlineFracturedCoins, r.ConfirmedSeconds = len(online), toFigure(subtract(confirmedAt, restore.At), time.Second)
	r.TableLoadSeconds = toFigure(subtract(restore.LoadedAt, restore.At), time.Second)
	if len(online) == 0 {
		online = []time.Duration{0}
	}
	r.HealSeconds, r.HealP99Seconds = getQuantile(online, 1, time.Second), getQuantile(online, 0.99, time.Second)
	r.ServingSeconds = toFigure(subtract(restore.ServingAt, restore.At), time.Second)
	for index := range t.noticeTimes {
		t.noticeTimes[index] -= restore.At
	}
	r.NoticeP50Seconds, r.NoticeP99Seconds = getQuantile(t.noticeTimes, 0.5, time.Second), getQuantile(t.noticeTimes, 0.99, time.Second)
}

func (r *Report) measurePayments(t *timeline) {
	duration := r.Workload.Duration.Duration()
	r.Series = make([]Second, max(int(math.Ceil(duration.Seconds())), int(time.Duration(len(r.samples))*control.SampleInterval/time.Second)))
	transferCount := 0
	for _, payment := range t.payments {
		// Each coin of a contested payment changes owner once, whoever wins it.
		if payment.SavedAt != 0 && payment.SavedAt <= duration || payment.IsContested {
			transferCount += payment.CoinCount
		}
		if second := int(payment.SavedAt / time.Second); payment.SavedAt != 0 && second < len(r.Series) {
			r.Series[second].Transfers += payment.CoinCount
		}
		if payment.IsRetried {
			r.RetriedPayments++
		}
		if payment.IsContested {
			r.ContestedPayments++
		} else if payment.SavedAt == 0 {
			r.FailedTransfers++
		}
	}
	r.Payments, r.TransfersPerSecond = len(t.payments), float64(transferCount)/duration.Seconds()
	t.payments = slices.DeleteFunc(t.payments, func(payment control.Payment) bool { return payment.IsContested })
	slices.SortFunc(t.payments, func(a, b control.Payment) int { return int(a.Arrival - b.Arrival) })

	for index := range r.Series {
		second, at := &r.Series[index], time.Duration(index)*time.Second
		latencies := t.getLatencies(at, at+time.Second)
		second.At, second.P50, second.P99 = index, getQuantile(latencies, 0.5, time.Millisecond), getQuantile(latencies, 0.99, time.Millisecond)
		second.LastSaveSeconds = getQuantile(t.getSaveTimes(at, at+time.Second), 1, time.Second)
		if sample := int(at / control.SampleInterval); sample < len(r.samples) {
			second.FracturedOnline, second.FracturedOffline = r.samples[sample].FracturedOnline, r.samples[sample].FracturedOffline
		}
	}
	quietEnd := r.Workload.GetQuietDuration()
	quiet := t.getLatencies(0, quietEnd)
	r.QuietP50, r.QuietP99 = getQuantile(quiet, 0.5, time.Millisecond), getQuantile(quiet, 0.99, time.Millisecond)
	if quietEnd > 0 && r.Workload.Hosts == 0 {
		r.DiscoveryRate = new(float64(t.quietPolls) / quietEnd.Seconds() / coin.MaxServers)
	}
	r.StormP99 = t.findWorstP99(quietEnd, duration)
	r.RestoredServerShare, r.RestoredServerShareInRepair = t.measureShare(0, never, r.Workload.Faults), t.measureShare(0, t.healedAt, r.Workload.Faults)
}

// findWorstP99 returns the highest p99, in milliseconds, of the windows that start at
// start and then every second while they fit before end. It is nil if they have no payment.
func (t *timeline) findWorstP99(start, end time.Duration) (worst *float64) {
	for from := start; from == start || from+stormWindow-time.Second < end; from += time.Second {
		if p99 := getQuantile(t.getLatencies(from, from+stormWindow), 0.99, time.Millisecond); p99 != nil && (worst == nil || *p99 > *worst) {
			worst = p99
		}
	}
	return worst
}

// getArrivals returns the payments that arrived in [from, to).
func (t *timeline) getArrivals(from, to time.Duration) []control.Payment {
	findFirst := func(at time.Duration) int {
		index, _ := slices.BinarySearchFunc(t.payments, at, func(p control.Payment, at time.Duration) int { return cmp.Compare(p.Arrival, at) })
		return index
	}
	return t.payments[findFirst(from):findFirst(max(from, to))]
}

// getLatencies returns the latencies of the payments that arrived in [from, to).
func (t *timeline) getLatencies(from, to time.Duration) (latencies []time.Duration) {
	for _, payment := range t.getArrivals(from, to) {
		latencies = append(latencies, subtract(cmp.Or(payment.SavedAt, never), payment.Arrival))
	}
	return latencies
}

// getSaveTimes returns the save times of the payments that arrived in [from, to).
func (t *timeline) getSaveTimes(from, to time.Duration) (saveTimes []time.Duration) {
	for _, payment := range t.getArrivals(from, to) {
		saveTimes = append(saveTimes, cmp.Or(payment.SavedAt, never))
	}
	return saveTimes
}

// measureShare returns the share of payments in [from, end) that a server answered in
// time, from when it serves after a loss of data until its process is next killed.
func (t *timeline) measureShare(from, end time.Duration, faults []workload.Fault) *float64 {
	answeredCount, totalCount := 0, 0
	for server, starts := range t.starts {
		hasLostData := false
		for _, start := range starts {
			if hasLostData = hasLostData || start.IsAfterDataLoss; !hasLostData || start.ServingAt == 0 {
				continue
			}
			until := end
			for _, fault := range faults {
				if fault.KillsServers() && slices.Contains(fault.Servers, server) && fault.At.Duration() > start.At {
					until = min(until, fault.At.Duration())
				}
			}
			for _, payment := range t.payments {
				if payment.PresentedAt >= max(from, start.ServingAt) && payment.PresentedAt < until {
					totalCount++
					answeredCount += int(payment.AnsweredBy >> server & 1)
				}
			}
		}
	}
	if totalCount == 0 {
		return nil
	}
	return new(float64(answeredCount) / float64(totalCount))
}
