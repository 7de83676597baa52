package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
)

const (
	// A shard is saturated during a sample in which it used saturatedCPUShare of its threads, or lagged by saturatedLag.
	saturatedCPUShare = 0.9
	saturatedLag      = 50 * time.Millisecond
	// A bottleneck was the limit if one shard had it for minLimitingTime, and either that was
	// minSettleShare of the time until the coins settled, or the shards' mean was minWindowShare of a window of a payment p99.
	minLimitingTime = 500 * time.Millisecond
	minSettleShare  = 0.1
	minWindowShare  = 0.01
)

// bottleneck is what delayed the wallets of one shard during one sample.
type bottleneck uint8

const (
	bottleneckNone bottleneck = iota
	bottleneckShard
	// bottleneckMachine means that the shard waited for cores that it shares with servers.
	bottleneckMachine
)

func classifySamples(samples []control.Sample, hasServer bool) []bottleneck {
	bottlenecks := make([]bottleneck, len(samples))
	for index, sample := range samples {
		switch {
		case sample.CPUShare < saturatedCPUShare && sample.Lag < saturatedLag:
			bottlenecks[index] = bottleneckNone
		case sample.CPUShare < saturatedCPUShare && sample.BusyShare >= saturatedCPUShare && hasServer:
			bottlenecks[index] = bottleneckMachine
		default:
			bottlenecks[index] = bottleneckShard
		}
	}
	return bottlenecks
}

// sumSaturatedTime returns the longest and the mean time for which a shard had cause between from and to.
func (t *timeline) sumSaturatedTime(cause bottleneck, from, to time.Duration) (longest, mean time.Duration) {
	for _, samples := range t.bottlenecks {
		var total time.Duration
		for _, sample := range selectSamples(samples, from, to) {
			if sample == cause {
				total += control.SampleInterval
			}
		}
		longest, mean = max(longest, total), mean+total/time.Duration(len(t.bottlenecks))
	}
	return longest, mean
}

func (r *Report) measureSaturation(t *timeline) {
	for _, sample := range r.samples {
		r.WalletPeakCPUShare, r.WalletPeakLag = max(r.WalletPeakCPUShare, sample.CPUShare), max(r.WalletPeakLag, *toFigure(sample.Lag, time.Millisecond))
	}
	longest, _ := t.sumSaturatedTime(bottleneckShard, 0, never)
	r.WalletSaturatedSeconds = longest.Seconds()
	r.WalletsWereLimit, r.MachineWasLimit = t.isLimitedBy(bottleneckShard, &r.Workload), t.isLimitedBy(bottleneckMachine, &r.Workload)
}

func (t *timeline) isLimitedBy(cause bottleneck, w *workload.Workload) (isLimited bool) {
	if end, hasFault := t.findFaultEnd(w); hasFault && t.settledAt > end {
		longest, _ := t.sumSaturatedTime(cause, end, t.settledAt)
		isLimited = longest >= minLimitingTime && longest.Seconds() >= minSettleShare*(t.settledAt-end).Seconds()
	}
	for from := time.Duration(0); from < w.Duration.Duration() && !isLimited; from += time.Second {
		longest, mean := t.sumSaturatedTime(cause, from, from+stormWindow)
		isLimited = longest >= minLimitingTime && mean.Seconds() >= minWindowShare*stormWindow.Seconds()
	}
	return isLimited
}

// MachineLoad describes the machines of one kind of role during the load.
type MachineLoad struct {
	MedianStealShare float64 `json:"median_steal_share"`
	MaxStealShare    float64 `json:"max_steal_share"`
	// MaxStealIndex is the index of the role with MaxStealShare.
	MaxStealIndex int `json:"max_steal_index"`
}

func measureMachineLoad(results []*control.Result, kind control.Kind) MachineLoad {
	results = slices.DeleteFunc(slices.Clone(results), func(result *control.Result) bool { return result.Role.Kind != kind })
	if len(results) == 0 {
		return MachineLoad{}
	}
	slices.SortFunc(results, func(a, b *control.Result) int { return cmp.Compare(a.StealShare, b.StealShare) })
	worst := results[len(results)-1]
	return MachineLoad{results[len(results)/2].StealShare, worst.StealShare, worst.Role.Index}
}

func (l MachineLoad) describe() string {
	return fmt.Sprintf("median %.2f, at most %.2f (index %d)", l.MedianStealShare, l.MaxStealShare, l.MaxStealIndex)
}
