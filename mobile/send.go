package mobile

import (
	"cmp"
	"context"
	"fmt"

	"example.com/lodestone/wallet"
)

// Payment is a payment that this wallet has made.
type Payment struct {
	// ID is that of its send in the history, and the argument of [Wallet.CancelPayment].
	ID     int64
	Amount int64
	// Text is for the payee. Whoever has it can take the coins.
	Text string
}

// String omits Text. Without it, the bindings' toString would put every field into an app's log.
func (p Payment) String() string { return fmt.Sprintf("Payment{ID:%d,Amount:%d}", p.ID, p.Amount) }

func convertPayment(id wallet.OperationID, payment *wallet.Payment) *Payment {
	return &Payment{ID: int64(id), Amount: int64(payment.Amount()), Text: string(payment.Encode())}
}

// SendAmount returns a payment of amount, or else of the next amount up to maxAmount that the coins allow. Whether
// the excess comes back as change depends on the payee. A maxAmount of 0 allows no excess; see [GetLowestAmount].
// With needsQRCode, a payment that [EncodeQRCode] would refuse is not made, and gives the code "too_large".
// idempotencyKey is as in [Wallet.SendCoins].
func (w *Wallet) SendAmount(amount, maxAmount int64, needsQRCode bool, idempotencyKey string) (*Payment, error) {
	if idempotencyKey == "" {
		return nil, errKeyRequired
	}
	request := wallet.SendRequest{IdempotencyKey: idempotencyKey}
	if needsQRCode {
		request.MaxCoins = wallet.MaxQRCoins
	}
	var amountErr, maxAmountErr error
	request.Amount, amountErr = convertAmount("amount", amount)
	request.MaxAmount, maxAmountErr = convertAmount("maxAmount", maxAmount)
	if err := cmp.Or(amountErr, maxAmountErr); err != nil {
		return nil, err
	}
	sent, err := w.getOpened().Send(context.Background(), request)
	if err != nil {
		return nil, addRestoredCoinsAdvice(err)
	}
	return convertPayment(sent.ID, sent.Payment), nil
}

// GetPayment returns the payment of the send with the [Operation.ID] id again, even if it was claimed or
// cancelled since. That includes change and refunds. It asks no server.
func (w *Wallet) GetPayment(id int64) (*Payment, error) {
	payment, err := w.getOpened().Payment(wallet.OperationID(id))
	if err != nil {
		return nil, err
	}
	return convertPayment(wallet.OperationID(id), payment), nil
}

// EncodeQRCode returns a PNG image of the text payment, which is as secret as that text.
// A payment of more than 5 coins gives the code "too_large".
func EncodeQRCode(payment string) ([]byte, error) {
	parsed, err := wallet.ParsePayment([]byte(payment))
	if err != nil {
		return nil, err
	}
	return parsed.EncodeQR()
}
