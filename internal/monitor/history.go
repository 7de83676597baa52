package monitor

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

const (
	historyDuration = 10 * time.Minute
	// rateWindow is the span over which the heal rate is averaged.
	rateWindow = 5 * time.Second
)

// Sample is the fleet's number of fractured coins at one time.
type Sample struct {
	Time           time.Time `json:"time"`
	FracturedCoins int       `json:"fractured_coins"`
	serving        quorum.Set
}

// History holds the samples of the last ten minutes, oldest first.
type History []Sample

// Add appends a sample of report, and sets its HealRate and SecondsLeft. The
// rate ignores samples with another set of serving servers: a server that goes
// down takes its fractured coins out of the sum without healing them.
func (h *History) Add(report *FleetReport) {
	latest := Sample{report.Time, report.FracturedCoins, report.serving}
	*h = slices.DeleteFunc(*h, func(sample Sample) bool { return latest.Time.Sub(sample.Time) > historyDuration })
	first := latest
	for _, sample := range slices.Backward(*h) {
		if sample.serving != latest.serving || first.Time.Before(latest.Time.Add(-rateWindow)) {
			break
		}
		first = sample
	}
	*h = append(*h, latest)
	if healedCount := first.FracturedCoins - latest.FracturedCoins; healedCount > 0 && latest.FracturedCoins > 0 {
		report.HealRate = float64(healedCount) / latest.Time.Sub(first.Time).Seconds()
		report.SecondsLeft = float64(latest.FracturedCoins) / report.HealRate
	}
}
