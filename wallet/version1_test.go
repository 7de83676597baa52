package wallet_test

import (
	"bytes"
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// Release v0.1.0 wrote testdata/version1: an encrypted wallet with a pending receive, an unclaimed
// payment and a coin that a copy spent; its backup; and its output of history and list.
func TestVersion1DirectoryAndBackupOpenWhole(t *testing.T) {
	const passphrase = "correct horse"
	readFixture := func(name string) []byte { return must(os.ReadFile("testdata/version1/" + name)) }
	history := parseEarlierHistory(readFixture("history.json"))
	var coins wallet.CoinPage
	requireError(t, json.Unmarshal(readFixture("coins.json"), &coins), nil)
	copied, restored := createDirectory(), createDirectory()
	requireError(t, os.CopyFS(copied, os.DirFS("testdata/version1/shop")), nil)
	backup := must(walletstore.ParseBackup(readFixture("shop.backup"), passphrase))
	requireError(t, walletstore.Create(t.Context(), walletstore.Config{FS: vfs.OS, Directory: restored}, backup), nil)

	// Nothing here asks a server: the fleet of the fixture does not exist.
	for _, directory := range []string{useUnusedAddresses(t, copied), useUnusedAddresses(t, restored)} {
		w := must(wallet.Open(t.Context(), directory, wallet.Options{Passphrase: passphrase}))
		requireHistoryAddsUp(t, w, 6)
		requireEqual(t, "gap", w.Gap(), wallet.Gap{})
		requireEqual(t, "stored token count", w.CountStoredTokens(), 2*25)
		operations := must(w.History(wallet.HistoryQuery{})).Operations
		requireEqual(t, "kind of the newest operation", operations[0].Kind, wallet.KindSpent)
		requireEqual(t, "its balance change", operations[0].BalanceChange, -1)
		for index := range operations {
			operations[index].BalanceChange = 0
		}
		coins.RestoreUnfinished = directory == copied
		if actual := must(w.Coins(wallet.CoinQuery{})); !reflect.DeepEqual(operations[1:], history.Operations) || !reflect.DeepEqual(actual, coins) {
			t.Errorf("history %+v and coins %+v, expected %+v and %+v", operations[1:], actual, history.Operations, coins)
		}
		sent := must(w.Send(t.Context(), wallet.SendRequest{Coins: []wallet.CoinID{1, 2}, IdempotencyKey: "payroll-1"}))
		requireEqual(t, "repeated payment", string(sent.Payment.Encode()), string(bytes.TrimSpace(readFixture("unclaimed.txt"))))
		requireEqual(t, "ID of the payment", must(w.FindPayment(sent.Payment)), 6)
		request := wallet.ReceiveRequest{Payment: must(wallet.ParsePayment(readFixture("received.txt")))}
		requireError(t, must(w.Receive(t.Context(), request)).Err(), wallet.ErrAlreadyReceived)
		request.IdempotencyKey = "order-1"
		requireEqual(t, "saved count of the repeat", must(w.Receive(t.Context(), request)).Saved, 1)
		requirePendingRepeat(t, w, readFixture("pending.txt"), "order-2")
		requireError(t, w.Close(), nil)
	}
}
