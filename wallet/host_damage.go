package wallet

import (
	"iter"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/walletstore"
)

// readUndamagedEntries returns the entries of store, or none if it is a damaged wallet of a host.
func readUndamagedEntries(store *walletstore.Store) (iter.Seq[client.Entry], error) {
	entries, err := store.ReadEntries()
	if store.DamageErr() != nil {
		return slices.Values([]client.Entry{}), nil
	}
	return entries, err
}

// ListDamagedWallets returns, ascending, the IDs of the wallets in whose stored data the host has met damage
// since it was opened. An ID that is itself unreadable is empty. [Host.RecoverWallet] replaces such a wallet
// with one that has every intact row, except under a destroyed branch of a database that an earlier release wrote last.
// It refuses the idempotency keys of the other sends and mints, unless wallet.db.commits was lost too.
// A wallet with an unreadable ID is created again without its history, and all such keys are refused.
func (h *Host) ListDamagedWallets() []string {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	ids := []string{}
	for _, w := range h.walletsByID {
		if w.store.DamageErr() != nil {
			ids = append(ids, w.ID())
		}
	}
	return ids
}

// replaceIfDamaged returns the durable replacement of the existing wallet id, or nil if that wallet is intact.
// No call reaches the replacement before its history is stored, so none misses an idempotency key.
func (h *Host) replaceIfDamaged(id string) (*Wallet, error) {
	h.replacementMutex.Lock()
	defer h.replacementMutex.Unlock()
	h.mutex.RLock()
	index, _ := slices.BinarySearchFunc(h.walletsByID, id, compareID)
	damaged := h.walletsByID[index]
	h.mutex.RUnlock()
	if damaged.store.DamageErr() == nil {
		return nil, nil //nolint:nilnil // An intact wallet is no error.
	}
	store, entries, err := damaged.store.Replace()
	if err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isClosed {
		return nil, ErrClosed
	}
	damaged.client.Close()
	damaged.events.close()
	if payout := damaged.payout.Load(); payout != nil {
		payout.client.Close()
	}
	index, _ = slices.BinarySearchFunc(h.walletsByID, id, compareID)
	h.walletsByID = slices.Delete(h.walletsByID, index, index+1)
	return h.insertWallet(index, h.buildWallet(store, entries)), nil
}

// getUnidentifiedDamage returns the error of a wallet whose ID is unreadable, or nil.
// Any ID that the host does not know may be that wallet's. The caller holds mutex.
func (h *Host) getUnidentifiedDamage() error {
	if len(h.walletsByID) > 0 && h.walletsByID[0].ID() == "" {
		return h.walletsByID[0].store.DamageErr()
	}
	return nil
}
