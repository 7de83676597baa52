package wallet_test

import (
	"context"
	"fmt"
	"testing"

	"example.com/lodestone/wallet"
)

func TestClosureAwaitsTheChangeOfATransfer(t *testing.T) {
	host := createDollarHost(t)
	alice := createAccount(t, host, "alice", 500)
	createAccount(t, host, "bob", 100)
	id := must(host.StoreTransfer(t.Context(), buildTransfer("alice", "bob", 400)))
	requireError(t, alice.DeliverSend(t.Context(), id), nil)
	requireEqual(t, "balances before the change", formatBalances(host, "alice", "bob"), "0 500*")
	requireError(t, host.CloseAccount("alice", wallet.CloseAccountOptions{}), wallet.ErrNotEmpty)
	requireError(t, host.CloseAccount("alice", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	requireEqual(t, "balances after the closure", formatBalances(host, "alice", "bob"), "100 500")

	createAccount(t, host, "carol", 500)
	requireTransferError(t, host, buildTransfer("carol", "bob", 500), nil)
	sendCoins(t, must(host.Wallet("bob")), 500)
	requireError(t, host.CloseAccount("carol", wallet.CloseAccountOptions{}), nil)
}

func TestRunningHostRepairsWatchesAndCountsAClosedAccount(t *testing.T) {
	const server = 7
	directory, phone := createDirectory(), createTestWallet(t, 0)
	host := createTestHost(t, directory)
	closeFundedAccount(t, host, "alice", 3)
	payout := sendCoins(t, must(host.ClosedAccount("alice")), 1)
	host = reopenHost(t, host, directory)
	requireEqual(t, "owned and sent coins", fmt.Sprint(host.Balance().Owned, host.Balance().Sent), "2 1")
	receivePayment(t, phone.Wallet, payout.Payment)
	startRun(t, host.Run)
	waitUntil(t, "the claim is noticed", func() bool { return host.Balance().Sent == 0 })
	waitUntil(t, "the closed account is evicted", func() bool { return host.EvictIdleWallets() == 0 })
	wipeServer(server)
	waitUntil(t, "the coins are repaired", func() bool { return hasSecrets(t.Context(), server, 2) })
}

// openHostWithPendingChange returns a reopened host whose account shop has request pending, and owes change of 1 for it.
func openHostWithPendingChange(t *testing.T, isClosed bool) (host *wallet.Host, request wallet.ReceiveRequest) {
	directory, payer := createDirectory(), createTestWallet(t, 3)
	host = createTestHost(t, directory)
	shop := must(host.CreateWallet(t.Context(), "shop"))
	receivePayment(t, shop, sendCoins(t, payer.Wallet, 1).Payment)
	request = wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 2).Payment, Amount: 1, IdempotencyKey: "order"}
	runWithoutQuorum(t, func(ctx context.Context) {
		requireOutcomes(t, must(shop.Receive(ctx, request)), "[pending pending]")
		if isClosed {
			requireError(t, host.CloseAccount("shop", wallet.CloseAccountOptions{AllowCoins: true, AllowPending: true}), nil)
		}
		host = reopenHost(t, host, directory)
	})
	return host, request
}

func TestRunningHostFinishesTheReceiveOfAClosedAccount(t *testing.T) {
	host, request := openHostWithPendingChange(t, true)
	startRun(t, host.Run)
	shop := must(host.WalletForRepeat("shop", "order"))
	waitUntil(t, "the receive is settled", func() bool { return !must(shop.OperationByKey("order")).IsUnsettled })
	requireEqual(t, "change", must(shop.Receive(t.Context(), request)).Change.Amount, 1)
}

func TestClosedAccountRepeatsASavedReceiveBeforeItsSettlement(t *testing.T) {
	host, request := openHostWithPendingChange(t, true)
	requireError(t, must(host.ClosedAccount("shop")).AwaitIntents(), nil)
	shop := must(host.WalletForRepeat("shop", "order"))
	stored := must(shop.OperationByKey("order"))
	requireEqual(t, "saved coins and IsUnsettled", fmt.Sprint(stored.Saved, stored.IsUnsettled), "2 true")
	result, err := shop.Receive(t.Context(), request)
	requireError(t, err, nil)
	requireEqual(t, "change", result.Change.Amount, 1)
}

func TestLateConfirmationOfAMoveIncludesTheClosedAccounts(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	closeFundedAccount(t, host, "alice", 2)
	requireError(t, host.Close(), nil)
	moved := must(wallet.OpenHost(t.Context(), copyFiles(directory), wallet.Options{}))
	defer moved.Close()
	requireGap(t, must(moved.ClosedAccount("alice")), wallet.GapCopy, true, 2)
	requireError(t, moved.ConfirmMove(), nil)
	requireEqual(t, "restored coins of the host", moved.Balance().Restored, 0)
	requireGap(t, must(moved.ClosedAccount("alice")), wallet.GapMove, false, 0)
}
