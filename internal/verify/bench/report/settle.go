package report

import (
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

const (
	// settleGracePeriod is how long after the end of the last fault settle_p99_ms starts.
	settleGracePeriod = 2 * time.Second

	// A shard is saturated during a sample in which it used saturatedCPUShare of its threads, or lagged by saturatedLag.
	saturatedCPUShare = 0.9
	saturatedLag      = 50 * time.Millisecond
	// maxSaturatedTime is the total of such samples from which the wallet processes count as the limit of a run.
	maxSaturatedTime = 500 * time.Millisecond
)

// findFaultEnd returns when the last fault ended, if one counts.
func (t *timeline) findFaultEnd(w *workload.Workload) (end time.Duration, isFound bool) {
	end, isFound = w.GetLastFaultEnd()
	for _, starts := range t.starts {
		for _, start := range starts {
			end = max(end, start.At)
		}
	}
	return end, isFound
}

// measureSettling needs the payments as measurePayments leaves them.
func (r *Report) measureSettling(t *timeline) {
	end, hasFault := t.findFaultEnd(&r.Workload)
	if !hasFault {
		return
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
	if len(r.samples) > 0 {
		firstFault, _ := r.Workload.GetFirstFaultTime()
		r.RepairRequests = new(countRepairRequests(r.getSamples(firstFault.Duration(), settledAt)))
	}
}

// getSamples returns the samples from the last one at or before from to the first one after to.
func (r *Report) getSamples(from, to time.Duration) []control.Sample {
	return r.samples[min(int(from/control.SampleInterval), len(r.samples)):min(int(to/control.SampleInterval)+2, len(r.samples))]
}

func countRepairRequests(samples []control.Sample) int64 {
	if len(samples) == 0 {
		return 0
	}
	return samples[len(samples)-1].RepairRequests - samples[0].RepairRequests
}

func sumSaturatedTime(samples []control.Sample) (total time.Duration) {
	for _, sample := range samples {
		if sample.CPUShare >= saturatedCPUShare || sample.Lag >= saturatedLag {
			total += control.SampleInterval
		}
	}
	return total
}

func (r *Report) measureSaturation() {
	for _, sample := range r.samples {
		r.WalletPeakCPUShare, r.WalletPeakLag = max(r.WalletPeakCPUShare, sample.CPUShare), max(r.WalletPeakLag, *toFigure(sample.Lag, time.Millisecond))
	}
	duration := sumSaturatedTime(r.samples)
	r.WalletSaturatedSeconds, r.WalletsWereLimit = duration.Seconds(), duration >= maxSaturatedTime
}
