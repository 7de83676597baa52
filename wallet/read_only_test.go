package wallet_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/wallet"
)

// digestFiles returns a text that changes with the name or content of any file in directory.
func digestFiles(directory string) (digests string) {
	for _, entry := range must(os.ReadDir(directory)) {
		content := must(os.ReadFile(filepath.Join(directory, entry.Name())))
		digests += fmt.Sprintf("%s %x\n", entry.Name(), sha256.Sum256(content))
	}
	return digests
}

func TestReadOnlyWalletIsReadAndBackedUpButNeverChanged(t *testing.T) {
	w, options := createTestWallet(t, 3), wallet.Options{IsReadOnly: true}
	_, err := wallet.Open(t.Context(), w.directory, options)
	requireError(t, err, wallet.ErrLocked)
	requireError(t, w.Close(), nil)
	// Opening the copy begins a gap, and opening the earlier release's directory converts it.
	earlier, fleetFile := copyFiles("testdata/release-v0.3.0/shop"), "testdata/release-v0.3.0/fleet.toml"
	requireError(t, os.WriteFile(filepath.Join(earlier, "fleet.toml"), must(os.ReadFile(fleetFile)), 0o600), nil)
	for _, directory := range []string{w.directory, copyFiles(w.directory), earlier} {
		before := digestFiles(directory)
		opened := must(wallet.Open(t.Context(), directory, options))
		requireEqual(t, "whether it owns coins", opened.Balance().Owned > 0, true)
		history := must(opened.History(wallet.HistoryQuery{}))
		requireEqual(t, "whether it has a history", len(history.Operations) > 0, true)
		requireError(t, opened.WriteBackup(t.Context(), io.Discard, wallet.BackupOptions{}), nil)
		requireError(t, opened.SetPassphrase(""), wallet.ErrStorage)
		requireError(t, opened.Close(), nil)
		requireEqual(t, "files", digestFiles(directory), before)
	}
	opened := must(wallet.Open(t.Context(), w.directory, options))
	_, err = opened.Send(t.Context(), wallet.SendRequest{Count: 1})
	requireError(t, err, wallet.ErrStorage)
	requireError(t, opened.Close(), wallet.ErrStorage)
}

func TestReadOnlyHostIsBackedUpButNeverChanged(t *testing.T) {
	directory := createDirectory()
	host := must(wallet.CreateHost(t.Context(), directory, localFleet.Description, wallet.Options{}))
	must(host.CreateWallet(t.Context(), "alice"))
	requireError(t, host.Close(), nil)
	before := digestFiles(directory)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{IsReadOnly: true}))
	requireEqual(t, "wallet count", host.WalletCount(), 1)
	requireError(t, host.WriteBackup(t.Context(), io.Discard, wallet.BackupOptions{}), nil)
	_, err := host.CreateWallet(t.Context(), "bob")
	requireError(t, err, wallet.ErrStorage)
	requireError(t, host.Close(), wallet.ErrStorage)
	requireEqual(t, "files", digestFiles(directory), before)
}
