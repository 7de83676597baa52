package wallet

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
)

var intentStatuses = [...]walletstore.CoinStatus{
	client.OutcomePending: walletstore.StatusOpen, client.OutcomeSaved: walletstore.StatusSaved, client.OutcomeAlreadyReceived: walletstore.StatusAdopted,
	client.OutcomeTaken: walletstore.StatusGone, client.OutcomeInvalid: walletstore.StatusInvalid,
}

// Resume finishes every pending transfer, as [Wallet.Run] does in the background. It reports all coins of each operation that
// it finishes, that a [Delivery] last wrote as pending, and of each unreported mint, and the pending coins of the others.
// An operation without an idempotency key is reported once: Resume omits it if a concurrent call reports it,
// and otherwise the same request is new afterwards.
func (w *Wallet) Resume(ctx context.Context) (TransferResult, error) {
	return w.ResumeWithDelivery(ctx, nil)
}

// ResumeWithDelivery is [Wallet.Resume] with a [Delivery], which may be nil.
// With one, it also reports the finished, unreported operations of calls that had none.
func (w *Wallet) ResumeWithDelivery(ctx context.Context, delivery *Delivery[TransferResult]) (result TransferResult, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("resume: %w", err)
		}
	}()
	if err := w.Err(); err != nil {
		return result, err
	}
	// An intent that is listed first, and synced, has its operation in the list for as long as it is pending.
	versions := w.client.ListIntentVersions()
	if err := w.store.Sync(); err != nil {
		return result, err
	}
	operations, err := w.listResumableOperations(delivery != nil)
	if err == nil && delivery != nil {
		err = w.store.MarkResumed(listUnreportedIDs(operations))
	}
	if err != nil {
		return result, err
	}
	hasOperation := map[coin.Version]bool{}
	for _, operation := range operations {
		for _, version := range operation.ListOpenVersions() {
			hasOperation[version] = true
		}
	}
	versions = slices.DeleteFunc(versions, func(version coin.Version) bool { return hasOperation[version] })
	operations, wait, err := w.finishOperations(ctx, operations, slices.AppendSeq(versions, maps.Keys(hasOperation)))
	if err != nil {
		return result, err
	}
	if err := w.endCancelledSends(); err != nil {
		return result, err
	}
	// Migrated data can have an intent whose operation has ended.
	var orphans walletstore.Operation
	for _, result := range wait.results {
		if !hasOperation[result.Version] {
			orphans.Coins = append(orphans.Coins, walletstore.OperationCoin{Version: result.Version, Status: intentStatuses[result.Outcome]})
		}
	}
	listed := []*walletstore.Operation{&orphans}
	var unreported []*walletstore.Operation
	for _, operation := range operations {
		switch {
		case isPendingTransfer(operation):
			operation.Coins = slices.DeleteFunc(operation.Coins, func(item walletstore.OperationCoin) bool { return item.Status != walletstore.StatusOpen })
			listed = append(listed, operation)
		case isUnreported(operation):
			unreported = append(unreported, operation)
		case operation.HasCallerKey() || operation.Kind == walletstore.KindRotate:
			listed = append(listed, operation)
		}
	}
	claimed, release, err := w.claimReports(unreported)
	defer release()
	if err != nil {
		return result, err
	}
	if err := w.omitResentCoins(claimed); err != nil {
		return result, err
	}
	merged := mergeOperations(append(listed, claimed...))
	return reportResult(w, delivery, buildTransferResult(merged, false, wait.cause), claimed...)
}

// endCancelledSends stores as reported the undelivered sends whose coins were all taken back. Their repeat would do that too, and make a new payment.
func (w *Wallet) endCancelledSends() error {
	unreported, err := w.store.ListUnreportedOperations()
	if err != nil {
		return err
	}
	claimed, release, err := w.claimReports(slices.DeleteFunc(unreported, func(operation *walletstore.Operation) bool {
		return operation.Kind != walletstore.KindSend || slices.ContainsFunc(operation.Coins, func(item walletstore.OperationCoin) bool { return item.Status != walletstore.StatusSaved })
	}))
	defer release()
	if err == nil {
		_, err = reportResult(w, nil, struct{}{}, claimed...)
	}
	return err
}

// listResumableOperations returns, oldest first, the pending transfers, those with ResumeDue, the unreported receives that no repeat can find, and the
// unreported mints. Only its count identifies a mint, so one that stayed unreported would pass for the result of a later one.
// With hasDelivery it adds those with ReportDue, which is also the state of a command's migrated transfer.
func (w *Wallet) listResumableOperations(hasDelivery bool) ([]*walletstore.Operation, error) {
	open, err := w.store.ListOpenOperations()
	if err != nil {
		return nil, err
	}
	unreported, err := w.store.ListUnreportedOperations()
	operations := slices.DeleteFunc(append(open, unreported...), func(operation *walletstore.Operation) bool {
		hasNoOtherReport := operation.Kind == walletstore.KindReceive && len(operation.RequestDigest) == 0 &&
			operation.StatusCounts[walletstore.StatusSaved] > 0
		isDue := operation.ReportState == walletstore.ResumeDue || hasDelivery && operation.ReportState == walletstore.ReportDue
		return !isPendingTransfer(operation) && operation.Kind != walletstore.KindMint && !isDue && !hasNoOtherReport
	})
	slices.SortFunc(operations, compareOperationIDs)
	return slices.CompactFunc(operations, func(a, b *walletstore.Operation) bool { return a.ID == b.ID }), err
}
