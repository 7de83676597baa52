package wallet_test

import (
	"fmt"
	"testing"

	"example.com/lodestone/wallet"
)

func TestRestoredHistoryTellsWhatBecameOfEachPayment(t *testing.T) {
	payer, shop := createTestWallet(t, 5), createTestWallet(t, 0)
	var sends []wallet.SendResult
	for id := range 5 {
		sends = append(sends, sendCoins(t, payer.Wallet, 1))
		requireEqual(t, "sent count", payer.Balance().Sent, id+1)
	}
	backup := must(payer.Backup(wallet.BackupOptions{}))
	cancelPayment := func(send wallet.SendResult) {
		requireError(t, must(payer.Cancel(t.Context(), wallet.CancelRequest{PaymentID: send.ID})).Err(), nil)
	}
	cancelPayment(sends[0])
	receivePayment(t, shop.Wallet, sendCoins(t, payer.Wallet, 1).Payment)
	cancelPayment(sends[1])
	receivePayment(t, payer.Wallet, sends[2].Payment)
	requireError(t, must(payer.Rotate(t.Context(), wallet.RotateRequest{})).Err(), nil)
	receivePayment(t, shop.Wallet, sends[3].Payment)
	receivePayment(t, payer.Wallet, sends[4].Payment)
	payer.WaitIdle()
	shop.WaitIdle()

	restored := restoreBackup(t, backup)
	for _, w := range []*testWallet{restored, restoreBackup(t, must(restored.Backup(wallet.BackupOptions{})))} {
		for index, expected := range []string{"0 1 1", "1 0 0", "0 1 0", "0 1 0", "0 1 0"} {
			operation := must(w.Operation(sends[index].ID))
			requireEqual(t, fmt.Sprint("saved, taken and uncertain of payment ", index), fmt.Sprint(operation.Saved, operation.Taken, operation.Uncertain), expected)
		}
		requireHistoryAddsUp(t, w.Wallet, 3)
		for _, operation := range must(w.History(wallet.HistoryQuery{})).Operations {
			requireEqual(t, "whether a copy is said to have spent a coin", operation.Kind == wallet.KindSpent, false)
		}
	}
}

func TestHistoryTellsAReaderThatItsCursorIsMissing(t *testing.T) {
	original := createTestWallet(t, 2)
	older := must(original.Backup(wallet.BackupOptions{}))
	unread := sendCoins(t, original.Wallet, 1).ID
	newer := must(original.Backup(wallet.BackupOptions{}))
	cursor := sendCoins(t, restoreBackup(t, older).Wallet, 1).ID
	restored := restoreBackup(t, newer)
	for after, expected := range map[wallet.OperationID]bool{0: false, unread: false, cursor: true} {
		requireEqual(t, fmt.Sprint("AfterNotFound for ", after), must(restored.History(wallet.HistoryQuery{After: after})).AfterNotFound, expected)
	}
}
