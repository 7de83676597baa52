package walletapi

import (
	"cmp"
	"fmt"
	"strings"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

const (
	restoreIDHeader       = "Restore-Id"
	amountParameter       = "amount"
	allOrNothingParameter = "all_or_nothing"
	qrParameter           = "qr"
)

// PaymentResult is the JSON form of a wallet.SendResult, in the API and the CLI.
type PaymentResult struct {
	ID wallet.OperationID `json:"id"`
	// Amount is the payment's value, and CoinCount the earlier name of that.
	Amount    int  `json:"amount"`
	CoinCount int  `json:"coin_count"`
	IsRepeat  bool `json:"is_repeat,omitempty"`
	// ChangeDue is the part of Amount above the requested one. Notice then says what that means.
	ChangeDue int        `json:"change_due,omitempty"`
	Notice    string     `json:"notice,omitempty"`
	Unit      fleet.Unit `json:"unit,omitzero"`
	// QRImage is the secret QR code of Payment, as a PNG image, if the request asked for it.
	QRImage []byte `json:"qr_png,omitempty"`
	// Payment is the secret text. The CLI leaves it out when it writes a file.
	Payment string `json:"payment,omitempty"`
}

// DescribePayment returns sent without the payment's text.
func DescribePayment(sent wallet.SendResult) PaymentResult {
	amount := sent.Payment.Amount()
	result := PaymentResult{
		ID: sent.ID, Amount: amount, CoinCount: amount, IsRepeat: sent.IsRepeat,
		ChangeDue: sent.ChangeDue, Unit: sent.Unit,
	}
	if sent.ChangeDue > 0 {
		result.Notice = fmt.Sprintf("The payment is %s above the amount. Whether you get that change depends "+
			"on the payee.", sent.Unit.FormatAmount(sent.ChangeDue))
	}
	return result
}

func (c *call) sendCoins() (wallet.SendResult, error) {
	request, err := c.readSendRequest()
	if err != nil {
		return wallet.SendResult{}, err
	}
	return c.runSend(request)
}

// getRestoreID returns that of the request's header, or 0 if it has none.
func (c *call) getRestoreID() (wallet.RestoreID, error) {
	restoreID, err := wallet.ParseRestoreID(strings.Join(c.request.Header.Values(restoreIDHeader), ","))
	if err != nil {
		return 0, fmt.Errorf("header %s: %w", restoreIDHeader, err)
	}
	return restoreID, nil
}

// readSendRequest also reserves the memory for the payment, if the request shows its number of coins.
func (c *call) readSendRequest() (wallet.SendRequest, error) {
	var body struct {
		Amount    int      `json:"amount"`
		MaxAmount int      `json:"max_amount"`
		HasQR     bool     `json:"qr"`
		Count     int      `json:"count"`
		Coins     coinList `json:"coins"`
	}
	if err := c.readCoinRequest(&body); err != nil {
		return wallet.SendRequest{}, err
	}
	restoreID, err := c.getRestoreID()
	if err != nil {
		return wallet.SendRequest{}, err
	}
	request := wallet.SendRequest{
		Amount: body.Amount, Count: body.Count, MaxAmount: body.MaxAmount, Coins: body.Coins,
		IdempotencyKey: c.getKey(), RestoreID: restoreID,
	}
	c.returnsQR = body.HasQR
	if body.HasQR {
		request.MaxCoins = wallet.MaxQRCoins
	}
	if c.hasUnit() && body.Coins == nil {
		return request, nil
	}
	return request, c.reservePayment(max(body.Amount, body.Count, len(body.Coins)))
}

// hasUnit reports whether the fleet has a unit. It loads no wallet.
func (c *call) hasUnit() bool {
	if c.host != nil {
		return c.host.Fleet().GetUnit() != fleet.Unit{}
	}
	return c.wallet.Fleet().GetUnit() != fleet.Unit{}
}

// runSend runs the result of readSendRequest in the loaded wallet. It first reserves the memory
// for a payment whose number of coins only that wallet knows, unless any number would be small.
func (c *call) runSend(request wallet.SendRequest) (wallet.SendResult, error) {
	amount := max(request.Amount, request.Count, request.MaxAmount)
	if c.hasUnit() && request.Coins == nil && amount > maxUnpooledSize/paymentSizePerCoin {
		stored, _ := c.wallet.OperationByKey(request.IdempotencyKey) // The send reports a failed read.
		if err := c.reservePayment(cmp.Or(stored.DistinctCoins, c.wallet.CountPaymentCoins(request))); err != nil {
			return wallet.SendResult{}, err
		}
	}
	return c.wallet.Send(c.request.Context(), request)
}

func (c *call) getPayment() (wallet.SendResult, error) {
	operation, err := c.getOperation()
	if err == nil {
		err = c.reservePayment(operation.DistinctCoins)
	}
	if err != nil {
		return wallet.SendResult{}, err
	}
	c.returnsQR, err = c.getQueryBoolean(qrParameter)
	if err != nil {
		return wallet.SendResult{}, err
	}
	payment, err := c.wallet.Payment(operation.ID)
	return wallet.SendResult{ID: operation.ID, Payment: payment, IsRepeat: true, Unit: c.wallet.Fleet().GetUnit()}, err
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
	requiredCount, err := c.getQueryInteger(requiredCountParameter, 0, 1, wallet.MaxAmount)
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
		if err := c.reserveWork(nil, payment.Len()); err != nil {
			return wallet.PaymentPreview{}, err
		}
	}
	return callWithTimeout(c, c.wallet.PreviewPayment, payment)
}

func (c *call) receivePayment() (wallet.TransferResult, error) {
	amount, amountErr := c.getQueryInteger(amountParameter, 0, 1, wallet.MaxAmount)
	isAllOrNothing, flagErr := c.getQueryBoolean(allOrNothingParameter)
	if err := cmp.Or(amountErr, flagErr); err != nil {
		return wallet.TransferResult{}, err
	}
	request := wallet.ReceiveRequest{Amount: int(amount), AllOrNothing: isAllOrNothing, IdempotencyKey: c.getKey()}
	var err error
	if amount > 0 && c.request.URL.Query().Has(requiredCountParameter) {
		err = buildRequestError("both %s and %s are set, expected one of them", amountParameter, requiredCountParameter)
	} else {
		request.RestoreID, err = c.getRestoreID()
	}
	if err == nil {
		request.Payment, err = c.readPayment()
	}
	if err == nil && (amount > 0 || isAllOrNothing) {
		err = c.reserveRepayment(request)
	}
	if err != nil {
		return wallet.TransferResult{}, err
	}
	result, err := callWithTimeout(c, c.wallet.Receive, request)
	if result.Change != nil || result.Refund != nil {
		err = c.checkRevocation() // See servePayment.
	}
	return result, err
}

// reserveRepayment reserves the memory for the payment of request together with its refund or change.
func (c *call) reserveRepayment(request wallet.ReceiveRequest) error {
	coinCount, changeCount := request.Payment.Len(), 0
	if change := request.Payment.Amount() - request.Amount; request.Amount > 0 && change > 0 {
		changeCount = min(c.wallet.CountPaymentCoins(wallet.SendRequest{Amount: change}), wallet.MaxChangeCoins)
	}
	// Only each text must fit the share. If their sum does not, the request takes the whole share.
	repaymentSize := int64(max(coinCount, changeCount)) * paymentSizePerCoin
	if err := c.checkTextSize(repaymentSize); err != nil {
		return err
	}
	return c.reserveMemory(int64(coinCount)*paymentSizePerCoin + repaymentSize)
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
	coinCount := c.wallet.CountCoins().Sent
	if sent, err := c.wallet.Operation(body.PaymentID); err == nil { // Cancel reports an unknown ID.
		coinCount = sent.DistinctCoins
	}
	if err := c.reserveWork(body.Coins, coinCount); err != nil {
		return wallet.TransferResult{}, err
	}
	return callWithTimeout(c, c.wallet.Cancel,
		wallet.CancelRequest{PaymentID: body.PaymentID, Coins: body.Coins, All: body.All, IdempotencyKey: c.getKey()})
}
