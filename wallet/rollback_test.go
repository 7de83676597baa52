package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/wallet"
)

func TestRestoreIntoAnExistingDirectoryAddsTheLostKeys(t *testing.T) {
	w := createTestWallet(t, 10)
	existing := w.copyDirectory(t)
	path, request := filepath.Join(w.directory, "wallet.db"), wallet.SendRequest{Count: 3, IdempotencyKey: "invoice-1"}
	older := must(os.ReadFile(filepath.Join(existing.directory, "wallet.db")))
	must(w.Send(t.Context(), request))
	requireError(t, errors.Join(w.Close(), existing.Close(), os.WriteFile(path, older, 0o600)), nil)

	backup := createBackup(openTestWallet(t, w.directory), wallet.BackupOptions{})
	must(wallet.Restore(t.Context(), existing.directory, backup, wallet.RestoreOptions{}))
	_, err := openTestWallet(t, existing.directory).Send(t.Context(), request)
	requireError(t, err, wallet.ErrKeyReused)
}

func TestRestoreKeepsTheDatabaseOfALostKeyFile(t *testing.T) {
	w, request := createTestWallet(t, 10), wallet.SendRequest{Count: 3, IdempotencyKey: "invoice-1"}
	seed, first := createBackup(w, wallet.BackupOptions{SeedOnly: true}), must(w.Send(t.Context(), request))
	requireError(t, errors.Join(w.Close(), os.Remove(filepath.Join(w.directory, "wallet.key"))), nil)
	report := must(wallet.Restore(t.Context(), w.directory, seed, wallet.RestoreOptions{Fleet: localFleet.Description}))
	requireEqual(t, "sent coins", report.Balance.Sent, 3)
	requireEqual(t, "ID of the repeat", must(openTestWallet(t, w.directory).Send(t.Context(), request)).ID, first.ID)
}

func TestOlderDatabaseFindsItsCoinsAndPaysNoKeyAgain(t *testing.T) {
	w, payee := createTestWallet(t, 10), createTestWallet(t, 5)
	path, request := filepath.Join(w.directory, "wallet.db"), wallet.SendRequest{Count: 3, IdempotencyKey: "invoice-1"}
	requireError(t, w.Close(), nil)
	older := must(os.ReadFile(path))
	w.Wallet = must(wallet.Open(t.Context(), w.directory, wallet.Options{}))
	incoming, outgoing := sendCoins(t, payee.Wallet, 5).Payment, must(w.Send(t.Context(), request)).Payment
	receivePayment(t, payee.Wallet, outgoing)
	receivePayment(t, w.Wallet, incoming)
	requireError(t, w.Close(), nil)

	requireError(t, os.WriteFile(path, older, 0o600), nil)
	w.Wallet = must(wallet.Open(t.Context(), w.directory, wallet.Options{}))
	requireError(t, w.RestoreErr(), wallet.ErrRestoreUnfinished)
	requireEqual(t, "owned coins", must(w.ResumeRestore(t.Context(), nil)).Balance.Owned, 12)
	w.reopen(t)
	requireError(t, w.RestoreErr(), nil)
	_, err := w.Send(t.Context(), request)
	requireError(t, err, wallet.ErrKeyReused)
	requireGap(t, w.Wallet, wallet.GapOlderCopy, true, 12)
	requireError(t, rotateRestoredCoins(t, w.Wallet).AcknowledgeGap(w.Gap().RestoreID), nil)
	receivePayment(t, payee.Wallet, must(w.Send(t.Context(), wallet.SendRequest{Count: 12, IdempotencyKey: "invoice-2"})).Payment)
}

func TestRefusedRestoreCreatesNoKeyFile(t *testing.T) {
	w := createTestWallet(t, 10)
	retired := w.copyDirectory(t)
	must(w.Send(t.Context(), wallet.SendRequest{Count: 3, IdempotencyKey: "invoice-1"}))
	backup := createBackup(w, wallet.BackupOptions{})
	requireError(t, errors.Join(retired.Close(), os.Remove(filepath.Join(retired.directory, "wallet.key"))), nil)
	_, err := wallet.Restore(t.Context(), retired.directory, backup, wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrExists)
	_, err = wallet.Open(t.Context(), retired.directory, wallet.Options{})
	requireError(t, err, wallet.ErrNotExist)
}

func TestRestoreEncryptsTheKeyFileOfAKeptDatabase(t *testing.T) {
	w := createTestWallet(t, 1)
	backup := createBackup(w, wallet.BackupOptions{})
	requireError(t, errors.Join(w.Close(), os.Remove(filepath.Join(w.directory, "wallet.key"))), nil)
	must(wallet.Restore(t.Context(), w.directory, backup, wallet.RestoreOptions{Passphrase: "correct horse"}))
	_, err := wallet.Open(t.Context(), w.directory, wallet.Options{})
	requireError(t, err, wallet.ErrPassphraseRequired)
}
