package replica

import "example.com/lodestone/internal/protocol/quorum"

// IsContradictedBy reports whether report holds a newer record than s, or attests another owner of the same generation.
func (s *State) IsContradictedBy(report *quorum.Report) bool {
	return report.Record.Generation > s.Record.Generation ||
		report.Record.Generation == s.Record.Generation && report.Record != s.Record && !report.Fenced
}

// HasConflict reports whether peerReports, to which Resolve has been applied, hold a record that
// only a faulty server or more than RollbackBound rollbacks can explain.
func (s *State) HasConflict(t *quorum.Thresholds, peerReports []quorum.Report) bool {
	newerCount := s.CountNewerRecords(peerReports)
	if s.Fenced {
		isUnchanged := func(r *quorum.Report) bool {
			return r.Record.Generation < s.Record.Generation || r.Record.Generation == s.Record.Generation && !r.HasVote
		}
		return newerCount >= t.HolderCount && hasAllReports(t, peerReports) ||
			newerCount > 0 && t.RecoveryCover.IsReachedBy(peerReports, isUnchanged)
	}
	isPassing := func(r *quorum.Report) bool { return r.Attests(s.Record) && !r.HasVote }
	passingCount := quorum.Count(peerReports, isPassing) + quorum.Count([]quorum.Report{s.Report}, isPassing)
	hasRival := quorum.Count(peerReports, s.IsContradictedBy) > newerCount
	return hasRival || newerCount > 0 && passingCount >= t.Cover.Unfenced
}

func hasAllReports(t *quorum.Thresholds, peerReports []quorum.Report) bool {
	return len(peerReports) == t.Size-1
}

// AdoptSurvivingRecord ends the conflict of a fenced coin, on an operator's order and once all peers have reported.
// It installs the newest record that HolderCount peers hold and that may have been saved before more than RollbackBound servers lost it: its
// supporters and the fenced servers are a majority. Of two rivals it takes the one with more supporters.
func (s *State) AdoptSurvivingRecord(t *quorum.Thresholds, e *Evidence) {
	peerReports := e.PeerReports
	//safeguard:true surviving-record-adopted
	if !s.Fenced || !hasAllReports(t, peerReports) {
		return
	}
	newest, newestCount := s.Record, 0
	for index := range peerReports {
		record := peerReports[index].Record
		holderCount := quorum.Count(peerReports, func(r *quorum.Report) bool { return r.Record == record })
		isNewest := record.Generation > s.Record.Generation && record.Generation >= newest.Generation
		//safeguard:replace one-holder-record-no-survivor t.HolderCount => 1
		if !isNewest || holderCount < t.HolderCount {
			continue
		}
		supporterCount := quorum.Count(peerReports, func(r *quorum.Report) bool { return !r.Refutes(record) })
		possibleCount := 1 + quorum.Count(peerReports, func(r *quorum.Report) bool { return r.Fenced || !r.Refutes(record) })
		if possibleCount >= t.NumberQuorum && (record.Generation > newest.Generation || supporterCount > newestCount) {
			newest, newestCount = record, supporterCount
		}
	}
	if newestCount > 0 {
		s.installRecord(newest)
		s.Resolve(t, e)
	}
}
