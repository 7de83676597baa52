package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

func formatFigure(value *float64, digitCount int) string {
	switch {
	case value == nil:
		return "-"
	case *value == math.MaxFloat64:
		return "infinite"
	}
	return strconv.FormatFloat(*value, 'f', digitCount, 64)
}

func (r *Report) describeSettling() string {
	text := "no fault to settle"
	if r.SettleSeconds != nil {
		text = fmt.Sprintf("settled in %s s", formatFigure(r.SettleSeconds, 2))
		if r.IsSettleTargetMet != nil {
			text += fmt.Sprintf(" (target %s s %s)", formatFigure(r.SettleTargetSeconds, 1), map[bool]string{true: "met", false: "MISSED"}[*r.IsSettleTargetMet])
		}
		text += fmt.Sprintf(", payments stalled %s s, then p99 %s ms", formatFigure(r.StalledPaymentSeconds, 2), formatFigure(r.SettleP99, 1))
	}
	if r.RepairRequests != nil {
		text += fmt.Sprintf(", %d repair requests", *r.RepairRequests)
	}
	if r.WalletsWereLimit {
		text += "; THE WALLET PROCESSES WERE THE LIMIT"
	}
	if r.MachineWasLimit {
		text += "; THE MACHINE WAS OVERLOADED"
	}
	return text
}

// Summarize returns the main figures of r as one screen of text.
func (r *Report) Summarize() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-10s %s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine(r.Verdict, "%s, run %d, %s wallets: %d violations, %d coins lost, %d unhealed; %s", r.Name, r.Repetition, r.WalletTransport, r.Violations, r.CoinsLost, r.CoinsUnhealed, r.describeSettling())
	addLine("fractured", "%d coins; healed by fix %d, by transfer %d, unobserved %d; %d other fractures, healed in at most %s s",
		r.FracturedCoins, r.HealedByFix, r.HealedByTransfer, r.HealedUnobserved, r.OtherFractures, formatFigure(r.OtherFractureSeconds, 2))
	addLine("heal", "all %s s, 99%% %s s; woken wallets all %s s, 99%% %s s",
		formatFigure(r.HealSeconds, 2), formatFigure(r.HealP99Seconds, 2), formatFigure(r.WokenHealSeconds, 2), formatFigure(r.WokenHealP99Seconds, 2))
	addLine("online", "%d fractured coins, confirmed after %s s, %d installs refuted; "+
		"%d wakes with fractured coins, p99 %s s to heal",
		r.OnlineFracturedCoins, formatFigure(r.ConfirmedSeconds, 2), r.RefutedInstalls,
		r.FracturedWakes, formatFigure(r.WakeToHealP99Seconds, 2))
	addLine("recovery", "table loaded after %s s, serving after %s s; wallets knew after %s s (median), %s s (p99)",
		formatFigure(r.TableLoadSeconds, 2), formatFigure(r.ServingSeconds, 2),
		formatFigure(r.NoticeP50Seconds, 2), formatFigure(r.NoticeP99Seconds, 2))
	for _, restore := range r.Restores {
		addLine("restore", "%s", restore.describe())
	}
	addLine("payments", "%.0f changes/s of %.0f; %d payments, %d failed, %d skipped, %d contested, %d late rivals",
		r.TransfersPerSecond, r.Workload.TransfersPerSecond, r.Payments, r.FailedTransfers, r.SkippedPayments, r.ContestedPayments, r.LateRivals)
	if len(r.Hosts) > 0 {
		addLine("errors", "%d payments got an error from a host at least once: %v", r.RetriedPayments, r.HostErrors)
	}
	for _, host := range r.Hosts {
		addLine("host", "%d: CPU %.0f s, or %.2f ms a payment; memory %d MB, started in %.1f s", host.Index,
			host.CPUSeconds, 1000*host.CPUSeconds*float64(len(r.Hosts))/float64(max(r.Payments, 1)),
			host.PeakRSSBytes/1e6, host.StartSeconds)
	}
	if relays := r.Relays; relays != nil {
		addLine("relays", "%d polls, %d fixes, %d kills and pauses; CPU %.0f s of the servers', memory %d MB",
			relays.Polls, relays.ForwardedFixes, relays.Faults, relays.CPUSeconds, relays.PeakRSSBytes/1e6)
	}
	addLine("traffic", "%s idle packets an hour per wallet; NAT dropped %d; %d suspensions, %d wakes by faults",
		formatFigure(r.IdlePacketRate, 0), r.NATDrops, r.Suspensions, r.FaultWakes)
	addLine("latency", "quiet p50 %s ms, p99 %s ms; storm p99 %s ms; restored server's share %s (%s during the heal)",
		formatFigure(r.QuietP50, 1), formatFigure(r.QuietP99, 1), formatFigure(r.StormP99, 1), formatFigure(r.RestoredServerShare, 4), formatFigure(r.RestoredServerShareInRepair, 4))
	addLine("repair", "%d tickets issued, %d expired; discovery %s requests/s per server", r.TicketsIssued, r.TicketsExpired, formatFigure(r.DiscoveryRate, 0))
	addLine("probes", "fixes with 12 issuers %d, a withdrawn ticket %d, an earlier owner %d, expired tickets %d, valid tickets %d",
		r.CheckCounts["probes_with_12_issuers"], r.CheckCounts["probes_with_a_withdrawn_ticket"], r.CheckCounts["probes_with_an_earlier_owner"],
		r.CheckCounts["probes_with_expired_tickets"], r.CheckCounts["probes_with_valid_tickets"])
	addLine("cost", "CPU %.0f s servers, %.0f s wallets; %d requests, %d datagrams, %d stream replies, %d connections", r.ServerCPUSeconds, r.WalletCPUSeconds, r.Requests, r.Datagrams, r.StreamReplies, r.WalletConnections)
	addLine("size", "server memory %d MB, disk %d MB; shard memory %d MB", r.ServerPeakRSSBytes/1e6, r.ServerDiskBytes/1e6, r.WalletPeakRSSBytes/1e6)
	addLine("wallets", "%d shards, saturated for %.1f s; peak CPU share %.2f, peak lag %.0f ms", r.Shards, r.WalletSaturatedSeconds, r.WalletPeakCPUShare, r.WalletPeakLag)
	addLine("steal", "servers: %s; wallets: %s", r.ServerMachines.describe(), r.WalletMachines.describe())
	addLine("hardware", "%s", r.Hardware)
	for _, failure := range r.RoleFailures {
		addLine("role", "%s in phase %s: %s; replaced: %t", failure.Role, failure.Phase, failure.Reason, failure.IsReplaced)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Findings)) {
		addLine("violation", "%d x %s, such as: %s", r.Findings[rule].Count, rule, r.Findings[rule].Examples[0])
	}
	return text.String()
}
