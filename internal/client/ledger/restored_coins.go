package ledger

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// ErrRestoredCoins means that a request needs a restored coin, which a forgotten payment may contain.
var ErrRestoredCoins = errors.New("restored coins may have been sent")

const restoredCoinsAdvice = "rotating the restored coins voids such a payment and makes them spendable"

// Mark says whether a forgotten payment may contain a coin. A held coin with
// a mark is restored: it counts as owned, and no send takes it. A transfer ends the mark.
type Mark uint8

// The marks.
const (
	MarkNone Mark = iota
	// MarkRestored is the mark of a coin that the wallet had at a gap, or that a copy of the wallet saved.
	MarkRestored
	// MarkCopied is MarkRestored that only the latest gap, with CauseCopy, has set. EntryMoveConfirmed removes it.
	MarkCopied
)

// markRestoredCoins marks the coins that are not sent, and the intents, whose coins a forgotten run may have saved.
func (l *Ledger) markRestoredCoins(cause GapCause) {
	l.replaceMarks(func(mark Mark) Mark {
		if mark == MarkNone && cause == CauseCopy {
			return MarkCopied
		}
		return MarkRestored
	})
}

func (l *Ledger) clearCopiedMarks() {
	l.replaceMarks(func(mark Mark) Mark {
		if mark == MarkCopied {
			return MarkNone
		}
		return mark
	})
}

func (l *Ledger) replaceMarks(replace func(Mark) Mark) {
	state := l.editRestore()
	state.restoredCount = 0
	for id, held := range l.holdings {
		if held.isSent {
			continue
		}
		held.mark = replace(held.mark)
		l.holdings[id] = held
		if held.isRestored() {
			state.restoredCount++
		}
	}
	for _, intent := range l.intents {
		intent.Mark = replace(intent.Mark)
	}
	if l.values != nil {
		l.buildValueIndex()
	}
}

// FindMark returns the Mark of the coin that entry, an EntrySaved or EntryAdopted that is not applied yet, credits.
func (l *Ledger) FindMark(entry *Entry) Mark {
	if entry.Kind == EntryAdopted || entry.Mark != MarkNone {
		return MarkRestored
	}
	spent := coin.Version{Coin: entry.Version.Coin, Generation: entry.Version.Generation - 1}
	if intent := l.intents[spent]; intent != nil {
		return intent.Mark
	}
	return MarkNone
}

// isRestored reports whether h is marked and in StateOwned.
func (h holding) isRestored() bool { return h.mark != MarkNone && h.getState() == StateOwned }

// IsRestored reports whether coin id is marked and in StateOwned.
func (l *Ledger) IsRestored(id coin.ID) bool { return l.restore != nil && l.holdings[id].isRestored() }

// CountRestored returns the number of coins for which IsRestored is true.
func (l *Ledger) CountRestored() int { return l.getRestore().restoredCount }

// ListRestoredIDs returns, in no order, the coins for which IsRestored is true.
func (l *Ledger) ListRestoredIDs() []coin.ID {
	ids := make([]coin.ID, 0, l.CountRestored())
	for id, held := range l.holdings {
		if held.isRestored() {
			ids = append(ids, id)
		}
	}
	return ids
}

// checkNotRestored returns ErrRestoredCoins if a send of ids or, if ids is nil, of count coins needs a restored one.
func (l *Ledger) checkNotRestored(ids []coin.ID, count int) error {
	if index := slices.IndexFunc(ids, l.IsRestored); index >= 0 {
		return buildRestoredCoinError(ids[index])
	}
	if ownedCount := l.GetBalance().Owned; ids == nil && count <= ownedCount && count > ownedCount-l.CountRestored() {
		return fmt.Errorf("%w: %d requested, but a forgotten payment may contain %d of the %d owned coins; %s",
			ErrRestoredCoins, count, l.CountRestored(), ownedCount, restoredCoinsAdvice)
	}
	return nil
}

func buildRestoredCoinError(id coin.ID) error {
	return fmt.Errorf("%w: a forgotten payment may contain coin %d; %s", ErrRestoredCoins, id, restoredCoinsAdvice)
}

// SelectRotation returns those of the held versions that a rotate takes, and changes versions. hasConsent means that
// the user agrees to void forgotten payments. If the request names its coins, it takes all, or fails
// with ErrRestoredCoins. Otherwise it takes the marked coins with that consent, and the others without it.
// It takes no reserved coin.
func (l *Ledger) SelectRotation(versions []coin.Version, namesCoins, hasConsent bool) ([]coin.Version, error) {
	if !namesCoins {
		return slices.DeleteFunc(versions, func(version coin.Version) bool {
			return (l.holdings[version.Coin].mark != MarkNone) != hasConsent || l.IsReserved(version.Coin)
		}), nil
	}
	for _, version := range versions {
		if l.IsRestored(version.Coin) && !hasConsent {
			return nil, buildRestoredCoinError(version.Coin)
		}
		if l.IsReserved(version.Coin) {
			return nil, buildReservedCoinError(version.Coin)
		}
	}
	return versions, nil
}
