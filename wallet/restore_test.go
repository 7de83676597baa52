package wallet_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"

	"example.com/lodestone/wallet"
)

func TestRestoreRefusesADirectoryWithAnOlderCopy(t *testing.T) {
	original, directory := createTestWallet(t, 3), createDirectory()
	older := createBackup(original, wallet.BackupOptions{})
	must(original.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: "order"}))
	newer := createBackup(original, wallet.BackupOptions{})
	for range 2 {
		must(wallet.Restore(t.Context(), directory, older, wallet.RestoreOptions{}))
	}
	_, err := wallet.Restore(t.Context(), directory, newer, wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrExists)
}

func TestRepeatedRestoreAppliesItsPassphrase(t *testing.T) {
	backup, directory := createBackup(createTestWallet(t, 0), wallet.BackupOptions{}), createDirectory()
	for _, passphrase := range []string{"", "secret"} {
		must(wallet.Restore(t.Context(), directory, backup, wallet.RestoreOptions{Passphrase: passphrase}))
	}
	_, err := wallet.Open(t.Context(), directory, wallet.Options{})
	requireError(t, err, wallet.ErrPassphraseRequired)
}

func TestRestoreIntoAnOccupiedDirectoryReturnsErrExists(t *testing.T) {
	backup, encrypted, hosted := createBackup(createTestWallet(t, 0), wallet.BackupOptions{}), createDirectory(), createDirectory()
	must(0, must(wallet.Create(t.Context(), encrypted, localFleet.Description, wallet.Options{Passphrase: "other"})).Close())
	must(0, createTestHost(t, hosted).Close())
	for _, directory := range []string{encrypted, hosted} {
		_, err := wallet.Restore(t.Context(), directory, backup, wallet.RestoreOptions{Passphrase: "secret"})
		requireError(t, err, wallet.ErrExists)
		requireEqual(t, "whether the error is about the passphrase", errors.Is(err, wallet.ErrWrongPassphrase), false)
	}
}

func TestRestoreHostIsRepeatableWithTheSameBackupOnly(t *testing.T) {
	host, directory := createTestHost(t, createDirectory()), createDirectory()
	must(host.CreateWallet(t.Context(), "alice"))
	older := writeHostBackup(t, host).Bytes()
	for range 2 {
		restored := must(wallet.RestoreHost(t.Context(), directory, bytes.NewReader(older), wallet.RestoreOptions{}))
		alice := must(restored.Wallet("alice"))
		requireError(t, alice.RestoreErr(), wallet.ErrRestoreUnfinished)
		must(alice.ResumeRestore(t.Context(), nil))
		requireError(t, restored.Close(), nil)
	}
	must(host.CreateWallet(t.Context(), "bob"))
	_, err := wallet.RestoreHost(t.Context(), directory, writeHostBackup(t, host), wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrExists)
}

func TestHistoryOfAFinishedRestoreHasItsCoins(t *testing.T) {
	const coinCount = 3
	payer, host := createTestWallet(t, coinCount), createTestHost(t, createDirectory())
	original := must(host.CreateWallet(t.Context(), "alice"))
	backup := writeHostBackup(t, host).Bytes()
	receivePayment(t, original, sendCoins(t, payer.Wallet, coinCount).Payment)
	// The interval between the end of a restore and its sync is short, so the test polls through several.
	for range 5 {
		restored := restoreHost(t, bytes.NewBuffer(backup))
		alice := must(restored.Wallet("alice"))
		startRun(t, restored.Run)
		page := wallet.HistoryPage{RestoreUnfinished: true}
		for page.RestoreUnfinished {
			page = must(alice.History(wallet.HistoryQuery{}))
		}
		sum := 0
		for _, operation := range page.Operations {
			sum += operation.BalanceChange
		}
		requireEqual(t, "sum of the first history without RestoreUnfinished", sum, coinCount)
	}
}

func TestConcurrentRestoresInAnOutageShareAnAttempt(t *testing.T) {
	host := createTestHost(t, createDirectory())
	receivePayment(t, must(host.CreateWallet(t.Context(), "alice")), sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment)
	alice := must(restoreHost(t, writeHostBackup(t, host)).Wallet("alice"))
	errs := make([]error, 4)
	runWithoutQuorum(t, func(context.Context) {
		var calls sync.WaitGroup
		for index := range errs {
			calls.Go(func() { _, errs[index] = alice.ResumeRestore(t.Context(), nil) })
		}
		calls.Wait()
	})
	// Each attempt builds an error of its own.
	attemptErrs := map[error]bool{}
	for _, err := range errs {
		requireError(t, err, wallet.ErrNoQuorum)
		attemptErrs[err] = true
	}
	if len(attemptErrs) > 2 {
		t.Errorf("%d calls made %d attempts, expected at most 2", len(errs), len(attemptErrs))
	}
	_, err := alice.ResumeRestore(t.Context(), nil)
	requireError(t, err, nil)
	requireError(t, alice.RestoreErr(), nil)
}
