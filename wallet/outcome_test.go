package wallet_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

// requireOutcomes compares the outcomes of result, ascending by coin, with expected, such as "[saved taken]".
func requireOutcomes(t *testing.T, result wallet.TransferResult, expected string) {
	t.Helper()
	var outcomes []wallet.Outcome
	for _, item := range result.Coins {
		outcomes = append(outcomes, item.Outcome)
	}
	requireEqual(t, "outcomes", fmt.Sprint(outcomes), expected)
}

func countOperations(w *wallet.Wallet, kind wallet.OperationKind) (count int) {
	for _, operation := range must(w.History(wallet.HistoryQuery{})).Operations {
		if operation.Kind == kind {
			count++
		}
	}
	return count
}

func getFirstCoin(w *wallet.Wallet) wallet.CoinID {
	return must(w.Coins(wallet.CoinQuery{Limit: 1})).Coins[0].ID
}

func TestOwnPaymentIsSavedByTheFirstOfReceiveAndCancel(t *testing.T) {
	w := createTestWallet(t, 4)
	receive := func(ctx context.Context, sent wallet.SendResult) wallet.TransferResult {
		return must(w.Receive(ctx, wallet.ReceiveRequest{Payment: sent.Payment, IdempotencyKey: fmt.Sprint("receive-", sent.ID)}))
	}
	cancel := func(ctx context.Context, sent wallet.SendResult) wallet.TransferResult {
		return must(w.Cancel(ctx, wallet.CancelRequest{PaymentID: sent.ID, IdempotencyKey: fmt.Sprint("cancel-", sent.ID)}))
	}
	received, cancelled := sendCoins(t, w.Wallet, 2), sendCoins(t, w.Wallet, 2)
	for range 2 {
		requireOutcomes(t, receive(t.Context(), received), "[saved saved]")
		requireOutcomes(t, cancel(t.Context(), received), "[taken taken]")
		requireOutcomes(t, cancel(t.Context(), cancelled), "[saved saved]")
		requireOutcomes(t, receive(t.Context(), cancelled), "[already_received already_received]")
		w.reopen(t)
	}
	requireEqual(t, "claimed count of the received payment", must(w.Operation(received.ID)).Taken, 2)
	requireHistoryAddsUp(t, w.Wallet, 4)
}

func TestRepeatedCancelReportsTheClaimedCoins(t *testing.T) {
	payer, payee := createTestWallet(t, 2), createTestWallet(t, 0)
	twin := payer.copyDirectory(t)
	request := wallet.CancelRequest{PaymentID: sendCoins(t, payer.Wallet, 2).ID, IdempotencyKey: "cancel"}
	receivePayment(t, payee.Wallet, must(twin.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{getFirstCoin(twin.Wallet)}})).Payment)
	waitUntil(t, "the payer sees the claim", func() bool { return must(payer.Check(t.Context(), wallet.CheckRequest{})).Claimed == 1 })
	for range 2 {
		requireOutcomes(t, must(payer.Cancel(t.Context(), request)), "[taken saved]")
	}
	requireEqual(t, "taken count in the history", must(payer.OperationByKey("cancel")).Taken, 1)
}

func TestRejectedPaymentsAreStoredOnceForAKey(t *testing.T) {
	payer, shop := createTestWallet(t, 2), createTestWallet(t, 0)
	payments := []*wallet.Payment{sendCoins(t, payer.Wallet, 1).Payment, sendCoins(t, payer.Wallet, 1).Payment}
	requireOutcomes(t, must(payer.Cancel(t.Context(), wallet.CancelRequest{All: true})), "[saved saved]")
	for index := range 6 {
		result := must(shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: payments[index%2], IdempotencyKey: "order"}))
		requireOutcomes(t, result, "[taken]")
		requireEqual(t, "IsRepeat", result.IsRepeat, index >= 2)
	}
	requireEqual(t, "number of receives", countOperations(shop.Wallet, wallet.KindReceive), 2)
}

// The ledger remembers fewer than 100 spent coins.
func TestCreditedCoinIsRecognizedWithinAnotherPayment(t *testing.T) {
	payer, shop := createTestWallet(t, 101), createTestWallet(t, 0)
	twin, firstID := payer.copyDirectory(t), getFirstCoin(payer.Wallet)
	var ids []wallet.CoinID
	for offset := range wallet.CoinID(100) {
		ids = append(ids, firstID+1+offset)
	}
	receivePayment(t, shop.Wallet, must(payer.Send(t.Context(), wallet.SendRequest{Coins: ids})).Payment)
	receivePayment(t, payer.Wallet, sendCoins(t, shop.Wallet, 100).Payment)
	waitUntil(t, "the shop has no coin", func() bool { return len(must(shop.Check(t.Context(), wallet.CheckRequest{})).Coins) == 0 })
	payment := must(twin.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{firstID, firstID + 2}})).Payment
	requireEqual(t, "previewed count", must(shop.PreviewPayment(t.Context(), payment)).AlreadyReceived, 1)
	requireOutcomes(t, receivePayment(t, shop.Wallet, payment), "[saved already_received]")
}

func TestPendingReceiveWithoutAKeyIsReportedOnce(t *testing.T) {
	payer := createTestWallet(t, 4)
	finishInBackground := func(shop *testWallet) {
		startRun(t, shop.Run)
		waitUntil(t, "the coin is saved", func() bool { return shop.Balance().Owned == 1 })
		must(shop.Check(t.Context(), wallet.CheckRequest{})) // Syncs the outcome.
	}
	tests := []struct {
		beforeRetry func(shop *testWallet, id wallet.OperationID, payment *wallet.Payment)
		expected    string
	}{
		{func(*testWallet, wallet.OperationID, *wallet.Payment) {}, "[saved]"},
		{func(shop *testWallet, _ wallet.OperationID, _ *wallet.Payment) { finishInBackground(shop) }, "[saved]"},
		{func(shop *testWallet, id wallet.OperationID, _ *wallet.Payment) {
			finishInBackground(shop)
			requireEqual(t, "saved count in the history", must(shop.Operation(id)).Saved, 1) // A read is no report.
		}, "[saved]"},
		{func(shop *testWallet, _ wallet.OperationID, payment *wallet.Payment) {
			requireOutcomes(t, must(shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, IdempotencyKey: "order"})), "[saved]")
		}, "[already_received]"},
	}
	var shops [4]*testWallet
	var payments [4]*wallet.Payment
	var pending [4]wallet.TransferResult
	for index := range tests {
		shops[index], payments[index] = createTestWallet(t, 0), sendCoins(t, payer.Wallet, 1).Payment
	}
	runWithoutQuorum(t, func(context.Context) {
		for index, shop := range shops {
			pending[index] = must(shop.Receive(startShortTimeout(t), wallet.ReceiveRequest{Payment: payments[index]}))
			requireOutcomes(t, pending[index], "[pending]")
		}
		shops[0].reopen(t)
		requireError(t, must(shops[0].Check(startShortTimeout(t), wallet.CheckRequest{})).Err(), wallet.ErrPending)
		requireError(t, must(shops[0].Repair(startShortTimeout(t), wallet.RepairRequest{Coins: []wallet.CoinID{pending[0].Coins[0].ID}})).Err(), wallet.ErrPending)
	})
	for index, test := range tests {
		test.beforeRetry(shops[index], pending[index].ID, payments[index])
		requireOutcomes(t, receivePayment(t, shops[index].Wallet, payments[index]), test.expected)
		requireOutcomes(t, receivePayment(t, shops[index].Wallet, payments[index]), "[already_received]")
	}
}

func TestPaymentThatACopyCancelledIsNotClaimed(t *testing.T) {
	payer := createTestWallet(t, 3)
	sent := sendCoins(t, payer.Wallet, 2)
	backup, rolledBack := createBackup(payer, wallet.BackupOptions{}), payer.copyDirectory(t)
	requireOutcomes(t, must(payer.Cancel(t.Context(), wallet.CancelRequest{PaymentID: sent.ID})), "[saved saved]")
	requireEqual(t, "claimed count", must(rolledBack.Check(t.Context(), wallet.CheckRequest{})).Claimed, 0)
	for _, w := range []*testWallet{rolledBack, restoreBackup(t, backup)} {
		requireEqual(t, "taken-back count", must(w.Operation(sent.ID)).Saved, 2)
		requireOutcomes(t, must(w.Cancel(t.Context(), wallet.CancelRequest{PaymentID: sent.ID})),
			"[already_received already_received]")
		requireHistoryAddsUp(t, w.Wallet, 3)
		requireEqual(t, "number of restore operations", countOperations(w.Wallet, wallet.KindRestore), 1)
	}
}

func TestRepairOfNamedCoinsLeavesTheOthers(t *testing.T) {
	w := createTestWallet(t, 20)
	wipeServer(3)
	report := must(w.Repair(t.Context(), wallet.RepairRequest{Coins: []wallet.CoinID{getFirstCoin(w.Wallet)}}))
	requireError(t, report.Err(), nil)
	requireEqual(t, "fixed count", report.Fixed, 1)
	requireEqual(t, "fractured count", must(w.Check(t.Context(), wallet.CheckRequest{})).Fractured, 19)
	requireEqual(t, "fixed count of all coins", must(w.Repair(t.Context(), wallet.RepairRequest{})).Fixed, 19)
}

func TestLostPaymentIsNotTakenForOneWithTheSameFirstCoin(t *testing.T) {
	original := createTestWallet(t, 3)
	rolledBack, firstID := original.copyDirectory(t), getFirstCoin(original.Wallet)
	lost := must(original.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{firstID, firstID + 1}}))
	must(rolledBack.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{firstID, firstID + 2}}))
	_, err := rolledBack.FindPayment(lost.Payment)
	requireError(t, err, wallet.ErrNotFound)
}

func TestRepeatOfAVersion2ReceiveListsEveryCoin(t *testing.T) {
	shop, payment := createTestWallet(t, 0), sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment
	requireError(t, shop.StorePartialReceive(payment, "order"), nil)
	requireOutcomes(t, must(shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment, IdempotencyKey: "order"})), "[saved already_received]")
}

func TestPendingReceiveEndsAfterALaterPaymentOfItsCoin(t *testing.T) {
	payer, shop := createTestWallet(t, 1), createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 1).Payment, IdempotencyKey: "first"}
	runWithoutQuorum(t, func(ctx context.Context) {
		requireOutcomes(t, must(shop.Receive(ctx, request)), "[pending]")
		shop.reopen(t)
	})
	requireOutcomes(t, must(payer.Cancel(t.Context(), wallet.CancelRequest{All: true})), "[saved]")
	requireOutcomes(t, receivePayment(t, shop.Wallet, sendCoins(t, payer.Wallet, 1).Payment), "[saved]")
	requireOutcomes(t, must(shop.Receive(t.Context(), request)), "[taken]")
	requireEqual(t, "incoming count", shop.Balance().Incoming, 0)
	requireHistoryAddsUp(t, shop.Wallet, 1)
}

func TestResumeEndsAVersion2IntentOfAFinishedOperation(t *testing.T) {
	payer, shop := createTestWallet(t, 1), createTestWallet(t, 0)
	requireError(t, shop.StoreIntentWithoutOperation(sendCoins(t, payer.Wallet, 1).Payment), nil)
	shop.reopen(t)
	requireOutcomes(t, must(payer.Cancel(t.Context(), wallet.CancelRequest{All: true})), "[saved]")
	requireOutcomes(t, must(shop.Resume(t.Context())), "[taken]")
	requireEqual(t, "incoming count", shop.Balance().Incoming, 0)
}

func TestCoinThatIsSentDuringACheckCountsAsClaimed(t *testing.T) {
	payer, payee := createTestWallet(t, 1), createTestWallet(t, 0)
	// The copy makes the same payment, which places the claim before the check's replies.
	receivePayment(t, payee.Wallet, sendCoins(t, payer.copyDirectory(t).Wallet, 1).Payment)
	waitUntil(t, "all servers hold the payee's record", func() bool { return must(payee.Repair(t.Context(), wallet.RepairRequest{})).Healthy == 1 })
	reports := make(chan wallet.CheckReport, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	runWithoutQuorum(t, func(outage context.Context) {
		go func() { reports <- must(payer.Check(ctx, wallet.CheckRequest{})) }()
		<-outage.Done()
		sendCoins(t, payer.Wallet, 1)
	})
	requireEqual(t, "health counts", (<-reports).HealthCounts, wallet.HealthCounts{Claimed: 1})
}
