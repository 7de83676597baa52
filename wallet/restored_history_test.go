package wallet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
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
	backup := createBackup(payer, wallet.BackupOptions{})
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
	for _, w := range []*testWallet{restored, restoreBackup(t, createBackup(restored, wallet.BackupOptions{}))} {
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

func TestRestoredCancelCallsOnlyAProvenClaimCertain(t *testing.T) {
	host, shop := createTestHost(t, createDirectory()), createTestWallet(t, 2)
	payer := must(host.CreateWallet(t.Context(), "payer"))
	receivePayment(t, payer, sendCoins(t, shop.Wallet, 2).Payment)
	cancelled, claimed := sendCoins(t, payer, 1), sendCoins(t, payer, 1)
	receivePayment(t, shop.Wallet, claimed.Payment)
	shop.WaitIdle()
	var backup *bytes.Buffer
	runWithoutQuorum(t, func(ctx context.Context) {
		requireEqual(t, "pending count", must(payer.Cancel(ctx, wallet.CancelRequest{All: true})).Pending, 2)
		backup = writeHostBackup(t, host)
	})
	requireEqual(t, "cancelled count", must(payer.Cancel(t.Context(), wallet.CancelRequest{PaymentID: cancelled.ID})).Saved, 1)
	receivePayment(t, shop.Wallet, sendCoins(t, payer, 1).Payment)
	// Until the servers replace the votes of that receive with its record, they still show the cancel as saved. A rotate needs that record.
	requireError(t, must(shop.Rotate(t.Context(), wallet.RotateRequest{Coins: must(payer.Operation(cancelled.ID)).Coins})).Err(), nil)

	restored := must(restoreHost(t, backup).Wallet("payer"))
	resumed := must(restored.Resume(t.Context()))
	requireEqual(t, "taken and uncertain amounts of the cancel", fmt.Sprint(resumed.Taken, resumed.Uncertain), "1 1")
	must(restored.ResumeRestore(t.Context(), nil))
	for id, expected := range map[wallet.OperationID]string{cancelled.ID: "1 1 false", claimed.ID: "1 0 true"} {
		send := must(restored.Operation(id))
		requireEqual(t, "taken, uncertain and presence of a claim time", fmt.Sprint(send.Taken, send.Uncertain, !send.ClaimTime.IsZero()), expected)
	}
	requireHistoryAddsUp(t, restored, 0)
}

func TestReceiveDuringARestoreProvesNoClaimOfAnEarlierSend(t *testing.T) {
	host, shop := createTestHost(t, createDirectory()), createTestWallet(t, 1)
	payer := must(host.CreateWallet(t.Context(), "payer"))
	receivePayment(t, payer, sendCoins(t, shop.Wallet, 1).Payment)
	cancelled, backup := sendCoins(t, payer, 1), writeHostBackup(t, host)
	requireError(t, must(payer.Cancel(t.Context(), wallet.CancelRequest{PaymentID: cancelled.ID})).Err(), nil)
	receivePayment(t, shop.Wallet, sendCoins(t, payer, 1).Payment)

	restored := must(restoreHost(t, backup).Wallet("payer"))
	receivePayment(t, restored, sendCoins(t, shop.Wallet, 1).Payment)
	must(restored.ResumeRestore(t.Context(), nil))
	send := must(restored.Operation(cancelled.ID))
	requireEqual(t, "taken, uncertain and presence of a claim time", fmt.Sprint(send.Taken, send.Uncertain, !send.ClaimTime.IsZero()), "1 1 false")
	requireHistoryAddsUp(t, restored, 1)
}

func TestHistoryTellsAReaderThatItsCursorIsMissing(t *testing.T) {
	original := createTestWallet(t, 2)
	older := createBackup(original, wallet.BackupOptions{})
	unread := sendCoins(t, original.Wallet, 1).ID
	newer := createBackup(original, wallet.BackupOptions{})
	cursor := sendCoins(t, rotateRestoredCoins(t, restoreBackup(t, older).Wallet), 1).ID
	restored := restoreBackup(t, newer)
	must(restored.History(wallet.HistoryQuery{After: unread}))
	_, err := restored.History(wallet.HistoryQuery{After: cursor})
	requireError(t, err, wallet.ErrUnknownCursor)
	unknown, _ := errors.AsType[*wallet.CursorError](err)
	requireEqual(t, "preceding operation", unknown.Preceding, unread)
	page := must(restored.History(wallet.HistoryQuery{After: unknown.ResumeAfter, IsAscending: true}))
	hasUnread := slices.ContainsFunc(page.Operations, func(operation wallet.Operation) bool { return operation.ID == unread })
	requireEqual(t, "the resumed read has the unread send", hasUnread, true)
}
