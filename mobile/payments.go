package mobile

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"example.com/lodestone/wallet"
)

var errKeyRequired = fmt.Errorf("%w: idempotencyKey is empty, expected a new one for each payment and the same one for each retry", wallet.ErrInvalidRequest)

// Balance holds the value of a wallet's coins, in the fleet's smallest unit.
type Balance struct {
	// Owned coins can be sent, Sent ones are in unclaimed payments, and Incoming ones in unfinished receives,
	// also of the wallet's own payment, or in another unfinished transfer to it.
	Owned, Sent, Incoming int
	// Suspect is the number, not the value, of the coins in these states that are not known to pass on every server.
	Suspect int
	// Restored is the part of Owned that a forgotten payment may contain.
	// It can be sent after [Wallet.RotateRestoredCoins].
	Restored int
	// RestoreUnfinished means that the wallet is still searching for coins.
	RestoreUnfinished bool
	// Reserved is the part of Owned that an unfinished receive may pay as change or as a refund.
	Reserved int
	// IsCapped means that a value is above 2^31 − 1 in a 32-bit program, and is given as that.
	IsCapped bool
}

// GetBalance asks no server, and also works while the wallet is suspended.
func (w *Wallet) GetBalance() *Balance {
	balance := w.getOpened().Balance()
	incoming := int64(balance.Incoming) + int64(balance.Rotating)
	return &Balance{
		Owned: balance.Owned, Sent: balance.Sent, Incoming: int(min(incoming, wallet.MaxAmount)),
		Suspect: balance.Suspect, Restored: balance.Restored, RestoreUnfinished: balance.RestoreUnfinished,
		Reserved: balance.Reserved, IsCapped: balance.IsCapped || incoming > wallet.MaxAmount,
	}
}

// SendCoins returns the text of a payment that is worth exactly count. Whoever has it can take the coins. Store
// idempotencyKey first: after a suspension or a kill, a call with the same key returns the same payment.
// The code "outcome_unknown" means that the wallet's files have returned to an earlier state, and that the
// key may have paid since: ask the payee. A key from a later [Wallet.GenerateIdempotencyKey] never gets it.
func (w *Wallet) SendCoins(count int64, idempotencyKey string) (string, error) {
	return w.SendCoinsWithRestoreID(count, idempotencyKey, "")
}

// GenerateIdempotencyKey returns a key for a new payment. It contains the current restore ID.
func (w *Wallet) GenerateIdempotencyKey() string { return w.getOpened().GenerateIdempotencyKey() }

// SendCoinsWithRestoreID is [Wallet.SendCoins] for an app that makes its own keys.
// restoreID is the one that was current when it made idempotencyKey, or empty.
func (w *Wallet) SendCoinsWithRestoreID(count int64, idempotencyKey, restoreID string) (string, error) {
	if idempotencyKey == "" {
		return "", errKeyRequired
	}
	amount, amountErr := convertAmount("count", count)
	id, err := wallet.ParseRestoreID(restoreID)
	if err = cmp.Or(amountErr, err); err != nil {
		return "", err
	}
	request := wallet.SendRequest{Count: amount, IdempotencyKey: idempotencyKey, RestoreID: id}
	sent, err := w.getOpened().Send(context.Background(), request)
	if err != nil {
		return "", addRestoredCoinsAdvice(err)
	}
	return string(sent.Payment.Encode()), nil
}

// ReceivePayment takes the coins of payment and returns their value. It fails unless all are saved, or if
// requiredCount is neither 0 nor their value. It pays no change or refund; [Wallet.ReceiveAmount] does.
// After the code "no_quorum", "transfer_pending", "busy", "timeout" or "suspended",
// repeat it with the same idempotencyKey. Each repeat returns the value again, so credit once for each key.
func (w *Wallet) ReceivePayment(payment string, requiredCount int64, idempotencyKey string) (int, error) {
	if idempotencyKey == "" {
		return 0, errKeyRequired
	}
	amount, amountErr := convertAmount("requiredCount", requiredCount)
	parsed, err := wallet.ParsePayment([]byte(payment))
	if err = cmp.Or(amountErr, err); err != nil {
		return 0, err
	}
	request := wallet.ReceiveRequest{Payment: parsed, RequiredCount: amount, IdempotencyKey: idempotencyKey}
	result, err := w.getOpened().Receive(context.Background(), request)
	return result.Saved, cmp.Or(err, result.Err())
}

// ExportBackup returns the text for [RestoreWallet]. If passphrase is empty, whoever reads it can spend the coins.
func (w *Wallet) ExportBackup(passphrase string) (string, error) {
	var text strings.Builder
	err := w.getOpened().WriteBackup(context.Background(), &text, wallet.BackupOptions{Passphrase: passphrase})
	if err != nil {
		return "", err
	}
	return text.String(), nil
}
