package wallet_test

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/wallet"
)

// This is an expected failure: the witness shows that commits are lost, but not that one has closed an account.
func TestNoticedRollbackOfAHostReopensAClosedAccount(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	must(host.CreateWallet(t.Context(), "alice"))
	requireError(t, host.Close(), nil)
	snapshot := map[string][]byte{}
	for _, path := range must(filepath.Glob(filepath.Join(directory, "wallet.*"))) {
		snapshot[path] = must(os.ReadFile(path))
	}
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	requireError(t, host.CloseAccount("alice", wallet.CloseAccountOptions{}), nil)
	host = reopenHost(t, host, directory)
	_, err := host.Wallet("alice")
	requireError(t, err, wallet.ErrAccountClosed)
	requireError(t, host.Close(), nil)

	for path, content := range snapshot {
		requireError(t, os.WriteFile(path, content, 0o600), nil)
	}
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	requireEqual(t, "cause of the gap", host.Gap().Cause, wallet.GapOlderCopy)
	_, err = host.Wallet("alice")
	requireEqual(t, "whether the known issue occurs", err == nil, true)
}
