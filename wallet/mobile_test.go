package wallet_test

// These tests of package mobile share this package's fleet.

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/mobile"
	"example.com/lodestone/wallet"
)

func requireErrorCode[Value any](t *testing.T, expected string) func(Value, error) {
	return func(_ Value, err error) {
		t.Helper()
		requireEqual(t, "error code", mobile.GetErrorCode(err), expected)
	}
}

func TestMobileWalletPaysIsSuspendedHealsAndIsRestored(t *testing.T) {
	const wipedServer = 9
	payer := createWallet(5)
	payment := string(sendCoins(t, payer, 5).Payment.Encode())
	requireError(t, payer.Close(), nil)
	descriptorCount := countDescriptors()
	phone := must(mobile.CreateWallet(createDirectory(), string(localFleet.Description.Encode()), ""))
	requireErrorCode[int](t, "wrong_amount")(phone.ReceivePayment(payment, 4, "sale-1"))
	requireEqual(t, "received count", must(phone.ReceivePayment(payment, 5, "sale-1")), 5)
	backup := must(phone.ExportBackup(""))

	for range 2 {
		requireError(t, phone.Suspend(), nil)
	}
	if count := countDescriptors(); count > descriptorCount {
		t.Errorf("%d descriptors are open while the wallet is suspended, expected no socket or file beyond the earlier %d", count, descriptorCount)
	}
	requireErrorCode[string](t, "suspended")(phone.SendCoins(1, "order-1"))
	requireEqual(t, "owned count while suspended", phone.GetBalance().Owned, 5)
	wipeServer(wipedServer)
	requireEqual(t, "whether the wiped server has a secret", hasSecrets(t.Context(), wipedServer, 1), false)
	for range 2 {
		requireError(t, phone.Resume(), nil)
	}
	waitUntil(t, "the resumed wallet has healed", func() bool { return hasSecrets(t.Context(), wipedServer, 5) })

	requireErrorCode[string](t, "invalid_request")(phone.SendCoins(2, ""))
	receivePayment(t, createTestWallet(t, 0).Wallet, must(wallet.ParsePayment([]byte(must(phone.SendCoins(2, "order-1"))))))
	requireError(t, phone.Suspend(), nil)
	restored := must(mobile.RestoreWallet(createDirectory(), backup, "", ""))
	requireEqual(t, "owned count after the restore", restored.GetBalance().Owned, 3)
	requireError(t, restored.Suspend(), nil)
}

func TestOnlyTheWalletsOfAHostSpreadTheirFirstPolls(t *testing.T) {
	for _, isHost := range []bool{false, true} {
		connection := must(walletnet.Open(localFleet.Description, isHost, nil))
		requireEqual(t, "DisablePollSpread", connection.BuildConfig(0, [32]byte{}).DisablePollSpread, !isHost)
		requireError(t, connection.Close(), nil)
	}
}

func TestMobileErrorCodesOfLimitsAndStorage(t *testing.T) {
	requireEqual(t, "code of ErrBusy", mobile.GetErrorCode(wallet.ErrBusy), "busy")
	file := filepath.Join(createDirectory(), "file")
	requireError(t, os.WriteFile(file, nil, 0o600), nil)
	requireErrorCode[*mobile.Wallet](t, "storage_failed")(mobile.CreateWallet(filepath.Join(file, "wallet"), string(localFleet.Description.Encode()), ""))
}

func TestMobileBalanceCountsThePendingReceiveOfItsOwnPayment(t *testing.T) {
	w := createTestWallet(t, 2)
	payment := sendCoins(t, w.Wallet, 2).Payment
	runWithoutQuorum(t, func(ctx context.Context) {
		requireOutcomes(t, must(w.Receive(ctx, wallet.ReceiveRequest{Payment: payment})), "[pending pending]")
		requireError(t, w.Close(), nil)
		phone := must(mobile.OpenWallet(w.directory, ""))
		defer func() { requireError(t, phone.Suspend(), nil) }()
		requireEqual(t, "incoming count", phone.GetBalance().Incoming, 2)
	})
}
