package replica

import "example.com/lodestone/internal/protocol/quorum"

// CloseRound leaves the current round, which is safe at any time. It reports whether s changed.
// A server without a permit stays, so that rounds rise only once each has had its chance.
func (s *State) CloseRound() bool {
	//safeguard:false fenced-server-closes-no-round CanVote
	//safeguard:false closing-needs-permit PermitNone
	if !s.CanVote() || s.Permit == quorum.PermitNone {
		return false
	}
	previous := s.Round
	s.advanceRound(previous + 1)
	return s.Round != previous
}

// FindRoundToClose returns the round that s asks its peers to leave: its own once it has voted
// there, and the previous one while it does not permit every tag.
func (s *State) FindRoundToClose() (round quorum.Round, exists bool) {
	switch {
	case !s.CanVote():
		return 0, false
	case s.HasCurrentVote():
		return s.Round, true
	default:
		return s.Round - 1, s.Permit != quorum.PermitAny
	}
}

// isRoundBlocked reports whether the servers of reports could end the round of s, but cannot give
// any tag LockQuorum votes in it, even with the awaitedCount others. Waiting then gains nothing.
func (s *State) isRoundBlocked(t *quorum.Thresholds, reports []quorum.Report, awaitedCount int) bool {
	generation := s.Record.Generation
	isCurrent := func(r *quorum.Report) bool { return r.Record.Generation == generation }
	hasUsedRound := func(r *quorum.Report) bool {
		return isCurrent(r) && (r.Round > s.Round || r.Round == s.Round && r.HasCurrentVote())
	}
	openCount := len(reports) + awaitedCount - quorum.Count(reports, hasUsedRound)
	// A server that is further ahead, with a corrupt round, would block the next round too.
	canJoinNextRound := func(r *quorum.Report) bool { return isCurrent(r) && r.Round <= s.Round+1 }
	if openCount >= t.LockQuorum || quorum.Count(reports, canJoinNextRound) < t.RoundQuorum {
		return false
	}
	for index := range reports {
		if report := &reports[index]; isCurrent(report) && report.HasVote {
			isVoter := func(r *quorum.Report) bool {
				return hasUsedRound(r) && r.AttestsVote(report.GetVotedRecord(), s.Round)
			}
			//safeguard:false round-stays-while-tag-can-win
			if openCount+quorum.Count(reports, isVoter) >= t.LockQuorum {
				return false
			}
		}
	}
	return true
}
