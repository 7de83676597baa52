package wallet_test

import (
	"fmt"
	"os"
	"testing"

	"example.com/lodestone/mobile"
	"example.com/lodestone/wallet"
)

func TestGapRefusesAnUnknownKeyUnlessItIsNewer(t *testing.T) {
	original := createTestWallet(t, 10)
	must(original.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: "stored"}))
	backup, earlierKey := createBackup(original, wallet.BackupOptions{}), original.GenerateIdempotencyKey()
	w := restoreBackup(t, backup)
	requireError(t, must(w.Rotate(t.Context(), wallet.RotateRequest{Restored: true, IdempotencyKey: "rotate"})).Err(),
		nil)
	send := func(key string, id wallet.RestoreID) error {
		_, err := w.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: key, RestoreID: id})
		return err
	}
	mint := func(id wallet.RestoreID) error {
		_, err := w.Mint(t.Context(), wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(),
			Count: 1, IdempotencyKey: "mint", RestoreID: id})
		return err
	}
	w.reopen(t)
	current, balance := w.Gap().RestoreID, w.Balance()
	for _, err := range []error{send("lost", 0), send("lost", current+1), send(earlierKey, current), mint(0)} {
		requireError(t, err, wallet.ErrOutcomeUnknown)
	}
	requireEqual(t, "balance after the refusals", w.Balance(), balance)
	for _, err := range []error{send("stored", 0), send("", 0), send("new", current),
		send(w.GenerateIdempotencyKey(), 0), mint(current)} {
		requireError(t, err, nil)
	}
	requireError(t, w.AcknowledgeGap(current), nil)
	requireError(t, send("lost", 0), nil)
	requireEqual(t, "sent count", w.Balance().Sent, 5)
}

func TestMobileWalletAcceptsOnlyNewKeysAfterAGap(t *testing.T) {
	original := createTestWallet(t, 2)
	phone := must(mobile.RestoreWallet(createDirectory(),
		string(createBackup(original, wallet.BackupOptions{})), "", ""))
	defer func() { requireError(t, phone.Suspend(), nil) }()
	requireEqual(t, "rotated count", must(phone.RotateRestoredCoins()), 2)
	requireErrorCode[string](t, "outcome_unknown")(phone.SendCoins(1, original.GenerateIdempotencyKey()))
	requireErrorCode[string](t,
		"outcome_unknown")(phone.SendCoinsWithRestoreID(1, "order", original.Gap().RestoreID.String()))
	requireErrorCode[string](t, "invalid_request")(phone.SendCoinsWithRestoreID(1, "order", "17"))
	must(phone.SendCoins(1, phone.GenerateIdempotencyKey()))
	must(phone.SendCoinsWithRestoreID(1, "order", phone.GetGap().RestoreID))
	requireEqual(t, "sent count", phone.GetBalance().Sent, 2)
}

func TestEveryCopyReportsAReceiveUnderItsKeyAndNoOther(t *testing.T) {
	payer, original := createTestWallet(t, 2), createTestWallet(t, 0)
	backup, payment := createBackup(original, wallet.BackupOptions{}), sendCoins(t, payer.Wallet, 2).Payment
	receive := func(w *testWallet, key string) wallet.TransferResult {
		return must(w.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, IdempotencyKey: key}))
	}
	requireResult := func(w *testWallet, key, expected string) {
		t.Helper()
		result := receive(w, key)
		requireEqual(t, "saved count, already received count and IsRepeat",
			fmt.Sprint(result.Saved, result.AlreadyReceived, result.IsRepeat), expected)
	}
	twin, directory := original.copyDirectory(t), createDirectory()
	requireError(t, os.CopyFS(directory, os.DirFS(original.directory)), nil)
	older := openTestWallet(t, directory)
	requireEqual(t, "whether the copy has a gap", older.Gap().IsOpen, true)
	requireResult(twin, "order", "2 0 false")
	waitUntil(t, "all servers hold the record",
		func() bool { return must(twin.Repair(t.Context(), wallet.RepairRequest{})).Healthy == 2 })
	requireResult(original, "order", "2 0 false")
	// The search of the older copy may have found the coins by now, so its result may be a repeat.
	result := receive(older, "order")
	requireEqual(t, "saved and already received counts", fmt.Sprint(result.Saved, result.AlreadyReceived), "2 0")
	requireEqual(t, "restored count of the original, which has no gap", original.Balance().Restored, 0)
	requireEqual(t, "restored count of the older copy", older.Balance().Restored, 2)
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
	requireEqual(t, "saved count and IsRepeat",
		fmt.Sprint(result.Saved, result.IsRepeat, shop.Balance().Restored), "1 false 0")
}

func TestOwnPaymentThatACopyReceivedIsNotTakenBack(t *testing.T) {
	original := createTestWallet(t, 1)
	sent := sendCoins(t, original.Wallet, 1)
	requireOutcomes(t, receivePayment(t, original.copyDirectory(t).Wallet, sent.Payment), "[saved]")
	request := wallet.CancelRequest{PaymentID: sent.ID}
	requireOutcomes(t, must(original.Cancel(t.Context(), request)), "[already_received]")
	requireOutcomes(t, must(original.Cancel(t.Context(), request)), "[taken]")
	requireHistoryAddsUp(t, original.Wallet, 1)
}

func TestRestoredWalletKnowsTheKeyThatAPendingReceiveHasGot(t *testing.T) {
	payer, original := createTestWallet(t, 1), createTestWallet(t, 0)
	backup := createBackup(original, wallet.BackupOptions{})
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 1)}
	original.storePendingReceive(t, request)
	request.IdempotencyKey = "order"
	original.storePendingReceive(t, request)
	laterBackup := createBackup(original, wallet.BackupOptions{})
	requireOutcomes(t, must(original.Receive(t.Context(), request)), "[saved]")
	requireOutcomes(t, must(restoreBackup(t, backup).Receive(t.Context(), request)), "[saved]")
	requireOutcomes(t, must(restoreBackup(t, laterBackup).Receive(t.Context(), request)), "[saved]")
}

// createUnnoticedWin returns a wallet whose receive without a key has won its coin, and is still pending.
func createUnnoticedWin(t *testing.T) (w *testWallet, backup []byte, request wallet.ReceiveRequest) {
	payer, w := createTestWallet(t, 1), createTestWallet(t, 0)
	backup, request.Payment = createBackup(w, wallet.BackupOptions{}), sendAmount(t, payer, 1)
	w.storePendingReceive(t, request)
	requireOutcomes(t, must(w.copyDirectory(t).Receive(t.Context(), request)), "[saved]")
	return w, backup, request
}

func TestAddedKeyReportsTheWinOfEarlierBallots(t *testing.T) {
	w, _, request := createUnnoticedWin(t)
	request.IdempotencyKey = "order"
	w.storePendingReceive(t, request)
	requireOutcomes(t, must(w.Receive(t.Context(), request)), "[saved]")
	requireEqual(t, "gap", w.Gap(), wallet.Gap{})
}

func TestOneCopyReportsAPendingReceiveWhoseKeyWasReleased(t *testing.T) {
	payer, original := createTestWallet(t, 1), createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 1), IdempotencyKey: "order"}
	backup, unkeyed := createBackup(original, wallet.BackupOptions{}), wallet.ReceiveRequest{Payment: request.Payment}
	original.storePendingReceive(t, request)
	requireError(t, original.ReleaseIdempotencyKey(t.Context(), "order"), nil)
	laterBackup := createBackup(original, wallet.BackupOptions{})
	requireOutcomes(t, must(original.Receive(t.Context(), unkeyed)), "[saved]")
	requireOutcomes(t, must(restoreBackup(t, laterBackup).Receive(t.Context(), unkeyed)), "[already_received]")
	requireOutcomes(t, must(restoreBackup(t, backup).Receive(t.Context(), request)), "[already_received]")
}

func TestEveryCopyReportsACancelUnderItsKeyAndNoOther(t *testing.T) {
	original := createTestWallet(t, 1)
	id, backup := sendCoins(t, original.Wallet, 1).ID, createBackup(original, wallet.BackupOptions{})
	cancel := func(w *testWallet, key string) wallet.TransferResult {
		return must(w.Cancel(t.Context(), wallet.CancelRequest{PaymentID: id, IdempotencyKey: key}))
	}
	requireOutcomes(t, cancel(original, "first"), "[saved]")
	for _, w := range []*testWallet{original, restoreBackup(t, backup)} {
		requireOutcomes(t, cancel(w, "second"), "[already_received]")
		requireOutcomes(t, cancel(w, ""), "[already_received]")
		requireOutcomes(t, cancel(w, "first"), "[saved]")
	}
}

func TestRestoredWalletKnowsTheKeyThatAPendingCancelHasGot(t *testing.T) {
	original := createTestWallet(t, 1)
	request := wallet.CancelRequest{PaymentID: sendCoins(t, original.Wallet, 1).ID}
	backup := createBackup(original, wallet.BackupOptions{})
	original.storePendingCancel(t, request)
	request.IdempotencyKey = "cancel"
	original.storePendingCancel(t, request)
	requireOutcomes(t, must(original.Cancel(t.Context(), request)), "[saved]")
	requireOutcomes(t, must(restoreBackup(t, backup).Cancel(t.Context(), request)), "[saved]")
}

func TestKeyThatIsAddedToACancelReportsTheWinOfEarlierBallots(t *testing.T) {
	w := createTestWallet(t, 1)
	request := wallet.CancelRequest{PaymentID: sendCoins(t, w.Wallet, 1).ID}
	w.storePendingCancel(t, request)
	requireOutcomes(t, must(w.copyDirectory(t).Cancel(t.Context(), request)), "[saved]")
	request.IdempotencyKey = "cancel"
	w.storePendingCancel(t, request)
	requireOutcomes(t, must(w.Cancel(t.Context(), request)), "[saved]")
	requireEqual(t, "gap", w.Gap(), wallet.Gap{})
}

func TestOneCopyReportsAPendingCancelWhoseKeyWasReleased(t *testing.T) {
	original := createTestWallet(t, 1)
	request := wallet.CancelRequest{PaymentID: sendCoins(t, original.Wallet, 1).ID, IdempotencyKey: "cancel"}
	backup := createBackup(original, wallet.BackupOptions{})
	original.storePendingCancel(t, request)
	requireError(t, original.ReleaseIdempotencyKey(t.Context(), "cancel"), nil)
	requireOutcomes(t, must(original.Cancel(t.Context(), wallet.CancelRequest{PaymentID: request.PaymentID})), "[saved]")
	requireOutcomes(t, must(restoreBackup(t, backup).Cancel(t.Context(), request)), "[already_received]")
}

func TestRestoredCancelOfACoinThatMovedOnIsUncertain(t *testing.T) {
	original := createTestWallet(t, 1)
	request := wallet.CancelRequest{PaymentID: sendCoins(t, original.Wallet, 1).ID, IdempotencyKey: "cancel"}
	original.runOffline(t, func() {
		requireOutcomes(t, must(original.Cancel(startShortTimeout(t), request)), "[pending]")
	})
	backup := createBackup(original, wallet.BackupOptions{})
	requireOutcomes(t, must(original.Cancel(t.Context(), request)), "[saved]")
	for range 2 { // A server that votes for the second rotation has the record of the first.
		requireOutcomes(t, must(original.Rotate(t.Context(), wallet.RotateRequest{})), "[saved]")
	}
	requireOutcomes(t, must(restoreBackup(t, backup).Cancel(t.Context(), request)), "[uncertain]")
}

func TestOwnPaymentThatACopyReceivedWithASaltIsNotCalledTakenBack(t *testing.T) {
	original := createTestWallet(t, 2)
	sent := sendCoins(t, original.Wallet, 2)
	backup, older := createBackup(original, wallet.BackupOptions{}), openTestWallet(t, original.takeSnapshot(t))
	receive := wallet.ReceiveRequest{Payment: sent.Payment, Amount: 2, IdempotencyKey: "order"}
	requireOutcomes(t, must(original.Receive(t.Context(), receive)), "[saved saved]")
	cancel := wallet.CancelRequest{PaymentID: sent.ID}
	requireOutcomes(t, must(restoreBackup(t, backup).Cancel(t.Context(), cancel)), "[uncertain uncertain]")
	requireEqual(t, "saved amount before the search", must(older.Cancel(t.Context(), cancel)).Saved, 0)
	requireEqual(t, "uncertain amount of the send", must(older.Operation(sent.ID)).Uncertain, 2)
}
