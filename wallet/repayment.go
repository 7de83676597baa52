package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/client/operation"
)

// Purpose says why a receive has made a send.
type Purpose string

// The purposes.
const (
	// PurposeChange pays back what a payment had above [ReceiveRequest.Amount].
	PurposeChange Purpose = "change"
	// PurposeRefund pays back the coins of an all-or-nothing receive that did not get all.
	PurposeRefund Purpose = "refund"
)

var purposes = [operation.RepaymentStateLimit]Purpose{
	operation.RepaymentChange: PurposeChange, operation.RepaymentRefund: PurposeRefund,
}

// Repayment is the change or refund of a receive. Hand Payment to the payer. It is a
// send like any other: [Wallet.Payment] returns it again, and [Wallet.Cancel] takes it back.
type Repayment struct {
	ID      OperationID
	Amount  int
	Payment *Payment
}

// MarshalJSON returns id, amount and, unless Payment is nil, its secret text as payment.
func (r Repayment) MarshalJSON() ([]byte, error) {
	fields := repaymentFields{ID: r.ID, Amount: r.Amount}
	if r.Payment != nil {
		fields.Payment = string(r.Payment.Encode())
	}
	return json.Marshal(fields)
}

// UnmarshalJSON reverses MarshalJSON.
func (r *Repayment) UnmarshalJSON(text []byte) error {
	var fields repaymentFields
	err := json.Unmarshal(text, &fields)
	*r = Repayment{ID: fields.ID, Amount: fields.Amount}
	if err == nil && fields.Payment != "" {
		r.Payment, err = ParsePayment([]byte(fields.Payment))
	}
	return err
}

type repaymentFields struct {
	ID      OperationID `json:"id"`
	Amount  int         `json:"amount"`
	Payment string      `json:"payment,omitempty"`
}

// addRepayment completes result, that of the all-or-nothing receive stored.
func (w *Wallet) addRepayment(result *TransferResult, stored operation.Result) {
	result.IsWithheld = stored.RepaymentState == operation.RepaymentWithheld
	if stored.RepaymentState != operation.RepaymentDue {
		result.Kept = result.Saved
	}
	send := stored.RepaymentSend
	if send == nil {
		return
	}
	repayment := &Repayment{ID: OperationID(send.ID)}
	amounts := send.SumAmounts()
	for _, amount := range amounts {
		repayment.Amount = addAmounts(repayment.Amount, limitAmount(amount))
	}
	result.Kept -= repayment.Amount
	result.IsRepaymentUncertain = !send.IsAddressed() && send.UncertainCount > 0 && w.client.GetGap().RestoreID != 0
	if !send.IsAddressed() && amounts[operation.StatusSaved] > 0 {
		cancelledAmount := amounts[operation.StatusSaved]
		if result.IsRepaymentUncertain {
			cancelledAmount = stored.CancelledAmount
		}
		if cancelledAmount > 0 {
			result.CancelledRepayment = &Repayment{ID: repayment.ID, Amount: limitAmount(cancelledAmount)}
		}
		return
	}
	repayment.Payment = w.derivePayment(send.Coins)
	w.sends.addOffers(repayment.Payment.buildOffers())
	if send.Repayment.State == operation.RepaymentChange {
		result.Change = repayment
	} else {
		result.Refund = repayment
	}
}

// addRepayment completes o, the conversion of record, which has a Repayment. record may be a summary.
func (o *Operation) addRepayment(record *operation.Record) {
	repayment := record.Repayment
	o.Price, o.Purpose, o.IsUnsettled = limitAmount(repayment.Price), purposes[repayment.State], record.IsUnsettled()
	o.IsWithheld = record.GetRepaymentState() == operation.RepaymentWithheld
	if record.Kind == operation.KindSend {
		o.ReceiveID = OperationID(repayment.LinkedID)
	} else {
		o.RepaymentID = OperationID(repayment.LinkedID)
	}
}

// settlementWorker stores the change and refunds of the receives that no call awaits any more.
type settlementWorker struct {
	// requestCount counts the requests that the worker has not answered. A goroutine runs while it is above 0.
	requestCount atomic.Int32
}

// startBackgroundWork starts the client, and the settlement of the receives that an earlier run has left.
func (w *Wallet) startBackgroundWork() {
	w.client.Start()
	if w.client.HasReservations() {
		w.requestSettlement()
	}
}

// requestSettlement settles the unsettled receives as soon as they are decided, for as long as the host is running.
func (w *Wallet) requestSettlement() {
	if w.settlements.requestCount.Add(1) > 1 {
		return
	}
	go func() {
		for count := int32(1); count > 0; count = w.settlements.requestCount.Add(-count) {
			w.settleWhileRunning()
		}
	}()
}

// settleWhileRunning repeats the settlement after a failed read. It leaves a closed account to [Host.ClosedAccount].
func (w *Wallet) settleWhileRunning() {
	for w.host.isRunningNow() && w.Err() == nil {
		isUnsettled, err := w.settleReceives(context.Background())
		if err == nil && !isUnsettled || errors.Is(err, ErrClosed) || w.Err() != nil {
			return
		}
		if err != nil {
			slog.Warn("change and refunds are not stored yet", "wallet", w.ID(), "error", err)
			if errors.Is(err, ErrCorrupt) {
				return
			}
			time.Sleep(restoreRetryInterval)
		}
	}
}

// settleReceives drives the unsettled receives within ctx, settles the decided ones, and reports whether any is left.
func (w *Wallet) settleReceives(ctx context.Context) (isUnsettled bool, err error) {
	result, err := (&call{wallet: w}).run(ctx, func(wake func()) *operation.Call {
		return w.operations.StartSettlement(time.Now(), wake)
	})
	return result.IsUnsettled, err
}

func (h *Host) isRunningNow() bool {
	h.lifecycleMutex.RLock()
	defer h.lifecycleMutex.RUnlock()
	return h.isRunning && !h.isClosed
}
