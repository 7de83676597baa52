package wallet

import (
	"context"
	"fmt"

	"example.com/lodestone/internal/client/operation"
)

// ReceiveRequest is the argument of [Wallet.Receive].
type ReceiveRequest struct {
	Payment *Payment
	// RequiredCount is optional; see [Payment.CheckAmount].
	RequiredCount int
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
//
// A repeat sends the ballots of the credited coins that the wallet still holds once more. That brings back
// coins that a check calls [HealthUnknown] after more than 6 rollbacks, unless someone else has taken them since.
func (w *Wallet) Receive(ctx context.Context, request ReceiveRequest) (TransferResult, error) {
	if request.Payment == nil || request.Payment.body == nil {
		return TransferResult{}, fmt.Errorf("receive: %w: no payment", ErrInvalidRequest)
	}
	if err := request.Payment.CheckAmount(request.RequiredCount); err != nil {
		return TransferResult{}, fmt.Errorf("receive: %w", err)
	}
	if err := checkFleetID("the payment", request.Payment.FleetID(), w.Fleet().ID); err != nil {
		return TransferResult{}, fmt.Errorf("receive: %w", err)
	}
	c := call{wallet: w, coinCount: request.Payment.CoinCount()}
	return c.runTransfer(ctx, operation.Request{
		Kind: operation.KindReceive, Key: request.IdempotencyKey,
		Offers: request.Payment.buildOffers(), Payment: request.Payment.body,
	}, request.Deferral)
}
