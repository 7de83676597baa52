package wallet_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"example.com/lodestone/wallet"
)

func writeHostBackup(t testing.TB, host *wallet.Host) *bytes.Buffer {
	var backup bytes.Buffer
	must(0, host.WriteBackup(t.Context(), &backup, wallet.BackupOptions{}))
	return &backup
}

func restoreHost(t testing.TB, backup *bytes.Buffer) *wallet.Host {
	host := must(wallet.RestoreHost(t.Context(), createDirectory(), backup, wallet.RestoreOptions{}))
	t.Cleanup(func() { _ = host.Close() })
	return host
}

func TestSendDuringARestoreNeverPaysWithSpentCoins(t *testing.T) {
	shop, host := createTestWallet(t, 4), createTestHost(t, createDirectory())
	original := must(host.CreateWallet(t.Context(), "alice"))
	receivePayment(t, original, sendCoins(t, shop.Wallet, 4).Payment)
	backup := writeHostBackup(t, host)
	requireError(t, receivePayment(t, shop.Wallet, sendCoins(t, original, 2).Payment).Err(), nil)

	restored := must(restoreHost(t, backup).Wallet("alice"))
	runWithoutQuorum(t, func(ctx context.Context) {
		_, err := restored.Send(ctx, wallet.SendRequest{Count: 2})
		requireError(t, err, wallet.ErrNoQuorum)
		requireEqual(t, "sent count", restored.Balance().Sent, 0)
	})
	_, err := restored.Send(t.Context(), wallet.SendRequest{Count: 2})
	requireError(t, err, wallet.ErrRestoredCoins)
	receivePayment(t, restored, sendCoins(t, shop.Wallet, 1).Payment)
	requireOutcomes(t, receivePayment(t, shop.Wallet, sendCoins(t, restored, 1).Payment), "[saved]")
	requireError(t, restored.RestoreErr(), wallet.ErrRestoreUnfinished)
	rotateRestoredCoins(t, restored)
	requireOutcomes(t, receivePayment(t, shop.Wallet, sendCoins(t, restored, 2).Payment), "[saved saved]")
}

func TestRunningHostFindsTheCoinsOfRecreatedWallets(t *testing.T) {
	payer, host := createTestWallet(t, 3), createTestHost(t, createDirectory())
	restored := restoreHost(t, writeHostBackup(t, host))
	for _, id := range []string{"created", "recovered"} {
		receivePayment(t, must(host.CreateWallet(t.Context(), id)), sendCoins(t, payer.Wallet, 1).Payment)
	}
	startRun(t, restored.Run)
	runWithoutQuorum(t, func(context.Context) {
		requireError(t, must(restored.CreateWallet(t.Context(), "created")).RestoreErr(), wallet.ErrRestoreUnfinished)
		_, err := restored.RecoverWallet(startShortTimeout(t), "recovered")
		requireError(t, err, wallet.ErrNoQuorum)
	})
	for _, id := range []string{"created", "recovered"} {
		w := must(restored.Wallet(id))
		waitUntil(t, id+" is restored", func() bool { return w.RestoreErr() == nil })
		requireEqual(t, "owned count", w.Balance().Owned, 1)
	}

	receivePayment(t, must(host.Wallet("created")), sendCoins(t, payer.Wallet, 1).Payment)
	requireEqual(t, "owned count after the recovery of an existing wallet", must(restored.RecoverWallet(t.Context(), "created")).Balance().Owned, 2)
}

func TestManyHostedWalletsAreRestoredByOneScan(t *testing.T) {
	const walletCount = 40
	payer, host := createTestWallet(t, 3*walletCount), createTestHost(t, createDirectory())
	wallets := make([]*wallet.Wallet, walletCount)
	for index := range wallets {
		wallets[index] = must(host.CreateWallet(t.Context(), fmt.Sprint("user-", index)))
		receivePayment(t, wallets[index], sendCoins(t, payer.Wallet, 1).Payment)
	}
	restored := restoreHost(t, writeHostBackup(t, host))
	for index, w := range wallets {
		if index%2 == 1 {
			receivePayment(t, wallets[index-1], sendCoins(t, w, 1).Payment)
		}
		if index%3 > 0 {
			receivePayment(t, w, sendCoins(t, payer.Wallet, index%3).Payment)
		}
	}
	requireError(t, localFleet.Kill(0, 1, 2), nil)
	defer startServers()
	startRun(t, restored.Run)
	for index, original := range wallets {
		w := must(restored.Wallet(original.ID()))
		waitUntil(t, w.ID()+" is restored", func() bool { return w.RestoreErr() == nil })
		requireEqual(t, "owned count of "+w.ID(), w.Balance().Owned, 2*(1-index%2)+index%3)
	}
}

func TestSharedScanFollowsCoinsThatTheOldHostMovesMeanwhile(t *testing.T) {
	payer, host := createTestWallet(t, 6), createTestHost(t, createDirectory())
	alice, bob := must(host.CreateWallet(t.Context(), "alice")), must(host.CreateWallet(t.Context(), "bob"))
	receivePayment(t, alice, sendCoins(t, payer.Wallet, 2).Payment)
	restored := restoreHost(t, writeHostBackup(t, host))
	receivePayment(t, alice, sendCoins(t, payer.Wallet, 4).Payment)
	requireError(t, restored.RestoreBySharedScan(t.Context(), func() {
		// The payment has coins that the backup lists, and coins that it lacks.
		requireError(t, receivePayment(t, bob, sendCoins(t, alice, 5).Payment).Err(), nil)
		for _, w := range []*wallet.Wallet{alice, alice, bob} {
			requireError(t, must(w.Rotate(t.Context(), wallet.RotateRequest{})).Err(), nil)
		}
	}), nil)
	for id, expected := range map[string]int{"alice": 1, "bob": 5} {
		w := must(restored.Wallet(id))
		requireError(t, w.RestoreErr(), nil)
		requireEqual(t, "owned count of "+id, w.Balance().Owned, expected)
	}
}

func TestRecoveryOfAnIntactWalletCallsAClaimCertain(t *testing.T) {
	host := createFundedHost(t, createDirectory(), 1, "payer")
	sent := sendCoins(t, must(host.Wallet("payer")), 1)
	payee := createTestWallet(t, 0)
	payee.claimAndRotate(t, sent.Payment)
	requireError(t, must(payee.Rotate(t.Context(), wallet.RotateRequest{})).Err(), nil)
	send := must(must(host.RecoverWallet(t.Context(), "payer")).Operation(sent.ID))
	requireEqual(t, "taken and uncertain amounts", [2]int{send.Taken, send.Uncertain}, [2]int{1, 0})
}
