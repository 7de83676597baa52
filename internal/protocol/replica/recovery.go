package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// CatchUp fences the stored state s and applies Recover. If isDiscarded, s is
// first replaced by an unminted coin, and keeps the AN of its record or its vote
// only if Recover adopts that record.
func (s *State) CatchUp(size quorum.Size, peerReports []quorum.Report, isDiscarded bool) {
	stored := *s
	if isDiscarded {
		*s = State{}
	}
	s.Fenced = true
	s.Recover(size, peerReports)
	if s.Record == stored.Record {
		s.HasNumber, s.Number = stored.HasNumber, stored.Number
	} else if stored.IsVoteFor(s.Record) {
		s.HasNumber, s.Number = true, stored.VoteNumber
	}
}

// HasChangedAfter reports whether s holds a record or a vote of a generation after generation. Such a record has replaced the earlier AN.
func (s *State) HasChangedAfter(generation coin.Generation) bool {
	return s.Record.Generation > generation || s.HasVote && s.Record.Generation >= generation
}

// Recover applies the recovery rules to a fenced coin: adopt a newer record,
// then, unless a peer shows a newer one, clear the fence or rejoin. peerReports has at most one report per peer,
// all of the current epoch; a report from a peer that is not serving is Fenced. hasConflict means
// that only a newer record that too few servers back keeps the fence.
func (s *State) Recover(size quorum.Size, peerReports []quorum.Report) (hasConflict bool) {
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
	hasCleanQuorum := size.IsRecoveryQuorum(reliableCleanCount, cleanCount)
	switch {
	case !hasCleanQuorum && !hasAllReports(size, peerReports):
	case newerCount > 0:
		return true
	case hasCleanQuorum:
		s.Fenced = false
	default:
		s.advanceRound(highestRound)
		s.Fenced = false
	}
	return false
}

func hasAllReports(size quorum.Size, peerReports []quorum.Report) bool {
	return len(peerReports) == int(size)-1
}

// AdoptSurvivingRecord ends the conflict of a fenced coin once all peers have reported. It installs the
// newest record that a peer holds and that may have been saved before more than RollbackBound servers lost
// it: its supporters and the fenced servers are a quorum. Of two rivals it takes the one with more supporters.
func (s *State) AdoptSurvivingRecord(size quorum.Size, peerReports []quorum.Report) {
	if !s.Fenced || !hasAllReports(size, peerReports) {
		return
	}
	newest, newestCount := s.Record, 0
	for index := range peerReports {
		record := peerReports[index].Record
		if record.Generation <= s.Record.Generation || record.Generation < newest.Generation {
			continue
		}
		isSupporter := func(r *quorum.Report) bool {
			return r.Record == record || r.IsVoteFor(record) || r.Record.Generation > record.Generation
		}
		supporterCount := quorum.Count(peerReports, isSupporter)
		possibleCount := 1 + quorum.Count(peerReports, func(r *quorum.Report) bool { return r.Fenced || isSupporter(r) })
		if possibleCount >= size.Quorum() && (record.Generation > newest.Generation || supporterCount > newestCount) {
			newest, newestCount = record, supporterCount
		}
	}
	if newestCount > 0 {
		s.installRecord(newest)
		s.Recover(size, peerReports)
	}
}

// adoptRecord installs the newest record that a quorum of peers voted for in
// one round, or that one peer holds and AdoptionThreshold servers hold or voted for.
func (s *State) adoptRecord(size quorum.Size, peerReports []quorum.Report) {
	newest := s.Record
	for index := range peerReports {
		report := &peerReports[index]
		if record := report.Record; record.Generation > newest.Generation {
			holdsOrVoted := func(r *quorum.Report) bool { return r.Record == record || r.IsVoteFor(record) }
			supporterCount := quorum.Count(peerReports, holdsOrVoted)
			if s.IsVoteFor(record) {
				supporterCount++
			}
			if supporterCount >= size.AdoptionThreshold() {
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
