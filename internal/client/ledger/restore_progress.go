package ledger

import "example.com/lodestone/internal/protocol/coin"

// restoreState is the state of a wallet that has had a restore, a gap or an early offer.
type restoreState struct {
	restoreProgress
	gap Gap
	// restoredCount counts the holdings that isRestored.
	restoredCount int
	// hasEarlyOffer means that an EntryEarlyOffer was applied.
	hasEarlyOffer bool
	// watches holds the running ones. It is not stored.
	watches []*RetirementWatch
}

// getRestore returns a copy of the restoreState, or the zero value.
func (l *Ledger) getRestore() restoreState {
	if l.restore == nil {
		return restoreState{}
	}
	return *l.restore
}

// editRestore returns the restoreState, which it creates if necessary.
func (l *Ledger) editRestore() *restoreState {
	if l.restore == nil {
		l.restore = &restoreState{}
	}
	return l.restore
}

// restoreProgress is the state of a restore.
type restoreProgress struct {
	isUnfinished bool
	// isForGap means that the restore belongs to a gap, which explains the coins that it finds.
	isForGap bool
	// nextID is the lowest coin ID that the restore has not covered.
	nextID coin.ID
	// undecided holds the versions that no check has decided, or is nil before MarkHeldUndecided. It is not stored.
	undecided map[coin.Version]struct{}
}

// BuildRestoringEntry returns the entry of a restore that has covered the IDs below nextID.
func BuildRestoringEntry(nextID coin.ID) Entry {
	return Entry{Kind: EntryRestoring, Version: coin.Version{Coin: nextID}}
}

// appendEntries appends the entries that restore s.
func (s restoreState) appendEntries(entries []Entry) []Entry {
	if s.gap != (Gap{}) {
		entries = append(entries, s.gap.BuildStateEntry())
	}
	if s.hasEarlyOffer {
		entries = append(entries, Entry{Kind: EntryEarlyOffer})
	}
	if s.isForGap {
		entries = append(entries, Entry{Kind: EntryRecreated})
	}
	if s.isUnfinished {
		entries = append(entries, BuildRestoringEntry(s.nextID))
	}
	return entries
}

func (l *Ledger) applyRestoreEntry(entry *Entry) {
	switch state := l.editRestore(); entry.Kind {
	case EntryRecreated:
		state.restoreProgress = restoreProgress{isUnfinished: true, isForGap: true}
	case EntryEarlyOffer:
		state.hasEarlyOffer = true
	case EntryRestoring:
		state.isUnfinished, state.nextID = true, entry.Version.Coin
	default:
		state.restoreProgress = restoreProgress{}
	}
}

// IsRestoring reports whether a restore has started and not finished, so that the wallet may lack coins.
func (l *Ledger) IsRestoring() bool { return l.getRestore().isUnfinished }

// IsSearching reports whether the unfinished restore belongs to a gap, so that it may still find forgotten transfers.
func (l *Ledger) IsSearching() bool { return l.getRestore().isForGap }

// IsGapMissing reports whether an EntryRecreated has started the unfinished restore, and no EntryGap has followed.
func (l *Ledger) IsGapMissing() bool { return l.getRestore().isForGap && l.GetGap() == Gap{} }

// GetRestoreStart returns the lowest coin ID that the unfinished restore has not covered, or 0.
func (l *Ledger) GetRestoreStart() coin.ID { return l.getRestore().nextID }
