package ledger

import (
	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// provisionalCoin is a version whose record a quorum holds, and whose AN fewer servers have confirmed.
// The queries that repair uses treat it as held, in place of the version that it replaces. Balances, listings
// and payments do not. It is not stored: after a restart, the ballots of its intent find it again.
type provisionalCoin struct {
	generation         coin.Generation
	memo               coin.Memo
	unconfirmedServers quorum.Set
}

// PutProvisional lets repair work on version until the intent that creates it has an outcome.
// The ledger must not have an earlier version of the coin in StateOwned or StateSent.
// It returns false, and changes nothing, if the ledger has this version or a later one as a holding.
func (l *Ledger) PutProvisional(version coin.Version, memo coin.Memo, unconfirmedServers quorum.Set) bool {
	if l.holdings[version.Coin].generation >= version.Generation {
		return false
	}
	lazymap.Put(&l.provisional, version.Coin, provisionalCoin{version.Generation, memo, unconfirmedServers})
	return true
}

// updateProvisional applies entry to the provisional version of its coin, if there is one.
func (l *Ledger) updateProvisional(entry *Entry) {
	id, generation := entry.Version.Coin, entry.Version.Generation
	switch provisional, ok := l.provisional[id]; {
	case !ok:
	case entry.Kind == EntryUnconfirmed && generation == provisional.generation:
		provisional.unconfirmedServers = entry.UnconfirmedServers
		l.provisional[id] = provisional
	case entry.Kind == EntrySaved, entry.Kind == EntryAdopted, entry.Kind == EntryRejected:
		// The outcome of another intent for the coin may make an earlier version spendable, so it counts too.
		lazymap.Delete(&l.provisional, id)
	}
}
