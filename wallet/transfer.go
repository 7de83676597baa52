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

// ReceiveRequest is the argument of [Wallet.Receive].
type ReceiveRequest struct {
	Payment *Payment
	// RequiredCount is optional; see [Payment.CheckAmount].
	RequiredCount int
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
}

// Receive takes ownership of a payment's coins. Only those with [OutcomeSaved]
// are new money, so check the result's Err before delivering goods. Each coin of
// a payment is credited once, however often it is presented, and to one copy of the
// wallet, unless it was copied while this receive was pending. The errors to expect are
// [ErrOtherFleet], and [ErrPending] while a different payment of one of the coins is pending.
func (w *Wallet) Receive(ctx context.Context, request ReceiveRequest) (TransferResult, error) {
	if request.Payment == nil || request.Payment.body == nil {
		return TransferResult{}, fmt.Errorf("receive: %w: no payment", ErrInvalidRequest)
	}
	if err := request.Payment.CheckAmount(request.RequiredCount); err != nil {
		return TransferResult{}, fmt.Errorf("receive: %w", err)
	}
	return runChange(ctx, w, walletstore.KindReceive, request.IdempotencyKey, request.Payment.body, func(c change) (TransferResult, error) {
		if err := checkFleetID("the payment", request.Payment.FleetID(), w.fleet.ID); err != nil {
			return TransferResult{}, err
		}
		return w.receiveOffers(ctx, c, request.Payment.buildOffers())
	})
}

// receiveOffers presents offers to the servers, except those that the history shows credited.
func (w *Wallet) receiveOffers(ctx context.Context, c change, offers []client.Offer) (TransferResult, error) {
	isCredited, err := w.findCreditedOffers(offers)
	if err != nil {
		return TransferResult{}, err
	}
	var results []client.TransferResult
	statuses := getStatuses(c.earlier)
	offers = slices.DeleteFunc(offers, func(offer client.Offer) bool {
		isKnown := isCredited[offer.Version] || statuses[offer.Version] == walletstore.StatusSaved
		if isKnown {
			results = append(results, client.TransferResult{Version: offer.Version, Outcome: client.OutcomeAlreadyReceived})
		}
		return isKnown
	})
	var cause string
	if len(offers) > 0 {
		var presented []client.TransferResult
		presented, cause, err = w.awaitTransfer(ctx, len(offers), func(timeout time.Duration, done func([]client.TransferResult, error)) client.Cancel {
			return w.client.Receive(offers, c.reference, timeout, done)
		})
		if err == nil {
			err = w.withholdKeyedCredits(c, presented)
		}
		if err == nil && c.earlier != nil {
			// Background work may have finished the earlier call's transfer meanwhile.
			statuses, err = w.readStatuses(c.earlier.ID)
		}
		if err != nil {
			return TransferResult{}, err
		}
		results = append(results, presented...)
	}
	for index, item := range results {
		if statuses[item.Version] == walletstore.StatusSaved && item.Outcome == client.OutcomeAlreadyReceived {
			results[index].Outcome = client.OutcomeSaved
		}
	}
	return w.finishTransfer(c, results, cause), nil
}

// findCreditedOffers returns the versions that earlier receives of a payment with the first coin
// of offers have credited. The servers refuse the other repeated coins, but may call them taken.
func (w *Wallet) findCreditedOffers(offers []client.Offer) (map[coin.Version]bool, error) {
	isCredited := map[coin.Version]bool{}
	operations, err := w.store.FindOperationsByFirstCoin(walletstore.KindReceive, offers[0].Version)
	for _, operation := range operations {
		for _, item := range operation.Coins {
			if item.Status == walletstore.StatusSaved || item.Status == walletstore.StatusAdopted {
				isCredited[item.Version] = true
			}
		}
	}
	return isCredited, err
}

// withholdKeyedCredits replaces OutcomeSaved with OutcomeAlreadyReceived for each coin whose
// pending transfer this call only joined, if an earlier call with an idempotency key started
// it. A repeat of that call reports the coin as saved, so no other call may. The store must be synced.
func (w *Wallet) withholdKeyedCredits(c change, results []client.TransferResult) error {
	started, err := w.readStatuses(w.store.GetOperationID(c.reference))
	joined := map[coin.Version]*client.TransferResult{}
	for index, item := range results {
		if _, isStarted := started[item.Version]; !isStarted && item.Outcome == client.OutcomeSaved {
			joined[item.Version] = &results[index]
		}
	}
	if err != nil || len(joined) == 0 {
		return err
	}
	for operation, err := range w.store.ListOperations(0, false) {
		if err != nil || len(joined) == 0 {
			return err
		}
		if operation.Kind == walletstore.KindSend || operation.Kind == walletstore.KindRepair || operation.Kind == walletstore.KindRestore {
			continue
		}
		for _, item := range operation.Coins {
			if result := joined[item.Version]; result != nil && item.Status == walletstore.StatusSaved {
				if operation.Key != "" && (c.earlier == nil || operation.ID != c.earlier.ID) {
					result.Outcome = client.OutcomeAlreadyReceived
				}
				delete(joined, item.Version)
			}
		}
	}
	return nil
}

func (w *Wallet) readStatuses(id uint64) (map[coin.Version]walletstore.CoinStatus, error) {
	operation, err := w.store.FindOperation(id)
	return getStatuses(operation), err
}

func getStatuses(operation *walletstore.Operation) map[coin.Version]walletstore.CoinStatus {
	if operation == nil {
		return nil
	}
	statuses := make(map[coin.Version]walletstore.CoinStatus, len(operation.Coins))
	for _, item := range operation.Coins {
		statuses[item.Version] = item.Status
	}
	return statuses
}

// awaitTransfer is awaitResult for a transfer. It waits until the history shows the results, and returns why some are pending.
func (w *Wallet) awaitTransfer(ctx context.Context, coinCount int, start startFunc[[]client.TransferResult]) (results []client.TransferResult, cause string, err error) {
	diagnosis := w.startDiagnosis(ctx, coinCount)
	results, err = awaitResult(ctx, coinCount, start)
	cause = diagnosis.finish(slices.ContainsFunc(results, func(result client.TransferResult) bool { return result.Outcome == client.OutcomePending }))
	// The client reports OutcomeSaved after its sync. Another would only wait for the commits of other calls.
	if err != nil || slices.ContainsFunc(results, func(result client.TransferResult) bool { return result.Outcome != client.OutcomeSaved }) {
		err = w.syncAfter(err)
	}
	return results, cause, err
}

// finishTransfer labels results with their operation.
func (w *Wallet) finishTransfer(c change, results []client.TransferResult, cause string) TransferResult {
	w.lastTransferSize.Store(int64(len(results)))
	result := buildTransferResult(results)
	if result.ID, result.cause = OperationID(w.store.GetOperationID(c.reference)), cause; c.earlier != nil {
		result.ID, result.IsRepeat = OperationID(c.earlier.ID), true
	}
	return result
}

// CancelRequest names sent coins by exactly one of PaymentID, Coins and All.
type CancelRequest struct {
	PaymentID OperationID
	Coins     []CoinID
	// All selects every coin with [StateSent], and those whose cancel is pending.
	All bool
	// IdempotencyKey is optional; see [MaxIdempotencyKeySize].
	IdempotencyKey string
}

// Cancel takes back sent coins, which voids their payment. A coin that the payee
// claimed first has [OutcomeTaken]. The errors to expect are [ErrNotFound] for
// PaymentID and [ErrNotOwned] for Coins.
func (w *Wallet) Cancel(ctx context.Context, request CancelRequest) (TransferResult, error) {
	ids := convertIDs(request.Coins)
	parameters := fmt.Append(nil, request.PaymentID, ids, request.All)
	return runChange(ctx, w, walletstore.KindCancel, request.IdempotencyKey, parameters, func(c change) (TransferResult, error) {
		selectors := []bool{request.PaymentID != 0, ids != nil, request.All}
		if len(slices.DeleteFunc(selectors, func(isSet bool) bool { return !isSet })) != 1 {
			return TransferResult{}, fmt.Errorf("%w: expected exactly one of a payment, coins and all", ErrInvalidRequest)
		}
		return w.transferToSelf(ctx, c, func() ([]coin.ID, []client.TransferResult, error) {
			if request.PaymentID != 0 {
				return w.selectPaymentCoins(request.PaymentID)
			}
			selected, err := w.selectCoins(ids, client.StateSent)
			return selected, nil, err
		})
	})
}

// selectPaymentCoins returns the unclaimed coins of a payment, and the outcomes of the others.
func (w *Wallet) selectPaymentCoins(id OperationID) (unclaimed []coin.ID, settled []client.TransferResult, err error) {
	operation, err := w.findSend(id)
	if err != nil {
		return nil, nil, err
	}
	for _, item := range operation.Coins {
		if holding, isHeld := w.client.GetHolding(item.Coin); isHeld && holding.Version == item.Version {
			unclaimed = append(unclaimed, item.Coin)
		} else if item.Status == walletstore.StatusSaved || isHeld && holding.Version == item.Next() {
			settled = append(settled, client.TransferResult{Version: item.Version, Outcome: client.OutcomeSaved})
		} else {
			settled = append(settled, client.TransferResult{Version: item.Version, Outcome: client.OutcomeTaken})
		}
	}
	return unclaimed, settled, nil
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
	return runChange(ctx, w, walletstore.KindRotate, request.IdempotencyKey, fmt.Append(nil, ids), func(c change) (TransferResult, error) {
		return w.transferToSelf(ctx, c, func() ([]coin.ID, []client.TransferResult, error) {
			selected, err := w.selectCoins(ids, client.StateOwned)
			return selected, nil, err
		})
	})
}

// transferToSelf transfers the coins that selectCoins returns, and adds its settled outcomes to the result.
func (w *Wallet) transferToSelf(ctx context.Context, c change,
	selectCoins func() (ids []coin.ID, settled []client.TransferResult, err error),
) (TransferResult, error) {
	if c.earlier != nil {
		return w.repeatSelfTransfer(ctx, c)
	}
	results, cause, err := w.awaitTransfer(ctx, w.countCoins(), func(timeout time.Duration, done func([]client.TransferResult, error)) client.Cancel {
		w.selectionMutex.Lock()
		defer w.selectionMutex.Unlock()
		ids, settled, err := selectCoins()
		if len(ids) == 0 {
			done(settled, err)
			return func() {}
		}
		return w.client.Rotate(ids, c.reference, timeout, func(results []client.TransferResult, err error) {
			done(append(results, settled...), err)
		})
	})
	if err != nil {
		return TransferResult{}, err
	}
	return w.finishTransfer(c, results, cause), nil
}

// repeatSelfTransfer finishes c.earlier and reports its coins.
func (w *Wallet) repeatSelfTransfer(ctx context.Context, c change) (TransferResult, error) {
	var cause string
	if c.earlier.StatusCounts[walletstore.StatusOpen] > 0 {
		resumed, err := w.Resume(ctx)
		if cause = resumed.cause; err == nil {
			c.earlier, err = w.store.FindOperation(c.earlier.ID)
		}
		if err != nil {
			return TransferResult{}, err
		}
	}
	var results []client.TransferResult
	for _, item := range c.earlier.Coins {
		results = append(results, client.TransferResult{Version: item.Version, Outcome: [...]client.Outcome{
			walletstore.StatusOpen: client.OutcomePending, walletstore.StatusSaved: client.OutcomeSaved, walletstore.StatusGone: client.OutcomeTaken,
			walletstore.StatusAdopted: client.OutcomeAlreadyReceived,
		}[item.Status]})
	}
	return w.finishTransfer(c, results, cause), nil
}

// Resume finishes every pending transfer. [Wallet.Run] does the same in the background.
func (w *Wallet) Resume(ctx context.Context) (TransferResult, error) {
	balance := w.Balance()
	results, cause, err := w.awaitTransfer(ctx, balance.Incoming+balance.Rotating, w.client.Resume)
	if err != nil {
		return TransferResult{}, fmt.Errorf("resume: %w", err)
	}
	return w.finishTransfer(change{}, results, cause), nil
}

func (w *Wallet) countCoins() int {
	balance := w.Balance()
	return balance.Owned + balance.Sent + balance.Incoming + balance.Rotating
}
