package wallet_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

func sendCoins(t *testing.T, payer *wallet.Wallet, count int) wallet.SendResult {
	return must(payer.Send(t.Context(), wallet.SendRequest{Count: count}))
}

func receivePayment(t *testing.T, payee *wallet.Wallet, payment *wallet.Payment) wallet.TransferResult {
	return must(payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment}))
}

func openTestWallet(t *testing.T, directory string) *testWallet {
	w := &testWallet{must(wallet.Open(t.Context(), directory, wallet.Options{})), directory}
	t.Cleanup(func() { _ = w.Close() })
	return w
}

// copyDirectory opens a copy of the directory of w that does not know that it is one, as on a cloned disk.
func (w *testWallet) copyDirectory(t *testing.T) *testWallet {
	directory := w.takeSnapshot(t)
	requireError(t, must(wallet.Open(t.Context(), directory, wallet.Options{IsMoved: true})).Close(), nil)
	return openTestWallet(t, directory)
}

func restoreBackup(t *testing.T, backup []byte) *testWallet {
	directory := createDirectory()
	must(wallet.RestoreFrom(t.Context(), directory, bytes.NewReader(backup), wallet.RestoreOptions{Fleet: localFleet.Description}))
	return openTestWallet(t, directory)
}

func requireHistoryAddsUp(t *testing.T, w *wallet.Wallet, expectedCount int) {
	t.Helper()
	total, balance := 0, w.Balance()
	for _, operation := range must(w.History(wallet.HistoryQuery{})).Operations {
		total += operation.BalanceChange
	}
	requireEqual(t, "held count", balance.Owned+balance.Sent+balance.Rotating, expectedCount)
	requireEqual(t, "sum of the balance changes", total, expectedCount)
}

func TestPaymentIDsDoNotRepeatAfterARestoreOrRollback(t *testing.T) {
	original := createTestWallet(t, 10)
	backup, rolledBack := createBackup(original, wallet.BackupOptions{}), original.copyDirectory(t)
	var staleIDs []wallet.OperationID
	for range 3 {
		staleIDs = append(staleIDs, sendCoins(t, original.Wallet, 1).ID)
	}
	for _, w := range []*testWallet{rolledBack, restoreBackup(t, backup), restoreBackup(t, createBackup(original, wallet.BackupOptions{SeedOnly: true}))} {
		must(w.Check(t.Context(), wallet.CheckRequest{})) // The previous copy has rotated the coins.
		rotateRestoredCoins(t, w.Wallet)
		for range 5 {
			requireEqual(t, "ID below 2^53", sendCoins(t, w.Wallet, 1).ID < 1<<53, true)
		}
		for _, id := range staleIDs {
			_, err := w.Cancel(t.Context(), wallet.CancelRequest{PaymentID: id})
			requireError(t, err, wallet.ErrNotFound)
			_, err = w.History(wallet.HistoryQuery{After: id})
			cursor, isUnknown := errors.AsType[*wallet.CursorError](err)
			requireEqual(t, "the lost ID is an unknown cursor", isUnknown, true)
			later := must(w.History(wallet.HistoryQuery{After: cursor.Preceding, IsAscending: true})).Operations
			sends := slices.DeleteFunc(later, func(operation wallet.Operation) bool { return operation.Kind != wallet.KindSend })
			requireEqual(t, "number of sends after a lost ID", len(sends), 5)
		}
		requireEqual(t, "sent count", w.Balance().Sent, 5)
		_, err := w.History(wallet.HistoryQuery{After: wallet.OperationID(time.Now().Add(time.Hour).UnixMicro())})
		requireError(t, err, wallet.ErrNotFound)
	}
}

func TestKeyOfASpentPaymentAdmitsASecondPayment(t *testing.T) {
	customer, shop := createTestWallet(t, 3), createTestWallet(t, 0)
	spent := sendCoins(t, customer.Wallet, 1)
	requireError(t, must(customer.Cancel(t.Context(), wallet.CancelRequest{PaymentID: spent.ID})).Err(), nil)
	receive := func(payment *wallet.Payment) (wallet.TransferResult, error) {
		return shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, IdempotencyKey: "order-7"})
	}
	_, err := shop.OperationByKey("order-7")
	requireError(t, err, wallet.ErrNotFound)
	requireError(t, must(receive(spent.Payment)).Err(), wallet.ErrSpent)
	requireEqual(t, "taken count", must(shop.OperationByKey("order-7")).Taken, 1)

	second := sendCoins(t, customer.Wallet, 1).Payment
	paid := must(receive(second))
	requireError(t, paid.Err(), nil)
	shop.reopen(t)
	requireEqual(t, "ID by key", must(shop.OperationByKey("order-7")).ID, paid.ID)
	requireEqual(t, "saved count of the repeat", must(receive(second)).Saved, 1)
	_, err = receive(sendCoins(t, customer.Wallet, 1).Payment)
	requireError(t, err, wallet.ErrKeyReused)
	requireError(t, shop.ReleaseIdempotencyKey(t.Context(), "order-7"), nil)
	_, err = shop.OperationByKey("order-7")
	requireError(t, err, wallet.ErrNotFound)
}

func TestTemporaryKeysAreListedUntilTheirRelease(t *testing.T) {
	w := createTestWallet(t, 3)
	for _, key := range []string{"order", wallet.TemporaryKeyPrefix + "a", wallet.TemporaryKeyPrefix + "b"} {
		must(w.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: key}))
	}
	requireError(t, w.ReleaseIdempotencyKey(t.Context(), wallet.TemporaryKeyPrefix+"a"), nil)
	if operations := must(w.ListTemporaryOperations()); len(operations) != 1 || operations[0].IdempotencyKey != wallet.TemporaryKeyPrefix+"b" {
		t.Errorf("operations are %+v, expected the one with key b", operations)
	}
}

func TestForwardReaderMissesNoConcurrentOperation(t *testing.T) {
	const senderCount, sendCount = 8, 25
	w := createTestWallet(t, senderCount*sendCount)
	first := must(w.History(wallet.HistoryQuery{IsAscending: true, Limit: 1})).Operations[0]
	requireEqual(t, "first kind", first.Kind, wallet.KindMint)
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			for range sendCount {
				sendCoins(t, w.Wallet, 1)
			}
		})
	}
	finished := make(chan struct{})
	go func() { senders.Wait(); close(finished) }()
	seenCount := 0
	for cursor, isFinished := first.ID, false; ; {
		page := must(w.History(wallet.HistoryQuery{After: cursor, Limit: 7}))
		for _, operation := range page.Operations {
			if cursor = operation.ID; operation.Kind == wallet.KindSend {
				seenCount++
			}
		}
		if isFinished && page.Next == 0 {
			break
		}
		select {
		case <-finished:
			isFinished = true
		case <-time.After(time.Millisecond):
		}
	}
	requireEqual(t, "seen count", seenCount, senderCount*sendCount)
	_, err := w.History(wallet.HistoryQuery{After: first.ID, Before: first.ID})
	requireError(t, err, wallet.ErrInvalidRequest)
}

func TestHistoryAddsUpToTheBalance(t *testing.T) {
	w, other := createTestWallet(t, 10), createTestWallet(t, 0)
	backup, twin := createBackup(w, wallet.BackupOptions{}), w.copyDirectory(t)
	claimed := sendCoins(t, w.Wallet, 2)
	requireEqual(t, "claim time before the claim", must(w.Operation(claimed.ID)).ClaimTime, time.Time{})
	receivePayment(t, other.Wallet, claimed.Payment)
	receivePayment(t, w.Wallet, sendCoins(t, w.Wallet, 1).Payment)
	must(w.Cancel(t.Context(), wallet.CancelRequest{PaymentID: sendCoins(t, w.Wallet, 1).ID}))
	oldest := must(w.Coins(wallet.CoinQuery{Limit: 1})).Coins[0].ID
	receivePayment(t, other.Wallet, must(twin.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{oldest, oldest + 1}})).Payment)
	requireHistoryAddsUp(t, w.Wallet, 10)

	// One of the copy's coins returns before the wallet has seen it spent.
	receivePayment(t, w.Wallet, must(other.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{oldest}})).Payment)
	requireHistoryAddsUp(t, w.Wallet, 10)
	beforeCheck := time.Now().Truncate(time.Millisecond)
	must(w.Check(t.Context(), wallet.CheckRequest{}))
	w.reopen(t)
	requireHistoryAddsUp(t, w.Wallet, 7)
	requireEqual(t, "claim time before the check", must(w.Operation(claimed.ID)).ClaimTime.Before(beforeCheck), false)
	var spent []wallet.CoinID
	for _, operation := range must(w.History(wallet.HistoryQuery{IsAscending: true})).Operations {
		if operation.Kind == wallet.KindSpent {
			spent = append(spent, operation.Coins...)
		}
	}
	requireEqual(t, fmt.Sprint("spent coins ", spent), slices.Equal(spent, []wallet.CoinID{oldest, oldest + 1}), true)
	requireHistoryAddsUp(t, restoreBackup(t, backup).Wallet, 7)
}

// The ledger remembers fewer than 100 spent coins.
func TestOldPaymentIsAlreadyReceivedAfterManyLaterCoins(t *testing.T) {
	payer, shop := createTestWallet(t, 100), createTestWallet(t, 0)
	payment := sendCoins(t, payer.Wallet, 100).Payment
	receivePayment(t, shop.Wallet, payment)
	receivePayment(t, payer.Wallet, sendCoins(t, shop.Wallet, 100).Payment)
	must(shop.Check(t.Context(), wallet.CheckRequest{}))
	shop.reopen(t)
	requireEqual(t, "previewed count", must(shop.PreviewPayment(t.Context(), payment)).AlreadyReceived, 100)
	requireEqual(t, "already received count", receivePayment(t, shop.Wallet, payment).AlreadyReceived, 100)
}
