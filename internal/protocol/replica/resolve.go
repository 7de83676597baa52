package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// Evidence is what a server has learned about one coin from its peers.
type Evidence struct {
	// PeerReports has at most one report per peer, all of the current epoch. That of a peer
	// that is not serving is Fenced. Its spare capacity is scratch space.
	PeerReports []quorum.Report
	// AwaitedCount is the number of reachable peers whose reports may still arrive.
	AwaitedCount int
	// OtherGenerations holds the generation of each peer that replied in another epoch. They can only keep a fence.
	OtherGenerations []coin.Generation
}

// listReports returns the peers' reports and that of s.
func (s *State) listReports(e *Evidence) []quorum.Report { return append(e.PeerReports, s.Report) }

// Resolve applies every rule that e allows, until s no longer changes.
func (s *State) Resolve(t *quorum.Thresholds, e *Evidence) {
	for {
		previous := s.Report
		s.decide(t, e)
		if s.CanVote() || s.rejoin(t, e) {
			s.advanceVoting(t, e)
		}
		if s.Report == previous || s.IsIdle() {
			return
		}
	}
}

// decide installs the newest record that is decided, or that enough servers hold to adopt it.
func (s *State) decide(t *quorum.Thresholds, e *Evidence) {
	reports := s.listReports(e)
	newest, _ := t.FindDecidedRecord(reports, s.Record.Generation)
	for index := range e.PeerReports {
		record := reports[index].Record
		//safeguard:false held-record-is-adopted canAdopt
		if record.Generation > newest.Generation && s.canAdopt(t, reports, e.AwaitedCount, record) {
			newest = record
		}
	}
	//safeguard:replace adoption-keeps-fence s.Confirm(newest) => s.Fenced = !s.Confirm(newest) && s.Fenced
	s.Confirm(newest)
}

// canAdopt reports whether HolderCount reports hold record, and AdoptionCount hold it or voted for it.
//
// Disks from a copy of the fleet can show that too. So a server whose record was refuted does not count toward
// AdoptionCount. And a server that is not fenced counts only servers that can vote,
// and skips a record that a Cover of attestations refutes. Each of the awaitedCount missing reports counts as refuting.
// Rejoined holders must count, since their fences may clear only once the servers behind them have joined their round.
func (s *State) canAdopt(t *quorum.Thresholds, reports []quorum.Report, awaitedCount int, record quorum.Record) bool {
	count := func(predicate func(*quorum.Report) bool) int {
		//safeguard:replace rejoined-holders-count r.CanVote() => !r.Fenced
		return quorum.Count(reports, func(r *quorum.Report) bool { return (s.Fenced || r.CanVote()) && predicate(r) })
	}
	//safeguard:replace refuted-holder-does-not-count !r.IsRefuted => true
	isSupporting := func(r *quorum.Report) bool { return r.Supports(record) && !r.IsRefuted }
	isRefuting := func(r *quorum.Report) bool { return !r.Fenced && r.Refutes(record) }
	//safeguard:true refuted-record-is-not-adopted awaitedCount
	return count(func(r *quorum.Report) bool { return r.Record == record }) >= t.HolderCount &&
		count(isSupporting) >= t.AdoptionCount &&
		(s.Fenced || count(isRefuting)+awaitedCount < t.Cover.Unfenced)
}

// advanceVoting follows the shared round, locks, closes, selects a permit and completes a vote. s.CanVote must be true.
func (s *State) advanceVoting(t *quorum.Thresholds, e *Evidence) {
	s.advanceRound(t.FindSharedRound(s.listReports(e), s.Record.Generation))
	if s.HasCurrentVote() {
		votes := Certificate{Record: s.GetVotedRecord(), Round: s.Round}
		votes.Count = quorum.Count(s.listReports(e), func(r *quorum.Report) bool {
			return r.AttestsVote(votes.Record, votes.Round)
		})
		s.ApplyCertificate(t, &votes)
	}
	if s.Permit != quorum.PermitAny && !s.HasCurrentVote() {
		s.selectPermit(t, s.listReports(e))
	}
	//safeguard:replace fence-stays-under-one-permit == quorum.PermitAny => == quorum.PermitAny || s.Fenced
	if s.Permit == quorum.PermitAny {
		s.Fenced, s.Rejoined = false, false
	} else if s.Permit == quorum.PermitOne && !s.HasCurrentVote() && isCompletable(t, s.listReports(e), s.GetVotedRecord()) {
		s.HasVote, s.VoteRound = true, s.Round
	}
	if s.isRoundBlocked(t, s.listReports(e), e.AwaitedCount) {
		s.CloseRound()
	}
}

// isCompletable reports whether reports prove that AuthorizingVoteCount servers have accepted a ballot for record.
func isCompletable(t *quorum.Thresholds, reports []quorum.Report, record quorum.Record) bool {
	isLock := func(r *quorum.Report) bool { return r.HasLock && r.IsVoteFor(record) }
	//safeguard:false votes-complete-transfer AuthorizingVoteCount
	//safeguard:false locks-complete-transfer AuthorizingLockCount
	return countSupporters(reports, record) >= t.AuthorizingVoteCount ||
		quorum.Count(reports, isLock) >= t.AuthorizingLockCount
}

func countSupporters(reports []quorum.Report, record quorum.Record) int {
	return quorum.Count(reports, func(r *quorum.Report) bool { return r.Supports(record) })
}
