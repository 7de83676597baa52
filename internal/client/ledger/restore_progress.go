package ledger

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// restoreProgress is the state of a restore.
type restoreProgress struct {
	isUnfinished bool
	// isFirst means that the restore created the wallet.
	isFirst bool
	// nextID is the lowest coin ID that the restore has not covered.
	nextID coin.ID
	// undecided holds the versions that no check has decided, or is nil before MarkHeldUndecided. It is not stored.
	undecided map[coin.Version]struct{}
}

// BuildRestoringEntry returns the entry of a restore that has covered the IDs below nextID.
func BuildRestoringEntry(nextID coin.ID) Entry {
	return Entry{Kind: EntryRestoring, Version: coin.Version{Coin: nextID}}
}

// appendEntries appends the entries that restore p.
func (p restoreProgress) appendEntries(entries []Entry) []Entry {
	if p.isFirst {
		entries = append(entries, Entry{Kind: EntryRecreated})
	}
	if p.isUnfinished {
		entries = append(entries, BuildRestoringEntry(p.nextID))
	}
	return entries
}

func (l *Ledger) applyRestoreEntry(entry *Entry) {
	switch entry.Kind {
	case EntryRecreated:
		l.restore = restoreProgress{isUnfinished: true, isFirst: true}
	case EntryRestoring:
		l.restore.isUnfinished, l.restore.nextID = true, entry.Version.Coin
	default:
		if l.restore.isFirst {
			// Send goes on taking the oldest coins; see SelectOwnedCoins.
			l.order = l.listOwnedByAge()
			slices.Reverse(l.order)
		}
		l.restore = restoreProgress{}
	}
}

// IsRestoring reports whether a restore has started and not finished, so that the wallet may lack coins.
func (l *Ledger) IsRestoring() bool {
	return l.restore.isUnfinished
}

// GetRestoreStart returns the lowest coin ID that the unfinished restore has not covered, or 0.
func (l *Ledger) GetRestoreStart() coin.ID { return l.restore.nextID }
