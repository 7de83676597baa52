package wallet

import (
	"context"
	"fmt"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// ReceiveRequest is the argument of [Wallet.Receive].
type ReceiveRequest struct {
	Payment *Payment
	// RequiredCount is optional; see [Payment.CheckAmount].
	RequiredCount int
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize]. Without one, a retry gets [OutcomeAlreadyReceived]
	// once any call has reported the final outcome.
	IdempotencyKey string
	// Delivery is optional. Its Confirm is not used.
	Delivery *Delivery[TransferResult]
}

// Receive takes ownership of a payment's coins. Only those with [OutcomeSaved]
// are new money, so check the result's Err before delivering goods. Each coin of
// a payment is credited to one operation, however often it is presented, and to one copy of the
// wallet, unless its directory was copied while this receive was pending or unreported. The errors to expect are
// [ErrOtherFleet], [ErrBusy], and [ErrPending] while a different payment of one of the coins is pending.
func (w *Wallet) Receive(ctx context.Context, request ReceiveRequest) (TransferResult, error) {
	if request.Payment == nil || request.Payment.body == nil {
		return TransferResult{}, fmt.Errorf("receive: %w: no payment", ErrInvalidRequest)
	}
	if err := request.Payment.CheckAmount(request.RequiredCount); err != nil {
		return TransferResult{}, fmt.Errorf("receive: %w", err)
	}
	identity := requestIdentity{
		kind: walletstore.KindReceive, key: request.IdempotencyKey, parameters: request.Payment.body, namesCoins: true, hasDelivery: request.Delivery != nil,
	}
	return runChange(ctx, w, identity, func(c change) (TransferResult, error) {
		if err := checkFleetID("the payment", request.Payment.FleetID(), w.Fleet().ID); err != nil {
			return TransferResult{}, err
		}
		c.paymentSize = request.Payment.CoinCount()
		return w.runAndReportTransfer(ctx, c, request.Delivery, c.paymentSize, func() (transferPlan, error) {
			offers := request.Payment.buildOffers()
			isCredited, err := w.findCreditedOffers(offers)
			return planOffers(offers, isCredited), err
		})
	})
}

// planOffers returns the plan to take the offers that are not in isCredited.
func planOffers(offers []client.Offer, isCredited map[coin.Version]bool) transferPlan {
	plan := transferPlan{make([]walletstore.OperationCoin, len(offers)), offers}
	for index := range offers {
		if plan.coins[index].Version = offers[index].Version; isCredited[offers[index].Version] {
			plan.coins[index].Status = walletstore.StatusAdopted
		}
	}
	return plan
}

// findCreditedOffers returns the versions among offers that the history shows as transferred to this wallet.
func (w *Wallet) findCreditedOffers(offers []client.Offer) (map[coin.Version]bool, error) {
	versions := make([]coin.Version, len(offers))
	for index := range offers {
		versions[index] = offers[index].Version
	}
	return w.store.FindCredits(versions)
}
