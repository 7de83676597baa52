package wallet_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/wallet"
)

func TestRecoverWalletReplacesADamagedOne(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	must(host.CreateWallet(t.Context(), "alice"))
	receivePayment(t, must(host.CreateWallet(t.Context(), "bob")), sendCoins(t, createTestWallet(t, 5).Wallet, 5).Payment)
	requireError(t, host.Close(), nil)
	damageSecondWallet(t, directory)

	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	_, err := host.Wallet("bob")
	requireError(t, err, wallet.ErrCorrupt)
	requireEqual(t, "damaged wallets", strings.Join(host.ListDamagedWallets(), ","), "bob")
	must(host.RecoverWallet(t.Context(), "bob"))
	requireError(t, host.Close(), nil)

	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	requireEqual(t, "damaged wallet count", len(host.ListDamagedWallets()), 0)
	requireEqual(t, "wallet count", host.WalletCount(), 2)
	receivePayment(t, must(host.Wallet("alice")), sendCoins(t, must(host.Wallet("bob")), 5).Payment)
}

func TestClosedAccountStaysClosedAndExportableAfterDamage(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	must(host.CreateWallet(t.Context(), "alice"))
	receivePayment(t, must(host.CreateWallet(t.Context(), "bob")), sendCoins(t, createTestWallet(t, 5).Wallet, 5).Payment)
	requireError(t, host.CloseAccount("bob", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	requireError(t, host.Close(), nil)
	damageSecondWallet(t, directory)

	for _, damagedCount := range []int{1, 0} {
		host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
		requireEqual(t, "damaged wallet count", len(host.ListDamagedWallets()), damagedCount)
		_, err := host.RecoverWallet(t.Context(), "bob")
		requireError(t, err, wallet.ErrAccountClosed)
		requireEqual(t, "open account count", host.WalletCount(), 1)
		var export bytes.Buffer
		requireError(t, host.ExportWallet(t.Context(), "bob", &export, wallet.BackupOptions{}), nil)
		requireError(t, host.Close(), nil)

		restoredDirectory := createDirectory()
		must(wallet.Restore(t.Context(), restoredDirectory, export.Bytes(), wallet.RestoreOptions{}))
		restored := must(wallet.Open(t.Context(), restoredDirectory, wallet.Options{}))
		requireEqual(t, "owned coins of the export", restored.Balance().Owned, 5)
		requireError(t, restored.Close(), nil)
	}
}

// damageSecondWallet overwrites the key of a ledger row, whose page also holds the header of a small wallet.
func damageSecondWallet(t *testing.T, directory string) {
	t.Helper()
	path, ledgerPrefix := filepath.Join(directory, "wallet.db"), []byte{0, 0, 0, 1, 2, 11: 0}
	requireError(t, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), ledgerPrefix, make([]byte, len(ledgerPrefix))), 0o600), nil)
}
