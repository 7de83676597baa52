package wallet

import (
	"cmp"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/walletstore"
)

const (
	// payoutBit is added to the number of a closed account for the result of Host.ClosedAccount.
	payoutBit = 1 << 31
	// visitBatchSize is the number of wallets that visitWallets has in memory at once.
	visitBatchSize = 4096
)

// loadWallet returns the wallet number, which it reads from the disk unless it is in memory.
//
// A wallet stays in memory while anything reaches it: a caller's handle, a running call, a timer, a queued commit, or
// h.recent. The garbage collector evicts it afterwards. So no wallet has two instances, or an evicted one in use.
func (h *Host) loadWallet(number uint32) (*Wallet, error) {
	return h.findOrLoadWallet(number, func() (*Wallet, error) {
		store, err := h.database.OpenStore(number)
		if err != nil {
			return nil, err
		}
		entries, err := store.LoadEntries()
		if err != nil {
			return nil, err
		}
		return newWallet(h, store, entries), nil
	})
}

// findOrLoadWallet returns the wallet with key in h.wallets, or adds and starts the result of load.
func (h *Host) findOrLoadWallet(key uint32, load func() (*Wallet, error)) (*Wallet, error) {
	if w := h.wallets.Find(key); w != nil {
		return w, w.store.DamageErr()
	}
	h.lifecycleMutex.RLock()
	defer h.lifecycleMutex.RUnlock()
	if h.isClosed {
		return nil, ErrClosed
	}
	w, err := h.wallets.FindOrLoad(key, load)
	if err == nil && h.isRunning {
		w.startBackgroundWork()
	}
	return w, err
}

// loadRequestedWallet is loadWallet for a request, which others are likely to follow.
func (h *Host) loadRequestedWallet(number uint32) (*Wallet, error) {
	w, err := h.loadWallet(number)
	if err != nil {
		return nil, err
	}
	h.recent.retainWallet(w)
	return w, nil
}

// selectAccounts returns the numbers of the undamaged accounts for which isSelected is true as of their
// last commit. It loads none. Outside a host it returns the only wallet, so the caller tests each wallet again.
func (h *Host) selectAccounts(isSelected func(*walletstore.Account) bool) []uint32 {
	if !h.database.IsHost {
		return []uint32{0}
	}
	return h.database.Catalog.SelectAccounts(func(a *walletstore.Account) bool {
		return !a.IsDamaged && isSelected(a)
	})
}

// selectOpenAccounts is selectAccounts without the closed ones.
func (h *Host) selectOpenAccounts(isSelected func(*walletstore.Account) bool) []uint32 {
	return h.selectAccounts(func(a *walletstore.Account) bool { return !a.IsClosed && isSelected(a) })
}

// syncCatalog makes every change that a wallet has made so far durable, and visible in the catalog and the coin index.
func (h *Host) syncCatalog() error {
	h.awaitUnlocks()
	return h.database.Sync()
}

// awaitUnlocks returns once every change that a wallet has begun is queued. A client does both under its lock.
func (h *Host) awaitUnlocks() {
	h.visitLoadedWallets(func(w *Wallet) { w.client.RunLocked(func(client.Locked) {}) })
}

// visitLoadedWallets calls visit, from several goroutines, with each wallet that is in memory.
func (h *Host) visitLoadedWallets(visit func(*Wallet)) {
	wallets := slices.Collect(h.wallets.ListValues())
	runInParallel(len(wallets), func(index int) { visit(wallets[index]) })
}

// visitWallets calls visit, from several goroutines, with each of the wallets numbers that is
// not damaged, and syncs what it has changed. It stops soon after the first error.
func (h *Host) visitWallets(numbers []uint32, visit func(*Wallet) error) error {
	for batch := range slices.Chunk(numbers, visitBatchSize) {
		errs := buildInParallel(len(batch), func(index int) error {
			w, err := h.loadWalletInService(batch[index])
			if w == nil {
				return err
			}
			return visit(w)
		})
		if err := cmp.Or(cmp.Or(errs...), h.database.Sync()); err != nil {
			return err
		}
	}
	return nil
}

// loadWalletInService is loadWallet for background work. For a closed account it returns the result of
// [Host.ClosedAccount], and for a damaged one neither a wallet nor an error.
func (h *Host) loadWalletInService(number uint32) (*Wallet, error) {
	w, err := h.loadWallet(number)
	if err == nil && w.isClosedAccount() {
		w, err = h.loadPayoutWallet(w)
	}
	if err != nil && h.database.IsHost && h.database.Catalog.GetAccount(number).IsDamaged {
		return nil, nil //nolint:nilnil // Background work skips such a wallet.
	}
	return w, err
}
