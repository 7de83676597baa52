//go:build unix

package test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/internal/cli"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// enlargeHostFile makes the database of the stopped host in directory large enough for a write-ahead log.
func enlargeHostFile(t *testing.T, directory string) {
	database, err := walletstore.Open(t.Context(), walletstore.Config{FS: vfs.OS, Directory: directory, IsHost: true})
	requireNoError(t, err)
	requireNoError(t, errors.Join(
		database.StoreRepairState(make([]byte, 9<<20)), database.StoreRepairState(nil), database.Close()))
}

// destroyChangedSlot zeroes both copies of the first page of the log in which content differs from earlier.
func destroyChangedSlot(t *testing.T, earlier, content []byte) {
	const size = treefile.PageSize
	for offset := 2 * size; offset+2*size <= min(len(earlier), len(content)); offset += size {
		slot := content[offset:][:2*size]
		if bytes.Equal(slot[:size], slot[size:]) && !bytes.Equal(slot[:size], earlier[offset:][:size]) {
			clear(slot)
			return
		}
	}
	t.Fatal("the write-ahead log has no new record")
}

func TestHostThatLostALoggedCommitIsSalvaged(t *testing.T) {
	f := acquireFleet(t)
	h, payer := f.createHost(), f.newWallet()
	path := filepath.Join(h.directory, "wallet.db")
	readDatabase := func() []byte {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		return content
	}
	enlargeHostFile(t, h.directory)
	daemon := h.startDaemon(h.directory)
	payer.saveNewCoins(3)
	alice := h.createFundedAccount("alice", payer, 3)
	kept := h.requireCode(alice.buildSend("kept", 1), "")
	h.killDaemon(daemon)
	earlier := readDatabase()
	daemon = h.startDaemon(h.directory)
	lost, err := wallet.ParsePayment([]byte(h.requireCode(alice.buildSend("lost", 1), "").Payment))
	requireNoError(t, err)
	payer.receivePayment(lost, wallet.OutcomeSaved)
	h.killDaemon(daemon)
	damaged := readDatabase()
	destroyChangedSlot(t, earlier, damaged)
	requireNoError(t, os.WriteFile(path, damaged, 0o600))

	output := f.runCommand(cli.ExitFailure, "wallet", "serve", "--listen", "127.0.0.1:0", "--dir", h.directory)
	if !strings.Contains(output, "lost a commit") || !strings.Contains(output, "--skip-damaged") {
		t.Fatalf("the error names neither the cause nor the way back: %s", output)
	}
	backupPath, directory := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	f.runCommand(cli.ExitFailure, "wallet", "backup", backupPath, "--dir", h.directory)
	f.runCommand(cli.ExitOK, "wallet", "backup", backupPath, "--skip-damaged", "--dir", h.directory)
	if !bytes.Equal(readDatabase(), damaged) {
		t.Fatal("a command has changed the damaged file")
	}
	f.runCommand(cli.ExitOK, "wallet", "restore", "--hosted", backupPath, "--dir", directory)
	h.administratorToken = ""
	h.startDaemon(directory)
	alice.token = h.administratorToken
	h.administer("POST /v1/host/gap/acknowledge", `{"restore_id":"`+h.administer("GET /v1/host/gap", "").RestoreID+`"}`)
	if repeat := h.requireCode(alice.buildSend("kept", 1), ""); repeat.Payment != kept.Payment {
		t.Error("the send before the lost commit does not repeat")
	}
	h.administer("POST /v1/host/rotate", `{"restored":true}`)
	h.requireCode(alice.buildSend("lost", 1), "idempotency_key_reused")
	if balance := h.requireCode(alice.buildRead("balance"), ""); balance.Owned+balance.Sent != 2 {
		t.Errorf("alice has %d owned and %d sent coins, expected 2 in all", balance.Owned, balance.Sent)
	}
}
