package tally

import (
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

func hasRoot(record quorum.Record, generation coin.Generation, root coin.Root) bool {
	return record.Generation == generation && record.Tag.GetRoot() == root
}

// FindRecord returns the record of generation and root with the only memo that the unfenced
// reports can show as final: the one with most supporters. One server's may be corrupt, or a copy's.
func FindRecord(reports []quorum.Report, generation coin.Generation, root coin.Root) quorum.Record {
	best, bestScore := quorum.Record{Generation: generation, Tag: coin.BuildTag(root, coin.Memo{})}, 0
	for index := range reports {
		report := &reports[index]
		record := report.Record
		if !hasRoot(record, generation, root) && report.HasVote {
			record = report.GetVotedRecord()
		}
		if report.Fenced || !hasRoot(record, generation, root) || record == best && bestScore > 0 {
			continue
		}
		score := quorum.Count(reports, func(r *quorum.Report) bool { return !r.Fenced && r.Supports(record) })
		if score > bestScore {
			best, bestScore = record, score
		}
	}
	return best
}

// IsFinal reports whether attestations show that record is decided: a Cover holds it, or one round's votes or locks do.
func IsFinal(t *quorum.Thresholds, attestations []quorum.Report, record quorum.Record) bool {
	if quorum.Count(attestations, func(r *quorum.Report) bool { return r.Attests(record) }) >= t.Cover.Unfenced {
		return true
	}
	// Consecutive voters of one round need one count.
	checkedRound := int64(-1)
	for index := range attestations {
		if report := &attestations[index]; report.IsVoteFor(record) && int64(report.VoteRound) != checkedRound {
			if t.IsDecided(attestations, record, report.VoteRound) {
				return true
			}
			checkedRound = int64(report.VoteRound)
		}
	}
	return false
}

// FindNewestFinalRecord returns the newest record for which IsFinal is true. It is the zero Record for an unminted coin.
func FindNewestFinalRecord(t *quorum.Thresholds, reports []quorum.Report) (newest quorum.Record, exists bool) {
	newest, exists = t.FindDecidedRecord(reports, 0)
	for index := range reports {
		if record := reports[index].Record; (!exists || record.Generation > newest.Generation) && IsFinal(t, reports, record) {
			newest, exists = record, true
		}
	}
	return newest, exists
}

// IsSuperseded reports whether attestations show that a transfer of
// generation is final, other than one to ownRoot, which may be nil.
func IsSuperseded(t *quorum.Thresholds, attestations []quorum.Report, generation coin.Generation, ownRoot *coin.Root) bool {
	isRival := func(record quorum.Record) bool {
		return record.Generation > generation && (ownRoot == nil || !hasRoot(record, generation+1, *ownRoot))
	}
	if quorum.Count(attestations, func(r *quorum.Report) bool { return isRival(r.Record) }) >= t.Cover.Unfenced {
		return true
	}
	decided, exists := t.FindDecidedRecord(attestations, generation)
	return exists && isRival(decided)
}

// IsRefuted reports whether a Cover of attestations neither holds, votes for nor is past record, which is then not final.
func IsRefuted(t *quorum.Thresholds, attestations []quorum.Report, record quorum.Record) bool {
	return quorum.Count(attestations, func(r *quorum.Report) bool { return r.Refutes(record) }) >= t.Cover.Unfenced
}

// IsUnspent reports whether a Cover of attestations shows neither a record after record nor a vote for one.
// That cover includes a supporter of every decided record, so the coin has no later owner.
func IsUnspent(t *quorum.Thresholds, attestations []quorum.Report, record quorum.Record) bool {
	return quorum.Count(attestations, func(r *quorum.Report) bool {
		return r.Record.Generation < record.Generation || r.Record.Generation == record.Generation && !r.HasVote
	}) >= t.Cover.Unfenced
}

// IsMoving reports whether one of attestations has voted for a successor of record, or HolderCount hold a later record.
func IsMoving(t *quorum.Thresholds, attestations []quorum.Report, record quorum.Record) bool {
	isLater := func(r *quorum.Report) bool { return r.Record.Generation > record.Generation }
	return quorum.Count(attestations, func(r *quorum.Report) bool { return r.Record == record && r.HasVote }) > 0 ||
		quorum.Count(attestations, isLater) >= t.HolderCount
}
