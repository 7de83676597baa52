package wallet_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// releaseFixture is a directory of testdata that an earlier release wrote. Its fleet does not exist.
// The wallet "shop" has an unclaimed payment, a pending rotate and a pending receive without a key. Each wallet of
// "host" received 10 coins and sent 2; alice has a pending receive, and carol's account is closed and exported.
type releaseFixture string

var releaseFixtures = []releaseFixture{"testdata/release-v0.3.0", "testdata/release-v0.4.0"}

func (f releaseFixture) readFile(name string) []byte {
	return must(os.ReadFile(filepath.Join(string(f), name)))
}

// unusedAddresses are reserved for the test process, and no server listens on them.
var unusedAddresses = sync.OnceValue(func() []fleet.Addresses { return must(localfleet.FindFreeAddresses()) })

// useUnusedAddresses puts unusedAddresses into the fleet file of directory, and returns directory.
// Another test's fleet may listen on the ports of a fixture, and its replies would make coins suspect.
func useUnusedAddresses(t *testing.T, directory string) string {
	path := filepath.Join(directory, walletstore.FleetFileName)
	description := must(fleet.Load(path))
	for index, addresses := range unusedAddresses() {
		description.Servers[index].Addresses = addresses
	}
	requireError(t, os.WriteFile(path, description.Encode(), 0o600), nil)
	return directory
}

// importBackup returns a directory with the content of the backup name.
func (f releaseFixture) importBackup(t *testing.T, name, passphrase string) string {
	backup := must(walletstore.ParseBackup(f.readFile(name), passphrase))
	config := walletstore.Config{FS: vfs.OS, Directory: createDirectory(), IsHost: backup.IsHost}
	requireError(t, walletstore.Create(t.Context(), config, backup), nil)
	return useUnusedAddresses(t, config.Directory)
}

// copyDirectory returns a copy of the directory name, and a directory from its backup.
func (f releaseFixture) copyDirectory(t *testing.T, name string) []string {
	copied := createDirectory()
	requireError(t, os.CopyFS(copied, os.DirFS(filepath.Join(string(f), name))), nil)
	requireError(t, os.WriteFile(filepath.Join(copied, walletstore.FleetFileName), f.readFile("fleet.toml"), 0o600), nil)
	return []string{useUnusedAddresses(t, copied), f.importBackup(t, name+".backup", "")}
}

// requirePendingRepeat expects that a receive of the payment in text repeats a stored one, which has two open coins.
func requirePendingRepeat(t *testing.T, w *wallet.Wallet, text []byte, key string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	result := must(w.Receive(ctx, wallet.ReceiveRequest{Payment: must(wallet.ParsePayment(text)), IdempotencyKey: key}))
	requireOutcomes(t, result, "[pending pending]")
	requireEqual(t, "IsRepeat", result.IsRepeat, true)
}

func TestWalletAndBackupOfEarlierReleasesOpenWhole(t *testing.T) {
	for _, fixture := range releaseFixtures {
		history := parseEarlierHistory(fixture.readFile("history.json"))
		var balance wallet.Balance
		requireError(t, json.Unmarshal(fixture.readFile("balance.json"), &balance), nil)
		for _, directory := range fixture.copyDirectory(t, "shop") {
			w := &testWallet{must(wallet.Open(t.Context(), directory, wallet.Options{})), directory}
			w.reopen(t)
			actual := must(w.History(wallet.HistoryQuery{})).Operations
			requireEqual(t, "operation count", len(actual), len(history.Operations))
			for index, expected := range history.Operations {
				expected.IsUndelivered = actual[index].IsUndelivered // v0.3.0 lacks that field.
				if !reflect.DeepEqual(actual[index], expected) {
					t.Errorf("%s: operation is %+v, expected %+v", fixture, actual[index], expected)
				}
			}
			sent := must(w.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: "order-17"}))
			unclaimed := bytes.TrimSpace(fixture.readFile("unclaimed.txt"))
			requireEqual(t, "repeated payment", string(sent.Payment.Encode()), string(unclaimed))
			requirePendingRepeat(t, w.Wallet, fixture.readFile("pending.txt"), "")
			requireEqual(t, "balance", w.Balance(), balance)
			requireEqual(t, "gap", w.Gap(), wallet.Gap{})
			requireError(t, w.Close(), nil)
		}
	}
}

func TestHostAndBackupOfEarlierReleasesOpenWhole(t *testing.T) {
	for _, fixture := range releaseFixtures {
		for _, directory := range fixture.copyDirectory(t, "host") {
			host := must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
			// The sums include the closed account carol.
			expected := wallet.HostBalance{Balance: wallet.Balance{Owned: 24, Sent: 6, Incoming: 2}, WalletCount: 2}
			requireEqual(t, "balance after the upgrade", host.Balance(), expected)
			requireError(t, host.Close(), nil)
			host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
			requireEqual(t, "stored balance", host.Balance(), expected)
			requireEqual(t, "selected coin count", must(host.CountSelectedCoins(1)), 20)
			for id, incomingCount := range map[string]int{"alice": 2, "bob": 0} {
				w := must(host.Wallet(id))
				must(w.Send(t.Context(), wallet.SendRequest{Count: 2, IdempotencyKey: "order-1"}))
				requireEqual(t, "balance", w.Balance(), wallet.Balance{Owned: 8, Sent: 2, Incoming: incomingCount})
			}
			requirePendingRepeat(t, must(host.Wallet("alice")), fixture.readFile("hosted-pending.txt"), "pending")
			_, err := host.Wallet("carol")
			requireError(t, err, wallet.ErrAccountClosed)
			requireError(t, host.Close(), nil)
		}
	}
}

func TestAccountExportOfEarlierReleasesOpensWhole(t *testing.T) {
	for _, fixture := range releaseFixtures {
		w := must(wallet.Open(t.Context(), fixture.importBackup(t, "carol.export", "correct horse"), wallet.Options{}))
		requireEqual(t, "balance", w.Balance(), wallet.Balance{Owned: 8, Sent: 2})
		requireEqual(t, "operation count", len(must(w.History(wallet.HistoryQuery{})).Operations), 2)
		requireError(t, w.Close(), nil)
	}
}
