package walletstore

import (
	"iter"
	"math"
	"sync/atomic"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
)

// catalogNumber is the partition that holds the row of each hosted wallet in the catalog.
// It has a second copy of the name and the closure, so that both are still known after the loss of a header.
const catalogNumber walletNumber = math.MaxUint32

func buildNameKey(number walletNumber) []byte {
	return buildRowKey(catalogNumber, tableName, uint64(number))
}

// countWallet includes number in the wallet count.
func (t transaction) countWallet(number walletNumber) {
	t.rows.SetSequence(max(t.rows.Sequence(), uint64(number)+1))
}

// registerWallet includes number in the wallet count and, if identity has a name, writes its row of the catalog
// without a summary. Whatever changes a ledger without a [Store] must call it, so that LoadCatalog replays that ledger.
func (t transaction) registerWallet(number walletNumber, identity *Identity) error {
	t.countWallet(number)
	if identity.Name == "" {
		return nil
	}
	account := Account{Number: uint32(number)}
	account.setIdentity(*identity)
	return t.putAccount(&account, false)
}

// putAccount writes the row of a in the catalog. The header and the ledger have the same content, so it ignores damage.
func (t transaction) putAccount(a *Account, hasSummary bool) error {
	return t.runUnlessDamaged(func() error {
		return t.putRow(buildNameKey(walletNumber(a.Number)), encodeAccount(a, hasSummary))
	})
}

// accountUpdate is what the changes of one hosted wallet in one commit mean for the catalog and the coin index.
type accountUpdate struct {
	Account
	coinChanges []coinChange
	// isChanged means that the summary may differ from the stored one.
	isChanged bool
	// isReplacement means that this commit creates the wallet in place of a damaged one.
	isReplacement bool
}

// accountTracker derives the accountUpdates of a hosted wallet from its entries. It belongs to the writer.
type accountTracker struct {
	// ledger is the replay of the stored entries, or nil until it is needed. Store.LoadEntries may supply it.
	ledger atomic.Pointer[ledger.Ledger]
	update accountUpdate
	// hasSummary means that update has the stored summary.
	hasSummary bool
}

func replayLedger(entries iter.Seq[client.Entry]) *ledger.Ledger {
	replayed := ledger.New()
	for entry := range entries {
		replayed.Apply(&entry)
	}
	return &replayed
}

func (t transaction) readLedger(number walletNumber, h *header) (*ledger.Ledger, error) {
	entries, err := t.readEntries(number, h)
	if err != nil {
		return nil, err
	}
	return replayLedger(entries), nil
}

// appendEntries adds entries to the ledger of s, whose header the caller must put afterwards.
func (s *Store) appendEntries(t transaction, entries []client.Entry) (err error) {
	if !s.database.IsHost {
		return t.appendEntries(s.number, &s.header, entries)
	}
	l, update := s.account.ledger.Load(), &s.account.update
	if l == nil {
		l, err = t.readLedger(s.number, &s.header)
		s.account.ledger.Store(l)
	}
	if err != nil {
		return err
	}
	for index := range entries {
		id := entries[index].Version.Coin
		before, _ := l.FindHeldCoin(id)
		l.Apply(&entries[index])
		after, _ := l.FindHeldCoin(id)
		update.coinChanges = s.database.coinIndex.appendChange(update.coinChanges, before, after)
	}
	return t.appendEntries(s.number, &s.header, entries)
}

// takeUpdate returns the update for the entries that s has appended since the last call.
func (s *Store) takeUpdate() accountUpdate {
	tracker := &s.account
	update, summary := tracker.update, summarizeWallet(&s.header, tracker.ledger.Load())
	update.Number, update.isChanged = uint32(s.number), !tracker.hasSummary || !summary.isEqual(update.AccountSummary)
	update.setIdentity(s.header.Identity)
	update.AccountSummary = summary
	tracker.update, tracker.hasSummary = accountUpdate{Account: update.Account}, true
	return update
}

// writeUpdates writes the rows of the coin index and the catalog for updates.
func (d *Database) writeUpdates(t transaction, updates []accountUpdate) error {
	err := d.coinIndex.appendUpdates(t, updates, d.Catalog.GetTotals())
	isIndexed := d.coinIndex.isUsable.Load()
	for index := 0; index < len(updates) && err == nil; index++ {
		if update := &updates[index]; update.isChanged || !isIndexed {
			err = t.putAccount(&update.Account, isIndexed)
		}
	}
	return err
}
