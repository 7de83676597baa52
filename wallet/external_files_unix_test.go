//go:build unix

package wallet_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

// createDirectoryWithLink returns a directory whose entry name links to a file with content.
func createDirectoryWithLink(t *testing.T, name string, content []byte) (directory string, requireUnchanged func()) {
	directory, target := createDirectory(), filepath.Join(createDirectory(), name)
	requireError(t, os.WriteFile(target, content, 0o600), nil)
	requireError(t, os.Symlink(target, filepath.Join(directory, name)), nil)
	return directory, func() {
		t.Helper()
		requireEqual(t, "target of the link", must(os.Readlink(filepath.Join(directory, name))), target)
		requireEqual(t, "whether the target is unchanged", bytes.Equal(must(os.ReadFile(target)), content), true)
	}
}

func TestCreateAndRestoreKeepALinkedFleetFile(t *testing.T) {
	published := append([]byte("# Published by the operators.\n"), localFleet.Description.Encode()...)
	directory, requireUnchanged := createDirectoryWithLink(t, "fleet.toml", published)
	w := createWalletIn(directory, 1)
	backup := createBackup(w, wallet.BackupOptions{})
	requireError(t, w.Close(), nil)
	requireUnchanged()

	directory, requireUnchanged = createDirectoryWithLink(t, "fleet.toml", published)
	moved := must(fleet.Parse(bytes.ReplaceAll(published, []byte("127.0.0.1"), []byte("127.0.0.2"))))
	for range 2 { // The second call finds the wallet of the first.
		report := must(wallet.Restore(t.Context(), directory, backup, wallet.RestoreOptions{Fleet: moved}))
		requireEqual(t, "owned count", report.Balance.Owned, 1)
		requireUnchanged()
	}
}

func TestCreateRefusesToReplaceALinkedFile(t *testing.T) {
	otherFleet := must(os.ReadFile("../fleet/testdata/fleet.toml"))
	for _, name := range []string{"fleet.toml", "wallet.db", "wallet.db.commits"} {
		directory, requireUnchanged := createDirectoryWithLink(t, name, otherFleet)
		_, err := wallet.Create(t.Context(), directory, localFleet.Description, wallet.Options{})
		if err == nil || !strings.Contains(err.Error(), name+" is a symbolic link or a mounted file") {
			t.Errorf("a linked %s gives error %v, expected a refusal that names it", name, err)
		}
		requireUnchanged()
	}
}
