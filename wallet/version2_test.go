package wallet_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// Release v0.2.0 wrote testdata/version2: a wallet with its backup and its output of history and balance;
// and a killed host with its backup, each of whose wallets received 10 coins and sent 2. Their fleet does not exist.
func readVersion2Fixture(name string) []byte { return must(os.ReadFile("testdata/version2/" + name)) }

// copyVersion2Fixture returns a copy of the directory name, and a directory from its backup.
func copyVersion2Fixture(t *testing.T, name string) []string {
	copied, restored := createDirectory(), createDirectory()
	requireError(t, os.CopyFS(copied, os.DirFS("testdata/version2/"+name)), nil)
	requireError(t, os.WriteFile(filepath.Join(copied, walletstore.FleetFileName), readVersion2Fixture("fleet.toml"), 0o600), nil)
	backup := must(walletstore.ParseBackup(readVersion2Fixture(name+".backup"), ""))
	requireError(t, walletstore.Create(t.Context(), walletstore.Config{FS: vfs.OS, Directory: restored, IsHost: backup.IsHost}, backup), nil)
	return []string{useUnusedAddresses(t, copied), useUnusedAddresses(t, restored)}
}

// parseEarlierHistory returns the history that an earlier release printed. Each of its coins is worth 1.
func parseEarlierHistory(text []byte) (history wallet.HistoryPage) {
	must(0, json.Unmarshal(text, &history))
	for index := range history.Operations {
		operation := &history.Operations[index]
		operation.Amount, operation.DistinctCoins = operation.CoinCount, operation.CoinCount
	}
	return history
}

func TestVersion2WalletAndBackupOpenWhole(t *testing.T) {
	history := parseEarlierHistory(readVersion2Fixture("history.json"))
	var balance wallet.Balance
	requireError(t, json.Unmarshal(readVersion2Fixture("balance.json"), &balance), nil)
	for _, directory := range copyVersion2Fixture(t, "shop") {
		w := must(wallet.Open(t.Context(), directory, wallet.Options{}))
		if actual := must(w.History(wallet.HistoryQuery{})); !reflect.DeepEqual(actual.Operations, history.Operations) {
			t.Errorf("history is %+v, expected %+v", actual, history)
		}
		sent := must(w.Send(t.Context(), wallet.SendRequest{Count: 1, IdempotencyKey: "order-17"}))
		requireEqual(t, "repeated payment", string(sent.Payment.Encode()), string(bytes.TrimSpace(readVersion2Fixture("unclaimed.txt"))))
		requireEqual(t, "balance", w.Balance(), balance)
		requireEqual(t, "gap", w.Gap(), wallet.Gap{})
		requireError(t, w.Close(), nil)
	}
}

func TestVersion2HostAndBackupOpenWhole(t *testing.T) {
	for _, directory := range copyVersion2Fixture(t, "host") {
		host := must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
		for _, id := range []string{"alice", "bob", "carol"} {
			w := must(host.Wallet(id))
			must(w.Send(t.Context(), wallet.SendRequest{Count: 2, IdempotencyKey: "order-1"}))
			requireEqual(t, "balance after a repeated send", w.Balance(), wallet.Balance{Owned: 8, Sent: 2})
			requireEqual(t, "operation count", len(must(w.History(wallet.HistoryQuery{})).Operations), 2)
		}
		requireError(t, host.Close(), nil)
	}
}
