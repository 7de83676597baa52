package wallet_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/mobile"
	"example.com/lodestone/wallet"
)

// rotateRestoredCoins makes every restored coin of w spendable, and returns w.
func rotateRestoredCoins(t *testing.T, w *wallet.Wallet) *wallet.Wallet {
	t.Helper()
	requireError(t, must(w.Rotate(t.Context(), wallet.RotateRequest{Restored: true})).Err(), nil)
	return w
}

// copyFiles returns a new directory with a copy of the files in source.
func copyFiles(source string) string {
	directory := createDirectory()
	must(0, os.CopyFS(directory, os.DirFS(source)))
	return directory
}

// revertFiles writes the files in snapshot over those of directory, which keep their inodes.
// It removes the witness, as a snapshot of the whole machine does.
func revertFiles(directory, snapshot string) {
	databasePath := must(filepath.EvalSymlinks(filepath.Join(directory, "wallet.db")))
	for _, path := range must(filepath.Glob(filepath.Join(walletstore.GetWitnessDirectory(), "lodestone-wallets-*", "*"))) {
		if content, _ := os.ReadFile(path); strings.HasSuffix(string(content), databasePath) {
			must(0, os.Remove(path))
		}
	}
	for _, entry := range must(os.ReadDir(snapshot)) {
		content := must(os.ReadFile(filepath.Join(snapshot, entry.Name())))
		must(0, os.WriteFile(filepath.Join(directory, entry.Name()), content, 0o600))
	}
}

// takeSnapshot returns a copy of the files of w, which stays open.
func (w *testWallet) takeSnapshot(t *testing.T) string {
	w.reopen(t)
	return copyFiles(w.directory)
}

// revertToSnapshot reopens w with the content of snapshot.
func (w *testWallet) revertToSnapshot(t *testing.T, snapshot string) {
	requireError(t, w.Close(), nil)
	revertFiles(w.directory, snapshot)
	w.Wallet = must(wallet.Open(t.Context(), w.directory, wallet.Options{}))
}

func requireGap(t *testing.T, w *wallet.Wallet, cause wallet.GapCause, isOpen bool, restoredCount int) {
	t.Helper()
	gap := w.Gap()
	requireEqual(t, "gap", gap, wallet.Gap{RestoreID: gap.RestoreID, IsOpen: isOpen, Cause: cause})
	requireEqual(t, "presence of a restore ID", gap.RestoreID != 0, cause != "")
	requireEqual(t, "restored count", w.Balance().Restored, restoredCount)
}

func waitForOwnedCount(t *testing.T, w *wallet.Wallet, expected int) {
	t.Helper()
	waitUntil(t, "a check leaves the expected coins", func() bool {
		must(w.Check(t.Context(), wallet.CheckRequest{}))
		balance := w.Balance()
		return balance.Owned == expected && !balance.RestoreUnfinished
	})
}

func TestRestoredCoinsAreSentAndRotatedOnlyWithConsent(t *testing.T) {
	for _, options := range []wallet.BackupOptions{{}, {SeedOnly: true}} {
		original, payee := createTestWallet(t, 6), createTestWallet(t, 2)
		backup := createBackup(original, options)
		claimed, voided := sendCoins(t, original.Wallet, 2).Payment, sendCoins(t, original.Wallet, 1).Payment
		w := restoreBackup(t, backup)
		requireGap(t, w.Wallet, wallet.GapRestore, true, 6)
		gap, named := w.Gap(), []wallet.CoinID{getFirstCoin(w.Wallet)}
		_, countErr := w.Send(t.Context(), wallet.SendRequest{Count: 1})
		_, namedErr := w.Send(t.Context(), wallet.SendRequest{Coins: named})
		_, rotateErr := w.Rotate(t.Context(), wallet.RotateRequest{Coins: named})
		for _, err := range []error{countErr, namedErr, rotateErr} {
			requireError(t, err, wallet.ErrRestoredCoins)
		}
		receivePayment(t, w.Wallet, sendCoins(t, payee.Wallet, 2).Payment)
		requireOutcomes(t, must(w.Rotate(t.Context(), wallet.RotateRequest{})), "[saved saved]")
		requireOutcomes(t, must(w.Cancel(t.Context(), wallet.CancelRequest{All: true})), "[]")
		requireOutcomes(t, receivePayment(t, payee.Wallet, sendCoins(t, w.Wallet, 2).Payment), "[saved saved]")

		requireOutcomes(t, receivePayment(t, payee.Wallet, claimed), "[saved saved]")
		waitForOwnedCount(t, w.Wallet, 4)
		w.reopen(t)
		requireEqual(t, "gap after a late claim", w.Gap(), gap)
		rotateRestoredCoins(t, w.Wallet)
		requireOutcomes(t, receivePayment(t, payee.Wallet, voided), "[taken]")
		requireError(t, receivePayment(t, payee.Wallet, sendCoins(t, w.Wallet, 4).Payment).Err(), nil)

		requireError(t, w.AcknowledgeGap(gap.RestoreID+1), wallet.ErrOtherGap)
		requireGap(t, w.Wallet, wallet.GapRestore, true, 0)
		for range 2 {
			requireError(t, w.AcknowledgeGap(gap.RestoreID), nil)
			w.reopen(t)
			requireGap(t, w.Wallet, wallet.GapRestore, false, 0)
		}
		requireEqual(t, "reuse of a restore ID", restoreBackup(t, backup).Gap().RestoreID == gap.RestoreID, false)
	}
}

func TestOnlyACopyOfTheDatabaseBeginsAGap(t *testing.T) {
	w := createTestWallet(t, 2)
	path, renamed := filepath.Join(w.directory, "wallet.db"), w.directory+"-renamed"
	requireError(t, errors.Join(w.SetPassphrase("correct horse"), w.SetPassphrase(""), w.Close()), nil)
	requireError(t, errors.Join(os.Chmod(path, 0o700), os.Link(path, path+".link")), nil)
	requireError(t, os.Rename(w.directory, renamed), nil)
	w = openTestWallet(t, renamed)
	requireGap(t, w.Wallet, "", false, 0)

	copied := openTestWallet(t, w.takeSnapshot(t))
	requireGap(t, copied.Wallet, wallet.GapCopy, true, 2)
	requireError(t, copied.RestoreErr(), wallet.ErrRestoreUnfinished)
	gap := copied.Gap()
	copied.reopen(t)
	requireEqual(t, "gap after a restart", copied.Gap(), gap)
	requireError(t, copied.ConfirmMove(), nil)
	copied.reopen(t)
	requireGap(t, copied.Wallet, wallet.GapMove, false, 0)
	requireError(t, copied.RestoreErr(), nil)
	requireGap(t, w.copyDirectory(t).Wallet, "", false, 0)

	partial := w.takeSnapshot(t)
	requireError(t, os.Remove(filepath.Join(partial, "wallet.rollback")), nil)
	requireGap(t, openTestWallet(t, partial).Wallet, wallet.GapCopy, true, 2)
}

func TestConfirmedMoveKeepsAnEarlierGap(t *testing.T) {
	payer := createTestWallet(t, 3)
	w := restoreBackup(t, createBackup(createTestWallet(t, 2), wallet.BackupOptions{}))
	receivePayment(t, w.Wallet, sendCoins(t, payer.Wallet, 3).Payment)
	moved := openTestWallet(t, w.takeSnapshot(t))
	requireGap(t, moved.Wallet, wallet.GapCopy, true, 5)
	requireError(t, moved.ConfirmMove(), nil)
	requireGap(t, moved.Wallet, wallet.GapMove, true, 2)
}

func TestOlderCopyOnAPhoneFindsItsCoinsAndIsNoMove(t *testing.T) {
	w, other := createTestWallet(t, 3), createTestWallet(t, 5)
	older := w.takeSnapshot(t)
	receivePayment(t, w.Wallet, sendCoins(t, other.Wallet, 5).Payment)
	request := wallet.SendRequest{Coins: []wallet.CoinID{getFirstCoin(w.Wallet)}}
	receivePayment(t, other.Wallet, must(w.Send(t.Context(), request)).Payment)
	phone := must(mobile.OpenWallet(older, ""))
	defer func() { requireError(t, phone.Suspend(), nil) }()
	waitUntil(t, "the restore has finished", func() bool { return !phone.GetBalance().RestoreUnfinished })
	requireEqual(t, "restored count", phone.GetBalance().Restored, 7)
	requireEqual(t, "code of the confirmation", mobile.GetErrorCode(phone.ConfirmMove()), "not_moved")
	requireError(t, phone.AcknowledgeGap(phone.GetGap().RestoreID), nil)
	requireEqual(t, "gap", *phone.GetGap(), mobile.Gap{RestoreID: phone.GetGap().RestoreID, Cause: "older_copy"})
	requireErrorCode[string](t, "restored_coins")(phone.SendCoins(1, "order"))
	requireEqual(t, "rotated count", must(phone.RotateRestoredCoins()), 7)
	payment := must(wallet.ParsePayment([]byte(must(phone.SendCoins(7, "order")))))
	requireError(t, receivePayment(t, other.Wallet, payment).Err(), nil)
}

func TestUnexplainedTransferBeginsAGap(t *testing.T) {
	other := createTestWallet(t, 3)
	for name, change := range map[string]func(w *wallet.Wallet) (ownedCount int){
		"spend": func(w *wallet.Wallet) int {
			receivePayment(t, other.Wallet, sendCoins(t, w, 1).Payment)
			return 2
		},
		"rotate": func(w *wallet.Wallet) int {
			must(w.Rotate(t.Context(), wallet.RotateRequest{}))
			return 3
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := createTestWallet(t, 2)
			snapshot := w.takeSnapshot(t)
			ownedCount := change(w.Wallet)
			receivePayment(t, w.Wallet, sendCoins(t, other.Wallet, 1).Payment)
			w.revertToSnapshot(t, snapshot)
			requireGap(t, w.Wallet, "", false, 0)
			startRun(t, w.Run)
			waitForOwnedCount(t, w.Wallet, ownedCount)
			requireGap(t, w.Wallet, wallet.GapUnexplainedTransfer, true, ownedCount)
			requireError(t, w.ConfirmMove(), wallet.ErrNotMoved)
		})
	}
}

func TestUnexplainedSpendOfOneWalletIsAGapOfItsHost(t *testing.T) {
	shop, directory := createTestWallet(t, 4), createDirectory()
	host := createTestHost(t, directory)
	receivePayment(t, must(host.CreateWallet(t.Context(), "payer")), sendCoins(t, shop.Wallet, 2).Payment)
	must(host.CreateWallet(t.Context(), "payee"))
	requireError(t, host.Close(), nil)
	snapshot := copyFiles(directory)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	receivePayment(t, must(host.Wallet("payee")), sendCoins(t, must(host.Wallet("payer")), 1).Payment)
	receivePayment(t, must(host.CreateWallet(t.Context(), "newer")), sendCoins(t, shop.Wallet, 2).Payment)
	requireError(t, host.Close(), nil)
	revertFiles(directory, snapshot)

	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer func() { _ = host.Close() }()
	waitUntil(t, "the host has a gap", func() bool {
		must(must(host.Wallet("payer")).Check(t.Context(), wallet.CheckRequest{}))
		return host.Gap().OpenCount == 2 && host.Gap().IsOpen
	})
	id := host.Gap().RestoreID
	requireEqual(t, "restore ID of a new wallet", must(host.CreateWallet(t.Context(), "newer")).Gap().RestoreID, id)
	for _, expected := range []wallet.HostRotation{{WalletCount: 3, Saved: 4}, {}} {
		requireEqual(t, "rotation", must(host.RotateRestoredCoins(t.Context())), expected)
	}
	requireError(t, host.AcknowledgeGap(id+1), wallet.ErrOtherGap)
	requireError(t, errors.Join(host.AcknowledgeGap(id), host.Close()), nil)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	requireError(t, must(host.CreateWallet(t.Context(), "newest")).RestoreErr(), wallet.ErrRestoreUnfinished)
	closed := wallet.Gap{RestoreID: id, Cause: wallet.GapUnexplainedTransfer}
	requireEqual(t, "gap", host.Gap(), wallet.HostGap{Gap: closed})
	requireError(t, receivePayment(t, shop.Wallet, sendCoins(t, must(host.Wallet("payee")), 1).Payment).Err(), nil)
}

func TestOpeningCompletesTheGapsOfAnEarlierProcess(t *testing.T) {
	for _, test := range []struct {
		entry     ledger.Entry
		cause     wallet.GapCause
		openCount int
	}{
		{ledger.BuildGapEntry(7, ledger.CauseUnexplainedTransfer), wallet.GapUnexplainedTransfer, 2},
		{ledger.Entry{Kind: ledger.EntryRecreated}, wallet.GapRestore, 1}, // An earlier release's unfinished restore.
	} {
		directory := createDirectory()
		host := createTestHost(t, directory)
		must(host.CreateWallet(t.Context(), "bob"))
		requireError(t, must(host.CreateWallet(t.Context(), "alice")).StoreEntry(test.entry), nil)
		requireError(t, host.Close(), nil)
		host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
		requireGap(t, must(host.Wallet("alice")), test.cause, true, 0)
		expected := wallet.HostGap{Gap: must(host.Wallet("alice")).Gap(), OpenCount: test.openCount}
		requireEqual(t, "gap", host.Gap(), expected)
		requireError(t, host.Close(), nil)
	}
}

func TestWrongKeyFileHidesNoCopy(t *testing.T) {
	copied := createTestWallet(t, 1).takeSnapshot(t)
	path := filepath.Join(copied, "wallet.key")
	key, otherKey := must(os.ReadFile(path)), createBackup(createTestWallet(t, 0), wallet.BackupOptions{SeedOnly: true})
	requireError(t, os.WriteFile(path, otherKey, 0o600), nil)
	_, err := wallet.Open(t.Context(), copied, wallet.Options{})
	requireError(t, err, wallet.ErrCorrupt)
	requireError(t, os.WriteFile(path, key, 0o600), nil)
	requireGap(t, openTestWallet(t, copied).Wallet, wallet.GapCopy, true, 1)
}

func TestMovedHostSearchesForNoWallet(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	payment := sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment
	receivePayment(t, must(host.CreateWallet(t.Context(), "alice")), payment)
	requireError(t, host.Close(), nil)
	moved := must(wallet.OpenHost(t.Context(), copyFiles(directory), wallet.Options{}))
	defer moved.Close()
	requireGap(t, must(moved.CreateWallet(t.Context(), "bob")), wallet.GapCopy, true, 0)
	requireEqual(t, "restored count", moved.Balance().Restored, 2)
	requireError(t, moved.ConfirmMove(), nil)
	requireGap(t, must(moved.CreateWallet(t.Context(), "carol")), "", false, 0)
	requireEqual(t, "restored count after the confirmation", moved.Balance().Restored, 0)
	requireEqual(t, "restoring count", moved.Balance().RestoringCount, 0)
	requireEqual(t, "open count", moved.Gap().OpenCount, 0)
}

func TestRunningWalletNoticesTheClaimOfARestoredCoin(t *testing.T) {
	original := createTestWallet(t, 3)
	backup := createBackup(original, wallet.BackupOptions{})
	payment, w := sendCoins(t, original.Wallet, 2).Payment, restoreBackup(t, backup)
	receivePayment(t, createTestWallet(t, 0).Wallet, payment)
	startRun(t, w.Run)
	waitUntil(t, "the wallet has noticed the claim", func() bool { return w.Balance().Owned == 1 })
	requireGap(t, w.Wallet, wallet.GapRestore, true, 1)
}
