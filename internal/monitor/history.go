package monitor

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	historyDuration = 10 * time.Minute
	// rateWindow is the span over which the heal rate is averaged.
	rateWindow = 5 * time.Second
	// stallTimeout is how long after the last accepted fix a rate is still shown.
	stallTimeout = time.Second
	// maxSampleInterval is the longest time between two samples that is not a gap.
	maxSampleInterval = 8 * time.Second
)

// Sample is the fleet's number of fractured coins at one time.
type Sample struct {
	Time           time.Time `json:"time"`
	FracturedCoins int       `json:"fractured_coins"`
	IsLowerBound   bool      `json:"is_lower_bound,omitempty"`
	// FollowsGap means that nothing is known about the time since the previous sample.
	FollowsGap bool `json:"follows_gap,omitempty"`

	// missingANs and acceptedFixes are sums over the servers in serving.
	serving       quorum.Set
	missingANs    int
	acceptedFixes uint64
}

// History holds the samples of the last ten minutes, oldest first.
type History []Sample

// add appends a sample of report, and sets its HealRate and SecondsLeft if wallets are repairing.
func (h *History) add(report *FleetReport) {
	latest := Sample{Time: report.Time, FracturedCoins: report.FracturedCoins, IsLowerBound: !report.IsComplete}
	for _, server := range report.Servers {
		if server.State == StateServing {
			latest.serving = latest.serving.With(coin.ServerIndex(server.Server))
			latest.missingANs += server.FracturedCoins
			latest.acceptedFixes += server.acceptedFixes
		}
	}
	*h = slices.DeleteFunc(*h, func(sample Sample) bool { return latest.Time.Sub(sample.Time) > historyDuration })
	latest.FollowsGap = len(*h) > 0 && latest.Time.Sub((*h)[len(*h)-1].Time) > maxSampleInterval
	*h = append(*h, latest)

	first := h.findComparableSample(rateWindow)
	isRepairing := latest.acceptedFixes > h.findComparableSample(stallTimeout).acceptedFixes
	if healedCount := first.missingANs - latest.missingANs; isRepairing && healedCount > 0 && latest.missingANs > 0 {
		report.HealRate = float64(healedCount) / latest.Time.Sub(first.Time).Seconds()
		report.SecondsLeft = float64(latest.missingANs) / report.HealRate
	}
}

// findComparableSample returns the newest sample that is at least age older than the
// last one. It stops earlier at a gap, and at a change of the serving servers.
func (h *History) findComparableSample(age time.Duration) Sample {
	samples := *h
	index, latest := len(samples)-1, samples[len(samples)-1]
	for index > 0 && !samples[index].FollowsGap && samples[index-1].serving == latest.serving && latest.Time.Sub(samples[index].Time) < age {
		index--
	}
	return samples[index]
}
