package mobile

import (
	"context"

	"example.com/lodestone/wallet"
)

// Preview is a result of [Wallet.PreviewPayment]. Amounts are in the fleet's smallest unit.
type Preview struct {
	Amount int64
	// Claimable is the part of Amount that a receive would get now.
	Claimable int64
	// State is "claimable" if that is all of it. Otherwise it is the first that applies of
	// "spent", "unknown_coin", "already_received", "no_quorum" and "transfer_pending".
	State string
}

// PreviewPayment asks the servers whether payment could be received now. It changes and reserves nothing:
// the payer can still cancel. Without a connection it returns the amount and the state "no_quorum" after 10 s.
func (w *Wallet) PreviewPayment(payment string) (*Preview, error) {
	parsed, err := wallet.ParsePayment([]byte(payment))
	if err != nil {
		return nil, err
	}
	preview, err := w.getOpened().PreviewPayment(context.Background(), parsed)
	if err != nil {
		return nil, err
	}
	result := &Preview{Amount: int64(preview.Amount), Claimable: int64(preview.Claimable), State: "claimable"}
	if cause := preview.Err(); cause != nil {
		result.State = GetErrorCode(cause)
	}
	return result, nil
}
