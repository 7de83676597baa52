package ledger

import (
	"errors"
	"fmt"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// ErrUndecided means that a send needs a coin of an unfinished restore that no quorum has shown as unspent.
var ErrUndecided = errors.New("the restore is unfinished")

// MarkHeldUndecided makes every held coin undecided, if a restore is unfinished. The marks are not stored.
func (l *Ledger) MarkHeldUndecided() {
	if !l.IsRestoring() {
		return
	}
	l.restore.undecided = make(map[coin.Version]struct{}, len(l.holdings))
	for id, held := range l.holdings {
		l.restore.undecided[coin.Version{Coin: id, Generation: held.generation}] = struct{}{}
	}
}

// TracksUndecided reports whether MarkHeldUndecided has been called during the unfinished restore.
func (l *Ledger) TracksUndecided() bool { return l.getRestore().undecided != nil }

// SetUndecided sets or clears the mark of version. TracksUndecided must be true.
func (l *Ledger) SetUndecided(version coin.Version, isUndecided bool) {
	if isUndecided {
		l.restore.undecided[version] = struct{}{}
	} else {
		delete(l.restore.undecided, version)
	}
}

// IsUndecided reports whether the wallet holds coin id, and the held version is marked.
func (l *Ledger) IsUndecided(id coin.ID) bool {
	held, isHeld := l.holdings[id]
	_, isMarked := l.getRestore().undecided[coin.Version{Coin: id, Generation: held.generation}]
	return isHeld && isMarked
}

// ListUndecided returns the undecided coins in no order.
func (l *Ledger) ListUndecided() (ids []coin.ID) {
	for version := range l.getRestore().undecided {
		if _, isHeld := l.find(version); isHeld {
			ids = append(ids, version.Coin)
		}
	}
	return ids
}

// checkDecided returns ErrUndecided if a send of ids or, if ids is nil, of count owned coins needs an undecided one.
func (l *Ledger) checkDecided(ids []coin.ID, count int) error {
	isBlocked := func(id coin.ID) bool { return l.IsOwned(id) && !l.IsRestored(id) && l.IsUndecided(id) }
	if index := slices.IndexFunc(ids, isBlocked); index >= 0 {
		return fmt.Errorf("%w, and no quorum has shown that coin %d is unspent", ErrUndecided, ids[index])
	}
	ownedCount := l.GetBalance().Owned - l.CountRestored()
	if ids != nil || count > ownedCount || count <= ownedCount-len(l.getRestore().undecided) {
		return nil
	}
	blockedCount := len(slices.DeleteFunc(l.ListUndecided(), func(id coin.ID) bool { return !isBlocked(id) }))
	if count > ownedCount-blockedCount {
		return fmt.Errorf("%w, and no quorum has shown that %d of the %d owned coins are unspent", ErrUndecided, blockedCount, ownedCount)
	}
	return nil
}
