package check

import (
	"slices"

	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/tally"
)

// followOwnSuccessor handles a spent version whose coin the seed has got again, in this wallet or a copy. It replaces s with
// the status of the newest such version, or makes s pending while that version is neither saved nor refuted. It may run in parallel.
func (s *CoinStatus) followOwnSuccessor(e *engine.Engine, set *tally.ReportSet) {
	if s.Health != HealthSpent {
		return
	}
	isHeld := e.Ledger.IsHeld(s.Version)
	for _, version := range slices.Backward(listOwnSuccessors(&e.Config.Seed, s.Version, set)) {
		successor := CoinStatus{Version: version, acknowledgements: s.acknowledgements, isOwnSuccessor: isHeld}
		successor.classify(e.Size, set, coin.ComputeRoot(version, e.Config.Seed.DeriveTokens(version, int(e.Size))), nil)
		switch {
		case successor.Health == HealthUnknownCoin:
			continue
		case successor.Health == HealthSpent:
		case isHeld && e.Ledger.FindIntent(coin.Version{Coin: version.Coin, Generation: version.Generation - 1}) != nil:
			// The wallet's own transfer credits that version, and reports it.
		case successor.isSaved:
			*s = successor
		default:
			s.Health = HealthPending
		}
		return
	}
}

// listOwnSuccessors returns, ascending, the versions after version of which a record or vote
// in set has the label of seed, or none. It spares a claimed coin the 100 hashes of a root.
func listOwnSuccessors(seed *coin.Seed, version coin.Version, set *tally.ReportSet) (successors []coin.Version) {
	label := coin.NewLabeler(seed.DeriveFindKey()).BuildMemo(version.Coin, 0).GetLabel()
	for server := range set.Answered.Members() {
		visitLaterRecords(&set.Reports[server], version.Generation, func(record quorum.Record) {
			if memo := record.Tag.GetMemo(); memo.GetLabel() == label || memo == (coin.Memo{}) {
				successors = append(successors, coin.Version{Coin: version.Coin, Generation: record.Generation})
			}
		})
	}
	slices.SortFunc(successors, ledger.CompareVersions)
	return slices.Compact(successors)
}

// visitLaterRecords calls visit with the record of report and the one that it has voted for, if they are after generation.
func visitLaterRecords(report *quorum.Report, generation coin.Generation, visit func(quorum.Record)) {
	if report.Record.Generation > generation {
		visit(report.Record)
	}
	if voted := report.GetVotedRecord(); report.HasVote && voted.Generation > generation {
		visit(voted)
	}
}

// adoptSuccessors makes the wallet hold the statuses that followOwnSuccessor has replaced.
func adoptSuccessors(e *engine.Engine, statuses []CoinStatus) {
	var entries []ledger.Entry
	for index := range statuses {
		if statuses[index].isOwnSuccessor {
			if entry, isSaved := statuses[index].BuildAdoption(e); isSaved {
				entries = append(entries, entry)
			}
		}
	}
	e.Commit(entries, nil)
}

// updateUndecided records in l which held coins statuses decide, during a restore. A spent one is undecided until it is
// removed. A coin that is not owned needs only a quorum of answers, since no send takes it.
func updateUndecided(l *ledger.Ledger, statuses []CoinStatus) {
	if !l.TracksUndecided() {
		return
	}
	for index := range statuses {
		if status := &statuses[index]; status.Health != HealthNoQuorum && l.IsHeld(status.Version) {
			l.SetUndecided(status.Version, status.Health == HealthSpent || status.IsUndecided() && l.IsOwned(status.Coin))
		}
	}
}
