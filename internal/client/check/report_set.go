package check

import (
	"example.com/lodestone/internal/client/rpc"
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
	//safeguard:replace wallet-counts-replies-of-one-epoch rpc.FindLargestEpoch(s.Answered, &s.Epochs) => (s.Answered | rpc.FindLargestEpoch(s.Answered, &s.Epochs))
	for server := range rpc.FindLargestEpoch(s.Answered, &s.Epochs).Members() {
		if !s.Reports[server].Fenced {
			reports = append(reports, s.Reports[server])
		}
	}
	return reports
}

func hasRoot(record quorum.Record, generation coin.Generation, root coin.Root) bool {
	return record.Generation == generation && record.Tag.GetRoot() == root
}

// FindRecord returns the record of generation and root with the only memo that the unfenced reports can show as saved:
// that of the final record with most supporters, since one server's may be corrupt, or else the one with most votes.
func FindRecord(reports []quorum.Report, generation coin.Generation, root coin.Root) quorum.Record {
	best, bestScore := quorum.Record{Generation: generation, Tag: coin.BuildTag(root, coin.Memo{})}, 0
	for index := range reports {
		report := &reports[index]
		record, score := report.Record, 0
		switch voted := report.GetVotedRecord(); {
		case report.Fenced:
		case hasRoot(record, generation, root):
			if record != best || bestScore <= len(reports) {
				score = len(reports) + quorum.Count(reports, func(r *quorum.Report) bool { return !r.Fenced && (r.Record == record || r.IsVoteFor(record)) })
			}
		case report.HasVote && hasRoot(voted, generation, root) && (bestScore == 0 || voted != best):
			record, score = voted, quorum.Count(reports, func(r *quorum.Report) bool { return !r.Fenced && r.IsVoteFor(voted) })
		}
		if score > bestScore {
			best, bestScore = record, score
		}
	}
	return best
}

// IsSuperseded reports whether the attestations show that a transfer of
// generation was saved, other than one to ownRoot, which may be nil.
func IsSuperseded(size quorum.Size, reports []quorum.Report, generation coin.Generation, ownRoot *coin.Root) bool {
	isRival := func(record quorum.Record) bool {
		return record.Generation > generation && (ownRoot == nil || !hasRoot(record, generation+1, *ownRoot))
	}
	if quorum.Count(reports, func(r *quorum.Report) bool { return isRival(r.Record) }) >= size.Quorum() {
		return true
	}
	for index := range reports {
		if voted := reports[index].GetVotedRecord(); reports[index].HasVote && isRival(voted) && size.IsSaved(reports, voted) {
			return true
		}
	}
	return false
}

// RefutesRecord reports whether report neither holds, votes for nor is past record.
// No quorum can do so for a record that was saved.
func RefutesRecord(report *quorum.Report, record quorum.Record) bool {
	return report.Record.Generation <= record.Generation && report.Record != record && !report.IsVoteFor(record)
}
