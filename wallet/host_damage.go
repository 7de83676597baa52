package wallet

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"example.com/lodestone/internal/client/claim"
	"example.com/lodestone/internal/walletstore"
)

const (
	// Opening a host reads the first scrubBatchSize wallets for damage. Run reads as many more each scrubInterval.
	scrubBatchSize = 1000
	scrubInterval  = time.Second
)

// ListDamagedWallets returns, ascending, the IDs of the wallets in whose stored data the host has met damage
// since it was opened. [OpenHost] looks for it in the first 1,000 wallets, and [Host.Run] in 1,000 more each second.
// An ID that is itself unreadable is empty. [Host.RecoverWallet] replaces such a wallet
// with one that has every intact row, except under a destroyed branch of a database that an earlier release wrote last.
// It refuses the idempotency keys of the other sends and mints, unless wallet.db.commits was lost too.
// A wallet with an unreadable ID is created again without its history, and all such keys are refused.
func (h *Host) ListDamagedWallets() []string { return h.database.Catalog.ListDamagedNames() }

// scrubWallets reads what a load of each of the wallets numbers would, so that the catalog shows their damage.
func (h *Host) scrubWallets(numbers []uint32) error {
	for _, number := range numbers {
		store, err := h.database.OpenStore(number)
		if err != nil {
			return err
		}
		if _, err := store.ReadEntries(); err != nil && store.DamageErr() == nil {
			return err
		}
	}
	return nil
}

func (h *Host) scrubFirstWallets() error {
	if h.database.IsOnPostgres() {
		return nil // The server has checksums of its own, and a standby must open quickly.
	}
	return h.scrubWallets(h.database.Catalog.SelectAccounts(isScrubbedAtOpen))
}

func isScrubbedAtOpen(a *walletstore.Account) bool { return a.Number < scrubBatchSize }

// scrubLaterWallets scrubs the wallets that opening has not, unless ctx ends first.
func (h *Host) scrubLaterWallets(ctx context.Context) {
	if h.database.IsOnPostgres() {
		return
	}
	numbers := h.database.Catalog.SelectAccounts(func(a *walletstore.Account) bool { return !isScrubbedAtOpen(a) })
	for batch := range slices.Chunk(numbers, scrubBatchSize) {
		waitFor(ctx, scrubInterval)
		if ctx.Err() != nil {
			return
		}
		if err := h.scrubWallets(batch); err != nil && h.Err() == nil {
			slog.Warn("some hosted wallets were not checked for damage", "error", err)
		}
	}
}

// replaceIfDamaged durably replaces the existing wallet id if it is damaged, and returns the number of the replacement.
// No call reaches the replacement before its history is stored, so none misses an idempotency key.
func (h *Host) replaceIfDamaged(id string) (number uint32, isReplaced bool, err error) {
	h.replacementMutex.Lock()
	defer h.replacementMutex.Unlock()
	account, _ := h.database.Catalog.FindAccount(id)
	// A wallet that is not in memory may have damage that nothing has met yet.
	_, loadErr := h.loadWallet(account.Number)
	damaged, err := h.database.OpenStore(account.Number)
	if err != nil {
		return 0, false, err
	}
	// A load reads neither the closed operations nor the whole index.
	if err := damaged.VerifyRows(); damaged.DamageErr() == nil {
		return 0, false, cmp.Or(loadErr, err)
	}
	replacement, err := damaged.Replace()
	if err != nil {
		return 0, false, err
	}
	for _, key := range []uint32{account.Number, account.Number | payoutBit} {
		if w := h.wallets.Find(key); w != nil {
			w.client.Close()
			w.events.close()
		}
	}
	// The replacement has a new number, and so none of the scheduled checks of its sent coins.
	h.claimWatchers[claim.KindSent].addTask(claim.Task{Account: replacement.GetNumber()})
	return replacement.GetNumber(), true, nil
}

// OpenDamagedHost opens read-only a host for which [OpenHost] may return [ErrCorrupt], for a backup with SkipDamaged.
// If its write-ahead log has lost a commit, the result lacks only that one, and is fit only for a backup.
// The backup then refuses the idempotency keys of that commit, unless wallet.db.commits is lost too.
func OpenDamagedHost(ctx context.Context, directory string, options Options) (*Host, error) {
	config := buildHostConfig(directory, options)
	config.IsReadOnly, config.SkipsLostCommit = true, true
	h, err := openHost(ctx, config)
	if err != nil {
		return nil, fmt.Errorf("open host: %w", err)
	}
	return h, nil
}
