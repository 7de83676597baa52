//go:build unix

package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/wallet"
)

func TestCreateRestrictsAnExistingDirectory(t *testing.T) {
	directory := createDirectory()
	requireError(t, os.Chmod(directory, 0o777), nil)
	requireError(t, createWalletIn(directory, 0).Close(), nil)
	requireEqual(t, "mode", must(os.Stat(directory)).Mode().Perm(), 0o700)
}

func TestSetPassphraseLeavesNoLinkedKeyUnencrypted(t *testing.T) {
	w := createTestWallet(t, 0)
	keyPath, target := filepath.Join(w.directory, "wallet.key"), filepath.Join(t.TempDir(), "wallet.key")
	requireError(t, os.Link(keyPath, target), nil)
	requireEqual(t, "refusal of a hard link", w.SetPassphrase("secret") != nil, true)

	requireError(t, errors.Join(os.Remove(keyPath), os.Symlink(target, keyPath)), nil)
	requireError(t, w.SetPassphrase("secret"), nil)
	requireEqual(t, "link target", must(os.Readlink(keyPath)), target)
	_, err := wallet.Restore(t.Context(), createDirectory(), must(os.ReadFile(target)), wallet.RestoreOptions{Fleet: w.Fleet()})
	requireError(t, err, wallet.ErrPassphraseRequired)
}

func TestLinkedDatabaseHasOneWriter(t *testing.T) {
	w, directory := createTestWallet(t, 0), createDirectory()
	for _, name := range []string{"wallet.key", "wallet.db", "fleet.toml"} {
		requireError(t, os.Symlink(filepath.Join(w.directory, name), filepath.Join(directory, name)), nil)
	}
	_, err := wallet.Open(t.Context(), directory, wallet.Options{})
	requireError(t, err, wallet.ErrLocked)
	requireError(t, w.Close(), nil)
	requireError(t, must(wallet.Open(t.Context(), directory, wallet.Options{})).Close(), nil)
}
