package monitor

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// fleetSampleInterval is the least time between two rounds of requests to
	// the fleet, however many pages are open.
	fleetSampleInterval = 400 * time.Millisecond
	fleetFetchTimeout   = time.Second
)

// fleetHandler samples the fleet only when a page or a scraper asks, so an idle server scans nothing.
type fleetHandler struct {
	source  Source
	timeout time.Duration
	// sampler is used only under the mutex of latest.
	sampler Sampler
	latest  cachedResponse[fleetSample]
}

type fleetSample struct {
	status *FleetStatus
	// encoded is status, this server's index and the history as JSON.
	encoded []byte
}

func (h *fleetHandler) getSample() fleetSample {
	return h.latest.get(func() (fleetSample, time.Duration) {
		ctx, description, self := context.Background(), h.source.GetFleet(), h.source.GetStatus().Server
		if h.source.SocketPath != "" {
			ctx = WithLocalServer(ctx, description.Servers[self].StatusAddress, h.source.SocketPath)
		}
		status := h.sampler.Sample(ctx, description, h.timeout)
		return fleetSample{status, encodeJSON(struct {
			*FleetStatus
			Observer int     `json:"observer"`
			History  History `json:"history"`
		}{status, self, h.sampler.History})}, h.sampler.getInterval()
	})
}

func (h *fleetHandler) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	writeJSON(response, h.getSample().encoded)
}

// Describe implements prometheus.Collector. It describes nothing, so that registration does not sample the fleet.
func (*fleetHandler) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (h *fleetHandler) Collect(output chan<- prometheus.Metric) {
	status := h.getSample().status
	collect := func(name, help string, value int) {
		collectMetric(output, prometheus.GaugeValue, "fleet_"+name, help, "", map[string]int{"": value})
	}
	isComplete := 0
	if status.IsComplete {
		isComplete = 1
	}
	collect("counts_complete", "1 if every server's coins were counted; otherwise the counts are lower bounds.", isComplete)
	collect("fractured_coins", "Distinct coins that lack an authenticity number on any server.", status.FracturedCoins)
	collect("fenced_coins", "Distinct coins that are fenced on any server.", status.FencedCoins)
	collect("at_risk_coins", "Coins with fewer than 19 authenticity numbers.", status.AtRiskCoins)
	collect("fewest_ans", "The lowest number of authenticity numbers of any coin.", status.FewestANs)
}
