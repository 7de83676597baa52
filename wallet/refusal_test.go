package wallet_test

import (
	"testing"

	"example.com/lodestone/wallet"
)

func TestRefusedCallsChangeNothing(t *testing.T) {
	w := createTestWallet(t, 1)
	send := wallet.SendRequest{Count: 1, IdempotencyKey: "send"}
	receive := wallet.ReceiveRequest{Payment: sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment, IdempotencyKey: "receive"}
	balance, emptyBacklog := w.Balance(), must(w.FillBacklog())
	_, sendErr := w.Send(t.Context(), send)
	_, receiveErr := w.Receive(t.Context(), receive)
	_, rotateErr := w.Rotate(t.Context(), wallet.RotateRequest{IdempotencyKey: "rotate"})
	for key, err := range map[string]error{"send": sendErr, "receive": receiveErr, "rotate": rotateErr} {
		requireError(t, err, wallet.ErrBusy)
		_, err = w.OperationByKey(key)
		requireError(t, err, wallet.ErrNotFound)
	}
	if w.Balance() != balance {
		t.Errorf("the balance is %+v, expected %+v", w.Balance(), balance)
	}
	emptyBacklog()
	must(w.Send(t.Context(), send))
	requireError(t, must(w.Receive(t.Context(), receive)).Err(), nil)
	// Only an empty backlog can be filled.
	defer must(w.FillBacklog())()
	requireEqual(t, "IsRepeat of the stored send", must(w.Send(t.Context(), send)).IsRepeat, true)
	requireEqual(t, "IsRepeat of the stored receive", must(w.Receive(t.Context(), receive)).IsRepeat, true)
}
