package walletapi

import (
	"fmt"
	"strings"

	"example.com/lodestone/wallet"
)

const restoreIDHeader = "Restore-Id"

// PaymentResult is the JSON form of a wallet.SendResult, in the API and the CLI.
type PaymentResult struct {
	ID        wallet.OperationID `json:"id"`
	CoinCount int                `json:"coin_count"`
	IsRepeat  bool               `json:"is_repeat,omitempty"`
	// Payment is the secret text. The CLI leaves it out when it writes a file.
	Payment string `json:"payment,omitempty"`
}

// DescribePayment returns sent without the payment's text.
func DescribePayment(sent wallet.SendResult) PaymentResult {
	return PaymentResult{ID: sent.ID, CoinCount: sent.Payment.CoinCount(), IsRepeat: sent.IsRepeat}
}

func (c *call) sendCoins() (wallet.SendResult, error) {
	request, err := c.readSendRequest()
	if err != nil {
		return wallet.SendResult{}, err
	}
	return c.wallet.Send(c.request.Context(), request)
}

// readSendRequest also reserves the memory for the payment.
func (c *call) readSendRequest() (wallet.SendRequest, error) {
	var body struct {
		Count int      `json:"count"`
		Coins coinList `json:"coins"`
	}
	if err := c.readCoinRequest(&body); err != nil {
		return wallet.SendRequest{}, err
	}
	restoreID, err := wallet.ParseRestoreID(strings.Join(c.request.Header.Values(restoreIDHeader), ","))
	if err != nil {
		return wallet.SendRequest{}, fmt.Errorf("header %s: %w", restoreIDHeader, err)
	}
	request := wallet.SendRequest{
		Count: body.Count, Coins: body.Coins, IdempotencyKey: c.getKey(), RestoreID: restoreID,
	}
	return request, c.reservePayment(max(body.Count, len(body.Coins)))
}

func (c *call) getPayment() (wallet.SendResult, error) {
	operation, err := c.getOperation()
	if err == nil {
		err = c.reservePayment(operation.CoinCount)
	}
	if err != nil {
		return wallet.SendResult{}, err
	}
	payment, err := c.wallet.Payment(operation.ID)
	return wallet.SendResult{ID: operation.ID, Payment: payment, IsRepeat: true}, err
}

// serveTransfer answers with the status 200 only if every coin is saved, so that
// an application that reads nothing else never takes a spent payment for money.
func serveTransfer(transfer func(*call) (wallet.TransferResult, error)) serveFunc {
	return serveJSON(func(c *call) (wallet.TransferResult, error) {
		result, err := transfer(c)
		if err == nil && result.Err() != nil {
			err = incompleteTransferError{result.Err(), result}
		}
		return result, err
	})
}

// readPayment returns the request's payment if it has the amount of required_count.
func (c *call) readPayment() (*wallet.Payment, error) {
	requiredCount, err := c.getQueryInteger(requiredCountParameter, 0, 1, wallet.MaxPaymentCoins)
	if err != nil {
		return nil, err
	}
	payment, err := c.parsePayment()
	if err != nil {
		return nil, err
	}
	return payment, payment.CheckAmount(int(requiredCount))
}

func (c *call) previewPayment() (wallet.PaymentPreview, error) {
	payment, err := c.readPayment()
	if err != nil {
		return wallet.PaymentPreview{}, err
	}
	// The reservation of a longer text covers its preview.
	if c.reserved.size == 0 && c.pooled.size == 0 {
		if err := c.reserveWork(nil, payment.CoinCount()); err != nil {
			return wallet.PaymentPreview{}, err
		}
	}
	return callWithTimeout(c, c.wallet.PreviewPayment, payment)
}

func (c *call) receivePayment() (wallet.TransferResult, error) {
	payment, err := c.readPayment()
	if err != nil {
		return wallet.TransferResult{}, err
	}
	return callWithTimeout(c, c.wallet.Receive, wallet.ReceiveRequest{Payment: payment, IdempotencyKey: c.getKey()})
}

func (c *call) cancelPayment() (wallet.TransferResult, error) {
	var body struct {
		PaymentID wallet.OperationID `json:"payment_id"`
		Coins     coinList           `json:"coins"`
		All       bool               `json:"all"`
	}
	if err := c.readCoinRequest(&body); err != nil {
		return wallet.TransferResult{}, err
	}
	coinCount := c.wallet.Balance().Sent
	if sent, err := c.wallet.Operation(body.PaymentID); err == nil { // Cancel reports an unknown ID.
		coinCount = sent.CoinCount
	}
	if err := c.reserveWork(body.Coins, coinCount); err != nil {
		return wallet.TransferResult{}, err
	}
	return callWithTimeout(c, c.wallet.Cancel,
		wallet.CancelRequest{PaymentID: body.PaymentID, Coins: body.Coins, All: body.All, IdempotencyKey: c.getKey()})
}
