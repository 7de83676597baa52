package wallet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// ballotRepeatTimeout bounds the wait for the servers in a receive whose result is already stored.
const ballotRepeatTimeout = 2 * time.Second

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
	identity := requestIdentity{
		kind: walletstore.KindReceive, key: request.IdempotencyKey, parameters: request.Payment.body, namesCoins: true, hasDelivery: request.Delivery != nil,
		coinCount: request.Payment.CoinCount(),
	}
	return runChange(ctx, w, identity, func(ctx context.Context, c change) (TransferResult, error) {
		if err := checkFleetID("the payment", request.Payment.FleetID(), w.Fleet().ID); err != nil {
			return TransferResult{}, err
		}
		c.paymentSize = request.Payment.CoinCount()
		var isCredited map[coin.Version]bool
		operation, cause, err := w.runTransfer(ctx, c, c.paymentSize, func() (plan transferPlan, err error) {
			offers := request.Payment.buildOffers()
			isCredited, err = w.findCreditedOffers(offers)
			return planOffers(offers, isCredited), err
		})
		if err == nil && !isPendingTransfer(operation) {
			err = w.repeatBallots(ctx, request.Payment, c.earlier, isCredited)
		}
		if err != nil {
			return TransferResult{}, err
		}
		return w.reportTransfer(request.Delivery, buildTransferResult(operation, c.earlier != nil, cause), operation)
	})
}

// repeatBallots presents again the coins of payment that were credited before this call, by isCredited or by the
// operation earlier, which may be nil. That brings them back if too many servers have lost their transfer.
// The call's result does not depend on it, so an outage delays the call by only ballotRepeatTimeout plus 1 ms for each coin.
func (w *Wallet) repeatBallots(ctx context.Context, payment *Payment, earlier *walletstore.Operation, isCredited map[coin.Version]bool) error {
	if earlier != nil {
		isCredited = map[coin.Version]bool{}
		for _, item := range earlier.Coins {
			isCredited[item.Version] = item.Status == walletstore.StatusSaved || item.Status == walletstore.StatusAdopted
		}
	}
	if len(isCredited) == 0 {
		return nil
	}
	offers := slices.DeleteFunc(payment.buildOffers(), func(offer client.Offer) bool { return !isCredited[offer.Version] })
	ctx, cancel := context.WithTimeout(ctx, ballotRepeatTimeout+time.Duration(len(offers))*time.Millisecond-getLockWait(ctx))
	defer cancel()
	results, err := awaitResult(ctx, len(offers), func(timeout time.Duration, done transferDone) client.Cancel {
		return w.client.RepeatBallots(offers, timeout, done)
	})
	if len(results) > 0 {
		w.lastTransferSize.Store(int64(len(results)))
	}
	return w.ignoreClosure(err)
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
