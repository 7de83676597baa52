package wallet

import (
	"cmp"
	"context"
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/admission"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// SendRequest names the coins of a payment by exactly one of Count and Coins.
type SendRequest struct {
	// Count selects that many of the most recently received coins.
	Count int
	Coins []CoinID
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
	// RestoreID is optional: the [Gap.RestoreID] that was current when the caller created IdempotencyKey.
	RestoreID RestoreID
	// Deferral is optional.
	Deferral *Deferral
}

// SendResult is a result of [Wallet.Send].
type SendResult struct {
	// ID names the payment in [Wallet.History], [Wallet.Cancel] and [Wallet.Payment].
	ID       OperationID
	Payment  *Payment
	IsRepeat bool
	// State is what the wallet knows to have become of the payment. Only that of a repeat can differ from PaymentOpen.
	State PaymentState
}

// PaymentState is what has become of a payment.
type PaymentState uint8

// The payment states. Of those that apply, a payment has the last.
const (
	// PaymentOpen means that no coin is known to be claimed or taken back.
	PaymentOpen PaymentState = iota
	// PaymentPartlyCancelled means that some coin was taken back.
	PaymentPartlyCancelled
	// PaymentCancelled means that every coin was taken back.
	PaymentCancelled
	// PaymentCancelling means that a coin has a pending cancel.
	PaymentCancelling
	// PaymentClaimed means that some coin was claimed.
	PaymentClaimed
)

// Send marks coins as sent, durably, and returns their payment. It asks no
// server. The coins stay in the wallet, and are repaired, until it sees them
// claimed or [Wallet.Cancel] takes them back. The errors to expect are
// [ErrInsufficientCoins], [ErrNotOwned], [ErrTooLarge], [ErrBusy] and [ErrOutcomeUnknown].
//
// During an unfinished restore it first asks the servers which coins are spent, and may return [ErrNoQuorum].
func (w *Wallet) Send(ctx context.Context, request SendRequest) (SendResult, error) {
	result, err := w.runSend(ctx, request)
	if err != nil {
		return SendResult{}, fmt.Errorf("send: %w", err)
	}
	if result.IsRepeat {
		return SendResult{OperationID(result.ID), w.derivePayment(result.Coins), true, findPaymentState(result)}, nil
	}
	w.sends.addOffers(result.Offers)
	return SendResult{ID: OperationID(result.ID), Payment: buildPayment(w.Fleet().ID, result.Offers)}, nil
}

func (w *Wallet) runSend(ctx context.Context, request SendRequest) (operation.Result, error) {
	if request.Count != 0 && len(request.Coins) > 0 {
		return operation.Result{}, fmt.Errorf("%w: both count and coins are set, expected one of them",
			ErrInvalidRequest)
	}
	count := request.Count + len(convertIDs(request.Coins))
	if err := cmp.Or(checkCoinCount(count), w.Err()); err != nil {
		return operation.Result{}, err
	}
	// The digest of a deferred send has the coins in the caller's order.
	var ids []coin.ID
	for _, id := range request.Coins {
		ids = append(ids, coin.ID(id))
	}
	limiter, admittedCost := &w.host.connection.Limiter, 0
	defer func() { limiter.Complete(admittedCost) }()
	// The client admits the transfers, because they outlast their calls. A repeat needs no admission.
	c := call{wallet: w, coinCount: count, approve: func(ctx context.Context, _ *operation.Call) error {
		if err := limiter.Admit(admission.ComputeCost(count), admission.SendLimit); err != nil {
			return err
		}
		admittedCost = admission.ComputeCost(count)
		if err := w.checkPayoutCoins(ctx); err != nil {
			return err
		}
		if w.client.IsRestoring() && !w.hasRemovedSpentCoins.Load() {
			if _, err := w.removeSpentCoins(ctx); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
		}
		return nil
	}}
	return c.runRequest(ctx, operation.Request{
		Kind: operation.KindSend, Count: request.Count, IDs: ids,
		Key: request.IdempotencyKey, RestoreID: findRestoreID(request.IdempotencyKey, request.RestoreID),
	}, request.Deferral)
}

func findPaymentState(send operation.Result) PaymentState {
	var counts [operation.StatusLimit]int
	for _, item := range send.Coins {
		counts[item.Status]++
	}
	switch {
	case counts[operation.StatusGone] > 0:
		return PaymentClaimed
	case send.IsCancelling:
		return PaymentCancelling
	case counts[operation.StatusSaved] == 0:
		return PaymentOpen
	case counts[operation.StatusOpen] > 0:
		return PaymentPartlyCancelled
	default:
		return PaymentCancelled
	}
}

// Payment returns the payment that [Wallet.Send] returned with id, even if it
// was claimed or cancelled since. The error to expect is [ErrNotFound].
func (w *Wallet) Payment(id OperationID) (*Payment, error) {
	send, err := w.operations.FindSend(uint64(id))
	if err != nil {
		return nil, err
	}
	return w.derivePayment(send.Coins), nil
}

// FindPayment returns the ID that [Wallet.Send] returned with payment. The error to expect is [ErrNotFound].
func (w *Wallet) FindPayment(payment *Payment) (OperationID, error) {
	operations, err := w.store.FindOperationsByFirstCoin(walletstore.KindSend, payment.getVersion(0))
	for _, operation := range operations {
		if hasCoinsOf(operation, payment) && payment.FleetID() == w.Fleet().ID {
			return OperationID(operation.ID), nil
		}
	}
	return 0, cmp.Or(err, fmt.Errorf("%w: the history of this wallet has no such payment", ErrNotFound))
}

func hasCoinsOf(operation *walletstore.Operation, payment *Payment) bool {
	isEqual := len(operation.Coins) == payment.CoinCount()
	for index := 0; index < len(operation.Coins) && isEqual; index++ {
		isEqual = operation.Coins[index].Version == payment.getVersion(index)
	}
	return isEqual
}

func (w *Wallet) derivePayment(coins []operation.Coin) *Payment {
	return buildPayment(w.Fleet().ID, buildInParallel(len(coins), func(index int) client.Offer {
		return w.deriveOffer(coins[index].Version)
	}))
}

func (w *Wallet) deriveOffer(version coin.Version) client.Offer {
	return client.Offer{Version: version, Tokens: w.store.Seed.DeriveTokens(version, fleet.ServerCount)}
}
