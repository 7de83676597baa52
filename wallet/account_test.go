package wallet_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"example.com/lodestone/wallet"
)

func TestClosedAccountStaysClosedAndPaysOutItsCoins(t *testing.T) {
	payer, directory := createTestWallet(t, 6), createDirectory()
	host := createTestHost(t, directory)
	for index, id := range []string{"alice", "bob", "moved"} {
		receivePayment(t, must(host.CreateWallet(t.Context(), id)), sendCoins(t, payer.Wallet, index+1).Payment)
	}
	must(host.CreateWallet(t.Context(), "empty"))
	sendCoins(t, must(host.Wallet("alice")), 1)
	moved := must(host.Wallet("moved"))
	for id, expected := range map[string]error{"alice": wallet.ErrNotEmpty, "moved": wallet.ErrNotEmpty, "nobody": wallet.ErrNotExist, "empty": nil} {
		requireError(t, host.CloseAccount(id, wallet.CloseAccountOptions{}), expected)
	}
	requireEqual(t, "owned count of the host", host.Balance().Owned, 5)
	requireError(t, host.CloseAccount("moved", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	_, err := moved.Send(t.Context(), wallet.SendRequest{Count: 1})
	requireError(t, err, wallet.ErrAccountClosed)

	restored := restoreHost(t, writeHostBackup(t, host))
	requireEqual(t, "restoring count", restored.Balance().RestoringCount, 4)
	requireError(t, host.Close(), nil)
	reopened := must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer reopened.Close()
	for _, h := range []*wallet.Host{restored, reopened} {
		balance := h.Balance()
		requireEqual(t, "wallets and coins", fmt.Sprint(h.ListWallets("", 0), h.WalletCount(), balance.WalletCount, balance.Owned, balance.Sent), "[alice bob] 2 2 5 1")
		_, findErr := h.Wallet("moved")
		_, createErr := h.CreateWallet(t.Context(), "moved")
		_, recoverErr := h.RecoverWallet(t.Context(), "moved")
		for _, err := range []error{findErr, createErr, recoverErr} {
			requireError(t, err, wallet.ErrAccountClosed)
		}
		requireError(t, h.CloseAccount("moved", wallet.CloseAccountOptions{}), nil)
		requireHistoryAddsUp(t, must(h.ClosedAccount("moved")), 3)
	}
	// The restored host cannot know whether the original has paid the coins out since.
	_, err = must(restored.ClosedAccount("moved")).Send(t.Context(), wallet.SendRequest{Count: 3})
	requireError(t, err, wallet.ErrRestoredCoins)
	receivePayment(t, payer.Wallet, sendCoins(t, must(reopened.ClosedAccount("moved")), 3).Payment)
	requireEqual(t, "coins paid out", payer.Balance().Owned, 3)
	must(restored.CreateWallet(t.Context(), "unsearched"))
	requireError(t, restored.CloseAccount("unsearched", wallet.CloseAccountOptions{}), wallet.ErrNotEmpty)
}

func TestClosureFinishesTransfersAndKeepsTheirResults(t *testing.T) {
	payer, host := createTestWallet(t, 3), createTestHost(t, createDirectory())
	shop := must(host.CreateWallet(t.Context(), "shop"))
	var requests [3]wallet.ReceiveRequest
	for index := range requests {
		requests[index] = wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 1).Payment, IdempotencyKey: fmt.Sprint("order-", index)}
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	runningErr, closeErr := make(chan error, 1), make(chan error, 1)
	runWithoutQuorum(t, func(outage context.Context) {
		requireOutcomes(t, must(shop.Receive(outage, requests[0])), "[pending]")
		go func() {
			result, err := shop.Receive(ctx, requests[1])
			runningErr <- cmp.Or(err, result.Err())
		}()
		waitUntil(t, "both receives are stored", func() bool { return shop.Balance().Incoming == 2 })
		go func() {
			err := wallet.ErrNoQuorum
			for errors.Is(err, wallet.ErrNoQuorum) && ctx.Err() == nil {
				err = host.CloseAccount("shop", wallet.CloseAccountOptions{AllowCoins: true})
			}
			closeErr <- err
		}()
		waitUntil(t, "the closure refuses new changes", func() bool {
			_, err := shop.Send(t.Context(), wallet.SendRequest{Count: 1})
			return errors.Is(err, wallet.ErrBusy) || errors.Is(err, wallet.ErrAccountClosed)
		})
	})
	requireError(t, <-runningErr, nil)
	requireError(t, <-closeErr, nil)
	requireOutcomes(t, must(shop.Receive(t.Context(), requests[0])), "[saved]")
	_, err := shop.Receive(t.Context(), requests[2])
	requireError(t, err, wallet.ErrAccountClosed)
}

func TestCancelledClosureLeavesTheAccountOpen(t *testing.T) {
	payer, host := createTestWallet(t, 1), createTestHost(t, createDirectory())
	shop, payment := must(host.CreateWallet(t.Context(), "shop")), sendCoins(t, payer.Wallet, 1).Payment
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	options, closeErr := wallet.CloseAccountOptions{AllowCoins: true}, make(chan error, 1)
	runWithoutQuorum(t, func(outage context.Context) {
		requireOutcomes(t, must(shop.Receive(outage, wallet.ReceiveRequest{Payment: payment})), "[pending]")
		go func() { closeErr <- host.CloseAccountContext(ctx, "shop", options) }()
		waitUntil(t, "the closure refuses new changes", func() bool {
			_, err := shop.Send(t.Context(), wallet.SendRequest{Count: 1})
			return errors.Is(err, wallet.ErrBusy)
		})
		cancel()
		requireError(t, <-closeErr, context.Canceled)
	})
	requireOutcomes(t, must(shop.Receive(t.Context(), wallet.ReceiveRequest{Payment: payment})), "[saved]")
	requireError(t, host.CloseAccountContext(ctx, "shop", options), context.Canceled)
	sendCoins(t, shop, 1)
}
