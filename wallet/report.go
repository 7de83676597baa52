package wallet

import (
	"cmp"
	"slices"

	"example.com/lodestone/internal/walletstore"
)

// Delivery is for a program whose user learns a result only from output that can fail or be cut off,
// such as a command. A request without an idempotency key then counts as reported only once Deliver
// has returned nil for its final result. Until then the same request repeats it, also after a crash.
// The functions must not call a method that changes the wallet.
type Delivery[Result any] struct {
	// Confirm, unless it is nil, runs before the request makes a new change, and not for a repeat. Its error ends the call.
	Confirm func() error
	// Deliver writes each result that the call is about to return, also a pending one. Its error ends the call.
	Deliver func(Result) error
	// DeliverClaim, unless it is nil, takes the place of Deliver for the repeat of a send whose payment has been claimed.
	DeliverClaim func(Result) error
	// Destination names where a payment is written. Sends to different destinations are different requests.
	Destination string
}

func (d *Delivery[Result]) confirmChange() error {
	if d == nil || d.Confirm == nil {
		return nil
	}
	return d.Confirm()
}

// getReportState returns the state in which a new operation of r is stored. A send has its
// result as soon as it is stored, and a finished rotate is never repeated, since another does no harm.
func (r requestIdentity) getReportState() walletstore.ReportState {
	switch {
	case r.key != "" || r.kind == walletstore.KindRotate || r.kind == walletstore.KindSend && !r.hasDelivery:
		return walletstore.ReportNotDue
	case r.hasDelivery:
		return walletstore.DeliveryDue
	default:
		return walletstore.ReportDue
	}
}

func isPendingTransfer(operation *walletstore.Operation) bool {
	return operation.Kind != walletstore.KindSend && operation.StatusCounts[walletstore.StatusOpen] > 0
}

func isUnreported(operation *walletstore.Operation) bool {
	return operation.ReportState != walletstore.ReportNotDue
}

func listUnreportedIDs(operations []*walletstore.Operation) (ids []uint64) {
	for _, operation := range operations {
		if isUnreported(operation) {
			ids = append(ids, operation.ID)
		}
	}
	return ids
}

// reportResult is the only place where an operation without a key ends. It delivers result, which has the final outcomes
// of operations, and then stores that they are reported. The caller holds the request lock of each that is unreported.
func reportResult[Result any](w *Wallet, delivery *Delivery[Result], result Result, operations ...*walletstore.Operation) (Result, error) {
	var err error
	if delivery != nil && delivery.Deliver != nil {
		err = delivery.Deliver(result)
	}
	if err == nil {
		err = w.store.MarkReported(listUnreportedIDs(operations))
	}
	if err != nil {
		return *new(Result), err
	}
	return result, nil
}

// reportTransfer is reportResult for a transfer, whose operations end only if no coin is pending.
func (w *Wallet) reportTransfer(delivery *Delivery[TransferResult], result TransferResult, operations ...*walletstore.Operation) (TransferResult, error) {
	if result.Pending > 0 {
		// The reader of a pending result turns to a resume, which must report it also if Run has finished it by then.
		if delivery != nil {
			if err := w.store.MarkResumed(listUnreportedIDs(operations)); err != nil {
				return TransferResult{}, err
			}
		}
		operations, result.isAccountClosed = nil, w.store.IsAccountClosed()
	}
	return reportResult(w, delivery, result, operations...)
}

func getRequestLockName(operation *walletstore.Operation) string {
	return string(append([]byte{byte(operation.Kind)}, operation.RequestDigest...))
}

// claimReports takes the request locks of operations, for a call that did not start them. It returns those that are
// still unreported and that no running call will report. The caller must call release, also after an error.
func (w *Wallet) claimReports(operations []*walletstore.Operation) (claimed []*walletstore.Operation, release func(), err error) {
	releases := map[string]func(){}
	release = func() {
		for _, releaseLock := range releases {
			releaseLock()
		}
	}
	for _, operation := range operations {
		name := getRequestLockName(operation)
		if releases[name] == nil {
			releaseLock, _ := w.taskLocks.tryAcquire(name)
			if releaseLock == nil {
				continue
			}
			releases[name] = releaseLock
		}
		current, err := w.store.FindSummary(operation.ID)
		if err != nil {
			return nil, release, err
		}
		if isUnreported(current) {
			claimed = append(claimed, operation)
		}
	}
	return claimed, release, nil
}

// isReportedByHistory reports whether a read of operation from the history is its report. That of a Delivery is not.
func isReportedByHistory(operation *walletstore.Operation) bool {
	return operation.ReportState == walletstore.ReportDue && !isPendingTransfer(operation)
}

// reportHistory ends those of operations, which the application is about to read, for which that is the report.
func (w *Wallet) reportHistory(operations ...*walletstore.Operation) error {
	claimed, release, err := w.claimReports(slices.DeleteFunc(operations, func(operation *walletstore.Operation) bool { return !isReportedByHistory(operation) }))
	defer release()
	if err == nil {
		_, err = reportResult(w, nil, struct{}{}, claimed...)
	}
	return err
}

func compareOperationIDs(a, b *walletstore.Operation) int { return cmp.Compare(a.ID, b.ID) }
