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
		waitUntil(t, "the key has the operation", func() bool { return hasOperation(shops[0].Wallet, "order") })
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
	for _, w := range []*testWallet{payer, restoreBackup(t, createBackup(payer, wallet.BackupOptions{}))} {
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
	for _, selector := range []string{"all", "coins", "returned"} {
		payer, payee := createTestWallet(t, 2), createTestWallet(t, 0)
		request := wallet.CancelRequest{All: true, Deferral: &wallet.Deferral{}}
		if ids := must(payer.Operation(sendCoins(t, payer.Wallet, 2).ID)).Coins; selector == "coins" {
			request.All, request.Coins = false, ids
		}
		must(payer.Cancel(t.Context(), request))
		requireOutcomes(t, must(payer.Rotate(t.Context(), wallet.RotateRequest{})), "[saved saved]")
		expected := "[saved saved]"
		if selector == "returned" {
			receivePayment(t, payee.Wallet, sendCoins(t, payer.Wallet, 1).Payment)
			receivePayment(t, payer.Wallet, sendCoins(t, payee.Wallet, 1).Payment)
			expected = "[saved]"
		}
		result, err := payer.Cancel(t.Context(), request)
		requireError(t, err, nil)
		requireOutcomes(t, result, expected)
	}
}

func TestResumeReportsWhatADeferredCallLeftPending(t *testing.T) {
	shop := createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment, Deferral: &wallet.Deferral{}}
	runWithoutQuorum(t, func(ctx context.Context) { requireOutcomes(t, must(shop.Receive(ctx, request)), "[pending]") })
	runUntilOwned(t, shop, 1)
	requireOutcomes(t, resumeAsCommand(t, shop), "[saved]")
	requireOutcomes(t, must(shop.Receive(t.Context(), request)), "[already_received]")
}

// The migration cannot give a partly saved receive its digest, so only a resume can report it.
func TestPartlySavedReceiveOfVersion2IsReportedOnce(t *testing.T) {
	partial, shop := sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment, createTestWallet(t, 0)
	requireError(t, shop.StoreReceiveWithoutDigest(partial, 1), nil)
	shop.reopen(t)
	runUntilOwned(t, shop, 1)
	shop.reopen(t)
	requireOutcomes(t, must(shop.Resume(t.Context())), "[saved saved]")
	requireOutcomes(t, must(shop.Resume(t.Context())), "[]")
}

func TestResumeReportsAPendingReceiveOfVersion2ThatADaemonFinished(t *testing.T) {
	payment, shop := sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment, createTestWallet(t, 0)
	requireError(t, shop.StoreReceiveWithoutDigest(payment, 0), nil)
	shop.reopen(t)
	runUntilOwned(t, shop, 2)
	shop.reopen(t)
	requireOutcomes(t, resumeAsCommand(t, shop), "[saved saved]")
	requireOutcomes(t, receivePayment(t, shop.Wallet, payment), "[already_received already_received]")
}

// resumeAsCommand resumes under a deferral, and marks the result as reported.
func resumeAsCommand(t *testing.T, w *testWallet) wallet.TransferResult {
	result := must(w.ResumeDeferred(t.Context()))
	requireError(t, w.MarkReported(result.Unreported...), nil)
	return result
}

func TestDeferredSendIsRepeatedWithItsStateUntilItIsReported(t *testing.T) {
	w := createTestWallet(t, 10)
	send := func(count int, repeatsOnly bool) (wallet.SendResult, error) {
		return w.Send(t.Context(), wallet.SendRequest{Count: count, Deferral: &wallet.Deferral{RepeatsOnly: repeatsOnly}})
	}
	var sends []wallet.SendResult
	for count := 1; count <= 4; count++ {
		sends = append(sends, must(send(count, false)))
	}
	cancelled := []wallet.CoinID{must(w.Operation(sends[0].ID)).Coins[0], must(w.Operation(sends[1].ID)).Coins[0]}
	requireOutcomes(t, must(w.Cancel(t.Context(), wallet.CancelRequest{Coins: cancelled})), "[saved saved]")
	receivePayment(t, w.Wallet, sends[2].Payment)
	requireOutcomes(t, must(w.Resume(t.Context())), "[]")
	w.reopen(t)
	states := []wallet.PaymentState{wallet.PaymentCancelled, wallet.PaymentPartlyCancelled, wallet.PaymentClaimed, wallet.PaymentOpen}
	for index, expected := range states {
		repeat := must(send(index+1, true))
		requireEqual(t, "ID of the repeat", repeat.ID, sends[index].ID)
		requireEqual(t, "state of the repeat", repeat.State, expected)
		requireError(t, w.MarkReported(repeat.ID), nil)
		_, err := send(index+1, true)
		requireError(t, err, wallet.ErrNoRepeat)
	}
}

func TestKeyDoesNotTakeOverAReceiveThatADeferredCallHasReturned(t *testing.T) {
	shops, payments := createPendingReceives(t, 1, func([]*testWallet, []*wallet.Payment) {})
	shop, request := shops[0], wallet.ReceiveRequest{Payment: payments[0], Deferral: &wallet.Deferral{}}
	requireOutcomes(t, must(shop.Receive(t.Context(), request)), "[saved]")
	shop.reopen(t)
	request.IdempotencyKey = "order"
	requireOutcomes(t, must(shop.Receive(t.Context(), request)), "[already_received]")
}
