package report

import (
	"fmt"
	"runtime"
	"slices"
	"strings"

	"example.com/lodestone/internal/server"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/fracture"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/verify/checker"
)

const formatVersion = 2

// Report is the outcome of one repetition. A figure is nil if the run has nothing to measure it on.
type Report struct {
	Outcome
	Repetition   int                   `json:"repetition"`
	RoleFailures []control.RoleFailure `json:"role_failures,omitempty"`

	Violations    int                        `json:"violations"`
	CoinsLost     int                        `json:"coins_lost"`
	CoinsUnhealed int                        `json:"coins_unhealed"`
	Findings      map[string]checker.Finding `json:"findings"`
	CheckCounts   map[string]int64           `json:"check_counts"`

	FracturedCoins          int      `json:"fractured_coins"`
	HealSeconds             *float64 `json:"heal_seconds"`
	HealP99Seconds          *float64 `json:"heal_p99_seconds"`
	ConfirmedSeconds        *float64 `json:"confirmed_seconds"`
	RefutedInstalls         int      `json:"refuted_installs"`
	OnlineFracturedCoins    int      `json:"online_fractured_coins"`
	WakeToHealP99Seconds    *float64 `json:"wake_to_heal_p99_seconds"`
	FracturedWakes          int      `json:"wakes_with_fractured_coins"`
	TableLoadSeconds        *float64 `json:"table_load_seconds"`
	SettleSeconds           *float64 `json:"settle_seconds"`
	SettleTargetSeconds     *float64 `json:"settle_target_seconds"`
	IsSettleTargetMet       *bool    `json:"settle_target_met"`
	HealedByFix             int      `json:"healed_by_fix"`
	HealedByTransfer        int      `json:"healed_by_transfer"`
	HealedUnobserved        int      `json:"healed_unobserved"`
	OtherFractures          int      `json:"other_fractures"`
	OtherFractureSeconds    *float64 `json:"other_fracture_seconds"`
	OtherFractureP99Seconds *float64 `json:"other_fracture_p99_seconds"`
	WokenHealSeconds        *float64 `json:"woken_heal_seconds"`
	WokenHealP99Seconds     *float64 `json:"woken_heal_p99_seconds"`
	ServingSeconds          *float64 `json:"serving_seconds"`
	NoticeP50Seconds        *float64 `json:"notice_p50_seconds"`
	NoticeP99Seconds        *float64 `json:"notice_p99_seconds"`

	TransfersPerSecond          float64  `json:"transfers_per_s"`
	FailedTransfers             int      `json:"failed_transfers"`
	RetriedPayments             int      `json:"retried_payments"`
	Payments                    int      `json:"payments"`
	SkippedPayments             int64    `json:"skipped_payments"`
	ContestedPayments           int      `json:"contested_payments"`
	LateRivals                  int64    `json:"late_rivals"`
	QuietP50                    *float64 `json:"quiet_p50_ms"`
	QuietP99                    *float64 `json:"quiet_p99_ms"`
	StormP99                    *float64 `json:"storm_p99_ms"`
	SettleP99                   *float64 `json:"settle_p99_ms"`
	StalledPaymentSeconds       *float64 `json:"stalled_payment_seconds"`
	RestoredServerShare         *float64 `json:"restored_server_share"`
	RestoredServerShareInRepair *float64 `json:"restored_server_share_during_heal"`

	RepairRequests          *int64   `json:"repair_requests"`
	TicketsIssued           int64    `json:"tickets_issued"`
	TicketsExpired          int64    `json:"tickets_expired"`
	TicketsExpiredAtServers int64    `json:"tickets_expired_at_servers"`
	DiscoveryRate           *float64 `json:"discovery_requests_per_s_per_server"`
	IdlePacketRate          *float64 `json:"idle_packets_per_wallet_hour"`

	ServerCPUSeconds   float64 `json:"server_cpu_seconds"`
	WalletCPUSeconds   float64 `json:"wallet_cpu_seconds"`
	ServerPeakRSSBytes int64   `json:"server_peak_rss_bytes"`
	WalletPeakRSSBytes int64   `json:"wallet_peak_rss_bytes"`
	ServerDiskBytes    int64   `json:"server_disk_bytes"`
	Datagrams          int64   `json:"datagrams"`
	StreamReplies      int64   `json:"stream_replies"`
	WalletConnections  int64   `json:"wallet_connections"`
	Requests           int64   `json:"requests"`
	NATDrops           int64   `json:"nat_dropped_datagrams"`
	Suspensions        int64   `json:"suspensions"`
	FaultWakes         int64   `json:"wallets_woken_by_faults"`

	ServerMachines MachineLoad `json:"server_machines"`
	WalletMachines MachineLoad `json:"wallet_machines"`

	WalletsWereLimit       bool    `json:"wallets_were_limit"`
	MachineWasLimit        bool    `json:"machine_was_limit"`
	WalletSaturatedSeconds float64 `json:"wallet_saturated_seconds"`
	WalletPeakCPUShare     float64 `json:"wallet_peak_cpu_share"`
	WalletPeakLag          float64 `json:"wallet_peak_lag_ms"`

	WalletTransport   string             `json:"wallet_transport"`
	DisablePollSpread bool               `json:"disable_poll_spread"`
	IsRestoreWarm     bool               `json:"warm_restore"`
	Shards            int                `json:"shards"`
	PlainServers      []int              `json:"plain_servers,omitempty"`
	Hardware          string             `json:"hardware"`
	Overrides         map[string]float64 `json:"overridden_file_values,omitempty"`
	Workload          workload.Workload  `json:"workload"`

	Restores []Restore `json:"restores,omitempty"`
	Servers  []Server  `json:"servers"`
	Hosts    []Host    `json:"hosts,omitempty"`
	Relays   *Relays   `json:"relays,omitempty"`
	// HostErrors counts the failed responses to uncontested payments, by route and code.
	HostErrors map[string]int64 `json:"host_errors,omitempty"`
	Series     []Second         `json:"series"`

	// samples holds the shards' sums of counts, and their maxima of CPUShare and Lag.
	samples []control.Sample
	// idleCounts holds the sums of IdlePackets and IdleWalletHours.
	idleCounts control.Counts
}

// Host holds the figures of one host.
type Host struct {
	Index        int     `json:"index"`
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSBytes int64   `json:"peak_rss_bytes"`
	Kills        int     `json:"kills"`
	// StartSeconds has, for each process, the time until it answered through HTTP.
	StartSeconds []float64 `json:"start_seconds"`
}

// Server holds the figures of one supervised server.
type Server struct {
	Index        int             `json:"index"`
	CPUSeconds   float64         `json:"cpu_seconds"`
	PeakRSSBytes int64           `json:"peak_rss_bytes"`
	StealShare   float64         `json:"steal_share"`
	Starts       []Start         `json:"starts,omitempty"`
	Counters     server.Counters `json:"counters"`
}

// Start is one restart of a server. ServingSeconds is nil if the process never served.
type Start struct {
	At             float64  `json:"at_s"`
	ServingSeconds *float64 `json:"serving_seconds"`
}

// Second holds the figures of one second of the run.
type Second struct {
	At               int      `json:"at_s"`
	Transfers        int      `json:"transfers"`
	P50              *float64 `json:"p50_ms"`
	P99              *float64 `json:"p99_ms"`
	FracturedOnline  int      `json:"fractured_online"`
	FracturedOffline int      `json:"fractured_offline"`
	// LastSaveSeconds is when the last of the uncontested payments that arrived in this second was saved.
	LastSaveSeconds *float64 `json:"last_save_s"`
}

// Build merges the results of one repetition of plan.
func Build(plan *control.Plan, repetition control.Repetition) *Report {
	r := &Report{
		Repetition: repetition.Number, RoleFailures: repetition.Failures, WalletTransport: "independent", DisablePollSpread: plan.DisablePollSpread,
		IsRestoreWarm: plan.IsRestoreWarm, Shards: plan.ShardCount, PlainServers: plan.PlainServers,
		Overrides: plan.Overrides, Workload: plan.Workload,
	}
	if plan.Workload.Hosts > 0 {
		r.WalletTransport, r.HostErrors = "hosted", map[string]int64{}
	}
	results := slices.SortedFunc(slices.Values(repetition.Results), func(a, b *control.Result) int { return a.Role.Index - b.Role.Index })
	r.Hardware = describeHardware(results)
	r.ServerMachines, r.WalletMachines = measureMachineLoad(results, control.KindServer), measureMachineLoad(results, control.KindWallets)
	merged := timeline{starts: map[int][]control.ProcessStart{}}
	merged.healings = make([]fracture.Healing, 0, countHealings(results))
	findings := checker.NewFindings()
	r.RefutedInstalls = applyInstalls(results)
	for _, result := range results {
		switch {
		case result.Server != nil:
			r.addServer(result)
			merged.starts[result.Role.Index] = result.Server.Starts
		case result.Host != nil:
			r.addHost(result)
		case result.Relay != nil:
			r.addRelay(result)
		default:
			r.addShard(result)
			merged.addShard(result.Shard)
			hasServer := slices.ContainsFunc(results, func(other *control.Result) bool { return other.Server != nil && other.Machine == result.Machine })
			merged.bottlenecks = append(merged.bottlenecks, classifySamples(result.Shard.Samples, hasServer))
			findings.Merge(result.Shard.Findings)
		}
	}
	r.Findings, r.CheckCounts = findings.Violations, findings.Counts
	r.CoinsLost, r.CoinsUnhealed = r.Findings[checker.RuleCoinLost.String()].Count, r.Findings[checker.RuleCoinUnhealed.String()].Count
	r.Violations = findings.CountViolations() - r.CoinsLost - r.CoinsUnhealed
	verdict := VerdictPassed
	if len(r.Findings) > 0 {
		verdict = VerdictFailed
	} else if plan.SkipAudit || findings.IsAuditPartial() ||
		slices.ContainsFunc(r.RoleFailures, func(failure control.RoleFailure) bool { return !failure.IsReplaced }) {
		verdict = VerdictIncomplete
	}
	r.Outcome = newOutcome(plan.Workload.Name, verdict)
	if r.idleCounts.IdleWalletHours > 0 {
		r.IdlePacketRate = new(float64(r.idleCounts.IdlePackets) / r.idleCounts.IdleWalletHours)
	}
	r.measureHealing(&merged)
	r.measurePayments(&merged)
	r.measureSettling(&merged)
	r.measureRestores(&merged)
	r.measureSaturation(&merged)
	return r
}

func (r *Report) addServer(result *control.Result) {
	r.ServerCPUSeconds += result.CPUTime.Seconds()
	r.ServerPeakRSSBytes = max(r.ServerPeakRSSBytes, result.PeakRSSBytes)
	r.ServerDiskBytes = max(r.ServerDiskBytes, result.Server.DiskBytes)
	r.TicketsExpiredAtServers += int64(result.Server.Counters.TicketsExpired)
	r.TicketsExpired += int64(result.Server.Counters.TicketsExpired)
	figures := Server{result.Role.Index, result.CPUTime.Seconds(), result.PeakRSSBytes, result.StealShare, nil, result.Server.Counters}
	for _, processStart := range result.Server.Starts {
		start := Start{At: processStart.At.Seconds()}
		if processStart.ServingAt != 0 {
			start.ServingSeconds = new((processStart.ServingAt - processStart.At).Seconds())
		}
		figures.Starts = append(figures.Starts, start)
	}
	r.Servers = append(r.Servers, figures)
	if r.Workload.Hosts > 0 {
		r.addTraffic(result.Server.HostCounts)
		r.TicketsIssued += int64(result.Server.Counters.TicketsIssued)
	}
}

func (r *Report) addHost(result *control.Result) {
	r.WalletCPUSeconds += result.CPUTime.Seconds()
	figures := Host{result.Role.Index, result.CPUTime.Seconds(), result.PeakRSSBytes, result.Host.KillCount, nil}
	for _, duration := range result.Host.StartDurations {
		figures.StartSeconds = append(figures.StartSeconds, duration.Seconds())
	}
	r.Hosts = append(r.Hosts, figures)
}

func (r *Report) addTraffic(counts control.Counts) {
	r.Datagrams += counts.Datagrams
	r.StreamReplies += counts.StreamMessages
	r.NATDrops += counts.NATDrops
	r.idleCounts.IdlePackets += counts.IdlePackets
	r.idleCounts.IdleWalletHours += counts.IdleWalletHours
}

func (r *Report) addShard(result *control.Result) {
	counts := result.Shard.Counts
	r.WalletCPUSeconds += result.CPUTime.Seconds()
	r.WalletPeakRSSBytes = max(r.WalletPeakRSSBytes, result.PeakRSSBytes)
	r.SkippedPayments += counts.SkippedPayments
	r.LateRivals += counts.LateRivals
	r.Suspensions += counts.Suspensions
	r.FaultWakes += counts.FaultWakes
	r.addSamples(result.Shard.Samples)
	if r.Workload.Hosts > 0 {
		for code, count := range result.Shard.HostErrors {
			r.HostErrors[code] += count
		}
		return // The servers have counted the traffic.
	}
	r.TicketsIssued += counts.TicketsIssued
	r.TicketsExpired += counts.TicketsExpired
	r.WalletConnections += counts.Connections
	r.Requests += counts.Requests
	r.addTraffic(counts)
}

// addSamples merges the samples of one shard, whose cumulative counts stay at their last values.
func (r *Report) addSamples(samples []control.Sample) {
	extend := func(series []control.Sample, length int) []control.Sample {
		var last control.Sample
		if len(series) > 0 {
			last.RepairRequests, last.Fixes = series[len(series)-1].RepairRequests, series[len(series)-1].Fixes
		}
		return slices.Concat(series, slices.Repeat([]control.Sample{last}, max(length-len(series), 0)))
	}
	r.samples = extend(r.samples, len(samples))
	for index, sample := range extend(samples, len(r.samples)) {
		total := &r.samples[index]
		total.FracturedOnline += sample.FracturedOnline
		total.FracturedOffline += sample.FracturedOffline
		total.RepairRequests += sample.RepairRequests
		total.Collections += sample.Collections
		total.Fixes += sample.Fixes
		total.CPUShare, total.Lag = max(total.CPUShare, sample.CPUShare), max(total.Lag, sample.Lag)
	}
}

// describeHardware counts the machines by their roles and hardware.
func describeHardware(results []*control.Result) string {
	kinds := map[control.Machine][]string{}
	for _, result := range results {
		kinds[result.Machine] = append(kinds[result.Machine], string(result.Role.Kind))
	}
	machineCounts := map[string]int{}
	for machine, roleKinds := range kinds {
		slices.Sort(roleKinds)
		machineCounts[fmt.Sprintf("%d cores of %s, %.0f GiB (%s)", machine.CoreCount, machine.CPUModel,
			float64(machine.MemoryBytes)/(1<<30), strings.Join(slices.Compact(roleKinds), " and "))]++
	}
	var groups []string
	for description, count := range machineCounts {
		groups = append(groups, fmt.Sprintf("%d x %s", count, description))
	}
	slices.Sort(groups)
	return strings.Join(append(groups, runtime.Version()), "; ")
}
