package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/capacity"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// SendRequest names the coins of a payment by exactly one of Amount, Count and Coins.
type SendRequest struct {
	// Amount selects the fewest coins that are worth exactly that, and of each value the most recently received.
	// Count is its earlier name.
	Amount, Count int
	// MaxAmount is optional: the most that the payment may be worth if no coins are worth exactly Amount. The wallet
	// then pays as little as it can. Whether the payer gets [SendResult.ChangeDue] back depends on the payee.
	MaxAmount int
	// MaxCoins is optional, such as [MaxQRCoins]. A new payment with more coins is refused with [ErrTooLarge].
	MaxCoins int
	Coins    []CoinID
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
	// ChangeDue is what Payment is worth above the request's Amount. Only the payee can return it.
	ChangeDue int
	// Unit is the fleet's, or zero.
	Unit fleet.Unit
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
// [ErrInsufficientCoins], [ErrNoExactCoins], [ErrNotOwned], [ErrTooLarge], [ErrBusy] and [ErrOutcomeUnknown].
//
// During an unfinished restore it first asks the servers which coins are spent, and may return [ErrNoQuorum].
func (w *Wallet) Send(ctx context.Context, request SendRequest) (SendResult, error) {
	result, err := w.runSend(ctx, request, nil, nil)
	if err == nil && result.IsRepeat && w.isClosedAccount() {
		// ErrAccountClosed would say that nothing has moved.
		err = fmt.Errorf("%w: this request made payment %d before the account was closed, and only the host's "+
			"administrator can fetch or cancel that; do not pay again without asking the payee", ErrOutcomeUnknown, result.ID)
	}
	if err != nil {
		return SendResult{}, fmt.Errorf("send: %w", err)
	}
	sent := SendResult{ID: OperationID(result.ID), IsRepeat: result.IsRepeat, Unit: w.Fleet().GetUnit()}
	if result.Offers == nil {
		sent.Payment, sent.State = w.derivePayment(result.Coins), findPaymentState(result)
	} else {
		w.sends.addOffers(result.Offers)
		sent.Payment = buildPayment(w.Fleet().ID, result.Offers)
	}
	if request.MaxAmount != 0 {
		sent.ChangeDue = sent.Payment.Amount() - request.Amount - request.Count
	}
	return sent, nil
}

// CountPaymentCoins returns the number of coins that a new payment of request would have now. It changes nothing.
// For a request that would fail it may return any number.
func (w *Wallet) CountPaymentCoins(request SendRequest) int {
	amount := request.Amount + request.Count
	if len(request.Coins) > 0 || w.Fleet().GetUnit() == (fleet.Unit{}) {
		return max(amount, len(convertIDs(request.Coins)))
	}
	return w.client.CountSelection(client.Order{Amount: amount, MaxAmount: request.MaxAmount})
}

// checkSend returns the amount of request, which is 0 if it names its coins.
func (w *Wallet) checkSend(request *SendRequest) (int, error) {
	amount, err := resolveAmount(request.Amount, request.Count)
	coinCount := len(convertIDs(request.Coins))
	switch {
	case err != nil:
		return 0, err
	case amount != 0 && coinCount > 0:
		return 0, fmt.Errorf("%w: both count and coins are set, expected one of them", ErrInvalidRequest)
	case request.MaxAmount != 0 && (coinCount > 0 || request.MaxAmount < amount):
		unit := w.Fleet().GetUnit()
		return 0, fmt.Errorf("%w: the maximum amount is %s, expected at least the amount %s, and no named coins",
			ErrInvalidRequest, unit.FormatAmount(request.MaxAmount), unit.FormatAmount(amount))
	case request.MaxCoins < 0:
		return 0, fmt.Errorf("%w: the maximum of coins is %d, expected at least 1", ErrInvalidRequest, request.MaxCoins)
	case request.MaxCoins > 0 && coinCount > request.MaxCoins:
		return 0, fmt.Errorf("%w: %d coins, expected at most %d", ErrTooLarge, coinCount, request.MaxCoins)
	case coinCount > 0 || w.Fleet().GetUnit() == fleet.Unit{}:
		return amount, checkCoinCount(amount + coinCount)
	default:
		return amount, cmp.Or(checkAmount("the amount", amount, 1), checkAmount("the maximum", request.MaxAmount, 0))
	}
}

// runSend makes an addressed send if peer is not nil. checkPeer then runs before a new one is stored.
func (w *Wallet) runSend(ctx context.Context, request SendRequest, peer *operation.Peer, checkPeer func() error,
) (operation.Result, error) {
	amount, err := w.checkSend(&request)
	walletErr := w.Err()
	if peer == nil && errors.Is(walletErr, ErrAccountClosed) {
		walletErr = w.host.Err() // The request may be a repeat. checkAccount refuses a new one.
	}
	if err := cmp.Or(err, walletErr); err != nil {
		return operation.Result{}, err
	}
	count := min(max(w.CountPaymentCoins(request), 1), MaxPaymentCoins)
	// The digest of a deferred send has the coins in the caller's order.
	var ids []coin.ID
	for _, id := range request.Coins {
		ids = append(ids, coin.ID(id))
	}
	limiter, reservedCost := &w.host.connection.Limiter, 0
	defer func() { limiter.Complete(reservedCost) }()
	// The client reserves capacity for the transfers, because they outlast their calls. A repeat needs none.
	c := call{wallet: w, coinCount: count, approve: func(ctx context.Context, _ *operation.Call) error {
		if err := w.checkNamedAmount(convertIDs(request.Coins)); err != nil {
			return err
		}
		if err := limiter.Reserve(capacity.ComputeCost(count), capacity.SendLimit); err != nil {
			return err
		}
		reservedCost = capacity.ComputeCost(count)
		if err := w.checkPayoutCoins(ctx); err != nil {
			return err
		}
		if w.client.IsRestoring() && !w.hasRemovedSpentCoins.Load() {
			if _, err := w.removeSpentCoins(ctx); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
		}
		if peer != nil {
			return checkPeer()
		}
		return nil
	}}
	return c.runRequest(ctx, operation.Request{
		Kind: operation.KindSend, Peer: peer, Count: amount, IDs: ids,
		MaxAmount: request.MaxAmount, MaxCoins: min(cmp.Or(request.MaxCoins, MaxPaymentCoins), MaxPaymentCoins),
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
	if send.IsAddressed() {
		return nil, fmt.Errorf("%w: send %d belongs to a transfer between accounts, whose payment never leaves the host",
			ErrNotFound, id)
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
	isEqual := len(operation.Coins) == payment.Len()
	for index := 0; index < len(operation.Coins) && isEqual; index++ {
		isEqual = operation.Coins[index].Version == payment.getVersion(index)
	}
	return isEqual
}

func (w *Wallet) derivePayment(coins []operation.Coin) *Payment {
	return buildPayment(w.Fleet().ID, buildInParallel(len(coins), func(index int) client.Offer {
		offer := w.deriveOffer(coins[index].Version)
		offer.Value = coins[index].Value
		return offer
	}))
}

func (w *Wallet) deriveOffer(version coin.Version) client.Offer {
	return client.Offer{Version: version, Tokens: w.store.Seed.DeriveTokens(version, fleet.ServerCount)}
}
