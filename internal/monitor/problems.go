package monitor

import (
	"fmt"
	"slices"
	"strings"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"example.com/lodestone/internal/migrate/votes"
	"example.com/lodestone/internal/wire"
)

// Problem is one way in which a fleet is not healthy.
type Problem struct {
	// IsCritical means that an operator must act now.
	IsCritical bool   `json:"is_critical"`
	Text       string `json:"text"`
}

// listProblems returns the problems of status, the critical ones first.
func listProblems(status *FleetStatus) []Problem {
	critical, others, printer := []Problem{}, []Problem{}, message.NewPrinter(language.English)
	addCritical := func(format string, values ...any) {
		critical = append(critical, Problem{true, printer.Sprintf(format, values...)})
	}
	addWarning := func(format string, values ...any) {
		others = append(others, Problem{false, printer.Sprintf(format, values...)})
	}
	switch spareCount := status.ServingCount - status.Quorum; {
	case spareCount < 0:
		addCritical("No quorum: payments need %d servers", status.Quorum)
	case status.ServingCount == len(status.Servers):
	case spareCount == 0:
		addCritical("No spare server: payments stop if one more fails")
	case status.ServingCount < status.SafeANCount:
		addCritical("Many servers down: payments stop if %d more fail; restore no server", spareCount+1)
	default:
		addWarning("Degraded: %d not serving, so the counts of coins are lower bounds", len(status.Servers)-status.ServingCount)
	}
	if indexes := status.ListServers(func(server ServerSummary) bool {
		return slices.Contains(statusStates, server.State) && server.WireVersion != wire.Version
	}); len(indexes) > 0 {
		addCritical("Servers %v do not use this program's wire version, %d: servers and wallets talk only within one version", indexes, wire.Version)
	}
	if indexes := status.ListServers(func(server ServerSummary) bool { return server.FleetSequence > status.Sequence }); len(indexes) > 0 {
		addWarning("Servers %v report a later fleet file than sequence %d: use theirs", indexes, status.Sequence)
	}
	if indexes := status.ListServers(func(server ServerSummary) bool {
		return slices.Contains(statusStates, server.State) && server.FleetSequence < status.Sequence
	}); len(indexes) > 0 {
		addWarning("Servers %v have not adopted succession %d, and accept retired keys: install this fleet file there", indexes, status.Sequence)
	}
	for _, wait := range votes.Waits {
		index := slices.IndexFunc(status.Servers, func(server ServerSummary) bool { return server.MigrationWait == wait })
		if index >= 0 {
			addWarning("The migration on server %d waits for servers %v, because %s",
				index, status.Servers[index].MigrationServers, wait.Describe())
		}
	}
	if stalled := status.ListServers(func(server ServerSummary) bool { return server.State == StateStalled }); len(stalled) > 0 {
		addCritical("Stalled disks, whose syncs do not return: servers %v", stalled)
	}
	if indexes := status.ListServers(func(server ServerSummary) bool { return server.IsStoreDamaged }); len(indexes) > 0 {
		addCritical("Servers %v have found damaged data: check their disks, then restart them", indexes)
	}
	if indexes := status.ListServers(func(server ServerSummary) bool { return server.IsCheckpointFailing }); len(indexes) > 0 {
		addCritical("Servers %v cannot write a checkpoint, so their logs grow: check their free space", indexes)
	}
	if indexes := status.ListServers(func(server ServerSummary) bool { return server.hasOldSnapshot }); len(indexes) > 0 {
		addWarning("Servers %v have written no snapshot for a day", indexes)
	}
	if indexes := status.ListServers(func(server ServerSummary) bool { return server.isSnapshotFailing }); len(indexes) > 0 {
		addWarning("The latest snapshot of servers %v has failed: see their logs", indexes)
	}
	if index := slices.IndexFunc(status.Servers, func(server ServerSummary) bool {
		return server.lacksPeers(status.ServingCount) && !server.isConnecting
	}); index >= 0 {
		addWarning("Server %d hears only %d of the %d others that serve: check the peer ports",
			index, status.Servers[index].LivePeers, status.ServingCount-1)
	}
	for _, server := range status.Servers {
		// %q keeps a server's text from reaching a terminal as control characters.
		if len(server.DuplicateHosts) > 0 {
			addCritical("Several processes run with the identity of server %d, at %.200q: stop all but one", server.Server, strings.Join(server.DuplicateHosts, ", "))
		}
		if server.HadForeignDisk {
			addCritical("Server %d started on data from another copy of the fleet, such as a rehearsal, and discarded it: check its snapshots, then restart it", server.Server)
		}
		if len(server.UnservedIPs) > 0 {
			addWarning("Server %d does not answer at %.200q, which its host name has and its machine lacks: "+
				"check DNS and its interfaces", server.Server, fmt.Sprint(server.UnservedIPs))
		}
		if server.AddressError != "" {
			addCritical("Server %d is unreachable at its published address: %.400q", server.Server, server.AddressError)
		}
	}
	if slices.ContainsFunc(status.Servers, func(server ServerSummary) bool { return server.RollbackConflicts > 0 && server.FencedCoins > 0 }) {
		addCritical("Rollback bound exceeded: start all servers, and restore none")
	} else if index := slices.IndexFunc(status.Servers, func(server ServerSummary) bool { return server.HasConflict }); index >= 0 {
		addCritical("Servers disagree on a coin's owner: the log of server %d names them", index)
	} else if indexes := status.ListServers(func(server ServerSummary) bool { return server.RollbackConflicts > 0 }); len(indexes) > 0 {
		addCritical("Servers %v have found conflicting records of a coin: read their logs, then restart them", indexes)
	}
	if status.FencedCoins > 0 {
		addWarning("Fenced coins, which recovery has not cleared: %d; 'fleet fenced' lists them", status.FencedCoins)
	}
	if status.FracturedCoins > 0 && status.ServingCount < status.Quorum {
		addWarning("Fractured coins, which heal when their wallets are online and %d servers serve: %d", status.Quorum, status.FracturedCoins)
	} else if status.FracturedCoins > 0 {
		addWarning("Fractured coins, which stay spendable and heal when their wallets are online: %d; "+
			"the fewest ANs are %d", status.FracturedCoins, status.FewestANs)
	}
	if behind := status.ListServersBehind(); len(behind) > 0 {
		addWarning("Servers %v are still learning which transfers they missed, so the counts of coins are lower bounds", behind)
	} else if !status.IsComplete && status.ServingCount == len(status.Servers) {
		addWarning("A server's list of coins did not arrive, so the counts of coins are lower bounds")
	}
	for _, line := range listRelayProblems(status) {
		addWarning("%s", line)
	}
	return append(critical, others...)
}
