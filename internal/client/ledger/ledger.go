// Package ledger is a wallet's durable state: its holdings, its intents, and the horizons that
// say where a coin may be fractured. A sequence of entries builds it. It does no I/O and has no lock.
package ledger

import (
	"cmp"
	"slices"
	"sync/atomic"

	"example.com/lodestone/internal/client/lazymap"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// maxRetiredCount bounds coinHistory.retired. An offer of an older version goes to the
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
	Value coin.Value
	State HoldingState
	// IsReserved means that a receive may pay the coin as change or as a refund.
	IsReserved bool
	// IsCancelling means that the coin is in StateRotating and was sent.
	IsCancelling bool
	// IsRestored means that a forgotten payment may contain the coin; see Mark.
	IsRestored bool
	// UnconfirmedServers holds the servers on which the coin is known or feared not to pass.
	UnconfirmedServers quorum.Set
}

// Balance counts a wallet's coins by state. Suspect counts the coins with any unconfirmed server,
// and Restored the owned coins with a Mark.
type Balance struct{ Owned, Sent, Incoming, Rotating, Suspect, Restored int }

type holding struct {
	generation coin.Generation
	memo       coin.Memo
	stamps     wire.Stamps
	value      coin.Value
	isReserved bool
	isSent     bool
	isRotating bool
	mark       Mark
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

// Ledger is a wallet's durable state, which only Apply changes, and its provisional coins and tentative recoveries.
// Every map but holdings is nil until it is needed, since most wallets need none.
type Ledger struct {
	holdings           map[coin.ID]holding
	unconfirmedServers map[coin.ID]quorum.Set
	intents            map[coin.Version]*Entry
	provisional        map[coin.ID]provisionalCoin
	// history is nil until it has an element.
	history *coinHistory
	// sent indexes the holdings in StateSent.
	sent map[coin.ID]struct{}
	// order lists the owned coins from oldest to newest, among stale and repeated IDs.
	order []coin.ID
	index *coinIndex
	// handled holds each server's highest incarnation number whose horizon has been applied, as two servers stated it.
	handled [coin.MaxServers]uint32
	// noticeEpoch is the low half of the epoch of the latest notice that gave an entry. It is not stored.
	noticeEpoch uint32
	// tentative holds higher numbers. Those from notices are not stored.
	// A separate relay's number for a server has the key relayedOffset plus that server.
	tentative map[coin.ServerIndex]tentativeRecovery
	// newestStamps covers every coin that the wallet holds.
	newestStamps  wire.Stamps
	auditStamp    replica.Stamp
	rotatingCount int32
	// lostCount counts the intents that isLost.
	lostCount int32
	// hostView is nil except in an account of a host.
	hostView *atomic.Pointer[HostView]
	// restore is nil in most wallets.
	restore *restoreState
	// values is nil until the wallet has had a coin that is reserved, or worth more than 1.
	values *valueIndex
}

// New returns an empty Ledger.
func New() Ledger { return Ledger{holdings: map[coin.ID]holding{}} }

// CompareVersions orders versions by coin, then by generation.
func CompareVersions(a, b coin.Version) int {
	return cmp.Or(cmp.Compare(a.Coin, b.Coin), cmp.Compare(a.Generation, b.Generation))
}

// Apply makes the change that entry describes.
func (l *Ledger) Apply(entry *Entry) {
	if len(l.intents) == 0 && entry.Kind != EntryIntent {
		l.applyEntry(entry)
		return
	}
	heldGeneration := l.holdings[entry.Version.Coin].generation
	l.lostCount -= l.countLostIntents(entry.Version, heldGeneration)
	l.applyEntry(entry)
	l.lostCount += l.countLostIntents(entry.Version, heldGeneration)
}

// isLost reports whether a cancel or rotate of version is pending although the coin has left the wallet. It can bring no coin.
func (l *Ledger) isLost(version coin.Version) bool {
	pending := l.intents[version]
	if pending == nil || len(pending.Tokens) > 0 || version.Generation == 0 {
		return false
	}
	_, isHeld := l.find(version)
	return !isHeld
}

// countLostIntents counts among the versions that an entry for version can affect, if the coin was held in heldGeneration before it.
func (l *Ledger) countLostIntents(version coin.Version, heldGeneration coin.Generation) (count int32) {
	generations := [...]coin.Generation{version.Generation, version.Generation - 1, heldGeneration}
	for index, generation := range generations {
		if l.isLost(coin.Version{Coin: version.Coin, Generation: generation}) && !slices.Contains(generations[:index], generation) {
			count++
		}
	}
	return count
}

// isIncoming reports whether version, which has an intent, is a coin on its way to the wallet.
func (l *Ledger) isIncoming(version coin.Version) bool {
	_, isHeld := l.find(version)
	return !isHeld && !l.isLost(version)
}

func (l *Ledger) applyEntry(entry *Entry) {
	version := entry.Version
	held, isHeld := l.find(version)
	l.updateProvisional(entry)
	switch entry.Kind {
	case EntryIntent:
		l.applyIntent(*entry)
		held.isRotating = true
	case EntryRejected:
		l.removeIntent(version)
		held.isRotating = false
	case EntrySent:
		held.isSent, held.isReserved = true, false
	case EntryReserved, EntryReleased:
		held.isReserved = entry.Kind == EntryReserved && !held.isSent
	case EntryRecreated, EntryRestoring, EntryRestored, EntryEarlyOffer:
		l.applyRestoreEntry(entry)
		return
	case EntryGap, EntryGapState, EntryMoveConfirmed:
		l.applyGapEntry(entry)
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
		l.applyIncarnations(entry)
		return
	case EntryAuditDue:
		l.auditStamp = replica.Stamp(entry.Stamp)
		return
	}
	if isHeld {
		l.putHolding(version.Coin, held)
	}
}

func (l *Ledger) applyIntent(intent Entry) {
	replaced := l.intents[intent.Version]
	if replaced == nil {
		l.putIntent(&intent)
		return
	}
	if intent.IsMemoDerived != replaced.IsMemoDerived {
		if intent.Memo == replaced.Memo {
			replaced.IsMemoDerived = intent.IsMemoDerived // A running transfer refers to this Entry.
			return
		}
		intent.EarlierMemo = replaced.Memo
	}
	intent.Mark, intent.Value = cmp.Or(intent.Mark, replaced.Mark), max(intent.Value, replaced.Value)
	intent.IsReserved = intent.IsReserved || replaced.IsReserved
	l.putIntent(&intent)
}

func (l *Ledger) applySaved(entry *Entry) {
	version := entry.Version
	intent := l.removeIntent(coin.Version{Coin: version.Coin, Generation: version.Generation - 1})
	if l.IsCredited(version) {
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
	l.putHolding(version.Coin, holding{
		generation: version.Generation, memo: entry.Memo, stamps: entry.getStamps(),
		isRotating: l.intents[version] != nil, mark: entry.Mark,
		value: entry.Value, isReserved: entry.IsReserved || intent != nil && intent.IsReserved,
	})
	l.setUnconfirmedServers(version.Coin, entry.UnconfirmedServers)
	l.newestStamps = l.newestStamps.Merge(entry.getStamps())
}

// find returns the holding of exactly version.
func (l *Ledger) find(version coin.Version) (holding, bool) {
	held, ok := l.holdings[version.Coin]
	return held, ok && held.generation == version.Generation
}

func (l *Ledger) putIntent(intent *Entry) {
	l.removeIntent(intent.Version)
	if intent.Value != 0 || intent.IsReserved {
		l.requireValueIndex()
	}
	lazymap.Put(&l.intents, intent.Version, intent)
	l.values.addIntent(intent, 1)
}

// removeIntent returns the intent that spent version, or nil.
func (l *Ledger) removeIntent(version coin.Version) *Entry {
	intent := l.intents[version]
	if intent != nil {
		delete(l.intents, version)
		l.values.addIntent(intent, -1)
	}
	return intent
}

func (l *Ledger) removeHolding(id coin.ID) {
	held, isHeld := l.holdings[id]
	if !isHeld {
		return
	}
	l.values.removeHolding(held)
	if held.isRotating {
		l.rotatingCount--
	} else if held.isRestored() {
		l.editRestore().restoredCount--
	}
	delete(l.holdings, id)
	delete(l.sent, id)
}

func (l *Ledger) putHolding(id coin.ID, held holding) {
	l.removeHolding(id)
	if held.value != 0 || held.isReserved {
		l.requireValueIndex()
	}
	l.holdings[id] = held
	l.indexValue(id, held)
	switch held.getState() {
	case StateRotating:
		l.rotatingCount++
	case StateSent:
		lazymap.Put(&l.sent, id, struct{}{})
	default:
		if held.isRestored() {
			l.editRestore().restoredCount++
		}
		if len(l.order) > 2*len(l.holdings)+8 {
			l.order = l.listOwnedByAge()
		}
		l.order = append(l.order, id)
	}
}

// listOwnedByAge returns order without its stale and repeated IDs.
func (l *Ledger) listOwnedByAge() []coin.ID {
	var ids []coin.ID
	listed := map[coin.ID]bool{}
	for _, id := range slices.Backward(l.order) {
		if l.IsOwned(id) && !listed[id] {
			ids, listed[id] = append(ids, id), true
		}
	}
	slices.Reverse(ids)
	return ids
}

func (l *Ledger) retire(version coin.Version) {
	l.updateRetirementWatches(version)
	if _, isHeld := l.find(version); isHeld {
		l.removeHolding(version.Coin)
		delete(l.unconfirmedServers, version.Coin)
		l.unmarkStoredSuspect(version.Coin)
	}
	h := l.ensureHistory()
	if len(h.retired) == maxRetiredCount {
		h.retired = slices.Delete(h.retired, 0, 1)
	}
	h.retired = append(h.retired, version)
}

func (l *Ledger) getRetired() []coin.Version {
	if l.history == nil {
		return nil
	}
	return l.history.retired
}

func (l *Ledger) setUnconfirmedServers(id coin.ID, unconfirmedServers quorum.Set) {
	if unconfirmedServers == 0 {
		lazymap.Delete(&l.unconfirmedServers, id)
		l.unmarkStoredSuspect(id)
	} else {
		lazymap.Put(&l.unconfirmedServers, id, unconfirmedServers)
	}
}

// GetEntries returns a short list of entries that restore the current state, in a fleet of size servers.
func (l *Ledger) GetEntries(size quorum.Size) []Entry {
	entries := make([]Entry, 0, len(l.getRetired())+len(l.holdings)+len(l.sent)+len(l.intents)+int(size))
	for _, version := range l.getRetired() {
		entries = append(entries, Entry{Kind: EntrySpent, Version: version})
	}
	notOwned := slices.DeleteFunc(listKeys(l.holdings), l.IsOwned)
	slices.Sort(notOwned)
	for _, id := range append(l.listOwnedByAge(), notOwned...) {
		version := coin.Version{Coin: id, Generation: l.holdings[id].generation}
		entries = append(entries, Entry{Kind: EntrySaved, Version: version, Memo: l.holdings[id].memo, UnconfirmedServers: l.unconfirmedServers[id]})
		//safeguard:drop compaction-keeps-stamps
		entries[len(entries)-1].setStamps(l.holdings[id].stamps)
		saved, held := &entries[len(entries)-1], l.holdings[id]
		saved.Mark, saved.Value, saved.IsReserved = held.mark, held.value, held.isReserved
		if l.holdings[id].isSent {
			entries = append(entries, Entry{Kind: EntrySent, Version: version})
		}
	}
	for _, pending := range l.ListIntents() {
		if pending.EarlierMemo != (coin.Memo{}) {
			earlier := *pending
			earlier.Memo, earlier.EarlierMemo, earlier.IsMemoDerived = pending.EarlierMemo, coin.Memo{}, !pending.IsMemoDerived
			entries = append(entries, earlier)
		}
		entries = append(entries, *pending)
	}
	entries = l.getRestore().appendEntries(entries)
	if l.auditStamp != 0 {
		entries = append(entries, Entry{Kind: EntryAuditDue, Stamp: uint32(l.auditStamp)})
	}
	for server := range size.All().Members() {
		if tentative := l.tentative[server]; tentative.isStored {
			entries = append(entries, l.buildTentativeEntry(server, tentative.number, tentative.epoch))
		} else if l.handled[server] > 0 {
			entries = append(entries, Entry{Kind: EntryChecked, Server: server, Incarnations: l.handled[server]})
		}
	}
	return entries
}
