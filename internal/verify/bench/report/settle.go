package report

import (
	"slices"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

// settleGracePeriod is how long after the end of the last fault settle_p99_ms starts.
const settleGracePeriod = 2 * time.Second

// findFaultEnd returns when the last fault ended, if one counts.
func (t *timeline) findFaultEnd(w *workload.Workload) (end time.Duration, isFound bool) {
	end, isFound = w.GetLastFaultEnd()
	for _, starts := range t.starts {
		for _, start := range starts {
			end = max(end, start.At)
		}
	}
	if slices.ContainsFunc(w.Faults, func(fault workload.Fault) bool { return fault.WakeRate > 0 }) {
		end = max(end, t.faultWakeEnd)
	}
	return end, isFound
}

// measureSettling needs the payments as measurePayments leaves them.
func (r *Report) measureSettling(t *timeline) {
	end, hasFault := t.findFaultEnd(&r.Workload)
	if !hasFault {
		return
	}
	for _, healing := range t.healings {
		if healing.WokenAt <= max(end, t.faultWakeEnd) {
			t.settledAt = max(t.settledAt, healing.At)
		}
	}
	settledAt, lastSavedAt := max(t.settledAt, end), end
	for _, payment := range t.payments {
		if payment.Arrival < end && payment.SavedAt == 0 {
			lastSavedAt = never
		} else if payment.Arrival < end {
			lastSavedAt = max(lastSavedAt, payment.SavedAt)
		}
	}
	r.SettleSeconds, r.StalledPaymentSeconds = toFigure(subtract(settledAt, end), time.Second), toFigure(subtract(lastSavedAt, end), time.Second)
	r.SettleP99 = t.findWorstP99(end+settleGracePeriod, r.Workload.Duration.Duration())
	if r.FracturedCoins <= workload.MaxTargetFractures {
		r.SettleTargetSeconds = toFigure(r.Workload.GetSettleTarget(), time.Second)
		r.IsSettleTargetMet = new(*r.SettleSeconds <= *r.SettleTargetSeconds)
	}
	if len(r.samples) > 0 && r.Workload.Hosts == 0 {
		firstFault, _ := r.Workload.GetFirstFaultTime()
		r.RepairRequests = new(countRepairRequests(selectSamples(r.samples, firstFault.Duration(), settledAt)))
	}
}

// selectSamples returns the samples from the last one at or before from to the first one after to.
func selectSamples[T any](samples []T, from, to time.Duration) []T {
	return samples[min(int(from/control.SampleInterval), len(samples)):min(int(to/control.SampleInterval)+2, len(samples))]
}

func countRepairRequests(samples []control.Sample) int64 {
	if len(samples) == 0 {
		return 0
	}
	return samples[len(samples)-1].RepairRequests - samples[0].RepairRequests
}
