package replica

import "example.com/lodestone/internal/protocol/quorum"

// CatchUp fences the stored state s and applies Recover. If isDiscarded, s is
// first replaced by an unminted coin, and keeps its AN only if Recover adopts
// the same record again.
func (s *State) CatchUp(size quorum.Size, peerReports []quorum.Report, isDiscarded bool) {
	stored := *s
	if isDiscarded {
		*s = State{}
	}
	s.Fenced = true
	s.Recover(size, peerReports)
	if s.Record == stored.Record {
		s.HasNumber, s.Number = stored.HasNumber, stored.Number
	}
}

// Recover applies the recovery rules to a fenced coin: adopt a newer record,
// then clear the fence or rejoin. peerReports has at most one report per peer,
// all of the current epoch; a report from a peer that is not serving is Fenced.
func (s *State) Recover(size quorum.Size, peerReports []quorum.Report) {
	s.adoptRecord(size, peerReports)

	var cleanCount, reliableCleanCount, newerCount int
	highestRound := s.Round
	for index := range peerReports {
		report := &peerReports[index]
		switch {
		case report.Record.Generation > s.Record.Generation:
			newerCount++
		case report.Record.Generation == s.Record.Generation && (report.HasVote || report.Round > 0):
			highestRound = max(highestRound, report.Round)
		default:
			cleanCount++
			if !report.Fenced {
				reliableCleanCount++
			}
		}
	}
	switch {
	case size.IsRecoveryQuorum(reliableCleanCount, cleanCount):
		s.Fenced = false
	case len(peerReports) == int(size)-1 && newerCount == 0:
		s.advanceRound(highestRound)
		s.Fenced = false
	}
}

// adoptRecord installs the newest record that a quorum of peers voted for in
// one round, or that one peer holds and AdoptionThreshold peers hold or voted for.
func (s *State) adoptRecord(size quorum.Size, peerReports []quorum.Report) {
	newest := s.Record
	for index := range peerReports {
		report := &peerReports[index]
		if record := report.Record; record.Generation > newest.Generation {
			holdsOrVoted := func(r *quorum.Report) bool { return r.Record == record || r.IsVoteFor(record) }
			if quorum.Count(peerReports, holdsOrVoted) >= size.AdoptionThreshold() {
				newest = record
			}
		}
		if report.HasVote && report.Record.Generation >= newest.Generation {
			record := report.GetVotedRecord()
			votedInRound := func(r *quorum.Report) bool { return r.Round == report.Round && r.IsVoteFor(record) }
			if quorum.Count(peerReports, votedInRound) >= size.Quorum() {
				newest = record
			}
		}
	}
	if newest != s.Record {
		s.installRecord(newest)
	}
}
