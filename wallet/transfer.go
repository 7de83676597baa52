package wallet

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

// errStalePlan means that a coin left the wallet between its selection and the start of its transfer.
var errStalePlan = errors.New("a selected coin is no longer held")

// transferPlan is a new receive, mint, cancel or rotate.
type transferPlan struct {
	// coins lists every coin of the request. Those with a known outcome already have their status.
	coins []walletstore.OperationCoin
	// offers is parallel to coins, or nil for a transfer of held coins.
	offers []client.Offer
}

// transferDone receives the client's results.
type transferDone = func([]client.TransferResult, error)

// runTransfer finishes c.earlier, or else stores and runs the operation that buildPlan describes. It returns the operation
// as it is stored afterwards, and why coins are pending. The client's results only end the wait: the answer is what the store then has.
func (w *Wallet) runTransfer(ctx context.Context, c change, coinCount int, buildPlan func() (transferPlan, error)) (*walletstore.Operation, string, error) {
	if c.earlier != nil {
		operations, wait, err := w.finishOperations(ctx, []*walletstore.Operation{c.earlier}, c.earlier.ListOpenVersions())
		if err == nil && len(c.earlier.Coins) < c.paymentSize {
			err = addOmittedCoins(operations[0], buildPlan)
		}
		return operations[0], wait.cause, err
	}
	var reference uint64
	operation := &c.operation
	wait, err := w.awaitTransfer(ctx, coinCount, func(timeout time.Duration, done transferDone) client.Cancel {
		if operation.Kind == walletstore.KindCancel || operation.Kind == walletstore.KindRotate {
			w.selectionMutex.Lock()
			defer w.selectionMutex.Unlock()
		}
		for {
			plan, err := buildPlan()
			cancel := func() {}
			if operation.Coins = plan.coins; err == nil {
				w.client.RunLocked(func(locked client.Locked) {
					reference, cancel, err = w.startTransfer(locked, *operation, plan, timeout, done)
				})
			}
			if errors.Is(err, errStalePlan) {
				continue
			} else if err != nil {
				done(nil, err)
			}
			return cancel
		}
	})
	id := w.store.GetOperationID(reference)
	if w.store.EndOperation(reference); id != 0 {
		err = w.ignoreClosure(err)
	}
	if err != nil {
		return nil, "", err
	}
	if reference == 0 {
		// Every outcome was known, so nothing was stored. The commits that decided them may still be running.
		operation.ReportState = walletstore.ReportNotDue
		return operation, wait.cause, w.store.Sync()
	}
	operation, err = w.readOutcomes(id, wait.decidedCount == len(operation.ListOpenVersions()))
	return operation, wait.cause, err
}

// runAndReportTransfer is runTransfer, followed by the report of its result.
func (w *Wallet) runAndReportTransfer(ctx context.Context, c change, delivery *Delivery[TransferResult], coinCount int, buildPlan func() (transferPlan, error),
) (TransferResult, error) {
	operation, cause, err := w.runTransfer(ctx, c, coinCount, buildPlan)
	if err != nil {
		return TransferResult{}, err
	}
	return w.reportTransfer(delivery, buildTransferResult(operation, c.earlier != nil, cause), operation)
}

// addOmittedCoins completes a migrated operation, which may list only the coins whose transfer it started.
func addOmittedCoins(operation *walletstore.Operation, buildPlan func() (transferPlan, error)) error {
	plan, err := buildPlan()
	isListed := map[coin.Version]bool{}
	for _, item := range operation.Coins {
		isListed[item.Version] = true
	}
	for _, item := range plan.coins {
		if operation.Kind == walletstore.KindReceive {
			item.Status = walletstore.StatusAdopted
		}
		if !isListed[item.Version] {
			operation.Coins = append(operation.Coins, item)
		}
	}
	return err
}

// startTransfer stores operation, whose coins are those of plan, atomically with its intents, and calls done when they have
// their outcomes. If no coin is open, it stores nothing and returns reference 0. After an error it does not call done.
func (w *Wallet) startTransfer(locked client.Locked, operation walletstore.Operation, plan transferPlan, timeout time.Duration, done transferDone,
) (reference uint64, cancel client.Cancel, err error) {
	var ids []coin.ID
	var offers []client.Offer
	hasNewIntent := false
	for index := range plan.coins {
		switch item := &plan.coins[index]; {
		case item.Status != walletstore.StatusOpen:
			continue
		case plan.offers == nil && !locked.IsHeld(item.Version):
			return 0, func() {}, errStalePlan
		case locked.HasIntent(item.Version):
			if err := locked.CheckOffer(w.getOffer(plan, index)); err != nil {
				return 0, func() {}, fmt.Errorf("coin %d: %w", item.Coin, err)
			}
		case locked.IsCredited(item.Next()):
			item.Status = walletstore.StatusAdopted
			continue
		default:
			hasNewIntent = true
		}
		if ids = append(ids, plan.coins[index].Coin); plan.offers != nil {
			offers = append(offers, plan.offers[index])
		}
	}
	if len(ids) > 0 {
		if reference = w.store.BeginOperation(operation); !hasNewIntent {
			w.store.QueueOperation(reference)
		}
	}
	if plan.offers == nil {
		return reference, locked.Rotate(ids, reference, timeout, done), nil
	}
	return reference, locked.Receive(offers, reference, timeout, done), nil
}

func (w *Wallet) getOffer(plan transferPlan, index int) *client.Offer {
	if plan.offers == nil {
		return new(w.deriveOffer(plan.coins[index].Version))
	}
	return &plan.offers[index]
}

// transferWait is how a wait for the outcomes of some intents ended.
type transferWait struct {
	results []client.TransferResult
	// decidedCount counts the outcomes that the client reported, each after its sync.
	decidedCount int
	// cause is why the other coins are pending.
	cause string
}

// awaitTransfer is awaitResult for a transfer. When it returns, the transfer's operation is synced.
func (w *Wallet) awaitTransfer(ctx context.Context, coinCount int, start startFunc[[]client.TransferResult]) (wait transferWait, err error) {
	diagnosis := w.startDiagnosis(ctx, coinCount)
	results, err := awaitResult(ctx, coinCount, start)
	w.lastTransferSize.Store(int64(len(results)))
	for _, result := range results {
		if result.Outcome != client.OutcomePending {
			wait.decidedCount++
		}
	}
	wait.results, wait.cause = results, diagnosis.finish(wait.decidedCount < len(results))
	if err != nil || wait.decidedCount < len(results) {
		err = w.syncAfter(err)
	}
	return wait, err
}

// ignoreClosure returns nil if err ended a wait only because the account was closed. The stored operation is then the answer.
func (w *Wallet) ignoreClosure(err error) error {
	if errors.Is(err, ErrAccountClosed) {
		return w.store.Sync()
	}
	return err
}

// readOutcomes returns operation id with durable statuses. isSynced means that the client has reported
// all its outcomes, so that a sync would only wait for the commits of other calls.
func (w *Wallet) readOutcomes(id uint64, isSynced bool) (*walletstore.Operation, error) {
	if !isSynced {
		if err := w.store.Sync(); err != nil {
			return nil, err
		}
	}
	operation, err := w.store.FindOperation(id)
	if err == nil && operation == nil {
		err = fmt.Errorf("%w: the history lacks operation %d", ErrCorrupt, id)
	}
	return operation, err
}

// finishOperations drives the intents that spend versions, and returns each of operations as it is stored afterwards.
func (w *Wallet) finishOperations(ctx context.Context, operations []*walletstore.Operation, versions []coin.Version,
) (finished []*walletstore.Operation, wait transferWait, err error) {
	wait, err = w.awaitTransfer(ctx, len(versions), func(timeout time.Duration, done transferDone) client.Cancel {
		return w.client.Await(versions, timeout, done)
	})
	finished, err = make([]*walletstore.Operation, len(operations)), w.ignoreClosure(err)
	for index := 0; index < len(operations) && err == nil; index++ {
		finished[index], err = w.readOutcomes(operations[index].ID, false)
	}
	return finished, wait, err
}

func (w *Wallet) countCoins() int {
	balance := w.Balance()
	return balance.Owned + balance.Sent + balance.Incoming + balance.Rotating
}
