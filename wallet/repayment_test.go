package wallet_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/armor"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// createDollarWallet returns a wallet with one coin of each of values.
func createDollarWallet(t *testing.T, values ...int) *testWallet {
	servers := &valuedFleet{Fleet: getDollarFleet()}
	return servers.createWallet(t, servers.Description, values...)
}

// runOffline calls run while w reaches no server.
func (w *testWallet) runOffline(t *testing.T, run func()) {
	servers := w.Fleet().Encode()
	useUnusedAddresses(t, w.directory)
	w.reopen(t)
	run()
	requireError(t, os.WriteFile(filepath.Join(w.directory, walletstore.FleetFileName), servers, 0o600), nil)
	w.reopen(t)
}

// forgePayment returns a payment of the newly minted coin held, with spend tokens of zero.
func forgePayment(fleetID fleet.ID, held wallet.Coin) *wallet.Payment {
	const tokenSize = 16
	body := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(fleetID[:], uint32(held.ID)), 1)
	body = binary.BigEndian.AppendUint32(append(body, make([]byte, fleet.ServerCount*tokenSize)...), uint32(held.Value))
	return must(wallet.ParsePayment(armor.EncodeVersion("payment", 2, body)))
}

func TestForgedPaymentOfAReservedCoinWithholdsNoChange(t *testing.T) {
	payer, payee := createDollarWallet(t, 20), createDollarWallet(t, 5)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 20), Amount: 15, IdempotencyKey: "order"}
	forged := wallet.ReceiveRequest{IdempotencyKey: "forged"}
	forged.Payment = forgePayment(payee.Fleet().ID, must(payee.Coins(wallet.CoinQuery{})).Coins[0])
	payee.runOffline(t, func() {
		requireEqual(t, "pending amount", must(payee.Receive(startShortTimeout(t), request)).Pending, 20)
		requireEqual(t, "pending forged amount", must(payee.Receive(startShortTimeout(t), forged)).Pending, 5)
	})
	result := must(payee.Receive(t.Context(), request))
	requireError(t, result.Err(), nil)
	requireEqual(t, "invalid amount", must(payee.Receive(t.Context(), forged)).Invalid, 5)
	requireEqual(t, "balance", getAmounts(payee), wallet.Balance{Owned: 20, Sent: 5, Unit: dollar})
	change := must(payer.Receive(t.Context(), wallet.ReceiveRequest{Payment: result.Change.Payment}))
	requireEqual(t, "received change", change.Saved, 5)
	must(payee.Check(t.Context(), wallet.CheckRequest{}))
	requireHistoryAddsUp(t, payee.Wallet, 20)
}

// storePendingReceive stores request in w, and sends none of its ballots.
func (w *testWallet) storePendingReceive(t *testing.T, request wallet.ReceiveRequest) {
	t.Helper()
	w.runOffline(t, func() {
		requireEqual(t, "pending amount", must(w.Receive(startShortTimeout(t), request)).Pending, request.Payment.Amount())
	})
}

// claimAndRotate receives payment and rotates its coins. The servers then have a record of the claim, not only votes.
func (w *testWallet) claimAndRotate(t *testing.T, payment *wallet.Payment) {
	t.Helper()
	var request wallet.RotateRequest
	for _, item := range receivePayment(t, w.Wallet, payment).Coins {
		request.Coins = append(request.Coins, item.ID)
	}
	requireError(t, must(w.Rotate(t.Context(), request)).Err(), nil)
}

// createPendingOverpayment returns a payee with a pending receive of 5 coins for a price of 4.
func createPendingOverpayment(t *testing.T) (payer, payee *testWallet, request wallet.ReceiveRequest) {
	payer, payee = createTestWallet(t, 5), createTestWallet(t, 0)
	request = wallet.ReceiveRequest{Payment: sendAmount(t, payer, 5), Amount: 4, IdempotencyKey: "order"}
	payee.storePendingReceive(t, request)
	return payer, payee, request
}

func TestRestoredReceiveRefundsNoPaymentThatItsOriginalHasKept(t *testing.T) {
	for _, isClaimedByPayer := range []bool{false, true} {
		payer, original, request := createPendingOverpayment(t)
		backup, claimant := createBackup(original, wallet.BackupOptions{}), original
		if isClaimedByPayer {
			claimant = payer
		}
		claimant.claimAndRotate(t, must(original.Receive(t.Context(), request)).Change.Payment)
		restored := restoreBackup(t, backup)
		requireError(t, restored.AcknowledgeGap(restored.Gap().RestoreID), nil)
		result := must(restored.Receive(t.Context(), request))
		requireEqual(t, "refund, IsWithheld and uncertain amount",
			fmt.Sprint(result.Refund, result.IsWithheld, result.Uncertain), "<nil> true 1")
	}
}

func TestMovedWalletRefundsAfterACoinHasMovedOn(t *testing.T) {
	payer, payee, request := createPendingOverpayment(t)
	first := []wallet.CoinID{getFirstCoin(payer.Wallet)}
	requireOutcomes(t, must(payer.Cancel(t.Context(), wallet.CancelRequest{Coins: first})), "[saved]")
	for range 2 { // A server that votes for the second rotation has the record of the first.
		requireOutcomes(t, must(payer.Rotate(t.Context(), wallet.RotateRequest{Coins: first})), "[saved]")
	}
	moved := openTestWallet(t, payee.takeSnapshot(t))
	requireError(t, moved.ConfirmMove(), nil)
	result := must(moved.Receive(t.Context(), request))
	requireError(t, result.Err(), wallet.ErrSpent)
	requireEqual(t, "received refund", receivePayment(t, payer.Wallet, result.Refund.Payment).Saved, 4)
}

func TestRepeatReturnsNoCancelledChange(t *testing.T) {
	_, payee, request := createPendingOverpayment(t)
	requireEqual(t, "number of settled receives", len(must(payee.Resume(t.Context())).SettledReceives), 1)
	requireCancelledChange := func() {
		t.Helper()
		result := must(payee.Receive(t.Context(), request))
		requireEqual(t, "change and kept amount", fmt.Sprint(result.Change, result.Kept), "<nil> 4")
		requireEqual(t, "cancelled change", *result.CancelledRepayment,
			wallet.Repayment{ID: must(payee.Operation(result.ID)).RepaymentID, Amount: 1})
	}
	payee.storePendingCancel(t, wallet.CancelRequest{All: true})
	requireCancelledChange() // The repeat finishes the cancel.
	requireOutcomes(t, must(payee.Cancel(t.Context(), wallet.CancelRequest{All: true})), "[saved]")
	requireCancelledChange()
}

// storePendingCancel stores request in w, and sends none of its ballots.
func (w *testWallet) storePendingCancel(t *testing.T, request wallet.CancelRequest) {
	t.Helper()
	w.runOffline(t, func() { requireError(t, must(w.Cancel(startShortTimeout(t), request)).Err(), wallet.ErrNoQuorum) })
}

// receiveWithChange returns a payee whose request has paid change of two coins.
func receiveWithChange(t *testing.T) (payer, payee *testWallet, request wallet.ReceiveRequest, change *wallet.Repayment) {
	payer, payee = createTestWallet(t, 5), createTestWallet(t, 0)
	request = wallet.ReceiveRequest{Payment: sendAmount(t, payer, 5), Amount: 3, IdempotencyKey: "order"}
	return payer, payee, request, must(payee.Receive(t.Context(), request)).Change
}

// requireChange requires that result is a success with the payment of change.
func requireChange(t *testing.T, result wallet.TransferResult, change *wallet.Repayment) {
	t.Helper()
	requireError(t, result.Err(), nil)
	requireEqual(t, "cancelled change", result.CancelledRepayment, nil)
	requireEqual(t, "text of the change", string(result.Change.Payment.Encode()), string(change.Payment.Encode()))
}

func TestRepeatReturnsChangeThatPaysAPendingReceive(t *testing.T) {
	_, payee, request, change := receiveWithChange(t)
	second := wallet.ReceiveRequest{Payment: change.Payment, IdempotencyKey: "second order"}
	payee.storePendingReceive(t, second)
	payee.runOffline(t, func() { requireChange(t, must(payee.Receive(startShortTimeout(t), request)), change) })
	requireOutcomes(t, must(payee.Receive(t.Context(), second)), "[saved saved]")
	requireChange(t, must(payee.Receive(t.Context(), request)), change)
}

func TestRepeatWaitsForAPendingCancelOfClaimedChange(t *testing.T) {
	payer, payee, request, change := receiveWithChange(t)
	payer.claimAndRotate(t, change.Payment)
	payee.storePendingCancel(t, wallet.CancelRequest{All: true})
	payee.runOffline(t, func() {
		_, err := payee.Receive(startShortTimeout(t), request)
		requireError(t, err, context.DeadlineExceeded)
	})
	requireChange(t, must(payee.Receive(t.Context(), request)), change)
}

func TestCancelledChangeOmitsItsClaimedCoins(t *testing.T) {
	payer, payee, request, change := receiveWithChange(t)
	sent := must(payee.Coins(wallet.CoinQuery{State: wallet.StateSent})).Coins
	requireOutcomes(t, must(payee.Cancel(t.Context(), wallet.CancelRequest{Coins: []wallet.CoinID{sent[0].ID}})), "[saved]")
	requireEqual(t, "claimed amount", must(payer.Receive(t.Context(), wallet.ReceiveRequest{Payment: change.Payment})).Saved, 1)
	result := must(payee.Receive(t.Context(), request))
	requireEqual(t, "cancelled change", *result.CancelledRepayment, wallet.Repayment{ID: change.ID, Amount: 1})
	requireEqual(t, "kept amount", result.Kept, 3)
}

func TestRestoredRepeatReportsChangeThatMayBeCancelledAsUncertain(t *testing.T) {
	_, original, request, change := receiveWithChange(t)
	backup := createBackup(original, wallet.BackupOptions{})
	requireOutcomes(t, must(original.Cancel(t.Context(), wallet.CancelRequest{All: true})), "[saved saved]")
	createTestWallet(t, 0).claimAndRotate(t, sendAmount(t, original, 5))
	result := must(restoreBackup(t, backup).Receive(t.Context(), request))
	requireError(t, result.Err(), wallet.ErrOutcomeUnknown)
	requireEqual(t, "change and kept amount", fmt.Sprint(result.Change.ID, result.Kept), fmt.Sprint(change.ID, 3))
}

func TestAddedKeyReportsTheReceiveThatAResumeHasSettled(t *testing.T) {
	for _, hasUnkeyedRepeat := range []bool{false, true} {
		payer, payee := createTestWallet(t, 5), createTestWallet(t, 0)
		request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 5), Amount: 3, Deferral: &wallet.Deferral{}}
		payee.storePendingReceive(t, request)
		requireEqual(t, "number of settled receives", len(must(payee.ResumeDeferred(t.Context())).SettledReceives), 1)
		expected := "5 3 true"
		if hasUnkeyedRepeat { // Its caller may have the result, although it marks nothing as reported.
			requireEqual(t, "change", must(payee.Receive(t.Context(), request)).Change.Amount, 2)
			expected = "0 0 false"
		}
		request.IdempotencyKey = "order"
		result := must(payee.Receive(t.Context(), request))
		requireEqual(t, "saved, kept and change", fmt.Sprint(result.Saved, result.Kept, result.Change != nil), expected)
	}
}
