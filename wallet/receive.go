package wallet

import (
	"cmp"
	"context"
	"fmt"

	"example.com/lodestone/internal/client/operation"
)

// MaxChangeCoins is the most coins of the change for a payment with fewer.
// One large coin can thus not draw all small ones of a payee.
const MaxChangeCoins = 1000

// ReceiveRequest is the argument of [Wallet.Receive].
type ReceiveRequest struct {
	Payment *Payment
	// RequiredCount is optional; see [Payment.CheckAmount].
	RequiredCount int
	// Amount is optional: the price. A payment of less is refused with [ErrWrongAmount]. For one of more, the result
	// has the Change, or the call fails with [ErrNoChange] and takes nothing. It implies AllOrNothing.
	Amount int
	// AllOrNothing keeps the payment only if every coin is saved. Otherwise the result has the others as its Refund.
	AllOrNothing bool
	// RestoreID is optional: the [Gap.RestoreID] that was current when the caller created IdempotencyKey.
	// It matters to a receive that may pay change or a refund, as it does to a send. Without it, a wallet that has
	// had a gap reports a coin that has moved on as [OutcomeUncertain].
	RestoreID RestoreID
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize]. Without one, a retry gets [OutcomeAlreadyReceived]
	// once any call has reported the final outcome.
	IdempotencyKey string
	// Deferral is optional.
	Deferral *Deferral
}

// Receive takes ownership of a payment's coins. Only those with [OutcomeSaved]
// are new money, so check the result's Err before delivering goods. Each coin of a payment is credited to one
// idempotency key, or else to one call, however often it is presented to the wallet or its copies. Every copy
// reports it as saved under that key, so credit once for each key. The errors to expect are
// [ErrOtherFleet], [ErrBusy], and [ErrPending] while a different payment of one of the coins is pending.
// A payment that states a false value is [ErrMalformed]. If a coin is in no value range that the wallet knows, it
// first asks the servers, and may fail with [ErrNoQuorum] or [ErrUnknownCoin].
//
// With Amount or AllOrNothing, credit [TransferResult.Kept]. Change or a refund is stored once, when every coin is
// decided, and only a repeat of the request returns it with its text. Such a receive takes nothing if it cannot get
// all: it fails with [ErrAlreadyReceived] or [ErrPending] if another request has, or is transferring, a coin.
// A repeat waits for a pending cancel of its change or refund, and may fail with [context.DeadlineExceeded].
//
// A repeat sends the ballots of the credited coins that the wallet still holds once more. That brings back
// coins that a check calls [HealthUnknown] after more than 6 rollbacks, unless someone else has taken them since.
func (w *Wallet) Receive(ctx context.Context, request ReceiveRequest) (TransferResult, error) {
	return w.runReceive(ctx, request, nil)
}

// runReceive is Receive for a payment of peer, unless that is nil.
func (w *Wallet) runReceive(ctx context.Context, request ReceiveRequest, peer *operation.Peer) (TransferResult, error) {
	if err := w.checkReceive(&request); err != nil {
		return TransferResult{}, fmt.Errorf("receive: %w", err)
	}
	offers, isAllOrNothing := request.Payment.buildOffers(), request.AllOrNothing || request.Amount > 0
	c := call{wallet: w, coinCount: len(offers), approve: func(ctx context.Context, _ *operation.Call) error {
		return w.verifyValues(ctx, offers)
	}}
	result, err := c.runTransfer(ctx, operation.Request{
		Kind: operation.KindReceive, Peer: peer, Offers: offers, Payment: request.Payment.body, MaxBalance: MaxAmount,
		Key: request.IdempotencyKey, RestoreID: findRestoreID(request.IdempotencyKey, request.RestoreID),
		IsAllOrNothing: isAllOrNothing, Price: request.Amount, MaxCoins: max(MaxChangeCoins, len(offers)),
	}, request.Deferral)
	// After an error, such as a cancellation or a failed read, the receive may be stored.
	if isAllOrNothing && (result.Pending > 0 || err != nil && w.client.HasReservations()) {
		w.requestSettlement()
	}
	return result, err
}

func (w *Wallet) checkReceive(request *ReceiveRequest) error {
	payment := request.Payment
	if payment == nil || payment.body == nil {
		return fmt.Errorf("%w: no payment", ErrInvalidRequest)
	}
	if request.Amount != 0 && request.RequiredCount != 0 {
		return fmt.Errorf("%w: both amount and the required count are set, expected one of them", ErrInvalidRequest)
	}
	err := cmp.Or(payment.CheckAmount(request.RequiredCount), checkAmount("amount", request.Amount, 0),
		checkFleetID("the payment", payment.FleetID(), w.Fleet().ID))
	if unit := w.Fleet().GetUnit(); err == nil && request.Amount > 0 && payment.Amount() < request.Amount {
		return fmt.Errorf("%w: the payment is worth %s, expected at least %s; no coin was taken", ErrWrongAmount,
			unit.FormatAmount(payment.Amount()), unit.FormatAmount(request.Amount))
	}
	return err
}
