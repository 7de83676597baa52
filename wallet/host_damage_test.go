package wallet_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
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
	damageSecondWallet(t, directory)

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
	bob := rotateRestoredCoins(t, must(host.Wallet("bob")))
	receivePayment(t, must(host.Wallet("alice")), sendCoins(t, bob, 5).Payment)
}

func TestRecoverWalletReplacesOneWhoseDamageOnlyTheRestoreMeets(t *testing.T) {
	// So many keys give the index more leaves than a load reads.
	const coinCount, keyCount = 2000, 800
	directory, payer := createDirectory(), createTestWallet(t, 2*coinCount).Wallet
	host := createTestHost(t, directory)
	bob := must(host.CreateWallet(t.Context(), "bob"))
	receivePayment(t, bob, sendCoins(t, payer, coinCount).Payment)
	for key := range keyCount {
		must(bob.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: strconv.Itoa(key)}))
	}
	requireError(t, host.Close(), nil)
	path, indexPrefix := filepath.Join(directory, "wallet.db"), []byte{0, 0, 0, 0, 4}
	data := must(os.ReadFile(path))
	// The restore finds this payment, which data lacks, and adds it to the index.
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	receivePayment(t, must(host.Wallet("bob")), sendCoins(t, payer, coinCount).Payment)
	requireError(t, host.Close(), nil)
	const pageSize = 4096
	for offset := 0; offset < len(data); offset += pageSize {
		if bytes.Count(data[offset:offset+pageSize], indexPrefix) < 10 {
			continue
		}
		damagedData := slices.Clone(data)
		damagedData[offset+100] ^= 1
		requireError(t, os.WriteFile(path, damagedData, 0o600), nil)
		host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
		loaded, loadErr := host.Wallet("bob")
		recovered, err := host.RecoverWallet(t.Context(), "bob")
		requireError(t, err, nil)
		requireEqual(t, "owned coins", recovered.Balance().Owned, 2*coinCount-keyCount)
		// Damage that neither the load nor the restore meets stays, and fails a later lookup.
		if recovered != loaded {
			for key := range keyCount {
				_, err := recovered.OperationByKey(strconv.Itoa(key))
				if err != nil && !errors.Is(err, wallet.ErrKeyReused) {
					t.Fatalf("error of key %d is %v, expected none or wallet.ErrKeyReused", key, err)
				}
			}
		}
		requireError(t, host.Close(), nil)
		if loadErr == nil && recovered != loaded {
			return
		}
	}
	t.Error("no damaged leaf of the index was met only by the restore")
}

func TestRecoveredWalletRepeatsItsKeyedSend(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	must(host.CreateWallet(t.Context(), "alice"))
	bob := must(host.CreateWallet(t.Context(), "bob"))
	receivePayment(t, bob, sendCoins(t, createTestWallet(t, 5).Wallet, 5).Payment)
	request := wallet.SendRequest{Count: 2, IdempotencyKey: "order"}
	first := must(bob.Send(t.Context(), request))
	requireError(t, host.Close(), nil)
	damageSecondWallet(t, directory)

	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	requireError(t, host.WriteBackup(t.Context(), io.Discard, wallet.BackupOptions{}), wallet.ErrCorrupt)
	bob = must(host.RecoverWallet(t.Context(), "bob"))
	requireEqual(t, "ID of the repeat", must(bob.Send(t.Context(), request)).ID, first.ID)
	requireEqual(t, "owned coins", bob.Balance().Owned, 3)
	requireError(t, must(bob.Cancel(t.Context(), wallet.CancelRequest{PaymentID: first.ID})).Err(), nil)
	requireEqual(t, "owned coins after the cancel", bob.Balance().Owned, 5)
	requireError(t, host.WriteBackup(t.Context(), io.Discard, wallet.BackupOptions{}), nil)
}

func TestHostNoticesAClaimInTheReplacementOfADamagedWallet(t *testing.T) {
	directory := createDirectory()
	host := createFundedHost(t, directory, 1, "alice", "bob")
	payment := sendCoins(t, must(host.Wallet("bob")), 1).Payment
	requireError(t, host.Close(), nil)
	damageSecondWallet(t, directory)

	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	t.Cleanup(func() { _ = host.Close() })
	startRun(t, host.RunClaimChecks)
	bob := must(host.RecoverWallet(t.Context(), "bob"))
	requireEqual(t, "sent coins", bob.Balance().Sent, 1)
	receivePayment(t, must(host.Wallet("alice")), payment)
	waitUntil(t, "the claim is noticed", func() bool { return bob.Balance().Sent == 0 })
}

func TestBackupOfADamagedWalletKeepsItsKeys(t *testing.T) {
	w, request := createTestWallet(t, 5), wallet.SendRequest{Count: 2, IdempotencyKey: "order"}
	first := must(w.Send(t.Context(), request))
	requireError(t, w.Close(), nil)
	damageLedger(t, w.directory, 0)
	_, err := wallet.Open(t.Context(), w.directory, wallet.Options{})
	requireError(t, err, wallet.ErrCorrupt)

	var backup bytes.Buffer
	damaged := must(wallet.OpenDamaged(t.Context(), w.directory, wallet.Options{}))
	requireError(t, errors.Join(damaged.WriteBackup(t.Context(), &backup, wallet.BackupOptions{}), damaged.Close()), nil)
	directory := createDirectory()
	must(wallet.Restore(t.Context(), directory, backup.Bytes(), wallet.RestoreOptions{}))
	w.Wallet = must(wallet.Open(t.Context(), directory, wallet.Options{}))
	requireEqual(t, "ID of the repeat", must(w.Send(t.Context(), request)).ID, first.ID)
	requireEqual(t, "owned coins", w.Balance().Owned, 3)
}

func TestRestoreCreatesTheKeyFileOfADamagedWallet(t *testing.T) {
	w, olderDirectory := createTestWallet(t, 5), createDirectory()
	storedRequest, laterRequest := wallet.SendRequest{Count: 2, IdempotencyKey: "stored"}, wallet.SendRequest{Count: 1, IdempotencyKey: "later"}
	first := must(w.Send(t.Context(), storedRequest))
	requireError(t, errors.Join(w.Close(), os.CopyFS(olderDirectory, os.DirFS(w.directory)), os.Remove(filepath.Join(olderDirectory, "wallet.key"))), nil)
	damageLedger(t, olderDirectory, 0)
	w.Wallet = must(wallet.Open(t.Context(), w.directory, wallet.Options{}))
	must(w.Send(t.Context(), laterRequest))

	_, err := wallet.Restore(t.Context(), olderDirectory, createBackup(w, wallet.BackupOptions{}), wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrCorrupt)
	damaged, err := wallet.OpenDamaged(t.Context(), olderDirectory, wallet.Options{})
	requireError(t, err, nil)
	var salvage bytes.Buffer
	requireError(t, errors.Join(damaged.WriteBackup(t.Context(), &salvage, wallet.BackupOptions{}), damaged.Close()), nil)
	directory := createDirectory()
	must(wallet.Restore(t.Context(), directory, salvage.Bytes(), wallet.RestoreOptions{}))
	restored := openTestWallet(t, directory)
	requireEqual(t, "ID of the repeat", must(restored.Send(t.Context(), storedRequest)).ID, first.ID)
	_, err = restored.Send(t.Context(), laterRequest)
	requireError(t, err, wallet.ErrKeyReused)
}

func TestClosedAccountStaysClosedAndKeepsItsCoinsAfterDamage(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	must(host.CreateWallet(t.Context(), "alice"))
	receivePayment(t, must(host.CreateWallet(t.Context(), "bob")), sendCoins(t, createTestWallet(t, 5).Wallet, 5).Payment)
	requireError(t, host.CloseAccount("bob", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	requireError(t, host.Close(), nil)
	damageSecondWallet(t, directory)

	for _, damagedCount := range []int{1, 0} {
		host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
		requireEqual(t, "damaged wallet count", len(host.ListDamagedWallets()), damagedCount)
		_, err := host.RecoverWallet(t.Context(), "bob")
		requireError(t, err, wallet.ErrAccountClosed)
		requireEqual(t, "open account count", host.WalletCount(), 1)
		closed := must(host.ClosedAccount("bob"))
		must(closed.ResumeRestore(t.Context(), nil))
		requireHistoryAddsUp(t, closed, 5)
		requireError(t, host.Close(), nil)
	}
}

func damageSecondWallet(t *testing.T, directory string) { damageLedger(t, directory, 1) }

// damageLedger overwrites the key of a ledger row, whose page also holds the header of a small wallet.
func damageLedger(t *testing.T, directory string, walletNumber byte) {
	t.Helper()
	path, ledgerPrefix := filepath.Join(directory, "wallet.db"), []byte{0, 0, 0, walletNumber, 2, 11: 0}
	requireError(t, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), ledgerPrefix, make([]byte, len(ledgerPrefix))), 0o600), nil)
}

func TestRestoreCreatesTheKeyFileOfAHostWithADamagedWallet(t *testing.T) {
	directory, olderDirectory := createDirectory(), createDirectory()
	host := createTestHost(t, directory)
	receivePayment(t, must(host.CreateWallet(t.Context(), "alice")), sendCoins(t, createTestWallet(t, 1).Wallet, 1).Payment)
	receivePayment(t, must(host.CreateWallet(t.Context(), "bob")), sendCoins(t, createTestWallet(t, 5).Wallet, 5).Payment)
	requireError(t, errors.Join(host.Close(), os.CopyFS(olderDirectory, os.DirFS(directory)), os.Remove(filepath.Join(olderDirectory, "host.key"))), nil)
	damageSecondWallet(t, olderDirectory)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	request := wallet.SendRequest{Count: 2, IdempotencyKey: "order"}
	must(must(host.Wallet("bob")).Send(t.Context(), request))
	var backup, laterBackup bytes.Buffer
	requireError(t, host.WriteBackup(t.Context(), &backup, wallet.BackupOptions{}), nil)
	sendCoins(t, must(host.Wallet("alice")), 1)
	requireError(t, errors.Join(host.WriteBackup(t.Context(), &laterBackup, wallet.BackupOptions{}), host.Close()), nil)

	_, err := wallet.RestoreHost(t.Context(), olderDirectory, &laterBackup, wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrExists) // The intact wallet shows that the directory is older.
	_, err = wallet.OpenHost(t.Context(), olderDirectory, wallet.Options{})
	requireError(t, err, wallet.ErrNotExist)

	_, err = wallet.RestoreHost(t.Context(), olderDirectory, &backup, wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrCorrupt)
	host, err = wallet.OpenHost(t.Context(), olderDirectory, wallet.Options{})
	requireError(t, err, nil)
	defer host.Close()
	requireEqual(t, "owned coins of the intact wallet", must(host.Wallet("alice")).Balance().Owned, 1)
	_, err = must(host.RecoverWallet(t.Context(), "bob")).Send(t.Context(), request)
	requireError(t, err, wallet.ErrKeyReused)
}
