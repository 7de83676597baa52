package monitor

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"example.com/lodestone/internal/buildinfo"
	"example.com/lodestone/internal/server/relaynode"
	"example.com/lodestone/internal/transport"
)

// RelayStatus is what one process of a separate relay says about itself.
type RelayStatus struct {
	Fleet string `json:"fleet"`
	// Server is the operator's server.
	Server            int              `json:"server"`
	Version           string           `json:"version"`
	Address           netip.AddrPort   `json:"address"`
	CertificateExpiry time.Time        `json:"certificate_expiry"`
	UptimeSeconds     float64          `json:"uptime_seconds"`
	CPUSeconds        float64          `json:"cpu_seconds"`
	PeakRSSBytes      int64            `json:"peak_rss_bytes"`
	WalletTraffic     transport.Stats  `json:"wallet_traffic"`
	ServerTraffic     transport.Stats  `json:"server_traffic"`
	Node              relaynode.Status `json:"node"`
}

// FetchRelayStatus returns the status of the relay whose status listener is at address.
func FetchRelayStatus(ctx context.Context, address string) (*RelayStatus, error) {
	status := new(RelayStatus)
	if err := fetchJSON(ctx, address, statusPath, status); err != nil {
		return nil, err
	}
	return status, nil
}

// NewRelayHandler returns the routes of a relay's status listener. All are GET; docs/relays.md lists them.
func NewRelayHandler(getStatus func() *RelayStatus) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildinfo.NewCollector())
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(func(output chan<- prometheus.Metric) { collectRelayMetrics(output, getStatus()) }))
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	for _, pattern := range []string{"GET /{$}", "GET " + statusPath} {
		routes.HandleFunc(pattern, func(response http.ResponseWriter, _ *http.Request) {
			writeJSON(response, encodeJSON(getStatus()))
		})
	}
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if getStatus().Node.IsReady {
			_, _ = fmt.Fprintln(response, "ready")
		} else {
			http.Error(response, "not ready", http.StatusServiceUnavailable)
		}
	})
	return routes
}

func collectRelayMetrics(output chan<- prometheus.Metric, status *RelayStatus) {
	node, counts := &status.Node, &status.Node.Gateway
	type values = map[string]uint64
	collectGauge := func(name, help string, value int) {
		collectMetric(output, prometheus.GaugeValue, "relay_"+name, help, "", map[string]int{"": value})
	}
	collectCounter := func(name, help, label string, values values) {
		collectMetric(output, prometheus.CounterValue, "relay_"+name+"_total", help, label, values)
	}
	readiness := 0
	if node.IsReady {
		readiness = 1
	}
	collectGauge("ready", "1 if the relay serves wallets.", readiness)
	collectGauge("linked_servers", "Servers with a recent ping.", node.Linked.Len())
	collectGauge("subscribers", "Wallets subscribed to notices.", counts.Subscribers)
	collectGauge("waiting_wallets", "Standing repairs in the queues.", counts.WaitingWallets)
	collectGauge("held_coins", "Coins in the fixes that their targets have not answered.", counts.HeldCoins)
	collectGauge("certificate_remaining_seconds", "Time until the certificate expires.",
		int(time.Until(status.CertificateExpiry).Seconds()))
	collectCounter("requests", "Authenticated wallet requests.", "operation",
		values{"poll": node.Polls, "collect": node.Collects})
	collectCounter("refusals", "Frames and messages that were not served.", "reason",
		values{"session": node.RefusedRequests, "malformed": node.MalformedRequests + node.MalformedServerMessages})
	collectCounter("events", "Protocol steps.", "event", values{
		"notice_pushed": counts.NoticesPushed, "tickets_pushed": counts.TicketsPushed,
		"fix_forwarded": node.ForwardedFixes, "notice_lapsed": counts.NoticesLapsed,
	})
	collectCounter("datagrams", "UDP datagrams.", "direction",
		values{"sent": status.WalletTraffic.DatagramsSent, "received": status.WalletTraffic.DatagramsReceived})
	collectCounter("dropped_messages", "Outgoing messages lost to a full queue or a missing connection.", "destination",
		values{"wallet": status.WalletTraffic.Dropped, "server": status.ServerTraffic.Dropped})
}

func (r *Status) countReadyRelays() (count int) {
	for _, relay := range r.Node.Relays {
		if relay.IsReady {
			count++
		}
	}
	return count
}
