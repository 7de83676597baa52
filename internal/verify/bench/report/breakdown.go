package report

import (
	"slices"
	"time"

	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
)

// Breakdown divides the heal of one Restore by request and by shard. Every figure is in seconds.
type Breakdown struct {
	// StartUnixTime is the process start on the wall clock of the first shard.
	StartUnixTime float64 `json:"start_unix_s"`
	// These are the latencies of the requests that were sent during the heal.
	TicketLatency  *Distribution `json:"ticket_latency_s"`
	FixLatency     *Distribution `json:"fix_latency_s"`
	PaymentLatency *Distribution `json:"payment_latency_s"`

	Shards []ShardBreakdown `json:"shards"`
}

// ShardBreakdown holds the times from the process start until the repairs of one shard reached each stage.
type ShardBreakdown struct {
	Requested *Distribution `json:"requested_s"`
	Ticketed  *Distribution `json:"ticketed_s"`
	// Healed counts coins, and the others count requests.
	Healed *Distribution `json:"healed_s"`
	// MaxLag is the longest that a message or a timer of the shard was overdue.
	MaxLag float64 `json:"max_lag_s"`
}

// Distribution holds the quantiles of Count durations.
type Distribution struct {
	Count int     `json:"count"`
	P50   float64 `json:"p50"`
	P90   float64 `json:"p90"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
}

// measureDistribution sorts durations. It returns nil if there are none.
func measureDistribution(durations []time.Duration) *Distribution {
	if len(durations) == 0 {
		return nil
	}
	getSeconds := func(quantile float64) float64 { return *getQuantile(durations, quantile, time.Second) }
	return &Distribution{
		len(durations), getSeconds(0.5), getSeconds(0.9), getSeconds(0.99), getSeconds(0.999), getSeconds(1),
	}
}

// measureBreakdown describes the heal from the process start until end.
func (t *timeline) measureBreakdown(start, end time.Duration) Breakdown {
	b := Breakdown{PaymentLatency: measureDistribution(t.getLatencies(start, end))}
	var ticketLatencies, fixLatencies []time.Duration
	for index, shard := range t.shards {
		if index == 0 {
			b.StartUnixTime = float64(shard.LoadStart.Add(start).UnixMilli()) / 1000
		}
		var requestTimes, ticketTimes []time.Duration
		for _, request := range selectRequests(shard.TicketRequests, start, end) {
			requestTimes = append(requestTimes, request.SentAt-start)
			ticketTimes = append(ticketTimes, request.AnsweredAt-start)
			ticketLatencies = append(ticketLatencies, request.AnsweredAt-request.SentAt)
		}
		for _, fix := range selectRequests(shard.Fixes, start, end) {
			fixLatencies = append(fixLatencies, fix.AnsweredAt-fix.SentAt)
		}
		figures := ShardBreakdown{
			Requested: measureDistribution(requestTimes), Ticketed: measureDistribution(ticketTimes),
			Healed: measureDistribution(selectHealTimes(shard.Fractures.Healings, start, end)),
		}
		for _, sample := range selectSamples(shard.Samples, start, end) {
			figures.MaxLag = max(figures.MaxLag, sample.Lag.Seconds())
		}
		b.Shards = append(b.Shards, figures)
	}
	b.TicketLatency, b.FixLatency = measureDistribution(ticketLatencies), measureDistribution(fixLatencies)
	return b
}

func selectRequests(requests []control.RequestTime, start, end time.Duration) []control.RequestTime {
	return slices.DeleteFunc(slices.Clone(requests), func(request control.RequestTime) bool {
		return request.SentAt < start || request.SentAt > end
	})
}

// selectHealTimes returns the times from start until each coin of an online owner healed, up to end.
func selectHealTimes(healings []fracture.Healing, start, end time.Duration) (healTimes []time.Duration) {
	for _, healing := range healings {
		if healing.Cause != fracture.NotHealed && healing.WokenAt <= start && healing.At > start && healing.At <= end {
			healTimes = append(healTimes, healing.At-start)
		}
	}
	return healTimes
}
