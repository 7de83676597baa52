package monitor

import (
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"example.com/lodestone/internal/buildinfo"
	"example.com/lodestone/internal/migrate/votes"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/server/membership"
	"example.com/lodestone/internal/wire"
)

const metricPrefix = "lodestone_"

// Metrics holds the measurements that a Status does not carry.
type Metrics struct {
	// SyncDuration observes each group commit, in seconds.
	SyncDuration prometheus.Histogram
	// CheckpointFailures counts checkpoints that returned an error.
	CheckpointFailures prometheus.Counter
	// SnapshotFailures counts snapshot requests that returned an error.
	SnapshotFailures prometheus.Counter

	ticketAge   prometheus.Histogram
	peerLatency *prometheus.HistogramVec
}

// slowSyncSeconds is the threshold of the alert LodestoneSlowSync. Prometheus interpolates within a bucket, so one must end there.
const slowSyncSeconds = 0.1

// NewMetrics returns empty metrics.
func NewMetrics() *Metrics {
	latencyBuckets := prometheus.ExponentialBuckets(0.00025, 2, 15)
	return &Metrics{
		SyncDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "sync_duration_seconds", Help: "Time to write and sync one group commit and send its replies.",
			Buckets: slices.Sorted(slices.Values(append([]float64{slowSyncSeconds}, latencyBuckets...))),
		}),
		CheckpointFailures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "checkpoint_failures_total", Help: "Checkpoints that failed and will be retried.",
		}),
		SnapshotFailures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "snapshot_failures_total", Help: "Snapshot requests that failed.",
		}),
		ticketAge: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "ticket_age_seconds", Help: "Age of the oldest ticket of each accepted fix.",
			Buckets: []float64{0.01, 0.03, 0.1, 0.3, 1, 3, 10, 20, 30},
		}),
		peerLatency: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "peer_latency_seconds", Help: "Round-trip time of ticket checks and queries.", Buckets: latencyBuckets,
		}, []string{"peer"}),
	}
}

// NewObserver returns the observer through which a Node fills m.
func (m *Metrics) NewObserver() server.Observer {
	// A peer's series appears with its first sample, which queries and ticket checks may report at the same time.
	var getPeerObservers [coin.MaxServers]func() prometheus.Observer
	for peer := range getPeerObservers {
		getPeerObservers[peer] = sync.OnceValue(func() prometheus.Observer {
			return m.peerLatency.WithLabelValues(strconv.Itoa(peer))
		})
	}
	return server.Observer{
		TicketAge: func(age time.Duration) { m.ticketAge.Observe(age.Seconds()) },
		PeerLatency: func(peer coin.ServerIndex, latency time.Duration) {
			getPeerObservers[peer]().Observe(latency.Seconds())
		},
	}
}

func (m *Metrics) newRegistry(getStatus func() *Status) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(buildinfo.NewCollector())
	registry.MustRegister(
		m.SyncDuration, m.CheckpointFailures, m.SnapshotFailures, m.ticketAge, m.peerLatency,
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.CollectorFunc(func(output chan<- prometheus.Metric) {
			status := getStatus()
			collectGauges(output, status)
			collectCounters(output, status)
		}),
	)
	return registry
}

// collectMetric writes one sample per element of values, whose keys are the values of label.
func collectMetric[Value int | uint64 | float64](output chan<- prometheus.Metric, kind prometheus.ValueType, name, help, label string, values map[string]Value) {
	for labelValue, value := range values {
		labels := prometheus.Labels{}
		if label != "" {
			labels[label] = labelValue
		}
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), kind, float64(value))
	}
}

func collectGauges(output chan<- prometheus.Metric, status *Status) {
	node := &status.Node
	collect := func(name, help string, value float64) {
		collectMetric(output, prometheus.GaugeValue, name, help, "", map[string]float64{"": value})
	}
	states := map[string]int{}
	for _, state := range statusStates {
		states[string(state)] = 0
	}
	states[string(status.State)] = 1
	collectMetric(output, prometheus.GaugeValue, "state", "1 for the server's current state.", "state", states)
	collect("catch_up_progress_ratio", "Share of the coin table that catch-up has compared.", status.getCatchUpProgress())
	collect("incarnations", "Recoveries of this server, its first start included.", float64(node.Incarnations))
	collect("coins", "Minted coins.", float64(node.Coins.Coins))
	collect("fractured_coins", "Coins held without an authenticity number, which their wallets must repair.", float64(node.Coins.WithoutNumber))
	collect("fenced_coins", "Coins that recovery has not cleared.", float64(node.Coins.Fenced))
	collect("open_votes", "Coins with a vote for their next owner.", float64(node.Coins.Votes))
	collect("repair_credits", "Coins in the repairs that this server relays.", float64(node.Gateway.ActiveCoins))
	collect("repair_allowance", "Coins that relays may have in unanswered fixes for this server.",
		float64(node.AllowedFixCoins))
	collect("repair_rate_limit", "Repairs that this server may start in one second.", node.Gateway.Rate)
	collect("repair_load_ratio", "Queueing over its limit. Above 1, repairs slow down.", node.Gateway.LoadRatio)
	collect("subscribers", "Wallets subscribed to notices.", float64(node.Gateway.Subscribers))
	collect("relay_links", "Linked separate relays of all operators.", float64(node.RelayLinks))
	collect("ready_relays", "Separate relays to which this server refers wallets.", float64(status.countReadyRelays()))
	collect("disconnected_relays", "Separate relays of this server that have lost their link.", float64(len(status.DisconnectedRelays)))
	damage := 0.0
	if status.IsStoreDamaged {
		damage = 1
	}
	collect("store_damaged", "1 if this process found damaged data at start or in a snapshot.", damage)
	collect("wallet_streams", "Open TCP connections of wallets.", float64(status.WalletStreams))
	collect("peer_queue_bytes", "Bytes that the peer links have yet to write.", float64(status.PeerQueueBytes))
	collect("address_unreachable", "1 if peers cannot connect to this server's published addresses.", float64(min(len(status.AddressError), 1)))
	collect("duplicate_identities", "Servers, this one included, whose identity several running processes use.", float64(len(status.DuplicateHosts)))
	causes := map[string]int{string(membership.DiscardAbandoned): 0, string(membership.DiscardForeign): 0}
	if node.DiscardCause != "" {
		causes[string(node.DiscardCause)] = 1
	}
	collectMetric(output, prometheus.GaugeValue, "discarded_disk", "1 if this process discarded its data.", "cause", causes)
	waits := map[string]int{}
	for _, wait := range votes.Waits {
		waits[string(wait)] = 0
	}
	if node.Migration.Wait != "" {
		waits[string(node.Migration.Wait)] = node.Migration.Servers.Len()
	}
	collectMetric(output, prometheus.GaugeValue, "migration_awaited_servers",
		"Servers for which the migration of an earlier release's data waits.", "reason", waits)
	if status.SnapshotAgeSeconds != nil {
		collect("snapshot_age_seconds", "Time since the last snapshot of the data directory.", *status.SnapshotAgeSeconds)
	}
	collectMetric(output, prometheus.GaugeValue, "peers", "Other servers, by what is known of them.", "condition", map[string]int{
		"connected": status.ConnectedPeers, "live": node.LivePeers.Len(), "serving": node.ServingPeers.Len(),
	})
	collectMetric(output, prometheus.GaugeValue, "queue_depth", "Items waiting in each queue.", "queue", map[string]int{
		"unsynced_messages": node.UnsyncedMessages, "pending_fixes": node.PendingFixCoins, "held_fixes": node.Gateway.HeldCoins,
		"waiting_wallets": node.Gateway.WaitingWallets, "query_coins": node.PendingQueryCoins,
	})
}

func collectCounters(output chan<- prometheus.Metric, status *Status) {
	totals, notices := &status.Node.Counters, &status.Node.Gateway
	type values = map[string]uint64
	collect := func(name, help, label string, values values) {
		collectMetric(output, prometheus.CounterValue, name+"_total", help, label, values)
	}
	requests, fixResults := values{}, values{}
	for operation := wire.OpPoll; int(operation) < len(totals.Requests); operation++ {
		requests[operation.String()] = totals.Requests[operation]
	}
	for result, count := range totals.FixResults {
		fixResults[replica.Result(result).String()] = count
	}
	collect("requests", "Authenticated wallet requests.", "operation", requests)
	collect("fixes", "Coins in fix requests; every result but pass is a refusal.", "result", fixResults)
	collect("refusals", "Frames and messages that were not served.", "reason", values{
		"unknown_key": totals.UnknownKeyFrames, "malformed": totals.MalformedRequests + totals.MalformedPeerMessages, "rate_limited": totals.RateLimitedFrames,
		"busy": totals.BusyReplies, "wire_version": status.WalletTraffic.OtherVersionPackets, "relay_overloaded": totals.DroppedFrames,
	})
	collect("tickets", "Repair tickets.", "event", values{
		"issued": totals.TicketsIssued, "checked": totals.TicketsChecked, "expired": totals.TicketsExpired, "invalid": totals.TicketsInvalid,
	})
	collect("events", "Protocol steps.", "event", values{
		"vote": totals.Votes, "confirm": totals.Confirms, "query": totals.Queries, "round_advance": totals.RoundAdvances,
		"grant_issued": notices.NoticesIssued, "grant_completed": notices.NoticesAnswered, "grant_lapsed": notices.NoticesLapsed,
		"frame_relayed": totals.RelayedFrames, "notice_pushed": notices.NoticesPushed,
		"tickets_pushed": notices.TicketsPushed, "result_deferred": notices.DeferredResults,
		"coin_adopted": totals.CoinsAdopted, "missed_record": totals.MissedRecords, "lock": totals.Locks,
		"completion": totals.Completions, "referral": totals.Referrals,
	})
	collect("rollback_conflicts", "Coins of which a peer held a record that only corrupt data or too many rollbacks explain.", "", values{"": totals.RollbackConflicts})
	collect("catch_up_bytes", "Bytes exchanged by catch-up.", "", values{"": totals.CatchUpBytes})
	collect("mint_votes", "Votes for new coins, which the mint key authorized.", "", values{"": totals.MintVotes})
	collect("evicted_streams", "Wallet TCP connections closed for lack of a slot or of memory.", "", values{"": status.WalletTraffic.EvictedStreams})
	collect("datagrams", "UDP datagrams.", "direction", values{
		"sent": status.WalletTraffic.DatagramsSent, "received": status.WalletTraffic.DatagramsReceived,
	})
	collect("dropped_messages", "Outgoing messages lost to a full queue or a missing connection.", "destination", values{
		"wallet": status.WalletTraffic.Dropped, "peer": status.PeerTraffic.Dropped,
	})
}
