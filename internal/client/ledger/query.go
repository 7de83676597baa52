package ledger

import (
	"iter"
	"maps"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// IsHeld reports whether the wallet holds exactly version, by GetVersion.
func (l *Ledger) IsHeld(version coin.Version) bool {
	held, ok := l.GetVersion(version.Coin)
	return ok && held == version
}

// IsSent reports whether coin id is in StateSent.
func (l *Ledger) IsSent(id coin.ID) bool {
	_, isSent := l.sent[id]
	return isSent
}

// GetVersion returns the provisional or else the held version of coin id, or generation 0 and false.
func (l *Ledger) GetVersion(id coin.ID) (coin.Version, bool) {
	if provisional, ok := l.provisional[id]; ok {
		return coin.Version{Coin: id, Generation: provisional.generation}, true
	}
	held, ok := l.holdings[id]
	return coin.Version{Coin: id, Generation: held.generation}, ok
}

// GetMemo returns the memo of the version that GetVersion returns.
func (l *Ledger) GetMemo(id coin.ID) coin.Memo {
	if provisional, ok := l.provisional[id]; ok {
		return provisional.memo
	}
	return l.holdings[id].memo
}

// GetUnconfirmedServers returns the servers on which coin id is known or feared not to pass.
func (l *Ledger) GetUnconfirmedServers(id coin.ID) quorum.Set {
	if provisional, ok := l.provisional[id]; ok {
		return provisional.unconfirmedServers
	}
	return l.unconfirmedServers[id]
}

// ListUnconfirmed yields, in no order, each coin that has unconfirmed servers.
func (l *Ledger) ListUnconfirmed() iter.Seq2[coin.ID, quorum.Set] {
	return func(yield func(coin.ID, quorum.Set) bool) {
		for id, provisional := range l.provisional {
			if provisional.unconfirmedServers != 0 && !yield(id, provisional.unconfirmedServers) {
				return
			}
		}
		for id, servers := range l.unconfirmedServers {
			if _, isReplaced := l.provisional[id]; !isReplaced && !yield(id, servers) {
				return
			}
		}
	}
}

// FindIntent returns the EntryIntent that spends version and has no outcome, or nil.
// The pointer identifies the intent, and the caller must not modify its Entry.
func (l *Ledger) FindIntent(version coin.Version) *Entry { return l.intents[version] }

// CountHoldings returns the number of held and provisional versions.
func (l *Ledger) CountHoldings() int { return len(l.holdings) + len(l.provisional) }

// CountSent returns the number of coins in StateSent.
func (l *Ledger) CountSent() int { return len(l.sent) }

// ListHeldIDs returns the held coins in no order.
func (l *Ledger) ListHeldIDs() []coin.ID { return listKeys(l.holdings) }

// ListSentIDs returns the coins in StateSent in no order.
func (l *Ledger) ListSentIDs() []coin.ID { return listKeys(l.sent) }

// IsOwned reports whether coin id is in StateOwned.
func (l *Ledger) IsOwned(id coin.ID) bool {
	held, ok := l.holdings[id]
	return ok && held.getState() == StateOwned
}

// IsCredited reports whether version is held or was recently retired.
func (l *Ledger) IsCredited(version coin.Version) bool {
	_, isHeld := l.find(version)
	return isHeld || slices.Contains(l.getRetired(), version)
}

// ListVersions returns, ascending and without repeats, the held versions of the
// coins that ids yields. Coins that are not held are skipped.
func (l *Ledger) ListVersions(ids []coin.ID) []coin.Version {
	slices.Sort(ids)
	versions := make([]coin.Version, 0, len(ids))
	for _, id := range slices.Compact(ids) {
		if version, ok := l.GetVersion(id); ok {
			versions = append(versions, version)
		}
	}
	return versions
}

// ListHeldVersions returns every held version, ascending. It sorts integers and looks
// nothing up, since a merchant's payments wait while its coins are listed.
func (l *Ledger) ListHeldVersions() []coin.Version {
	keys := make([]uint64, 0, len(l.holdings))
	for id, held := range l.holdings {
		keys = append(keys, uint64(id)<<32|uint64(held.generation))
	}
	slices.Sort(keys)
	versions := make([]coin.Version, len(keys))
	for index, key := range keys {
		versions[index] = coin.Version{Coin: coin.ID(key >> 32), Generation: coin.Generation(key)}
	}
	return versions
}

func listKeys[V any](m map[coin.ID]V) []coin.ID {
	return slices.AppendSeq(make([]coin.ID, 0, len(m)), maps.Keys(m))
}

// ListIntents returns the intents in ascending order.
func (l *Ledger) ListIntents() []*Entry {
	return slices.SortedFunc(maps.Values(l.intents), func(a, b *Entry) int { return CompareVersions(a.Version, b.Version) })
}

// ListIntentVersions returns the Version of each of ListIntents.
func (l *Ledger) ListIntentVersions() []coin.Version {
	return slices.SortedFunc(maps.Keys(l.intents), CompareVersions)
}

func (l *Ledger) describe(version coin.Version) Holding {
	held := l.holdings[version.Coin]
	return Holding{
		Version: version, State: held.getState(), IsCancelling: held.isRotating && held.isSent,
		Value: held.value, IsReserved: held.isReserved,
		IsRestored: held.mark != MarkNone, UnconfirmedServers: l.findSuspectServers(version.Coin, held),
	}
}

// GetHoldings returns every held and incoming coin, ascending.
func (l *Ledger) GetHoldings() []Holding {
	holdings := make([]Holding, 0, len(l.holdings))
	for id, held := range l.holdings {
		holdings = append(holdings, l.describe(coin.Version{Coin: id, Generation: held.generation}))
	}
	for version, intent := range l.intents {
		if l.isIncoming(version) {
			holdings = append(holdings, Holding{Version: version, Value: intent.Value, State: StateIncoming})
		}
	}
	slices.SortFunc(holdings, func(a, b Holding) int { return CompareVersions(a.Version, b.Version) })
	return holdings
}

// GetHolding returns the held version of coin id. An incoming coin is not held.
func (l *Ledger) GetHolding(id coin.ID) (Holding, bool) {
	held, ok := l.holdings[id]
	if !ok {
		return Holding{}, false
	}
	return l.describe(coin.Version{Coin: id, Generation: held.generation}), true
}

// GetBalance returns the current Balance.
func (l *Ledger) GetBalance() Balance {
	rotatingCount := int(l.rotatingCount)
	return Balance{
		Owned: len(l.holdings) - len(l.sent) - rotatingCount, Sent: len(l.sent),
		Incoming: len(l.intents) - rotatingCount - int(l.lostCount), Rotating: rotatingCount, Suspect: len(l.unconfirmedServers),
		Restored: l.CountRestored(),
	}
}
