package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/lodestone/internal/walletstore"
)

// The wallets that rotate at once have at most maxRotatingCoins coins, unless one has more. Each counts as
// walletOverheadCoins more. That leaves room for payments, and lets each wallet finish within its default timeout.
const (
	maxRotatingCoins    = 2048
	walletOverheadCoins = 16
)

// HostRotation is a result of [Host.RotateRestoredCoins].
type HostRotation struct {
	// WalletCount counts the wallets that had restored coins.
	WalletCount int `json:"wallet_count"`
	// Saved counts the coins that are spendable now, and Taken those that a payee has claimed first.
	Saved int `json:"saved"`
	Taken int `json:"taken"`
	// Pending counts the coins whose rotate is stored and undecided. [Host.Run] or a repeat finishes it.
	Pending int `json:"pending"`
}

// RotateRestoredCoins is [Wallet.Rotate] with [RotateRequest.Restored] for every open account that is not damaged. It
// voids each payment that the host has forgotten, unless its payee has claimed it. It first finishes the restores,
// which may take 5 minutes if ctx has no deadline. After the first error, usually [ErrNoQuorum], it starts no more
// wallets. A repeat rotates no coin twice.
func (h *Host) RotateRestoredCoins(ctx context.Context) (total HostRotation, err error) {
	searchCtx, cancel := context.WithTimeout(ctx, computeTimeout(ctx, scanCoinCount))
	defer cancel()
	if err := convertRestoreError(h.resumeRestores(searchCtx, 2)); err != nil {
		return total, fmt.Errorf("rotate restored coins: nothing was rotated: %w", err)
	}
	var mutex sync.Mutex
	rotations, failed := errgroup.WithContext(ctx)
	window := semaphore.NewWeighted(maxRotatingCoins)
	var windowErr error
	for _, number := range h.selectOpenAccounts(func(a *walletstore.Account) bool { return a.Restored+a.Rotating > 0 }) {
		account := h.database.Catalog.GetAccount(number)
		coinCount := int(account.Restored + account.Rotating)
		weight := int64(min(coinCount+walletOverheadCoins, maxRotatingCoins))
		windowErr = window.Acquire(failed, weight)
		if windowErr != nil {
			break
		}
		rotations.Go(func() error {
			defer window.Release(weight)
			w, err := h.loadWalletInService(number)
			if w == nil || w.isPayout {
				return err
			}
			result, err := w.Rotate(ctx, RotateRequest{Restored: true})
			mutex.Lock()
			defer mutex.Unlock()
			total.add(result)
			if err == nil && max(result.Pending, result.AlreadyReceived, result.Invalid, result.Uncertain) > 0 {
				err = result.Err()
			}
			if err == nil || errors.Is(err, ErrAccountClosed) {
				return nil
			}
			return fmt.Errorf("rotate the restored coins of wallet %q: %w", w.ID(), err)
		})
	}
	err = cmp.Or(rotations.Wait(), windowErr)
	return total, err
}

func (r *HostRotation) add(result TransferResult) {
	r.WalletCount += min(len(result.Coins), 1)
	r.Saved = addAmounts(r.Saved, result.Saved)
	r.Taken = addAmounts(r.Taken, result.Taken)
	r.Pending = addAmounts(r.Pending, result.Pending)
}
