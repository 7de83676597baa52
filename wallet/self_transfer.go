package wallet

import (
	"context"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client/operation"
)

// CancelRequest names sent coins by exactly one of PaymentID, Coins and All.
type CancelRequest struct {
	PaymentID OperationID
	Coins     []CoinID
	// All selects every coin with [StateSent], and those whose cancel is pending.
	All bool
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// Deferral is optional.
	Deferral *Deferral
}

// Cancel takes back sent coins, which voids their payment. A coin that a payee claimed first has
// [OutcomeTaken], also if this wallet's Receive was that payee. A coin of PaymentID that an earlier cancel
// took back has [OutcomeAlreadyReceived], unless this call repeats that cancel; see [MaxIdempotencyKeySize].
// The errors to expect are [ErrNotFound] for PaymentID and [ErrNotOwned] for Coins.
func (w *Wallet) Cancel(ctx context.Context, request CancelRequest) (TransferResult, error) {
	selectors := []bool{request.PaymentID != 0, len(request.Coins) > 0, request.All}
	if len(slices.DeleteFunc(selectors, func(isSet bool) bool { return !isSet })) != 1 {
		return TransferResult{}, fmt.Errorf("cancel: %w: expected exactly one of a payment, coins and all", ErrInvalidRequest)
	}
	c := call{wallet: w, coinCount: w.countCoins()}
	return c.runTransfer(ctx, operation.Request{
		Kind: operation.KindCancel, Key: request.IdempotencyKey,
		PaymentID: uint64(request.PaymentID), IDs: convertIDs(request.Coins),
	}, request.Deferral)
}

// RotateRequest is the argument of [Wallet.Rotate].
type RotateRequest struct {
	// Coins must be owned, or have a pending rotate. If it is empty, every such coin that is not restored is rotated.
	Coins []CoinID
	// Restored is the user's consent to void the payments that the wallet has forgotten in a [Gap].
	// Coins may then name restored coins. Without Coins, the call first finishes an unfinished restore,
	// and rotates exactly the restored coins. One that its payee has claimed first has [OutcomeTaken].
	Restored bool
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// Deferral is optional.
	Deferral *Deferral
}

// Rotate transfers owned coins to this wallet, which replaces their secrets and
// clears the votes of an abandoned transfer. The new secrets derive from the same
// seed, so after a leak of the seed, send the coins to a new wallet instead.
// The errors to expect are [ErrNotOwned] and [ErrRestoredCoins].
func (w *Wallet) Rotate(ctx context.Context, request RotateRequest) (TransferResult, error) {
	c := call{wallet: w, coinCount: w.countCoins()}
	if request.Restored && len(request.Coins) == 0 {
		if _, err := w.ResumeRestore(ctx, nil); err != nil {
			return TransferResult{}, fmt.Errorf("rotate: nothing was rotated: %w", err)
		}
		c.coinCount = w.countCoins()
	}
	return c.runTransfer(ctx, operation.Request{
		Kind: operation.KindRotate, Key: request.IdempotencyKey,
		IDs: convertIDs(request.Coins), TakesRestored: request.Restored,
	}, request.Deferral)
}
