package wallet_test

import (
	"bytes"
	"image/png"
	"testing"

	qr "github.com/piglig/go-qr"

	"example.com/lodestone/mobile"
	"example.com/lodestone/wallet"
)

func (f *valuedFleet) openPhone(t *testing.T, values ...int) *mobile.Wallet {
	w := f.createWallet(t, f.Description, values...)
	requireError(t, w.Close(), nil)
	phone := must(mobile.OpenWallet(w.directory, ""))
	t.Cleanup(func() { requireError(t, phone.Suspend(), nil) })
	return phone
}

// openOutdatedPhone returns a new wallet whose app has the fleet file from before the unit.
func (f *valuedFleet) openOutdatedPhone(t *testing.T) *mobile.Wallet {
	phone := must(mobile.CreateWallet(createDirectory(), string(f.first.Encode()), ""))
	t.Cleanup(func() { requireError(t, phone.Suspend(), nil) })
	return phone
}

func (f *valuedFleet) testOutdatedPhone(t *testing.T) {
	requireEqual(t, "amount of 12", must(f.openOutdatedPhone(t).ParseAmount("12")), int64(1200))
	phone := f.openOutdatedPhone(t)
	requireError(t, phone.Suspend(), nil)
	must(phone.SyncWallet(60_000))
	requireEqual(t, "unit after SyncWallet", phone.GetUnit().Name, "USD")
}

func (f *valuedFleet) testMobileAmountText(t *testing.T) {
	phone := f.openPhone(t, 1)
	requireEqual(t, "unit", *phone.GetUnit(), mobile.Unit{Name: "USD", Decimals: 2})
	for text, expected := range map[string]int64{"12.5": 1250, " 12 ": 1200, "12 usd": 1200, "0.01": 1} {
		requireEqual(t, "amount of "+text, must(phone.ParseAmount(text)), expected)
	}
	for _, text := range []string{"", "0", "12,50", "12.505", "-1", "12 EUR", "99999999999999999999"} {
		requireErrorCode[int64](t, "invalid_request")(phone.ParseAmount(text))
	}
	requireEqual(t, "text", must(phone.FormatAmount(-1250)), "-12.50 USD")
	requireErrorCode[*mobile.Payment](t, "invalid_request")(phone.SendAmount(1<<60+1, 0, false, "huge"))
	requireErrorCode[*mobile.Payment](t, "invalid_request")(phone.SendAmount(-1, 0, false, "negative"))
}

func (f *valuedFleet) testMobileChange(t *testing.T) {
	payer, payee := f.openPhone(t, 2000), f.openPhone(t, 500, 200, 50)
	_, err := payer.SendAmount(1250, 0, true, "order")
	requireEqual(t, "code", mobile.GetErrorCode(err), "no_exact_coins")
	requireEqual(t, "lowest amount", mobile.GetLowestAmount(err), 2000)
	payment := must(payer.SendAmount(1250, 2000, true, "order"))
	requireEqual(t, "stored payment", *must(payer.GetPayment(payment.ID)), *payment)
	scanned := must(qr.Decode(must(png.Decode(bytes.NewReader(must(mobile.EncodeQRCode(payment.Text)))))))
	requireEqual(t, "previewed amount", must(payee.PreviewPayment(scanned)).Amount, 2000)

	requireErrorCode[*mobile.Receipt](t, "wrong_amount")(payee.ReceiveAmount(scanned, 2001, "sale"))
	requireErrorCode[*mobile.Receipt](t, "no_change")(payee.ReceiveAmount(scanned, 1999, "sale"))
	receipt := must(payee.ReceiveAmount(scanned, 1250, "sale"))
	requireEqual(t, "state", receipt.State, "paid")
	requireEqual(t, "kept amount and change", [2]int64{receipt.Kept, receipt.Repayment.Amount}, [2]int64{1250, 750})
	requireEqual(t, "repeated change", *must(payee.ReceiveAmount(scanned, 1250, "sale")).Repayment, *receipt.Repayment)
	change := must(payee.GetOperation(must(payee.FindOperation("sale")).RepaymentID))
	requireEqual(t, "change in the history", [3]any{change.Purpose, change.ID, change.ReceiveID},
		[3]any{"change", receipt.Repayment.ID, receipt.ID})

	returned := must(payer.ReceiveAmount(receipt.Repayment.Text, 0, "change"))
	requireEqual(t, "receipt of the change", *returned, mobile.Receipt{ID: returned.ID, State: "paid", Kept: 750})
	requireEqual(t, "balances", [2]int{payer.GetBalance().Owned, payee.GetBalance().Owned}, [2]int{750, 2000})
}

func (f *valuedFleet) testMobileRefund(t *testing.T) {
	payer, payee := f.createWallet(t, f.Description, 1000, 200), f.openPhone(t)
	text := string(sendAmount(t, payer, 1200).Encode())
	for _, item := range must(payer.Coins(wallet.CoinQuery{})).Coins {
		if item.Value == 200 {
			must(payer.Cancel(t.Context(), wallet.CancelRequest{Coins: []wallet.CoinID{item.ID}}))
		}
	}
	receipt := must(payee.ReceiveAmount(text, 1200, "sale"))
	requireEqual(t, "state", receipt.State, "refunded")
	requireEqual(t, "kept amount and refund", [2]int64{receipt.Kept, receipt.Repayment.Amount}, [2]int64{0, 1000})
	requireErrorCode[*mobile.Receipt](t, "spent")(f.openPhone(t).ReceiveAmount(text, 1200, "sale"))
}
