package replica

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// CatchUp fences the stored state s and applies Resolve. If isDiscarded, s is first replaced by an
// unminted coin, and keeps the AN of its record or its vote only if Resolve installs that record.
// peerReports is as Evidence.PeerReports.
func (s *State) CatchUp(t *quorum.Thresholds, peerReports []quorum.Report, isDiscarded bool) {
	stored := *s
	//safeguard:false discarded-state-replaced
	if isDiscarded {
		*s = State{}
	}
	s.Fence()
	s.Resolve(t, &Evidence{PeerReports: peerReports})
	//safeguard:false discarded-vote-keeps-an stored.IsVoteFor(s.Record)
	if s.Record == stored.Record {
		s.HasNumber, s.Number = stored.HasNumber, stored.Number
		s.updateRefutation(t, peerReports)
	} else if stored.IsVoteFor(s.Record) {
		//safeguard:replace catch-up-takes-no-absent-an stored.GetVoteNumber() => stored.voteNumber, true
		s.Number, s.HasNumber = stored.GetVoteNumber()
	}
}

// updateRefutation marks the record of s if a Cover of attestations refutes it, which none does for a decided record.
// The record must predate peerReports. Only a majority of holders clears the mark: after a power loss, no peer
// attests anything.
func (s *State) updateRefutation(t *quorum.Thresholds, peerReports []quorum.Report) {
	refutingCount := quorum.Count(peerReports, func(r *quorum.Report) bool { return !r.Fenced && r.Refutes(s.Record) })
	holderCount := 1 + quorum.Count(peerReports, func(r *quorum.Report) bool { return r.Record == s.Record })
	//safeguard:replace refutation-outlasts-power-loss s.IsRefuted && => false &&
	s.IsRefuted = refutingCount >= t.Cover.Unfenced || s.IsRefuted && holderCount < t.NumberQuorum
}

// HasChangedAfter reports whether s holds a record or a vote of a generation after generation.
// Such a record has replaced the earlier AN.
func (s *State) HasChangedAfter(generation coin.Generation) bool {
	//safeguard:replace discarded-record-without-an-resets-horizon s.Record.Generation > generation => s.HasNumber && s.Record.Generation > generation
	return s.Record.Generation > generation || s.HasVote && s.Record.Generation >= generation
}

// rejoin moves the fenced s to a round in which no vote that it has forgotten matters, and reports whether it did.
// That is the shared round if a RecoveryCover has neither voted in it nor left it, or the next if one has not left it.
// Failing that, it tries the following round likewise: a peer that has rejoined there alone would block all others.
func (s *State) rejoin(t *quorum.Thresholds, e *Evidence) bool {
	generation := s.Record.Generation
	//safeguard:replace rejoin-takes-shared-round t.FindSharedRound(e.PeerReports, generation) => 0
	round := max(s.Round, t.FindSharedRound(e.PeerReports, generation))
	hasNotLeft := func(r *quorum.Report) bool {
		return r.Record.Generation < generation || r.Record.Generation == generation && r.Round <= round
	}
	isClean := func(r *quorum.Report) bool {
		hasVoted := r.Record.Generation == generation && r.Round == round && r.HasCurrentVote()
		return hasNotLeft(r) && !hasVoted
	}
	newerCount := s.CountNewerRecords(e.PeerReports)
	for _, other := range e.OtherGenerations {
		if other > generation {
			newerCount++
		}
	}
	//safeguard:false rejoin-tries-next-round
	if !t.RecoveryCover.IsReachedBy(e.PeerReports, hasNotLeft) {
		round++
	}
	//safeguard:false no-rejoin-below-newer-record newerCount
	//safeguard:replace one-newer-record-keeps-no-fence t.HolderCount => 1
	if newerCount >= t.HolderCount || !t.RecoveryCover.IsReachedBy(e.PeerReports, hasNotLeft) {
		return false
	}
	//safeguard:false rejoin-skips-used-round
	if !t.RecoveryCover.IsReachedBy(e.PeerReports, isClean) {
		round++
	}
	s.advanceRound(round)
	s.Rejoined = true
	return true
}

// CountNewerRecords returns the number of reports whose record has a later generation than that of s.
func (s *State) CountNewerRecords(reports []quorum.Report) int {
	return quorum.Count(reports, func(r *quorum.Report) bool { return r.Record.Generation > s.Record.Generation })
}
