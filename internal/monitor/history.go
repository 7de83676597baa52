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

// add appends a sample of status, and sets its HealRate if wallets are repairing.
func (h *History) add(status *FleetStatus) {
	latest := Sample{Time: status.Time, FracturedCoins: status.FracturedCoins, IsLowerBound: !status.IsComplete}
	for _, server := range status.Servers {
		if server.State == StateServing {
			latest.serving = latest.serving.With(coin.ServerIndex(server.Server))
			latest.missingANs += server.FracturedCoins
			latest.acceptedFixes += server.acceptedFixes
		}
	}
	*h = slices.DeleteFunc(*h, func(sample Sample) bool { return latest.Time.Sub(sample.Time) > historyDuration })
	latest.FollowsGap = len(*h) > 0 && latest.Time.Sub((*h)[len(*h)-1].Time) > maxSampleInterval
	*h = append(*h, latest)

	samples := h.listRepairSamples()
	if len(samples) < 3 || latest.missingANs == 0 {
		return
	}
	first, previous := samples[0], samples[len(samples)-2]
	if computeHealRate(first, previous) > 0 && computeHealRate(previous, latest) > 0 {
		status.HealRate = computeHealRate(first, latest)
	}
}

// computeHealRate returns the ANs a second that were healed from first to last.
func computeHealRate(first, last Sample) float64 {
	return float64(first.missingANs-last.missingANs) / last.Time.Sub(first.Time).Seconds()
}

// listRepairSamples returns the samples of the last rateWindow, from the one that precedes the first fix of the running
// repair. A gap, a change of the serving servers, or stallTimeout without a fix separates two repairs.
func (h *History) listRepairSamples() []Sample {
	samples := *h
	first, latest := len(samples)-1, samples[len(samples)-1]
	for index := first - 1; index >= 0 && !samples[index+1].FollowsGap && samples[index].serving == latest.serving; index-- {
		if samples[index].acceptedFixes < samples[first].acceptedFixes {
			first = index
		}
		if samples[first].Time.Sub(samples[index].Time) >= stallTimeout || latest.Time.Sub(samples[index].Time) >= rateWindow {
			break
		}
	}
	return samples[first:]
}
