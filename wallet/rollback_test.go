package wallet_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/wallet"
)

func TestOlderDatabaseFindsItsCoinsAndPaysNoKeyAgain(t *testing.T) {
	w, payee := createTestWallet(t, 10), createTestWallet(t, 5)
	path, request := filepath.Join(w.directory, "wallet.db"), wallet.SendRequest{Count: 3, IdempotencyKey: "invoice-1"}
	requireError(t, w.Close(), nil)
	older := must(os.ReadFile(path))
	w.Wallet = must(wallet.Open(t.Context(), w.directory, wallet.Options{}))
	incoming, outgoing := sendCoins(t, payee.Wallet, 5).Payment, must(w.Send(t.Context(), request)).Payment
	receivePayment(t, payee.Wallet, outgoing)
	receivePayment(t, w.Wallet, incoming)
	requireError(t, w.Close(), nil)

	requireError(t, os.WriteFile(path, older, 0o600), nil)
	w.Wallet = must(wallet.Open(t.Context(), w.directory, wallet.Options{}))
	requireError(t, w.RestoreErr(), wallet.ErrRestoreUnfinished)
	requireEqual(t, "owned coins", must(w.ResumeRestore(t.Context(), nil)).Balance.Owned, 12)
	w.reopen(t)
	requireError(t, w.RestoreErr(), nil)
	_, err := w.Send(t.Context(), request)
	requireError(t, err, wallet.ErrKeyReused)
	receivePayment(t, payee.Wallet, must(w.Send(t.Context(), wallet.SendRequest{Count: 12, IdempotencyKey: "invoice-2"})).Payment)
}
