package walletapi

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/lodestone/internal/buildinfo"
	"example.com/lodestone/wallet"
)

const metricPrefix = "lodestone_wallet_"

// metrics holds the daemon's measurements. No label comes from a request's text.
type metrics struct {
	factory        promauto.Factory
	handler        http.Handler
	requests       *prometheus.CounterVec
	durations      *prometheus.HistogramVec
	reservedBytes  prometheus.Gauge
	queuedRequests prometheus.Gauge
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildinfo.NewCollector())
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	return &metrics{
		factory: factory,
		handler: promhttp.HandlerFor(registry, promhttp.HandlerOpts{}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: metricPrefix + "requests_total", Help: "Finished requests, by route and by error code or ok.",
		}, []string{"route", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "request_duration_seconds", Help: "Time from a request's headers to the end of its response.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 18),
		}, []string{"route"}),
		reservedBytes: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "reserved_bytes", Help: "Size of the large bodies and payments of running requests.",
		}),
		queuedRequests: factory.NewGauge(prometheus.GaugeOpts{
			Name: metricPrefix + "queued_requests", Help: "Large requests that wait for memory.",
		}),
	}
}

func (m *metrics) observeRequest(route, code string, duration time.Duration) {
	m.requests.WithLabelValues(route, code).Inc()
	m.durations.WithLabelValues(route).Observe(duration.Seconds())
}

func (m *metrics) addGauge(name, help string, labels prometheus.Labels, getValue func() int) {
	m.factory.NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help, ConstLabels: labels}, func() float64 { return float64(getValue()) })
}

func (m *metrics) addBalance(getBalance func() wallet.Balance) {
	for state, getCount := range map[wallet.CoinState]func() int{
		wallet.StateOwned: func() int { return getBalance().Owned }, wallet.StateSent: func() int { return getBalance().Sent },
		wallet.StateIncoming: func() int { return getBalance().Incoming }, wallet.StateRotating: func() int { return getBalance().Rotating },
	} {
		m.addGauge("coins", "The value of the coins in each state.",
			prometheus.Labels{"state": string(state)}, getCount)
	}
	m.addGauge("suspect_coins", "Coins that are not known to pass on all 25 servers.", nil, func() int { return getBalance().Suspect })
}

func (m *metrics) addWallet(w *wallet.Wallet) {
	m.addBalance(w.Balance)
	m.addOpenGapsGauge(func() int { return convertToInteger(w.Gap().IsOpen) })
}

func (m *metrics) addOpenGapsGauge(getCount func() int) {
	m.addGauge("open_gaps", "Wallets that may have forgotten operations, and refuse unknown keys.", nil, getCount)
}

func (c *call) serveMetrics() error {
	setWriteDeadline(c.response)
	c.metrics.handler.ServeHTTP(c.response, c.request)
	return nil
}

// getHealth asks no server: a restart of the daemon cannot cure an outage of the fleet.
func (c *call) getHealth() (map[string]string, error) {
	select {
	case <-c.stopping:
		return nil, errShuttingDown
	default:
		return map[string]string{"status": "ok"}, nil
	}
}
