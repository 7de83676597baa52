package wallet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// CancelRequest names sent coins by exactly one of PaymentID, Coins and All.
type CancelRequest struct {
	PaymentID OperationID
	Coins     []CoinID
	// All selects every coin with [StateSent], and those whose cancel is pending.
	All bool
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// Delivery is optional. Its Confirm is not used.
	Delivery *Delivery[TransferResult]
}

// Cancel takes back sent coins, which voids their payment. A coin that a payee claimed first has
// [OutcomeTaken], also if this wallet's Receive was that payee. A coin of PaymentID that an earlier cancel
// took back has [OutcomeSaved]. The errors to expect are [ErrNotFound] for PaymentID and [ErrNotOwned] for Coins.
func (w *Wallet) Cancel(ctx context.Context, request CancelRequest) (TransferResult, error) {
	ids := convertIDs(request.Coins)
	identity := requestIdentity{
		kind: walletstore.KindCancel, key: request.IdempotencyKey, parameters: fmt.Append(nil, request.PaymentID, ids, request.All),
		// A coin that is sent now belongs to a later payment than any pending cancel.
		namesCoins: request.PaymentID != 0 || ids != nil && !slices.ContainsFunc(ids, w.isSent), hasDelivery: request.Delivery != nil,
		coinCount: w.countCoins(),
	}
	return runChange(ctx, w, identity, func(ctx context.Context, c change) (TransferResult, error) {
		selectors := []bool{request.PaymentID != 0, ids != nil, request.All}
		if len(slices.DeleteFunc(selectors, func(isSet bool) bool { return !isSet })) != 1 {
			return TransferResult{}, fmt.Errorf("%w: expected exactly one of a payment, coins and all", ErrInvalidRequest)
		}
		if request.PaymentID == 0 {
			return w.runSelfTransfer(ctx, c, request.Delivery, ids, client.StateSent, false)
		}
		if c.earlier != nil {
			send, err := w.Operation(request.PaymentID)
			if c.paymentSize = send.CoinCount; err != nil {
				return TransferResult{}, err
			}
		}
		return w.runAndReportTransfer(ctx, c, request.Delivery, w.countCoins(), func() (transferPlan, error) { return w.planPaymentCancel(request.PaymentID) })
	})
}

func (w *Wallet) isSent(id coin.ID) bool {
	holding, isHeld := w.client.GetHolding(id)
	return isHeld && holding.State == client.StateSent
}

// planPaymentCancel returns the coins of send id. Each status of a send means the same for its cancel.
func (w *Wallet) planPaymentCancel(id OperationID) (transferPlan, error) {
	send, err := w.findSend(id)
	if err != nil {
		return transferPlan{}, err
	}
	var departedIndexes []int
	for index, item := range send.Coins {
		if holding, _ := w.client.GetHolding(item.Coin); item.Status == walletstore.StatusOpen && holding.Version != item.Version {
			departedIndexes = append(departedIndexes, index)
		}
	}
	if departedIndexes == nil {
		return transferPlan{coins: send.Coins}, nil
	}
	// The ledger is ahead of the history by the running commit.
	if send, err = w.readOutcomes(send.ID, false); err != nil {
		return transferPlan{}, err
	}
	for _, index := range departedIndexes {
		if item := send.Coins[index]; item.Status == walletstore.StatusOpen {
			return transferPlan{}, fmt.Errorf("%w: coin %d of payment %d is neither held nor settled", ErrCorrupt, item.Coin, id)
		}
	}
	return transferPlan{coins: send.Coins}, nil
}

// runSelfTransfer cancels or rotates ids, or every coin in state. Without a key the same request may select other coins
// than before, so it continues its unreported operations, stores a new one for the remaining coins, and reports them together.
func (w *Wallet) runSelfTransfer(ctx context.Context, c change, delivery *Delivery[TransferResult], ids []coin.ID,
	state client.HoldingState, takesRestored bool,
) (TransferResult, error) {
	buildPlan := func() (transferPlan, error) { return w.planSelfTransfer(ids, state, takesRestored, c.unkeyed) }
	if len(c.unkeyed) == 0 {
		return w.runAndReportTransfer(ctx, c, delivery, w.countCoins(), buildPlan)
	}
	added, cause, err := w.runTransfer(ctx, change{operation: c.operation}, w.countCoins(), buildPlan)
	if err != nil {
		return TransferResult{}, err
	}
	var versions []coin.Version
	if !isPendingTransfer(added) { // Otherwise the call has used up its time.
		versions = mergeOperations(c.unkeyed).ListOpenVersions()
	}
	operations, wait, err := w.finishOperations(ctx, c.unkeyed, versions)
	if err != nil {
		return TransferResult{}, err
	}
	if err := w.omitResentCoins(operations); err != nil {
		return TransferResult{}, err
	}
	operations = append(operations, added)
	merged := mergeOperations(operations)
	merged.ID = cmp.Or(added.ID, c.earlier.ID)
	return w.reportTransfer(delivery, buildTransferResult(merged, added.ID == 0, cmp.Or(cause, wait.cause)), operations...)
}

// planSelfTransfer returns the coins of a cancel or rotate that the operations continued do not account for.
func (w *Wallet) planSelfTransfer(ids []coin.ID, state client.HoldingState, takesRestored bool,
	continued []*walletstore.Operation,
) (plan transferPlan, err error) {
	isRotated, err := w.findRotatedCoins(continued)
	if err != nil {
		return plan, err
	}
	isCovered := map[coin.ID]bool{}
	for _, item := range mergeOperations(continued).Coins {
		isCovered[item.Coin] = isCovered[item.Coin] || isRotated[item.Version] || w.isTransferCurrent(item, state)
	}
	remainingIDs := slices.DeleteFunc(slices.Clone(ids), func(id coin.ID) bool { return isCovered[id] })
	if len(ids) > 0 && len(remainingIDs) == 0 {
		return plan, nil
	}
	versions, err := w.selectCoins(remainingIDs, state, true)
	if err == nil && state == client.StateOwned {
		versions, err = w.client.SelectRotation(versions, len(ids) > 0, takesRestored)
	}
	for _, version := range versions {
		if !isCovered[version.Coin] {
			plan.coins = append(plan.coins, walletstore.OperationCoin{Version: version})
		}
	}
	return plan, err
}

// RotateRequest is the argument of [Wallet.Rotate].
type RotateRequest struct {
	// Coins must be owned, or have a pending rotate. If it is empty, every such coin that is not restored is rotated.
	Coins []CoinID
	// Restored is the user's consent to void the payments that the wallet has forgotten in a [Gap]. Coins may then name
	// restored coins. Without Coins, the call first finishes an unfinished restore, and rotates exactly the restored coins.
	// One that its payee has claimed first has [OutcomeTaken].
	Restored bool
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// Delivery is optional. Its Confirm is not used.
	Delivery *Delivery[TransferResult]
}

// Rotate transfers owned coins to this wallet, which replaces their secrets and
// clears the votes of an abandoned transfer. The new secrets derive from the same
// seed, so after a leak of the seed, send the coins to a new wallet instead.
// The errors to expect are [ErrNotOwned] and [ErrRestoredCoins].
func (w *Wallet) Rotate(ctx context.Context, request RotateRequest) (TransferResult, error) {
	ids := convertIDs(request.Coins)
	identity := requestIdentity{kind: walletstore.KindRotate, key: request.IdempotencyKey, parameters: fmt.Append(nil, ids), namesCoins: ids != nil, coinCount: w.countCoins()}
	if request.Restored {
		identity.parameters = append(identity.parameters, " restored"...)
	}
	if request.Restored && ids == nil {
		if _, err := w.ResumeRestore(ctx, nil); err != nil {
			return TransferResult{}, fmt.Errorf("rotate: nothing was rotated: %w", err)
		}
	}
	return runChange(ctx, w, identity, func(ctx context.Context, c change) (TransferResult, error) {
		return w.runSelfTransfer(ctx, c, request.Delivery, ids, client.StateOwned, request.Restored)
	})
}
