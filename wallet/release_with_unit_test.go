package wallet_test

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/wallet"
)

// unitFixture is what v0.5.0 wrote in a fleet with the unit dollar. The wallet "shop" and the account alice of "host"
// each have a pending receive of 20.00 for a price of 15.00, and an unclaimed payment. The shop has paid change for
// paid.txt, bob has made a transfer with change to alice, and carol's account is closed.
//
// The host's daemon was killed, so its accounts exist only in the write-ahead log. To get that log, the empty host was
// first enlarged by a repair state of 8 MiB, whose pages were zeroed once they were free.
const unitFixture releaseFixture = "testdata/release-v0.5.0"

// movedOptions opens a copy of unitFixture, whose wallet.rollback names the original file.
var movedOptions = wallet.Options{IsMoved: true}

// requireStoredJSON requires actual to equal the content of the file name of unitFixture.
func requireStoredJSON[Value any](t *testing.T, name string, actual Value) {
	t.Helper()
	var expected Value
	requireError(t, json.Unmarshal(unitFixture.readFile(name), &expected), nil)
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the result is %+v, expected %+v from %s", actual, expected, name)
	}
}

// requirePendingChange requires that the pending receive of the payment in the file name, once its coin is saved, pays
// the reserved coin as change. reopen closes and opens w.
func requirePendingChange(t *testing.T, w *wallet.Wallet, name string, reopen func() *wallet.Wallet) {
	t.Helper()
	request := wallet.ReceiveRequest{Payment: must(wallet.ParsePayment(unitFixture.readFile(name))), Amount: 1500, IdempotencyKey: "pending"}
	pending := must(w.Receive(startShortTimeout(t), request))
	if !pending.IsRepeat || pending.Pending != 2000 || w.Balance().Reserved != 500 {
		t.Fatalf("the result is %+v with the balance %+v, expected a pending repeat, and 500 reserved", pending, w.Balance())
	}
	saved := client.Entry{Kind: client.EntrySaved, Version: coin.Version{Coin: coin.ID(pending.Coins[0].ID), Generation: 2}, Value: 2000}
	requireError(t, w.StoreEntry(saved), nil)
	w = reopen()
	result := must(w.Receive(startShortTimeout(t), request))
	requireError(t, result.Err(), nil)
	requireEqual(t, "change", result.Change.Amount, 500)
	requireEqual(t, "reserved amount", w.Balance().Reserved, 0)
}

func TestWalletAndBackupWithAUnitOpenWhole(t *testing.T) {
	for index, directory := range unitFixture.copyDirectory(t, "shop") {
		w := &testWallet{must(wallet.Open(t.Context(), directory, movedOptions)), directory}
		w.reopen(t)
		requireStoredJSON(t, "history.json", must(w.History(wallet.HistoryQuery{})))
		requireStoredJSON(t, "balance.json", w.Balance())
		requireEqual(t, "gap", w.Gap(), wallet.Gap{})
		if isBackup := index > 0; !isBackup {
			requireStoredJSON(t, "events.json", must(must(w.EventLog()).Read(t.Context(), wallet.EventQuery{})))
		}
		sent := must(w.Send(t.Context(), wallet.SendRequest{Amount: 100, IdempotencyKey: "order-17"}))
		requireEqual(t, "repeated payment", string(sent.Payment.Encode()), string(bytes.TrimSpace(unitFixture.readFile("unclaimed.txt"))))
		paid := wallet.ReceiveRequest{Payment: must(wallet.ParsePayment(unitFixture.readFile("paid.txt"))), Amount: 1900, IdempotencyKey: "paid"}
		var first wallet.TransferResult
		requireError(t, json.Unmarshal(unitFixture.readFile("paid.json"), &first), nil)
		requireEqual(t, "repeated change", string(must(w.Receive(startShortTimeout(t), paid)).Change.Payment.Encode()), string(first.Change.Payment.Encode()))
		requirePendingChange(t, w.Wallet, "pending.txt", func() *wallet.Wallet {
			w.reopen(t)
			return w.Wallet
		})
		requireError(t, w.Close(), nil)
	}
}

func TestHostWithAWriteAheadLogAndItsBackupOpenWhole(t *testing.T) {
	const sequenceOffset = 40 // The first meta page has the wallet count there.
	directories := unitFixture.copyDirectory(t, "host")
	content := must(io.ReadAll(must(gzip.NewReader(bytes.NewReader(unitFixture.readFile("host/wallet.db.gz"))))))
	requireEqual(t, "wallet count without the log", binary.LittleEndian.Uint64(content[sequenceOffset:]), 0)
	requireError(t, os.WriteFile(filepath.Join(directories[0], "wallet.db"), content, 0o600), nil)
	for index, directory := range directories {
		host := reopenHost(t, must(wallet.OpenHost(t.Context(), directory, movedOptions)), directory)
		requireEqual(t, "gap", host.Gap(), wallet.HostGap{})
		alice := must(host.Wallet("alice"))
		requireStoredJSON(t, "hosted-history.json", must(alice.History(wallet.HistoryQuery{})))
		requireStoredJSON(t, "hosted-balance.json", alice.Balance())
		if isBackup := index > 0; !isBackup {
			requireStoredJSON(t, "host-events.json", must(host.EventLog().Read(t.Context(), wallet.EventQuery{})))
		}
		transfer := wallet.TransferRequest{From: "bob", To: "alice", Amount: 400, IdempotencyKey: "invoice"}
		requireEqual(t, "change of the repeated transfer", must(host.Transfer(startShortTimeout(t), transfer)).Change, 100)
		requireEqual(t, "balance of bob", must(host.Wallet("bob")).Balance(), wallet.Balance{Owned: 800, Sent: 100, Unit: dollar})
		_, err := host.Wallet("carol")
		requireError(t, err, wallet.ErrAccountClosed)
		requirePendingChange(t, alice, "hosted-pending.txt", func() *wallet.Wallet {
			host = reopenHost(t, host, directory)
			return must(host.Wallet("alice"))
		})
	}
}
