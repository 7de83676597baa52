package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// election is the transfer of generation, seen from round.
type election struct {
	*quorum.Thresholds
	reports    []quorum.Report
	generation coin.Generation
	round      quorum.Round
}

// hasReachedRound reports whether r can cast no further vote below e.round. A holder of the next record has reached
// every round. A server of any other generation does not count: it may still vote, or has forgotten the winner.
func (e *election) hasReachedRound(r *quorum.Report) bool {
	//safeguard:true exclusion-needs-reached-round r.Round >= e.round
	//safeguard:replace lagging-server-excludes-nothing == e.generation && => <= e.generation &&
	return r.Record.Generation == e.generation && r.Round >= e.round || r.Record.Generation == e.generation+1
}

// getVoteStep and getLockStep order votes and locks: a round's locks follow its votes.
func getVoteStep(r *quorum.Report) uint64 { return 2 * uint64(r.VoteRound) }

func getLockStep(r *quorum.Report) uint64 {
	if !r.HasLock {
		return 0
	}
	return 2*uint64(r.LockRound) + 1
}

// isExcluded reports whether the reports prove that record is decided in no round below e.round.
func (e *election) isExcluded(record quorum.Record) bool {
	// Votes and locks for record below liveStep are superseded: a correct server has chosen another tag since.
	liveStep := quorum.FindRankedValue(e.reports, e.SupersedingCount, func(r *quorum.Report) uint64 {
		if r.Record.Generation != e.generation || !r.HasVote || r.Vote == record.Tag {
			return 0
		}
		return max(getVoteStep(r), getLockStep(r))
	})
	//safeguard:replace later-votes-supersede isWitness => liveStep = 0; isWitness
	//safeguard:true holder-does-not-exclude-its-record r.Record != record
	isWitness := func(r *quorum.Report) bool { return e.hasReachedRound(r) && r.Record != record }
	lacksVote := func(r *quorum.Report) bool {
		return isWitness(r) && (!r.IsVoteFor(record) || getVoteStep(r) < liveStep)
	}
	lacksLock := func(r *quorum.Report) bool {
		return isWitness(r) && (!r.IsVoteFor(record) || !r.HasLock || getLockStep(r) < liveStep)
	}
	return e.VoteCover.IsReachedBy(e.reports, lacksVote) && e.LockCover.IsReachedBy(e.reports, lacksLock)
}

// areUnreportedTagsExcluded is isExcluded for the tags that no report shows.
func (e *election) areUnreportedTagsExcluded() bool {
	return e.VoteCover.IsReachedBy(e.reports, e.hasReachedRound) && e.LockCover.IsReachedBy(e.reports, e.hasReachedRound)
}

// getCandidate returns the next record that r holds or has voted for.
func (e *election) getCandidate(r *quorum.Report) (record quorum.Record, exists bool) {
	if r.Record.Generation == e.generation && r.HasVote {
		return r.GetVotedRecord(), true
	}
	return r.Record, r.Record.Generation == e.generation+1
}

// findPermit returns PermitOne and the only record that a lower round may have decided. If there is none, it prefers
// a record that the servers can complete, and otherwise returns PermitAny. PermitNone means that the reports cannot tell.
func (e *election) findPermit() (quorum.Permit, quorum.Record) {
	//safeguard:false unreported-tags-are-excluded areUnreportedTagsExcluded
	if quorum.Count(e.reports, e.hasReachedRound) < e.RoundQuorum || !e.areUnreportedTagsExcluded() {
		return quorum.PermitNone, quorum.Record{}
	}
	// The zero Record means none, since a candidate's generation is at least 1.
	var possible, preferred, previous quorum.Record
	for index := range e.reports {
		record, exists := e.getCandidate(&e.reports[index])
		if !exists || record == previous || record == possible {
			continue
		}
		previous = record
		if !e.isExcluded(record) {
			//safeguard:false two-possible-tags-wait
			if possible != (quorum.Record{}) {
				return quorum.PermitNone, quorum.Record{}
			}
			possible = record
		} else if countSupporters(e.reports, record) >= e.AuthorizingVoteCount {
			preferred = record
		}
	}
	switch {
	case possible != quorum.Record{}:
		return quorum.PermitOne, possible
	case preferred != quorum.Record{}:
		return quorum.PermitOne, preferred
	default:
		return quorum.PermitAny, quorum.Record{}
	}
}

// selectPermit sets the permit if reports, which include that of s, leave at most one possible winner of the
// lower rounds. It drops the vote and the lock unless their tag is the one permitted.
func (s *State) selectPermit(t *quorum.Thresholds, reports []quorum.Report) {
	e := election{Thresholds: t, reports: reports, generation: s.Record.Generation, round: s.Round}
	permit, record := e.findPermit()
	if permit == quorum.PermitNone {
		return
	}
	if !s.IsVoteFor(record) || permit == quorum.PermitAny {
		s.dropVote()
	}
	s.Permit, s.Vote = permit, record.Tag
}
