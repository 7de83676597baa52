package mobile

import (
	"context"

	"example.com/lodestone/wallet"
)

// Receipt is a result of [Wallet.ReceiveAmount]. Every repeat with its key returns the same one,
// unless the wallet has lost state or has cancelled the Repayment.
type Receipt struct {
	// ID is that of the receive in the history.
	ID int64
	// State is "paid" if the wallet has kept the price. It is "refunded" if only some coins were saved, and all of
	// those are in Repayment. It is "withheld" if a copy or an earlier state of the wallet
	// may have paid the change or refund that is due. Kept then includes that, and the user must settle with the payer.
	State string
	// Kept is the amount to credit, once for each idempotency key.
	Kept int64
	// Repayment is the change or the refund, or nil if there is none or it was cancelled. Hand it to the payer.
	Repayment *Payment
}

// ReceiveAmount keeps price of payment and returns the rest as change, or keeps all of it if price is 0. It keeps
// nothing unless it gets every coin, so check [Receipt.State]. The codes "wrong_amount", "no_change" and "spent" mean
// that it took nothing. Repeat it with the same idempotencyKey as described at [Wallet.ReceivePayment].
// Take that key from [Wallet.GenerateIdempotencyKey], since change is a payment.
func (w *Wallet) ReceiveAmount(payment string, price int64, idempotencyKey string) (*Receipt, error) {
	if idempotencyKey == "" {
		return nil, errKeyRequired
	}
	amount, err := convertAmount("price", price)
	if err != nil {
		return nil, err
	}
	parsed, err := wallet.ParsePayment([]byte(payment))
	if err != nil {
		return nil, err
	}
	request := wallet.ReceiveRequest{Payment: parsed, Amount: amount, AllOrNothing: true, IdempotencyKey: idempotencyKey}
	result, err := w.getOpened().Receive(context.Background(), request)
	if err != nil {
		return nil, addRestoredCoinsAdvice(err)
	}
	return buildReceipt(result)
}

// buildReceipt returns no error beside a refund, because the bindings drop the result of a call that fails.
func buildReceipt(result wallet.TransferResult) (*Receipt, error) {
	receipt := &Receipt{ID: int64(result.ID), State: "paid", Kept: int64(result.Kept)}
	switch err := result.Err(); {
	case result.IsWithheld && result.Pending == 0:
		receipt.State = "withheld"
	case result.IsRepaymentUncertain:
		return nil, err
	case result.Refund != nil:
		receipt.State, receipt.Repayment = "refunded", convertPayment(result.Refund.ID, result.Refund.Payment)
	case result.CancelledRepayment != nil && err != nil:
		receipt.State = "refunded"
	case err != nil:
		return nil, err
	case result.Change != nil:
		receipt.Repayment = convertPayment(result.Change.ID, result.Change.Payment)
	}
	return receipt, nil
}
