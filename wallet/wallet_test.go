package wallet_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

func requireEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

// testWallet is a wallet that a test can reopen, and that closes with the test.
type testWallet struct {
	*wallet.Wallet
	directory string
}

func createTestWallet(t *testing.T, coinCount int) *testWallet {
	w := &testWallet{directory: createDirectory()}
	w.Wallet = createWalletIn(w.directory, coinCount)
	t.Cleanup(func() { _ = w.Close() })
	return w
}

func (w *testWallet) reopen(t *testing.T) {
	t.Helper()
	requireError(t, w.Close(), nil)
	w.Wallet = must(wallet.Open(t.Context(), w.directory, wallet.Options{}))
}

// runWithoutQuorum calls run with a short deadline while 13 servers are down.
func runWithoutQuorum(t *testing.T, run func(ctx context.Context)) {
	t.Helper()
	defer startServers()
	requireError(t, localFleet.Kill(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12), nil)
	run(startShortTimeout(t))
}

func startShortTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestConcurrentSendsWithOneKeyMakeOnePayment(t *testing.T) {
	w := createTestWallet(t, 10)
	request := wallet.SendRequest{Count: 3, IdempotencyKey: "key"}
	results := make([]wallet.SendResult, 8)
	var group sync.WaitGroup
	for index := range results {
		group.Go(func() { results[index] = must(w.Send(t.Context(), request)) })
	}
	group.Wait()
	w.reopen(t)
	for _, result := range slices.Concat(results, []wallet.SendResult{must(w.Send(t.Context(), request))}) {
		requireEqual(t, "ID", result.ID, results[0].ID)
		requireEqual(t, "payment equality", bytes.Equal(result.Payment.Encode(), results[0].Payment.Encode()), true)
	}
	requireEqual(t, "balance", w.Balance(), wallet.Balance{Owned: 7, Sent: 3})
	_, err := w.Rotate(t.Context(), wallet.RotateRequest{IdempotencyKey: "key"})
	requireError(t, err, wallet.ErrKeyReused)

	requireError(t, w.ReleaseIdempotencyKey(t.Context(), "key"), nil)
	requireEqual(t, "IsRepeat after the release", must(w.Send(t.Context(), request)).IsRepeat, false)
}

func TestFailedRequestDoesNotUseItsKey(t *testing.T) {
	w := createTestWallet(t, 1)
	_, err := w.Send(t.Context(), wallet.SendRequest{Count: 2, IdempotencyKey: "key"})
	requireError(t, err, wallet.ErrInsufficientCoins)
	requireEqual(t, "coin count", must(w.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: "key"})).Payment.CoinCount(), 1)
}

func TestRepeatedTransfersFinishTheFirstAttempt(t *testing.T) {
	payer, w := createTestWallet(t, 2), createTestWallet(t, 3)
	receive := wallet.ReceiveRequest{Payment: must(payer.Send(t.Context(), wallet.SendRequest{Count: 2})).Payment, IdempotencyKey: "receive"}
	cancel := wallet.CancelRequest{PaymentID: must(w.Send(t.Context(), wallet.SendRequest{Count: 1})).ID, IdempotencyKey: "cancel"}
	rotate := wallet.RotateRequest{IdempotencyKey: "rotate"}
	transfers := []func(context.Context) (wallet.TransferResult, error){
		func(ctx context.Context) (wallet.TransferResult, error) { return w.Receive(ctx, receive) },
		func(ctx context.Context) (wallet.TransferResult, error) { return w.Cancel(ctx, cancel) },
		func(ctx context.Context) (wallet.TransferResult, error) { return w.Rotate(ctx, rotate) },
	}
	runWithoutQuorum(t, func(ctx context.Context) {
		var group sync.WaitGroup
		for _, transfer := range transfers {
			group.Go(func() {
				if result, err := transfer(ctx); err != nil || !errors.Is(result.Err(), wallet.ErrNoQuorum) {
					t.Errorf("result %+v with error %v, expected pending coins", result, err)
				}
			})
		}
		group.Wait()
		w.reopen(t)
	})
	for range 2 {
		for index, expectedCount := range []int{2, 1, 2} {
			result := must(transfers[index](t.Context()))
			requireError(t, result.Err(), nil)
			requireEqual(t, "saved count", result.Saved, expectedCount)
			requireEqual(t, "IsRepeat", result.IsRepeat, true)
		}
	}
	for _, held := range must(w.Coins(wallet.CoinQuery{})).Coins {
		requireEqual(t, "generation", held.Generation, 2)
	}
	requireEqual(t, "owned count", w.Balance().Owned, 5)
}

func TestPaymentIsNotCreditedAgainAfterItsCoinsAreSpent(t *testing.T) {
	payer, payee := createTestWallet(t, 1), createTestWallet(t, 0)
	first := wallet.ReceiveRequest{Payment: must(payer.Send(t.Context(), wallet.SendRequest{Count: 1})).Payment}
	requireError(t, must(payee.Receive(t.Context(), first)).Err(), nil)
	second := wallet.ReceiveRequest{Payment: must(payee.Send(t.Context(), wallet.SendRequest{Count: 1})).Payment}
	requireError(t, must(payee.Receive(t.Context(), first)).Err(), wallet.ErrAlreadyReceived)
	requireError(t, must(payer.Receive(t.Context(), second)).Err(), nil)
	must(payee.Check(t.Context(), wallet.CheckRequest{}))
	payee.reopen(t)
	requireError(t, must(payee.Receive(t.Context(), first)).Err(), wallet.ErrAlreadyReceived)
	requireEqual(t, "owned count", payee.Balance().Owned, 0)
}

func TestCancelOfOldPaymentLeavesLaterPaymentOfSameCoin(t *testing.T) {
	payer, payee := createTestWallet(t, 1), createTestWallet(t, 0)
	cancel := wallet.CancelRequest{PaymentID: must(payer.Send(t.Context(), wallet.SendRequest{Count: 1})).ID}
	requireError(t, must(payer.Cancel(t.Context(), cancel)).Err(), nil)
	later := must(payer.Send(t.Context(), wallet.SendRequest{Count: 1}))
	requireError(t, must(payer.Cancel(t.Context(), cancel)).Err(), wallet.ErrAlreadyReceived)
	requireError(t, must(payee.Receive(t.Context(), wallet.ReceiveRequest{Payment: later.Payment})).Err(), nil)
}

func TestPagesCoverCoinsAndHistoryOnce(t *testing.T) {
	w := createTestWallet(t, 7)
	for range 4 {
		must(w.Send(t.Context(), wallet.SendRequest{Count: 1}))
	}
	var coins []wallet.CoinID
	for query := (wallet.CoinQuery{Limit: 2, State: wallet.StateSent}); ; {
		page := must(w.Coins(query))
		for _, held := range page.Coins {
			coins = append(coins, held.ID)
		}
		if query.From = page.Next; page.Next == 0 {
			break
		}
	}
	var sent []wallet.CoinID
	for query := (wallet.HistoryQuery{Limit: 2}); ; {
		page := must(w.History(query))
		for _, operation := range page.Operations {
			if operation.Kind == wallet.KindSend {
				sent = append(sent, operation.Coins...)
			}
		}
		if query.Before = page.Next; page.Next == 0 {
			break
		}
	}
	if slices.Sort(sent); len(coins) != 4 || !slices.Equal(coins, sent) {
		t.Errorf("sent coins are %v in Coins and %v in History, expected the same 4", coins, sent)
	}
}

func TestCompactionKeepsCoinsAndHistory(t *testing.T) {
	payer, payee := createTestWallet(t, 400), createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: must(payer.Send(t.Context(), wallet.SendRequest{Count: 400})).Payment, IdempotencyKey: "key"}
	first := must(payee.Receive(t.Context(), request))
	payee.reopen(t)
	requireEqual(t, "stored token count", payee.CountStoredTokens(), 0)
	requireEqual(t, "owned count", payee.Balance().Owned, 400)
	requireEqual(t, "saved count in the history", must(payee.Operation(first.ID)).Saved, 400)
	requireEqual(t, "saved count of the repeat", must(payee.Receive(t.Context(), request)).Saved, 400)
}

func TestCancelledContextAndCloseEndCalls(t *testing.T) {
	w := createTestWallet(t, 2)
	runWithoutQuorum(t, func(context.Context) {
		ctx, cancel := context.WithCancel(t.Context())
		events := w.Subscribe(t.Context())
		go func() { <-events; cancel() }()
		_, err := w.Rotate(ctx, wallet.RotateRequest{})
		requireError(t, err, context.Canceled)
		requireEqual(t, "rotating count", w.Balance().Rotating, 2)

		results := make(chan error)
		go func() { results <- w.Run(t.Context()) }()
		go func() { _, err := w.Resume(t.Context()); results <- err }()
		requireError(t, w.Close(), nil)
		requireError(t, <-results, wallet.ErrClosed)
		requireError(t, <-results, wallet.ErrClosed)
		for range events {
		}
	})
	_, err := w.Send(t.Context(), wallet.SendRequest{Count: 1})
	requireError(t, err, wallet.ErrClosed)
}

func TestWatchOnlyExportIsNeitherPaymentNorBackup(t *testing.T) {
	export := must(createTestWallet(t, 1).ExportWatchOnly())
	_, err := wallet.ParsePayment(export)
	requireError(t, err, wallet.ErrMalformed)
	_, err = wallet.Restore(t.Context(), createDirectory(), export, wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrMalformed)
}
