package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

// createPendingReceives returns shops that each have a pending receive, without a key, of a payment of one coin.
func createPendingReceives(t *testing.T, count int, duringOutage func(shops []*testWallet, payments []*wallet.Payment)) (shops []*testWallet, payments []*wallet.Payment) {
	payer := createTestWallet(t, count)
	for range count {
		shops, payments = append(shops, createTestWallet(t, 0)), append(payments, sendCoins(t, payer.Wallet, 1).Payment)
	}
	runWithoutQuorum(t, func(context.Context) {
		for index, shop := range shops {
			requireOutcomes(t, must(shop.Receive(startShortTimeout(t), wallet.ReceiveRequest{Payment: payments[index]})), "[pending]")
		}
		duringOutage(shops, payments)
	})
	return shops, payments
}

// runUntilOwned finishes the transfers of w in the background, so that no call reports them.
func runUntilOwned(t *testing.T, w *testWallet, ownedCount int) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { _ = w.Run(ctx) })
	waitUntil(t, "the coins are saved", func() bool { return w.Balance().Owned == ownedCount })
	cancel()
	running.Wait()
	must(w.Check(t.Context(), wallet.CheckRequest{})) // Syncs the outcome.
}

func TestUnreportedReceiveSurvivesRestartsAndResume(t *testing.T) {
	shops, payments := createPendingReceives(t, 4, func(shops []*testWallet, _ []*wallet.Payment) {
		shops[0].reopen(t)
		requireOutcomes(t, must(shops[1].Resume(startShortTimeout(t))), "[pending]")
	})
	for _, shop := range shops {
		runUntilOwned(t, shop, 1)
	}
	shops[2].reopen(t)
	requireOutcomes(t, must(shops[3].Resume(t.Context())), "[]")
	for index, shop := range shops {
		requireOutcomes(t, receivePayment(t, shop.Wallet, payments[index]), "[saved]")
		shop.reopen(t)
		requireOutcomes(t, receivePayment(t, shop.Wallet, payments[index]), "[already_received]")
	}
}

func TestConcurrentCallsReportOneReceiveOnce(t *testing.T) {
	var calls sync.WaitGroup
	var results [2][2]wallet.TransferResult
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	createPendingReceives(t, 2, func(shops []*testWallet, payments []*wallet.Payment) {
		calls.Go(func() {
			results[0][0] = must(shops[0].Receive(ctx, wallet.ReceiveRequest{Payment: payments[0], IdempotencyKey: "order"}))
		})
		calls.Go(func() { results[1][0] = must(shops[1].Resume(ctx)) })
		waitUntil(t, "the key has the operation", func() bool { _, isFound := shops[0].FindOperation("order"); return isFound })
		for index, shop := range shops {
			calls.Go(func() { results[index][1] = must(shop.Receive(ctx, wallet.ReceiveRequest{Payment: payments[index]})) })
		}
	})
	calls.Wait()
	requireEqual(t, "saved count with a key and without", results[0][0].Saved+results[0][1].Saved, 1)
	requireEqual(t, "saved count of Resume and Receive", results[1][0].Saved+results[1][1].Saved, 1)
}

func TestResumeReportsTheWholeOperation(t *testing.T) {
	payer, shop := createTestWallet(t, 2), createTestWallet(t, 0)
	twin := payer.copyDirectory(t)
	receivePayment(t, shop.Wallet, must(twin.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{getFirstCoin(twin.Wallet)}})).Payment)
	payment := sendCoins(t, payer.Wallet, 2).Payment
	runWithoutQuorum(t, func(ctx context.Context) {
		requireOutcomes(t, must(shop.Receive(ctx, wallet.ReceiveRequest{Payment: payment})), "[already_received pending]")
		shop.reopen(t)
	})
	requireOutcomes(t, must(shop.Resume(t.Context())), "[already_received saved]")
	requireOutcomes(t, receivePayment(t, shop.Wallet, payment), "[already_received already_received]")
}

func startExpiredTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), -time.Second)
	t.Cleanup(cancel)
	return ctx
}

func TestExpiredDeadlineStoresThePendingTransfer(t *testing.T) {
	shop, payment := createTestWallet(t, 0), sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment
	request := wallet.ReceiveRequest{Payment: payment, IdempotencyKey: "order"}
	runWithoutQuorum(t, func(context.Context) {
		result, err := shop.Receive(startExpiredTimeout(t), request)
		requireError(t, err, nil)
		requireOutcomes(t, result, "[pending]")
	})
	requireOutcomes(t, must(shop.Receive(t.Context(), request)), "[saved]")
}

func TestReplayedPaymentOfACopyLeavesItsKeyFree(t *testing.T) {
	payer, shop := createTestWallet(t, 2), createTestWallet(t, 0)
	twin, replayed := shop.copyDirectory(t), sendCoins(t, payer.Wallet, 1).Payment
	receivePayment(t, twin.Wallet, replayed)
	requireOutcomes(t, must(shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: replayed, IdempotencyKey: "order"})), "[already_received]")
	result, err := shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 1).Payment, IdempotencyKey: "order"})
	requireError(t, err, nil)
	requireOutcomes(t, result, "[saved]")
}

func TestClaimedCoinOfAPendingCancelIsNotIncoming(t *testing.T) {
	payer, payee := createTestWallet(t, 1), createTestWallet(t, 0)
	receivePayment(t, payee.Wallet, sendCoins(t, payer.Wallet, 1).Payment)
	runWithoutQuorum(t, func(ctx context.Context) {
		requireOutcomes(t, must(payer.Cancel(ctx, wallet.CancelRequest{All: true})), "[pending]")
		payer.reopen(t)
	})
	requireEqual(t, "claimed count", must(payer.Check(t.Context(), wallet.CheckRequest{})).Claimed, 1)
	for _, w := range []*testWallet{payer, restoreBackup(t, must(payer.Backup(wallet.BackupOptions{})))} {
		requireEqual(t, "balance", w.Balance(), wallet.Balance{})
		requireEqual(t, "number of listed coins", len(must(w.Coins(wallet.CoinQuery{})).Coins), 0)
		requireOutcomes(t, must(w.Cancel(t.Context(), wallet.CancelRequest{All: true})), "[taken]")
		requireEqual(t, "balance after the cancel", w.Balance(), wallet.Balance{})
	}
}

func TestOlderDatabaseDoesNotReportAReceiveAgain(t *testing.T) {
	shops, payments := createPendingReceives(t, 2, func(shops []*testWallet, _ []*wallet.Payment) { shops[0].reopen(t) })
	runUntilOwned(t, shops[1], 1)
	for index, shop := range shops {
		shop.reopen(t)
		path := filepath.Join(shop.directory, "wallet.db")
		older := must(os.ReadFile(path))
		requireOutcomes(t, receivePayment(t, shop.Wallet, payments[index]), "[saved]")
		sendCoins(t, shop.Wallet, 1)
		requireError(t, errors.Join(shop.Close(), os.WriteFile(path, older, 0o600)), nil)
		shop.Wallet = must(wallet.Open(t.Context(), shop.directory, wallet.Options{}))
		requireError(t, shop.RestoreErr(), wallet.ErrRestoreUnfinished)
		requireOutcomes(t, receivePayment(t, shop.Wallet, payments[index]), "[already_received]")
	}
}

func TestRepeatedCancelOmitsCoinsThatWerePaidAgain(t *testing.T) {
	payer, payee := createTestWallet(t, 2), createTestWallet(t, 0)
	sendCoins(t, payer.Wallet, 2)
	runWithoutQuorum(t, func(ctx context.Context) {
		requireOutcomes(t, must(payer.Cancel(ctx, wallet.CancelRequest{All: true})), "[pending pending]")
	})
	runUntilOwned(t, payer, 2)
	receivePayment(t, payee.Wallet, sendCoins(t, payer.Wallet, 1).Payment)
	result := must(payer.Cancel(t.Context(), wallet.CancelRequest{All: true}))
	requireEqual(t, "saved and taken counts", fmt.Sprint(result.Saved, result.Taken), "1 1")
}

func TestRepeatedCancelReportsCoinsThatWereOnlyRotatedSince(t *testing.T) {
	errOutput := errors.New("closed output")
	failingDelivery := &wallet.Delivery[wallet.TransferResult]{Deliver: func(wallet.TransferResult) error { return errOutput }}
	for _, selector := range []string{"all", "coins", "returned"} {
		payer, payee := createTestWallet(t, 2), createTestWallet(t, 0)
		request := wallet.CancelRequest{All: true, Delivery: failingDelivery}
		if ids := must(payer.Operation(sendCoins(t, payer.Wallet, 2).ID)).Coins; selector == "coins" {
			request.All, request.Coins = false, ids
		}
		_, err := payer.Cancel(t.Context(), request)
		requireError(t, err, errOutput)
		requireOutcomes(t, must(payer.Rotate(t.Context(), wallet.RotateRequest{})), "[saved saved]")
		expected := "[saved saved]"
		if selector == "returned" {
			receivePayment(t, payee.Wallet, sendCoins(t, payer.Wallet, 1).Payment)
			receivePayment(t, payer.Wallet, sendCoins(t, payee.Wallet, 1).Payment)
			expected = "[saved]"
		}
		request.Delivery = &wallet.Delivery[wallet.TransferResult]{}
		result, err := payer.Cancel(t.Context(), request)
		requireError(t, err, nil)
		requireOutcomes(t, result, expected)
	}
}

func TestResumeReportsWhatADeliveryLeftPending(t *testing.T) {
	shop, delivery := createTestWallet(t, 0), &wallet.Delivery[wallet.TransferResult]{}
	request := wallet.ReceiveRequest{Payment: sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment, Delivery: delivery}
	runWithoutQuorum(t, func(ctx context.Context) { requireOutcomes(t, must(shop.Receive(ctx, request)), "[pending]") })
	runUntilOwned(t, shop, 1)
	requireOutcomes(t, must(shop.ResumeWithDelivery(t.Context(), delivery)), "[saved]")
	requireOutcomes(t, must(shop.Receive(t.Context(), request)), "[already_received]")
}

// The migration cannot give a partly saved receive its digest, so only a resume can report it.
func TestPartlySavedReceiveOfVersion2IsReportedOnce(t *testing.T) {
	partial, shop := sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment, createTestWallet(t, 0)
	runWithoutQuorum(t, func(ctx context.Context) {
		requireError(t, shop.ReceiveWithoutDigest(ctx, partial, 1), nil)
		shop.reopen(t)
	})
	runUntilOwned(t, shop, 1)
	shop.reopen(t)
	requireOutcomes(t, must(shop.Resume(t.Context())), "[saved saved]")
	requireOutcomes(t, must(shop.Resume(t.Context())), "[]")
}

func TestResumeReportsAPendingReceiveOfVersion2ThatADaemonFinished(t *testing.T) {
	payment, shop := sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment, createTestWallet(t, 0)
	runWithoutQuorum(t, func(ctx context.Context) {
		requireError(t, shop.ReceiveWithoutDigest(ctx, payment, 0), nil)
		shop.reopen(t)
	})
	runUntilOwned(t, shop, 2)
	shop.reopen(t)
	requireOutcomes(t, must(shop.ResumeWithDelivery(t.Context(), &wallet.Delivery[wallet.TransferResult]{})), "[saved saved]")
	requireOutcomes(t, receivePayment(t, shop.Wallet, payment), "[already_received already_received]")
}

func TestResumeEndsOnlyAWhollyCancelledUndeliveredSend(t *testing.T) {
	w, errOutput := createTestWallet(t, 6), errors.New("output failed")
	var sends []wallet.Operation
	for count := 1; count <= 3; count++ {
		_, err := w.Send(t.Context(), wallet.SendRequest{Count: count, Delivery: &wallet.Delivery[wallet.SendResult]{Deliver: func(sent wallet.SendResult) error {
			sends = append(sends, must(w.Operation(sent.ID)))
			return errOutput
		}}})
		requireError(t, err, errOutput)
	}
	requireOutcomes(t, must(w.Cancel(t.Context(), wallet.CancelRequest{Coins: []wallet.CoinID{sends[0].Coins[0], sends[1].Coins[0]}})), "[saved saved]")
	requireOutcomes(t, must(w.Resume(t.Context())), "[]")
	w.reopen(t)
	for index, expected := range []bool{false, true, true} {
		requireEqual(t, fmt.Sprint("IsUndelivered of send ", index), must(w.Operation(sends[index].ID)).IsUndelivered, expected)
	}
}
