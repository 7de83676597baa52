package monitor

import (
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/server/relaytable"
	"example.com/lodestone/internal/wire"
)

// minCertificateLifetime is the threshold of the alert LodestoneRelayCertificateExpiring.
const minCertificateLifetime = 7 * 24 * time.Hour

// RelaySummary is what a server knows of one of its relays.
type RelaySummary struct {
	relaytable.Description
	// IsDisconnected means that the relay has no link to its server. IsRevoked means that the server refuses it.
	IsDisconnected bool `json:"is_disconnected,omitempty"`
	IsRevoked      bool `json:"is_revoked,omitempty"`
	// Problem is empty for a healthy relay. Only a Sampler sets it.
	Problem string `json:"problem,omitempty"`
}

// GetState returns "ready", "not ready", "disconnected" or "revoked".
func (r *RelaySummary) GetState() string {
	switch {
	case r.IsRevoked:
		return "revoked"
	case r.IsDisconnected:
		return "disconnected"
	case r.IsReady:
		return "ready"
	}
	return "not ready"
}

func (r *Status) listRelays() (relays []RelaySummary) {
	for _, linked := range r.Node.Relays[:min(len(r.Node.Relays), wire.MaxRelaysPerServer)] {
		relays = append(relays, RelaySummary{Description: linked})
	}
	return append(relays, r.DisconnectedRelays[:min(len(r.DisconnectedRelays), wire.MaxRelaysPerServer)]...)
}

// describeProblem returns the most serious problem of r and its remedy, or "". Relays with one problem get the same text.
func (r *RelaySummary) describeProblem(status *FleetStatus) string {
	switch lifetime := r.Expiry.Sub(status.Time); {
	case r.IsRevoked:
		return "Revoked relays, which must be stopped"
	case lifetime <= 0:
		return "Relays with an expired certificate, which 'server certify' renews"
	case r.IsDisconnected:
		return "Disconnected relays, which must be started or revoked"
	case lifetime < minCertificateLifetime:
		return "Relays whose certificate expires within a week, which 'server certify' renews"
	case !r.IsReady:
		return "Relays that are not ready"
	case r.LinkedServers < min(status.SafeANCount, status.ServingCount):
		return fmt.Sprintf("Relays with links to fewer than %d servers, which must admit them to the peer port", status.SafeANCount)
	}
	return ""
}

// markRelayProblems sets the Problem of each relay in status.
func markRelayProblems(status *FleetStatus) {
	for _, server := range status.Servers {
		for index := range server.Relays {
			server.Relays[index].Problem = server.Relays[index].describeProblem(status)
		}
	}
}

// listRelayProblems returns one line for each distinct Problem of the relays in status, with their servers.
func listRelayProblems(status *FleetStatus) (lines []string) {
	isListed := map[string]bool{"": true}
	for _, server := range status.Servers {
		for _, relay := range server.Relays {
			if isListed[relay.Problem] {
				continue
			}
			isListed[relay.Problem] = true
			indexes := status.ListServers(func(other ServerSummary) bool {
				return slices.ContainsFunc(other.Relays, func(r RelaySummary) bool { return r.Problem == relay.Problem })
			})
			lines = append(lines, fmt.Sprintf("%s: those of servers %v", relay.Problem, indexes))
		}
	}
	return lines
}
