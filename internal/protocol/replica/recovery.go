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
	//safeguard:false discarded-state-replaced
	if isDiscarded {
		*s = State{}
	}
	s.Fenced = true
	s.Recover(size, peerReports)
	//safeguard:false discarded-vote-keeps-an stored.IsVoteFor(s.Record)
	if s.Record == stored.Record {
		s.HasNumber, s.Number = stored.HasNumber, stored.Number
	} else if stored.IsVoteFor(s.Record) {
		s.HasNumber, s.Number = true, stored.VoteNumber
	}
}

// HasChangedAfter reports whether s holds a record or a vote of a generation after generation. Such a record has replaced the earlier AN.
func (s *State) HasChangedAfter(generation coin.Generation) bool {
	//safeguard:replace discarded-record-without-an-resets-horizon s.Record.Generation > generation => s.HasNumber && s.Record.Generation > generation
	return s.Record.Generation > generation || s.HasVote && s.Record.Generation >= generation
}

// MinHolderCount is how many peers must hold a newer record for that alone to keep a fence.
// One holder may have a corrupt disk.
const MinHolderCount = 2

// Recover applies the recovery rules to a fenced coin: clear the fence, or else adopt a newer
// record and then clear it or rejoin. peerReports has at most one report per peer, all of the
// current epoch; a report from a peer that is not serving is Fenced.
func (s *State) Recover(size quorum.Size, peerReports []quorum.Report) {
	// A clean quorum disproves a certificate, which one faulty holder and a few voters would otherwise imitate.
	//safeguard:true clean-quorum-precedes-adoption
	if !s.canClearFence(size, peerReports) {
		//safeguard:replace adoption-keeps-fence s.adoptRecord(size, peerReports) => old := s.Record; if s.adoptRecord(size, peerReports); s.Record != old { s.Fenced = false; return }
		s.adoptRecord(size, peerReports)
	}
	canRejoin := hasAllReports(size, peerReports) && s.CountNewerRecords(peerReports) == 0
	if canRejoin || s.canClearFence(size, peerReports) {
		//safeguard:drop recovery-takes-shared-round
		s.advanceRound(s.findRecoveryRound(peerReports))
		//safeguard:replace recovery-keeps-own-vote false => false; s.installRecord(s.Record)
		s.Fenced = false
	}
}

func (s *State) canClearFence(size quorum.Size, peerReports []quorum.Report) bool {
	//safeguard:true no-fence-clears-below-newer-record MinHolderCount
	//safeguard:replace one-newer-record-keeps-no-fence MinHolderCount => 1
	return s.CountNewerRecords(peerReports) < MinHolderCount && s.hasCleanQuorum(size, peerReports)
}

// CountNewerRecords returns the number of reports whose record has a later generation than that of s.
func (s *State) CountNewerRecords(reports []quorum.Report) int {
	return quorum.Count(reports, func(r *quorum.Report) bool { return r.Record.Generation > s.Record.Generation })
}

// findRecoveryRound returns the round in which s may vote again. All lower ones are dead.
func (s *State) findRecoveryRound(peerReports []quorum.Report) quorum.Round {
	return max(s.Round, quorum.FindSharedRound(peerReports, func(r *quorum.Report) bool { return r.Record.Generation == s.Record.Generation }))
}

// hasCleanQuorum reports whether a recovery quorum has neither voted in the recovery round nor
// left it. No certificate and no dead round can then rest on a vote that s has forgotten.
func (s *State) hasCleanQuorum(size quorum.Size, peerReports []quorum.Report) bool {
	round := s.findRecoveryRound(peerReports)
	isClean := func(r *quorum.Report) bool {
		//safeguard:replace rule-b-needs-reports-without-vote !r.HasUsedRound(round) => r.Round <= round
		//safeguard:replace rule-b-needs-reports-that-have-not-left-round !r.HasUsedRound(round) => (r.Round != round || !r.HasVote)
		//safeguard:replace rule-b-applies-in-any-round round => round&0
		return r.Record.Generation < s.Record.Generation || r.Record.Generation == s.Record.Generation && !r.HasUsedRound(round)
	}
	//safeguard:true rule-b-counts-fenced-reports-as-unreliable !r.Fenced
	reliableCount := quorum.Count(peerReports, func(r *quorum.Report) bool { return !r.Fenced && isClean(r) })
	return size.IsRecoveryQuorum(reliableCount, quorum.Count(peerReports, isClean))
}

func hasAllReports(size quorum.Size, peerReports []quorum.Report) bool {
	//safeguard:replace rule-c-needs-every-peer len(peerReports) == int(size)-1 => len(peerReports) >= size.Quorum()
	return len(peerReports) == int(size)-1
}

// IsContradictedBy reports whether report holds a newer record than s, or attests another owner of the same generation.
func (s *State) IsContradictedBy(report *quorum.Report) bool {
	return report.Record.Generation > s.Record.Generation ||
		report.Record.Generation == s.Record.Generation && report.Record != s.Record && !report.Fenced
}

// HasConflict reports whether peerReports, to which Resolve has been applied, hold a record that
// only a faulty server or more than RollbackBound rollbacks can explain.
func (s *State) HasConflict(size quorum.Size, peerReports []quorum.Report) bool {
	newerCount := s.CountNewerRecords(peerReports)
	if s.Fenced {
		return newerCount > 0 && (hasAllReports(size, peerReports) || s.hasCleanQuorum(size, peerReports))
	}
	isPassing := func(r *quorum.Report) bool { return r.Attests(s.Record) && !r.HasVote }
	passingCount := quorum.Count(peerReports, isPassing) + quorum.Count([]quorum.Report{s.Report}, isPassing)
	hasRival := quorum.Count(peerReports, s.IsContradictedBy) > newerCount
	return hasRival || newerCount > 0 && passingCount >= size.Quorum()
}

// AdoptSurvivingRecord ends the conflict of a fenced coin once all peers have reported. It installs the newest
// record that MinHolderCount peers hold and that may have been saved before more than RollbackBound servers lost
// it: its supporters and the fenced servers are a quorum. Of two rivals it takes the one with more supporters.
func (s *State) AdoptSurvivingRecord(size quorum.Size, peerReports []quorum.Report) {
	//safeguard:true surviving-record-adopted
	if !s.Fenced || !hasAllReports(size, peerReports) {
		return
	}
	newest, newestCount := s.Record, 0
	for index := range peerReports {
		record := peerReports[index].Record
		holderCount := quorum.Count(peerReports, func(r *quorum.Report) bool { return r.Record == record })
		//safeguard:replace one-holder-record-no-survivor MinHolderCount => 1
		if record.Generation <= s.Record.Generation || record.Generation < newest.Generation || holderCount < MinHolderCount {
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
				//safeguard:replace own-vote-counts-toward-adoption supporterCount++ => supporterCount += 0
				supporterCount++
			}
			//safeguard:replace rule-a-needs-adoption-threshold size.AdoptionThreshold() => 1
			if supporterCount >= size.AdoptionThreshold() {
				newest = record
			}
		}
		if report.HasVote && report.Record.Generation >= newest.Generation {
			record := report.GetVotedRecord()
			votedInRound := func(r *quorum.Report) bool { return r.Round == report.Round && r.IsVoteFor(record) }
			//safeguard:replace rule-a-needs-quorum-of-votes Quorum => AdoptionThreshold
			if quorum.Count(peerReports, votedInRound) >= size.Quorum() {
				newest = record
			}
		}
	}
	//safeguard:true rule-a-adopts-only-newer-record
	if newest != s.Record {
		s.installRecord(newest)
	}
}
