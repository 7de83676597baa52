package mobile

import (
	"context"
	"errors"
	"fmt"

	"example.com/lodestone/wallet"
)

// Gap describes the latest return of a wallet to an earlier state, as by the system's restore of its files.
type Gap struct {
	// RestoreID changes with each gap.
	RestoreID string
	// IsOpen means that neither [Wallet.AcknowledgeGap] nor [Wallet.ConfirmMove] has closed the gap.
	IsOpen bool
	// Cause is "restore", "older_copy", "copy", "unexplained_transfer", "move", or empty before the first gap.
	Cause string
}

// GetGap asks no server, and also works while the wallet is suspended.
func (w *Wallet) GetGap() *Gap {
	gap := w.getOpened().Gap()
	return &Gap{gap.RestoreID.String(), gap.IsOpen, string(gap.Cause)}
}

// AcknowledgeGap closes the gap restoreID. Call it once the application will repeat no send from before that gap.
func (w *Wallet) AcknowledgeGap(restoreID string) error {
	id, err := wallet.ParseRestoreID(restoreID)
	if err != nil {
		return err
	}
	return w.getOpened().AcknowledgeGap(id)
}

// ConfirmMove takes back a gap with the cause "copy". Call it only if the user states that this is the
// newest copy of the wallet and that no other will be used. The code "not_moved" means that it is an older one.
func (w *Wallet) ConfirmMove() error { return w.getOpened().ConfirmMove() }

// RotateRestoredCoins makes the restored coins spendable, and returns their value, up to [wallet.MaxAmount].
// It voids the unclaimed payments that the wallet has forgotten, so ask the user first.
// After the code "no_quorum" or "suspended", repeat it.
func (w *Wallet) RotateRestoredCoins() (int, error) {
	result, err := w.getOpened().Rotate(context.Background(), wallet.RotateRequest{Restored: true})
	// A coin that its payee has claimed is no error.
	if err == nil && max(result.Pending, result.Invalid, result.Uncertain, result.AlreadyReceived) > 0 {
		err = result.Err()
	}
	return result.Saved, err
}

// addRestoredCoinsAdvice returns err, with the method that resolves it if it wraps wallet.ErrRestoredCoins.
func addRestoredCoinsAdvice(err error) error {
	if errors.Is(err, wallet.ErrRestoredCoins) {
		return fmt.Errorf("%w: call RotateRestoredCoins with the user's consent", err)
	}
	return err
}
