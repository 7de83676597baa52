package wallet_test

import (
	"fmt"
	"testing"

	"example.com/lodestone/wallet"
)

func TestEveryCopyReportsAReceiveUnderItsKeyAndNoOther(t *testing.T) {
	payer, original := createTestWallet(t, 2), createTestWallet(t, 0)
	backup, twin, payment := must(original.Backup(wallet.BackupOptions{})), original.copyDirectory(t), sendCoins(t, payer.Wallet, 2).Payment
	requireResult := func(w *testWallet, key, expected string) {
		t.Helper()
		result := must(w.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, IdempotencyKey: key}))
		requireEqual(t, "saved count, already received count and IsRepeat", fmt.Sprint(result.Saved, result.AlreadyReceived, result.IsRepeat), expected)
	}
	requireResult(twin, "order", "2 0 false")
	waitUntil(t, "all servers hold the record", func() bool { return must(twin.Repair(t.Context(), wallet.RepairRequest{})).Healthy == 2 })
	// The original learns from the servers that the record was there, and the restored wallet from its history.
	requireResult(original, "order", "2 0 true")
	requireEqual(t, "restored count of the original", original.Balance().Restored, 2)
	restored := restoreBackup(t, backup)
	requireResult(restored, "other", "0 2 false")
	requireResult(restored, "", "0 2 false")
	requireError(t, must(restored.Rotate(t.Context(), wallet.RotateRequest{Restored: true})).Err(), nil)
	receivePayment(t, payer.Wallet, sendCoins(t, restored.Wallet, 2).Payment)
	must(restored.Check(t.Context(), wallet.CheckRequest{}))
	restored.reopen(t)
	requireResult(restored, "order", "2 0 true")
	requireResult(restored, "order", "2 0 true")
	requireHistoryAddsUp(t, restored.Wallet, 0)
	requireError(t, restored.ReleaseIdempotencyKey(t.Context(), "order"), nil)
	requireResult(restored, "order", "0 2 false")
}

func TestFirstKeyedReceiveIsNoRepeatWithoutAFastQuorum(t *testing.T) {
	shop, payment := createTestWallet(t, 0), sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment
	defer startServers()
	for server := range 7 {
		requireError(t, localFleet.Kill(server), nil)
	}
	result := must(shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, IdempotencyKey: "order"}))
	requireEqual(t, "saved count and IsRepeat", fmt.Sprint(result.Saved, result.IsRepeat, shop.Balance().Restored), "1 false 0")
}
