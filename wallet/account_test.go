package wallet_test

import (
	"bytes"
	"fmt"
	"testing"

	"example.com/lodestone/wallet"
)

func TestClosedAccountStaysClosedAndKeepsItsCoinsForAnExport(t *testing.T) {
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
	requireEqual(t, "restoring count", restored.Balance().RestoringCount, 2)
	requireError(t, host.Close(), nil)
	reopened := must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer reopened.Close()
	for _, h := range []*wallet.Host{reopened, restored} {
		balance := h.Balance()
		requireEqual(t, "wallets and coins", fmt.Sprint(h.ListWallets("", 0), h.WalletCount(), balance.WalletCount, balance.Owned, balance.Sent), "[alice bob] 2 2 2 1")
		_, findErr := h.Wallet("moved")
		_, createErr := h.CreateWallet(t.Context(), "moved")
		_, recoverErr := h.RecoverWallet(t.Context(), "moved")
		for _, err := range []error{findErr, createErr, recoverErr} {
			requireError(t, err, wallet.ErrAccountClosed)
		}
		requireError(t, h.CloseAccount("moved", wallet.CloseAccountOptions{}), nil)
		var export bytes.Buffer
		requireError(t, h.ExportWallet(t.Context(), "moved", &export, wallet.BackupOptions{}), nil)
		phone := restoreBackup(t, export.Bytes())
		requireHistoryAddsUp(t, phone.Wallet, 3)
		sendCoins(t, phone.Wallet, 3)
	}
	must(restored.CreateWallet(t.Context(), "unsearched"))
	requireError(t, restored.CloseAccount("unsearched", wallet.CloseAccountOptions{}), wallet.ErrNotEmpty)
}
