// Package tally holds a wallet's rules for counting the servers' reports: when a transfer is saved, lost
// or invalid, and what the reports prove about a coin. It does no I/O. docs/voting.md explains the rules.
package tally

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// ReportSet holds each server's latest report on one coin.
type ReportSet struct {
	Answered quorum.Set
	Reports  [coin.MaxServers]quorum.Report
	Epochs   [coin.MaxServers]quorum.Epoch
}

// Add replaces the report of server.
func (s *ReportSet) Add(server coin.ServerIndex, epoch quorum.Epoch, report quorum.Report) {
	s.Answered, s.Reports[server], s.Epochs[server] = s.Answered.With(server), report, epoch
}

// AppendAttestations appends the unfenced reports of the epoch that most servers replied in.
func (s *ReportSet) AppendAttestations(reports []quorum.Report) []quorum.Report {
	//safeguard:replace wallet-counts-replies-of-one-epoch quorum.FindLargestEpoch(s.Answered, &s.Epochs) => s.Answered
	for server := range quorum.FindLargestEpoch(s.Answered, &s.Epochs).Members() {
		if !s.Reports[server].Fenced {
			reports = append(reports, s.Reports[server])
		}
	}
	return reports
}

// IsScanCovered reports whether the scan replies of answered, of which unfenced show no fence, list every decided record.
// Only replies of one epoch count together, since a server of another may be a stale process that never saw the coin.
func IsScanCovered(t *quorum.Thresholds, answered, unfenced quorum.Set, epochs *[coin.MaxServers]quorum.Epoch) bool {
	//safeguard:replace unknown-own-id-not-missed-by-restore quorum.FindLargestEpoch(unfenced, epochs) => unfenced
	return t.Cover.IsReached(quorum.FindLargestEpoch(unfenced, epochs).Len(), quorum.FindLargestEpoch(answered, epochs).Len())
}
