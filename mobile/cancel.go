package mobile

import (
	"context"

	"example.com/lodestone/wallet"
)

// CancelResult is a result of [Wallet.CancelPayment]. Amounts are in the fleet's smallest unit.
type CancelResult struct {
	// Saved is the part of the payment that is back in the wallet, and Taken the part that a payee claimed first.
	Saved, Taken int64
}

// CancelPayment takes back what is unclaimed of the send with the [Operation.ID] paymentID, which voids its text.
// After the code "no_quorum", "busy", "timeout" or "suspended", repeat it with the same idempotencyKey.
func (w *Wallet) CancelPayment(paymentID int64, idempotencyKey string) (*CancelResult, error) {
	if idempotencyKey == "" {
		return nil, errKeyRequired
	}
	request := wallet.CancelRequest{PaymentID: wallet.OperationID(paymentID), IdempotencyKey: idempotencyKey}
	result, err := w.getOpened().Cancel(context.Background(), request)
	if err == nil && max(result.Pending, result.Invalid, result.Uncertain, result.AlreadyReceived) > 0 {
		err = result.Err()
	}
	if err != nil {
		return nil, err
	}
	return &CancelResult{int64(result.Saved), int64(result.Taken)}, nil
}
