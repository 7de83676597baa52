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

// receiveOffers presents offers to the servers, except those that c.earlier saved.
func (w *Wallet) receiveOffers(ctx context.Context, c change, offers []client.Offer) (TransferResult, error) {
	var results []client.TransferResult
	statuses := getStatuses(c.earlier)
	offers = slices.DeleteFunc(offers, func(offer client.Offer) bool {
		isSaved := statuses[offer.Version] == walletstore.StatusSaved
		if isSaved {
			results = append(results, client.TransferResult{Version: offer.Version, Outcome: client.OutcomeSaved})
		}
		return isSaved
	})
	if len(offers) > 0 {
		presented, err := awaitResult(ctx, len(offers), func(timeout time.Duration, done func([]client.TransferResult, error)) client.Cancel {
			return w.client.Receive(offers, c.reference, timeout, done)
		})
		if err = w.syncAfter(err); err != nil {
			return TransferResult{}, err
		}
		w.withholdKeyedCredits(c, presented)
		if c.earlier != nil {
			statuses = getStatuses(w.store.FindOperation(c.earlier.Reference))
		}
		for _, item := range presented {
			// Background work may have finished the earlier call's transfer meanwhile.
			if statuses[item.Version] == walletstore.StatusSaved && item.Outcome == client.OutcomeAlreadyReceived {
				item.Outcome = client.OutcomeSaved
			}
			results = append(results, item)
		}
	}
	return w.finishTransfer(c, results)
}

// withholdKeyedCredits replaces OutcomeSaved with OutcomeAlreadyReceived for each coin whose
// pending transfer this call only joined, if an earlier call with an idempotency key started
// it. A repeat of that call reports the coin as saved, so no other call may. The store must be synced.
func (w *Wallet) withholdKeyedCredits(c change, results []client.TransferResult) {
	started := getStatuses(w.store.FindOperation(c.reference))
	joined := map[coin.Version]*client.TransferResult{}
	for index, item := range results {
		if _, isStarted := started[item.Version]; !isStarted && item.Outcome == client.OutcomeSaved {
			joined[item.Version] = &results[index]
		}
	}
	w.store.VisitOperations(0, func(operation *walletstore.Operation) bool {
		isIncoming := operation.Kind == walletstore.KindReceive || operation.Kind == walletstore.KindCancel
		for index := 0; isIncoming && len(joined) > 0 && index < len(operation.Coins); index++ {
			item := operation.Coins[index]
			if result := joined[item.Version]; result != nil && item.Status == walletstore.StatusSaved {
				if operation.Key != "" && (c.earlier == nil || operation.Reference != c.earlier.Reference) {
					result.Outcome = client.OutcomeAlreadyReceived
				}
				delete(joined, item.Version)
			}
		}
		return len(joined) > 0
	})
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

// finishTransfer waits until the history shows results, and labels them with their operation.
func (w *Wallet) finishTransfer(c change, results []client.TransferResult) (TransferResult, error) {
	if err := w.store.Sync(); err != nil {
		return TransferResult{}, err
	}
	w.lastTransferSize.Store(int64(len(results)))
	result := buildTransferResult(results)
	if c.earlier != nil {
		result.ID, result.IsRepeat = OperationID(c.earlier.Reference), true
	} else if w.store.FindOperation(c.reference) != nil {
		result.ID = OperationID(c.reference)
	}
	return result, nil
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
	results, err := awaitResult(ctx, w.countCoins(), func(timeout time.Duration, done func([]client.TransferResult, error)) client.Cancel {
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
	return w.finishTransfer(c, results)
}

// repeatSelfTransfer finishes c.earlier and reports its coins.
func (w *Wallet) repeatSelfTransfer(ctx context.Context, c change) (TransferResult, error) {
	if c.earlier.StatusCounts[walletstore.StatusOpen] > 0 {
		if _, err := w.Resume(ctx); err != nil {
			return TransferResult{}, err
		}
	}
	var results []client.TransferResult
	for _, item := range w.store.FindOperation(c.earlier.Reference).Coins {
		results = append(results, client.TransferResult{Version: item.Version, Outcome: [...]client.Outcome{
			walletstore.StatusOpen: client.OutcomePending, walletstore.StatusSaved: client.OutcomeSaved, walletstore.StatusGone: client.OutcomeTaken,
			walletstore.StatusAdopted: client.OutcomeAlreadyReceived,
		}[item.Status]})
	}
	return w.finishTransfer(c, results)
}

// Resume finishes every pending transfer. [Wallet.Run] does the same in the background.
func (w *Wallet) Resume(ctx context.Context) (TransferResult, error) {
	balance := w.Balance()
	results, err := awaitResult(ctx, balance.Incoming+balance.Rotating, w.client.Resume)
	if err != nil {
		return TransferResult{}, fmt.Errorf("resume: %w", err)
	}
	return w.finishTransfer(change{}, results)
}

func (w *Wallet) countCoins() int {
	balance := w.Balance()
	return balance.Owned + balance.Sent + balance.Incoming + balance.Rotating
}
