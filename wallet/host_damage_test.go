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
	path, ledgerPrefixOfBob := filepath.Join(directory, "wallet.db"), []byte{0, 0, 0, 1, 2, 11: 0}
	requireError(t, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), ledgerPrefixOfBob, make([]byte, len(ledgerPrefixOfBob))), 0o600), nil)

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
