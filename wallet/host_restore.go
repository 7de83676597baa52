package wallet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/internal/walletstore"
)

// maxConcurrentRestores bounds the scans of one host, each of which reads every coin on 13 servers.
const maxConcurrentRestores = 4

// RestoreHost creates a host in directory from a result of [Host.WriteBackup] or a host.key
// file, and opens it. It asks no server: each wallet has an unfinished restore, which
// [Host.Run] or [Wallet.ResumeRestore] finishes. [Host.RecoverWallet] adds the wallets that
// were created after the backup. It can be repeated, like [Restore]. The error to expect, besides those of the input, is [ErrExists].
func RestoreHost(ctx context.Context, directory string, input io.Reader, options RestoreOptions) (*Host, error) {
	h, err := createRestored(ctx, buildHostConfig(directory, options.buildOptions()), input, options)
	if err != nil {
		return nil, fmt.Errorf("restore host: %w", err)
	}
	return h, nil
}

// RecoverWallet creates the wallet id, unless it exists, and finds its coins on the servers. After [ErrNoQuorum]
// the wallet has an unfinished restore, which [Host.Run], [Wallet.ResumeRestore] or the same call finishes.
// An existing, intact wallet gets a [Gap] only if the search finds a transfer that it has forgotten.
func (h *Host) RecoverWallet(ctx context.Context, id string) (*Wallet, error) {
	defer h.signalRestore()
	w, err := h.attemptRecovery(ctx, id)
	if errors.Is(err, ErrCorrupt) {
		// The restore was the first to meet the damage, so only the next attempt replaces the wallet.
		return h.attemptRecovery(ctx, id)
	}
	return w, err
}

func (h *Host) attemptRecovery(ctx context.Context, id string) (*Wallet, error) {
	w, err := h.createWallet(ctx, id, true)
	if errors.Is(err, ErrExists) {
		if w, err = h.Wallet(id); err == nil {
			w.beginRestore()
			err = w.store.Sync()
		}
	}
	if err == nil {
		_, err = w.ResumeRestore(ctx, nil)
	}
	return w, err
}

func (h *Host) signalRestore() {
	select {
	case h.restoreSignal <- struct{}{}:
	default:
	}
}

// continueRestores finishes the restores of the wallets, also those that begin later, until ctx ends.
func (h *Host) continueRestores(ctx context.Context) {
	// The wallets of a backup share a scan however few they are, since separate scans miss a coin that one pays to another meanwhile.
	minSharedCount := 2
	for {
		var retry <-chan time.Time
		if err := h.resumeRestores(ctx, minSharedCount); err != nil {
			retry = time.After(restoreRetryInterval)
		} else {
			minSharedCount = minSharedScanWallets
		}
		select {
		case <-ctx.Done():
			return
		case <-retry:
		case <-h.restoreSignal:
		}
	}
}

// resumeRestores makes one attempt for each wallet with an unfinished restore,
// in one scan if they are at least minSharedCount, and returns the first error.
func (h *Host) resumeRestores(ctx context.Context, minSharedCount int) error {
	if err := h.searchLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.searchLock.Release(1)
	if err := h.syncCatalog(); err != nil {
		return err
	}
	numbers := h.selectAccounts(func(a *walletstore.Account) bool { return a.IsRestoring })
	if len(numbers) >= minSharedCount && h.database.HasLabels {
		return h.restoreBySharedScan(ctx, numbers)
	}
	var restores errgroup.Group
	restores.SetLimit(maxConcurrentRestores)
	for _, number := range numbers {
		restores.Go(func() error {
			w, err := h.loadWalletInService(number)
			if w != nil {
				_, err = w.ResumeRestore(ctx, nil)
			}
			return err
		})
	}
	return restores.Wait()
}
