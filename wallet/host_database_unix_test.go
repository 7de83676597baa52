//go:build unix

package wallet_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/testenv"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// buildDatabaseOptions has a lease that no busy machine lets expire.
func buildDatabaseOptions(server *testenv.Postgres) wallet.Options {
	database := wallet.DatabaseOptions{URL: server.GetURL(), Password: testenv.PostgresPassword, Lease: time.Hour}
	return wallet.Options{Database: database}
}

func TestHostOfAnEarlierReleaseMovesToADatabase(t *testing.T) {
	server := testenv.StartPostgres(t)
	options := buildDatabaseOptions(server)
	for _, directory := range copyVersion2Fixture(t, "host") {
		server.Execute("DROP TABLE IF EXISTS lodestone_host, lodestone_rows")
		requireError(t, wallet.MoveHostToDatabase(t.Context(), directory, options), nil)
		host := must(wallet.OpenHost(t.Context(), directory, options))
		for _, id := range []string{"alice", "bob", "carol"} {
			w := must(host.Wallet(id))
			must(w.Send(t.Context(), wallet.SendRequest{Count: 2, IdempotencyKey: "order-1"}))
			requireEqual(t, "balance after a repeated send", w.Balance(), wallet.Balance{Owned: 8, Sent: 2})
			requireEqual(t, "operation count", len(must(w.History(wallet.HistoryQuery{})).Operations), 2)
		}
		requireError(t, host.Close(), nil)
		requireError(t, os.Remove(filepath.Join(directory, walletstore.PositionFileName)), nil)
		_, err := wallet.OpenHost(t.Context(), directory, wallet.Options{})
		requireError(t, err, wallet.ErrInDatabase)
	}
}

func TestHostInADatabaseIsRepairedBackedUpAndRecovered(t *testing.T) {
	server, directory := testenv.StartPostgres(t), createDirectory()
	options := buildDatabaseOptions(server)
	host := createTestHost(t, directory)
	must(host.CreateWallet(t.Context(), "alice"))
	bob := must(host.CreateWallet(t.Context(), "bob"))
	requireError(t, receivePayment(t, bob, sendCoins(t, createTestWallet(t, 300).Wallet, 300).Payment).Err(), nil)
	request := wallet.SendRequest{Count: 2, IdempotencyKey: "order"}
	first := must(bob.Send(t.Context(), request))
	requireError(t, errors.Join(host.Close(), wallet.MoveHostToDatabase(t.Context(), directory, options)), nil)
	host = must(wallet.OpenHost(t.Context(), directory, options))
	var backup bytes.Buffer
	requireError(t, errors.Join(host.WriteBackup(t.Context(), &backup, wallet.BackupOptions{}), host.Close()), nil)
	restored := must(wallet.RestoreHost(t.Context(), createDirectory(), &backup, wallet.RestoreOptions{}))
	requireEqual(t, "owned coins in the backup", restored.Balance().Owned, 298)
	requireError(t, restored.Close(), nil)

	server.Execute(`UPDATE lodestone_rows SET value = value || '\x00' WHERE key = '\x0000000101'`) // The header of bob.
	host = must(wallet.OpenHost(t.Context(), directory, options))
	t.Cleanup(func() { _ = host.Close() })
	_, err := host.Wallet("bob")
	requireError(t, err, wallet.ErrCorrupt)
	bob = must(host.RecoverWallet(t.Context(), "bob"))
	requireEqual(t, "ID of the repeat", must(bob.Send(t.Context(), request)).ID, first.ID)
	alice := must(host.Wallet("alice"))
	requireError(t, receivePayment(t, alice, first.Payment).Err(), nil)

	watched := must(alice.ExportWatchOnly())
	wipeServer(3)
	startRun(t, host.Run)
	waitUntil(t, "the coins are repaired", func() bool {
		return must(wallet.CheckWatchOnly(t.Context(), watched, nil)).Healthy == 2
	})
}

func TestHostWithoutItsDatabaseFailsEveryCallUntilItIsReopened(t *testing.T) {
	server, directory := testenv.StartPostgres(t), createDirectory()
	options := buildDatabaseOptions(server)
	host := must(wallet.CreateHost(t.Context(), directory, localFleet.Description, options))
	alice := must(host.CreateWallet(t.Context(), "alice"))
	requireError(t, receivePayment(t, alice, sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment).Err(), nil)
	server.Crash()
	request := wallet.SendRequest{Count: 1, IdempotencyKey: "order"}
	for range 2 {
		_, err := alice.Send(t.Context(), request)
		requireError(t, err, wallet.ErrUnavailable)
	}
	requireError(t, host.Run(t.Context()), wallet.ErrUnavailable)
	_, historyErr := alice.History(wallet.HistoryQuery{})
	_, walletErr := host.Wallet("alice")
	for _, err := range []error{historyErr, walletErr, host.Err(), host.Close()} {
		requireError(t, err, wallet.ErrUnavailable)
	}

	server.Start()
	host = must(wallet.OpenHost(t.Context(), directory, options))
	defer host.Close()
	alice = must(host.Wallet("alice"))
	requireEqual(t, "is the send a repeat", must(alice.Send(t.Context(), request)).IsRepeat, false)
	requireEqual(t, "owned coins", alice.Balance().Owned, 1)
	requireEqual(t, "gap", host.Gap(), wallet.HostGap{})
	_, err := wallet.Create(t.Context(), createDirectory(), localFleet.Description, options)
	requireError(t, err, wallet.ErrDatabaseConfig)
}

func TestMoveLeavesNoTokenAndNoRestoreMarkInTheDirectory(t *testing.T) {
	directory, options := createDirectory(), buildDatabaseOptions(testenv.StartPostgres(t))
	requireError(t, createTestHost(t, directory).Close(), nil)
	markPath := filepath.Join(directory, walletstore.RestoredFileName)
	steps := []func() error{
		func() error { return wallet.MoveHostToDatabase(t.Context(), directory, options) },
		// The move of v0.5.0 left both.
		func() error { return must(wallet.OpenHost(t.Context(), directory, options)).Close() },
	}
	for _, runStep := range steps {
		tokens := must(walletstore.OpenTokenFile(vfs.OS, directory))
		err := tokens.Update(func(rows *treefile.Transaction) error {
			return errors.Join(rows.Put([]byte("token/alice"), []byte{1}), rows.Put([]byte("closed/bob"), []byte{1}))
		})
		requireError(t, errors.Join(err, tokens.Close(), os.WriteFile(markPath, nil, 0o600)), nil)
		requireError(t, runStep(), nil)

		var keys []string
		tokens = must(walletstore.OpenTokenFile(vfs.OS, directory))
		err = tokens.View(func(rows *treefile.Transaction) error {
			for key := range rows.ListAllRows() {
				keys = append(keys, string(key))
			}
			return nil
		})
		requireError(t, errors.Join(err, tokens.Close()), nil)
		requireEqual(t, "keys in tokens.db", strings.Join(keys, " "), "closed/bob")
		_, err = os.Stat(markPath)
		requireError(t, err, os.ErrNotExist)
	}
}

func TestStandbyChecksTheFleetFileAndKeepsTheLastValidOne(t *testing.T) {
	directory, options := createDirectory(), buildDatabaseOptions(testenv.StartPostgres(t))
	host := must(wallet.CreateHost(t.Context(), directory, localFleet.Description, options))
	standbyDirectory := t.TempDir()
	key := must(os.ReadFile(filepath.Join(directory, walletstore.HostKeyFileName)))
	requireError(t, os.WriteFile(filepath.Join(standbyDirectory, walletstore.HostKeyFileName), key, 0o600), nil)
	for _, parent := range []string{directory, standbyDirectory} {
		requireError(t, os.WriteFile(filepath.Join(parent, walletstore.FleetFileName), []byte("["), 0o600), nil)
	}
	_, err := wallet.OpenHost(t.Context(), standbyDirectory, options)
	requireError(t, err, fleet.ErrInvalid)
	requireError(t, host.Close(), nil)
	host, err = wallet.OpenHost(t.Context(), directory, options)
	requireError(t, err, nil)
	requireEqual(t, "fleet ID", host.Fleet().ID, localFleet.Description.ID)
	requireError(t, host.Close(), nil)
}
