package client

import (
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// restoreProgress is the stored state of a restore.
type restoreProgress struct {
	isUnfinished bool
	// isFirst means that the restore created the wallet.
	isFirst bool
	// nextID is the lowest coin ID that the restore has not covered.
	nextID coin.ID
}

func buildRestoringEntry(nextID coin.ID) Entry {
	return Entry{Kind: EntryRestoring, Version: coin.Version{Coin: nextID}}
}

// appendEntries appends the entries that restore p.
func (p restoreProgress) appendEntries(entries []Entry) []Entry {
	if p.isFirst {
		entries = append(entries, Entry{Kind: EntryRecreated})
	}
	if p.isUnfinished {
		entries = append(entries, buildRestoringEntry(p.nextID))
	}
	return entries
}

func (l *ledger) applyRestoreEntry(entry *Entry) {
	switch entry.Kind {
	case EntryRecreated:
		l.restore = restoreProgress{isUnfinished: true, isFirst: true}
	case EntryRestoring:
		l.restore.isUnfinished, l.restore.nextID = true, entry.Version.Coin
	default:
		if l.restore.isFirst {
			// Send takes the newest coins, which are the likeliest to be in a payment that the backup lacks.
			l.order = l.listOwnedByAge()
			slices.Reverse(l.order)
		}
		l.restore = restoreProgress{}
	}
}

// BuildRecreationEntries returns the entries that turn c's state, read from a backup,
// into a wallet with an unfinished restore. They give each intent a new memo, since
// the original wallet may have reported it as saved.
func (c *Client) BuildRecreationEntries() []Entry {
	c.mutex.Lock()
	defer c.unlock()
	var entries []Entry
	for _, pending := range c.ledger.listIntents() {
		entries = append(entries, Entry{Kind: EntryIntent, Version: pending.entry.Version, Tokens: pending.entry.Tokens, MintSignature: pending.entry.MintSignature})
	}
	c.assignMemos(entries)
	return append(entries, Entry{Kind: EntryRecreated})
}

// IsRestoring reports whether a restore has started and not finished, so that the wallet may lack coins.
func (c *Client) IsRestoring() bool {
	c.mutex.Lock()
	defer c.unlock()
	return c.ledger.restore.isUnfinished
}
