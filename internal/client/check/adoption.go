package check

import (
	"example.com/lodestone/internal/client/engine"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
)

// followOwnSuccessor replaces s with the status of the next version, and reports true, if s is a held
// coin that a copy of the wallet has cancelled or rotated. It may run in parallel.
func (s *CoinStatus) followOwnSuccessor(e *engine.Engine, set *ReportSet) bool {
	if s.Health != HealthSpent || !e.Ledger.IsHeld(s.Version) || e.Ledger.FindIntent(s.Version) != nil {
		return false
	}
	successor := CoinStatus{Version: s.Next(), acknowledgements: s.acknowledgements}
	if !hasOwnLabel(&e.Config.Seed, successor.Version, set) {
		return false
	}
	successor.classify(e.Size, set, coin.ComputeRoot(successor.Version, e.Config.Seed.DeriveTokens(successor.Version, int(e.Size))), nil)
	if !successor.isSaved || successor.Health == HealthSpent {
		return false
	}
	*s = successor
	return true
}

// hasOwnLabel reports whether a record or vote of version in set may be that of seed. It spares a claimed coin the 100 hashes of a root.
func hasOwnLabel(seed *coin.Seed, version coin.Version, set *ReportSet) bool {
	label := coin.NewLabeler(seed.DeriveFindKey()).BuildMemo(version.Coin, 0).GetLabel()
	for server := range set.Answered.Members() {
		report := &set.Reports[server]
		record := report.Record
		if report.HasVote && record.Generation < version.Generation {
			record = report.GetVotedRecord()
		}
		if memo := record.Tag.GetMemo(); record.Generation == version.Generation && (memo.GetLabel() == label || memo == coin.Memo{}) {
			return true
		}
	}
	return false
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
