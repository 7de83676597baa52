package client

import (
	"cmp"
	"maps"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// maxRetiredCount bounds ledger.retired. An offer of an older version goes to the
// servers, which hold a later record or another memo, so it is not saved again.
const maxRetiredCount = 64

// HoldingState says what a wallet may do with a coin.
type HoldingState uint8

// The holding states.
const (
	// StateOwned is a saved coin that can be sent.
	StateOwned HoldingState = iota
	// StateSent is a coin whose spend tokens were handed out and that is not known to be claimed.
	StateSent
	// StateIncoming is a coin of a payment whose transfer is not saved yet.
	StateIncoming
	// StateRotating is a coin whose self-transfer is not saved yet.
	StateRotating
)

// Holding is one coin of a wallet. For StateIncoming and StateRotating, Version is the one being spent.
type Holding struct {
	coin.Version
	State HoldingState
	// IsCancelling means that the coin is in StateRotating and was sent.
	IsCancelling bool
	// UnconfirmedServers holds the servers on which the coin is known or feared not to pass.
	UnconfirmedServers quorum.Set
}

// Balance counts a wallet's coins by state. Suspect counts the coins with any unconfirmed server.
type Balance struct{ Owned, Sent, Incoming, Rotating, Suspect int }

type holding struct {
	generation coin.Generation
	memo       coin.Memo
	stamps     wire.Stamps
	isSent     bool
	isRotating bool
}

func (h holding) getState() HoldingState {
	switch {
	case h.isRotating:
		return StateRotating
	case h.isSent:
		return StateSent
	default:
		return StateOwned
	}
}

// intent is a stored transfer to this wallet that has no outcome yet.
type intent struct {
	entry Entry
	// transfer drives the intent, and is nil while nothing does.
	transfer *transfer
	waiters  []transferWaiter
}

// ledger is a wallet's durable state. Only apply changes it. Every map but
// holdings is nil until it is needed, since most wallets need none.
type ledger struct {
	holdings           map[coin.ID]holding
	unconfirmedServers map[coin.ID]quorum.Set
	intents            map[coin.Version]*intent
	// retired holds the latest maxRetiredCount versions that were credited and are no longer held.
	retired []coin.Version
	// sent indexes the holdings in StateSent.
	sent map[coin.ID]struct{}
	// order lists the owned coins from oldest to newest, among stale and repeated IDs.
	order         []coin.ID
	rotatingCount int
	index         *coinIndex
	// handled holds each server's highest incarnation number whose horizon has been applied.
	handled [coin.MaxServers]uint32
	// newestStamps covers every coin that the wallet holds.
	newestStamps wire.Stamps
	auditStamp   replica.Stamp
	restore      restoreProgress
}

func putInMap[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// deleteFromMap frees *m once it is empty, since a map keeps its memory.
func deleteFromMap[K comparable, V any](m *map[K]V, key K) {
	if delete(*m, key); len(*m) == 0 {
		*m = nil
	}
}

func compareVersions(a, b coin.Version) int {
	return cmp.Or(cmp.Compare(a.Coin, b.Coin), cmp.Compare(a.Generation, b.Generation))
}

func (l *ledger) apply(entry *Entry) {
	version := entry.Version
	held, isHeld := l.find(version)
	switch entry.Kind {
	case EntryIntent:
		putInMap(&l.intents, version, &intent{entry: *entry})
		held.isRotating = true
	case EntryRejected:
		delete(l.intents, version)
		held.isRotating = false
	case EntrySent:
		held.isSent = true
	case EntryRecreated, EntryRestoring, EntryRestored:
		l.applyRestoreEntry(entry)
		return
	case EntrySaved, EntryAdopted:
		l.applySaved(entry)
		return
	case EntrySpent:
		l.retire(version)
		return
	case EntryUnconfirmed:
		if isHeld {
			l.setUnconfirmedServers(version.Coin, entry.UnconfirmedServers)
			held.stamps, l.newestStamps = held.stamps.Merge(entry.getStamps()), l.newestStamps.Merge(entry.getStamps())
			l.holdings[version.Coin] = held
		}
		return
	case EntryChecked, EntryRecovery:
		if entry.Kind == EntryRecovery {
			l.applyRecovery(entry.Server%coin.MaxServers, replica.Stamp(entry.Stamp))
		}
		l.handled[entry.Server%coin.MaxServers] = entry.Incarnations
		return
	case EntryAuditDue:
		l.auditStamp = replica.Stamp(entry.Stamp)
		return
	}
	if isHeld {
		l.putHolding(version.Coin, held)
	}
}

func (l *ledger) applySaved(entry *Entry) {
	version := entry.Version
	delete(l.intents, coin.Version{Coin: version.Coin, Generation: version.Generation - 1})
	if l.isCredited(version) {
		return
	}
	if held, ok := l.holdings[version.Coin]; ok {
		if held.generation > version.Generation {
			l.retire(version)
			return
		}
		l.retire(coin.Version{Coin: version.Coin, Generation: held.generation})
	}
	l.indexCoin(version.Coin)
	l.putHolding(version.Coin, holding{generation: version.Generation, memo: entry.Memo, stamps: entry.getStamps(), isRotating: l.intents[version] != nil})
	l.setUnconfirmedServers(version.Coin, entry.UnconfirmedServers)
	l.newestStamps = l.newestStamps.Merge(entry.getStamps())
}

// find returns the holding of exactly version.
func (l *ledger) find(version coin.Version) (holding, bool) {
	held, ok := l.holdings[version.Coin]
	return held, ok && held.generation == version.Generation
}

func (l *ledger) isOwned(id coin.ID) bool {
	held, ok := l.holdings[id]
	return ok && held.getState() == StateOwned
}

// isCredited reports whether version is held or was recently retired.
func (l *ledger) isCredited(version coin.Version) bool {
	_, isHeld := l.find(version)
	return isHeld || slices.Contains(l.retired, version)
}

func (l *ledger) removeHolding(id coin.ID) {
	if l.holdings[id].isRotating {
		l.rotatingCount--
	}
	delete(l.holdings, id)
	delete(l.sent, id)
}

func (l *ledger) putHolding(id coin.ID, held holding) {
	l.removeHolding(id)
	l.holdings[id] = held
	switch held.getState() {
	case StateRotating:
		l.rotatingCount++
	case StateSent:
		putInMap(&l.sent, id, struct{}{})
	default:
		if len(l.order) > 2*len(l.holdings)+8 {
			l.order = l.listOwnedByAge()
		}
		l.order = append(l.order, id)
	}
}

// listOwnedByAge returns order without its stale and repeated IDs.
func (l *ledger) listOwnedByAge() []coin.ID {
	var ids []coin.ID
	listed := map[coin.ID]bool{}
	for _, id := range slices.Backward(l.order) {
		if l.isOwned(id) && !listed[id] {
			ids, listed[id] = append(ids, id), true
		}
	}
	slices.Reverse(ids)
	return ids
}

func (l *ledger) retire(version coin.Version) {
	if _, isHeld := l.find(version); isHeld {
		l.removeHolding(version.Coin)
		delete(l.unconfirmedServers, version.Coin)
	}
	if len(l.retired) == maxRetiredCount {
		l.retired = slices.Delete(l.retired, 0, 1)
	}
	l.retired = append(l.retired, version)
}

func (l *ledger) setUnconfirmedServers(id coin.ID, unconfirmedServers quorum.Set) {
	if unconfirmedServers == 0 {
		deleteFromMap(&l.unconfirmedServers, id)
	} else {
		putInMap(&l.unconfirmedServers, id, unconfirmedServers)
	}
}

// listVersions returns, ascending and without repeats, the held versions of the
// coins that ids yields. Coins that are not held are skipped.
func (l *ledger) listVersions(ids []coin.ID) []coin.Version {
	slices.Sort(ids)
	versions := make([]coin.Version, 0, len(ids))
	for _, id := range slices.Compact(ids) {
		if held, ok := l.holdings[id]; ok {
			versions = append(versions, coin.Version{Coin: id, Generation: held.generation})
		}
	}
	return versions
}

// listHeldVersions returns every held version, ascending. It sorts integers and looks
// nothing up, since a merchant's payments wait while its coins are listed.
func (l *ledger) listHeldVersions() []coin.Version {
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

// listIntents returns the intents in ascending order.
func (l *ledger) listIntents() []*intent {
	return slices.SortedFunc(maps.Values(l.intents), func(a, b *intent) int { return compareVersions(a.entry.Version, b.entry.Version) })
}

func (l *ledger) describe(version coin.Version) Holding {
	held := l.holdings[version.Coin]
	return Holding{Version: version, State: held.getState(), IsCancelling: held.isRotating && held.isSent, UnconfirmedServers: l.unconfirmedServers[version.Coin]}
}

// GetHoldings returns every held and incoming coin, ascending.
func (c *Client) GetHoldings() []Holding {
	c.mutex.Lock()
	defer c.unlock()
	holdings := make([]Holding, 0, len(c.ledger.holdings))
	for id, held := range c.ledger.holdings {
		holdings = append(holdings, c.ledger.describe(coin.Version{Coin: id, Generation: held.generation}))
	}
	for version := range c.ledger.intents {
		if _, isHeld := c.ledger.find(version); !isHeld {
			holdings = append(holdings, Holding{Version: version, State: StateIncoming})
		}
	}
	slices.SortFunc(holdings, func(a, b Holding) int { return compareVersions(a.Version, b.Version) })
	return holdings
}

// GetHolding returns the held version of coin id. An incoming coin is not held.
func (c *Client) GetHolding(id coin.ID) (Holding, bool) {
	c.mutex.Lock()
	defer c.unlock()
	held, ok := c.ledger.holdings[id]
	if !ok {
		return Holding{}, false
	}
	return c.ledger.describe(coin.Version{Coin: id, Generation: held.generation}), true
}

// GetBalance returns the current Balance.
func (c *Client) GetBalance() Balance {
	c.mutex.Lock()
	defer c.unlock()
	return c.ledger.getBalance()
}

func (l *ledger) getBalance() Balance {
	return Balance{
		Owned: len(l.holdings) - len(l.sent) - l.rotatingCount, Sent: len(l.sent),
		Incoming: len(l.intents) - l.rotatingCount, Rotating: l.rotatingCount, Suspect: len(l.unconfirmedServers),
	}
}

// GetEntries returns a short list of entries from which New restores the current state.
func (c *Client) GetEntries() []Entry {
	c.mutex.Lock()
	defer c.unlock()
	l := &c.ledger
	entries := make([]Entry, 0, len(l.retired)+len(l.holdings)+len(l.sent)+len(l.intents)+int(c.size))
	for _, version := range l.retired {
		entries = append(entries, Entry{Kind: EntrySpent, Version: version})
	}
	notOwned := slices.DeleteFunc(listKeys(l.holdings), l.isOwned)
	slices.Sort(notOwned)
	for _, id := range append(l.listOwnedByAge(), notOwned...) {
		version := coin.Version{Coin: id, Generation: l.holdings[id].generation}
		entries = append(entries, Entry{Kind: EntrySaved, Version: version, Memo: l.holdings[id].memo, UnconfirmedServers: l.unconfirmedServers[id]})
		entries[len(entries)-1].setStamps(l.holdings[id].stamps)
		if l.holdings[id].isSent {
			entries = append(entries, Entry{Kind: EntrySent, Version: version})
		}
	}
	for _, pending := range l.listIntents() {
		entries = append(entries, pending.entry)
	}
	entries = l.restore.appendEntries(entries)
	if l.auditStamp != 0 {
		entries = append(entries, Entry{Kind: EntryAuditDue, Stamp: uint32(l.auditStamp)})
	}
	for server := range c.size.All().Members() {
		if l.handled[server] > 0 {
			entries = append(entries, Entry{Kind: EntryChecked, Server: server, Incarnations: l.handled[server]})
		}
	}
	return entries
}
