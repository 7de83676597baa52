package wallet_test

import (
	"context"
	"encoding/json"
	"testing"

	"example.com/lodestone/internal/armor"
	"example.com/lodestone/wallet"
)

func TestWrongAmountTakesNothingAndKeepsTheKey(t *testing.T) {
	payer, payee := createTestWallet(t, 5), createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: must(payer.Send(t.Context(), wallet.SendRequest{Count: 2})).Payment, IdempotencyKey: "order"}
	for request.RequiredCount = 1; request.RequiredCount <= 3; request.RequiredCount += 2 {
		_, err := payee.Receive(t.Context(), request)
		requireError(t, err, wallet.ErrWrongAmount)
	}
	requireEqual(t, "claimable count", must(payee.PreviewPayment(t.Context(), request.Payment)).Claimable, 2)
	request.Payment = must(payer.Send(t.Context(), wallet.SendRequest{Count: 3})).Payment
	request.RequiredCount = 3
	requireEqual(t, "saved count", must(payee.Receive(t.Context(), request)).Saved, 3)
}

func TestPreviewReportsEachStateAndChangesNothing(t *testing.T) {
	payer, payee, rival := createTestWallet(t, 3), createTestWallet(t, 0), createTestWallet(t, 0)
	payment := must(payer.Send(t.Context(), wallet.SendRequest{Count: 3})).Payment
	requirePreview := func(ctx context.Context, w *testWallet, payment *wallet.Payment, expected wallet.PaymentPreview, expectedError error) {
		t.Helper()
		preview := must(w.PreviewPayment(ctx, payment))
		expected.Amount, expected.CoinCount = 3, 3
		requireEqual(t, "preview", string(must(json.Marshal(preview))), string(must(json.Marshal(expected))))
		requireError(t, preview.Err(), expectedError)
	}
	requirePreview(t.Context(), rival, payment, wallet.PaymentPreview{Claimable: 3}, nil)
	requireEqual(t, "operation count", len(must(rival.History(wallet.HistoryQuery{})).Operations), 0)

	body := must(armor.Decode("payment", payment.Encode()))
	body[len(body)-1] ^= 1
	altered := must(wallet.ParsePayment(armor.Encode("payment", body)))
	requirePreview(t.Context(), rival, altered, wallet.PaymentPreview{Claimable: 2, Invalid: 1}, wallet.ErrUnknownCoin)

	requireEqual(t, "saved count", must(payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment})).Saved, 3)
	for must(payee.Repair(t.Context(), wallet.RepairRequest{})).Err() != nil {
	}
	requirePreview(t.Context(), payee, payment, wallet.PaymentPreview{AlreadyReceived: 3}, wallet.ErrAlreadyReceived)
	requirePreview(t.Context(), rival, payment, wallet.PaymentPreview{Taken: 3}, wallet.ErrSpent)
	runWithoutQuorum(t, func(ctx context.Context) {
		requirePreview(ctx, rival, payment, wallet.PaymentPreview{NoQuorum: 3}, wallet.ErrNoQuorum)
	})
}
