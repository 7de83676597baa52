package wallet

import (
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
}

// Cancel takes back sent coins, which voids their payment. A coin that a payee claimed first has
// [OutcomeTaken], also if this wallet's Receive was that payee. A coin of PaymentID that an earlier cancel
// took back has [OutcomeSaved]. The errors to expect are [ErrNotFound] for PaymentID and [ErrNotOwned] for Coins.
func (w *Wallet) Cancel(ctx context.Context, request CancelRequest) (TransferResult, error) {
	ids := convertIDs(request.Coins)
	identity := requestIdentity{
		kind: walletstore.KindCancel, key: request.IdempotencyKey, parameters: fmt.Append(nil, request.PaymentID, ids, request.All),
		// A coin that is sent now belongs to a later payment than any pending cancel.
		namesCoins: request.PaymentID != 0 || ids != nil && !slices.ContainsFunc(ids, w.isSent),
	}
	return runChange(ctx, w, identity, func(c change) (TransferResult, error) {
		selectors := []bool{request.PaymentID != 0, ids != nil, request.All}
		if len(slices.DeleteFunc(selectors, func(isSet bool) bool { return !isSet })) != 1 {
			return TransferResult{}, fmt.Errorf("%w: expected exactly one of a payment, coins and all", ErrInvalidRequest)
		}
		if request.PaymentID != 0 && c.earlier != nil {
			send, err := w.Operation(request.PaymentID)
			if c.paymentSize = send.CoinCount; err != nil {
				return TransferResult{}, err
			}
		}
		return w.runTransfer(ctx, c, w.countCoins(), func() (transferPlan, error) {
			if request.PaymentID != 0 {
				return w.planPaymentCancel(request.PaymentID)
			}
			return w.planSelfTransfer(ids, client.StateSent)
		})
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

func (w *Wallet) planSelfTransfer(ids []coin.ID, state client.HoldingState) (plan transferPlan, err error) {
	versions, err := w.selectCoins(ids, state)
	for _, version := range versions {
		plan.coins = append(plan.coins, walletstore.OperationCoin{Version: version})
	}
	return plan, err
}

// RotateRequest is the argument of [Wallet.Rotate].
type RotateRequest struct {
	// Coins must be owned. If it is empty, every owned coin is rotated.
	Coins []CoinID
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
}

// Rotate transfers owned coins to this wallet, which replaces their secrets and
// clears the votes of an abandoned transfer. The new secrets derive from the same
// seed, so after a leak of the seed, send the coins to a new wallet instead.
// The error to expect is [ErrNotOwned].
func (w *Wallet) Rotate(ctx context.Context, request RotateRequest) (TransferResult, error) {
	ids := convertIDs(request.Coins)
	identity := requestIdentity{kind: walletstore.KindRotate, key: request.IdempotencyKey, parameters: fmt.Append(nil, ids), namesCoins: ids != nil}
	return runChange(ctx, w, identity, func(c change) (TransferResult, error) {
		return w.runTransfer(ctx, c, w.countCoins(), func() (transferPlan, error) { return w.planSelfTransfer(ids, client.StateOwned) })
	})
}
