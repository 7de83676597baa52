package ledger

import (
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
)

// coinHistory holds earlier states of coins. They share one pointer, so that a Client fits its size class.
type coinHistory struct {
	// retired holds the latest maxRetiredCount versions that were credited and are no longer held.
	retired []coin.Version
	// storedSuspects holds the coins that have had unconfirmed servers ever since MarkStoredSuspects.
	storedSuspects map[coin.ID]struct{}
}

func (l *Ledger) ensureHistory() *coinHistory {
	if l.history == nil {
		l.history = &coinHistory{}
	}
	return l.history
}

// MarkStoredSuspects follows the replay of the log. An entry does not say why a server is unconfirmed,
// so each coin that has one now may have a wrong AN there.
func (l *Ledger) MarkStoredSuspects() {
	for id := range l.unconfirmedServers {
		lazymap.Put(&l.ensureHistory().storedSuspects, id, struct{}{})
	}
}

func (l *Ledger) unmarkStoredSuspect(id coin.ID) {
	if l.history != nil {
		lazymap.Delete(&l.history.storedSuspects, id)
	}
}

// IsStoredSuspect reports whether the coin of version has had unconfirmed servers ever since MarkStoredSuspects.
func (l *Ledger) IsStoredSuspect(version coin.Version) bool {
	if l.history == nil {
		return false
	}
	_, exists := l.history.storedSuspects[version.Coin]
	return exists
}
