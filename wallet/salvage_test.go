package wallet_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/lodestone/wallet"
)

// The tables of package walletstore.
const (
	historyTable  = 3
	progressTable = 16
)

// damageRow flips a bit in each copy of the row id of table, which belongs to the first wallet in directory.
func damageRow(t *testing.T, directory string, table byte, id wallet.OperationID) {
	t.Helper()
	const pageSize, kindOffset, leafKind = 4096, 8, 2
	path, key := filepath.Join(directory, "wallet.db"), binary.BigEndian.AppendUint64([]byte{0, 0, 0, 0, table}, uint64(id))
	content, flipCount := must(os.ReadFile(path)), 0
	for page := range slices.Chunk(content, pageSize) {
		if index := bytes.Index(page, key); index >= 0 && page[kindOffset] == leafKind {
			page[index+len(key)] ^= 1
			flipCount++
		}
	}
	if flipCount == 0 {
		t.Fatalf("wallet.db has no row %d in table %d", id, table)
	}
	requireError(t, os.WriteFile(path, content, 0o600), nil)
}

// salvageWithoutRow closes w, damages a row, and returns the wallet that is restored from its salvage.
func (w *testWallet) salvageWithoutRow(t *testing.T, table byte, id wallet.OperationID) *testWallet {
	t.Helper()
	requireError(t, w.Close(), nil)
	damageRow(t, w.directory, table, id)
	damaged := must(wallet.OpenDamaged(t.Context(), w.directory, wallet.Options{}))
	backup, directory := createBackup(damaged, wallet.BackupOptions{}), createDirectory()
	requireError(t, damaged.Close(), nil)
	must(wallet.Restore(t.Context(), directory, backup, wallet.RestoreOptions{}))
	return openTestWallet(t, directory)
}

// requireKeyOfLostReceive requires that w refuses another payment under the key of request, and repeats request.
func requireKeyOfLostReceive(t *testing.T, w *wallet.Wallet, request wallet.ReceiveRequest, other *wallet.Payment) {
	t.Helper()
	_, err := w.Receive(t.Context(), wallet.ReceiveRequest{Payment: other, IdempotencyKey: request.IdempotencyKey})
	requireError(t, err, wallet.ErrKeyReused)
	repeat := must(w.Receive(t.Context(), request))
	requireError(t, repeat.Err(), nil)
	requireEqual(t, "saved amount of the repeat", repeat.Saved, request.Payment.Amount())
	requireHistoryAddsUp(t, w, request.Payment.Amount())
}

func TestSalvageKeepsTheKeyOfALostReceive(t *testing.T) {
	payer, shop := createTestWallet(t, 8), createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 5).Payment, IdempotencyKey: "order"}
	shop = shop.salvageWithoutRow(t, historyTable, must(shop.Receive(t.Context(), request)).ID)
	requireKeyOfLostReceive(t, shop.Wallet, request, sendCoins(t, payer.Wallet, 3).Payment)
}

func TestRecoveredAccountKeepsTheKeyOfALostReceive(t *testing.T) {
	payer, directory := createTestWallet(t, 8), createDirectory()
	host := createTestHost(t, directory)
	request := wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 5).Payment, IdempotencyKey: "order"}
	received := must(must(host.CreateWallet(t.Context(), "shop")).Receive(t.Context(), request))
	requireError(t, host.Close(), nil)
	damageRow(t, directory, historyTable, received.ID)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	_, err := host.Wallet("shop")
	requireError(t, err, wallet.ErrCorrupt)
	must(host.RecoverWallet(t.Context(), "shop"))
	requireKeyOfLostReceive(t, must(host.Wallet("shop")), request, sendCoins(t, payer.Wallet, 3).Payment)
}

func TestSalvageKeepsTheKeyOfALostCancel(t *testing.T) {
	w := createTestWallet(t, 4)
	first, second := sendCoins(t, w.Wallet, 1), sendCoins(t, w.Wallet, 2)
	request := wallet.CancelRequest{PaymentID: first.ID, IdempotencyKey: "undo"}
	w = w.salvageWithoutRow(t, historyTable, must(w.Cancel(t.Context(), request)).ID)
	_, err := w.Cancel(t.Context(), wallet.CancelRequest{PaymentID: second.ID, IdempotencyKey: "undo"})
	requireError(t, err, wallet.ErrKeyReused)
	requireEqual(t, "saved count of the repeat", must(w.Cancel(t.Context(), request)).Saved, 1)
	requireHistoryAddsUp(t, w.Wallet, 4)
}

func TestLostCancelOfMovedCoinsIsUncertain(t *testing.T) {
	w := createTestWallet(t, 3)
	sent := sendCoins(t, w.Wallet, 3)
	must(w.Cancel(t.Context(), wallet.CancelRequest{Coins: must(w.Operation(sent.ID)).Coins[:1]}))
	request := wallet.CancelRequest{PaymentID: sent.ID, IdempotencyKey: "undo"}
	cancelID := must(w.Cancel(t.Context(), request)).ID
	requireError(t, must(w.Rotate(t.Context(), wallet.RotateRequest{})).Err(), nil)
	w = w.salvageWithoutRow(t, historyTable, cancelID)
	repeat := must(w.Cancel(t.Context(), request))
	requireEqual(t, "uncertain count of the repeat", repeat.Uncertain, 2)
	requireEqual(t, "count that the other cancel has taken back", repeat.AlreadyReceived, 1)
	requireHistoryAddsUp(t, w.Wallet, 3)
}

func TestSalvageFreesTheKeyOfAReceiveThatSavedNothing(t *testing.T) {
	payer, shop := createTestWallet(t, 2), createTestWallet(t, 0)
	request := wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 1).Payment, IdempotencyKey: "order"}
	receivePayment(t, payer.Wallet, request.Payment)
	taken := must(shop.Receive(t.Context(), request))
	requireEqual(t, "taken count", taken.Taken, 1)
	shop = shop.salvageWithoutRow(t, historyTable, taken.ID)
	request.Payment = sendCoins(t, payer.Wallet, 2).Payment
	requireEqual(t, "saved count", must(shop.Receive(t.Context(), request)).Saved, 2)
}

func TestSalvagedPendingReceivePaysItsChange(t *testing.T) {
	for _, price := range []int{20, 15} {
		payer, shop := createDollarWallet(t, 20), createDollarWallet(t, 5, 1)
		unrelated := must(shop.Send(t.Context(), wallet.SendRequest{Amount: 1}))
		request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 20), Amount: price, IdempotencyKey: "order"}
		shop.runOffline(t, func() {
			requireEqual(t, "pending amount", must(shop.Receive(startShortTimeout(t), request)).Pending, 20)
		})
		shop = shop.salvageWithoutRow(t, historyTable, unrelated.ID)
		result := must(shop.Receive(t.Context(), request))
		requireError(t, result.Err(), nil)
		requireEqual(t, "kept amount", result.Kept, price)
		if price < 20 {
			requireEqual(t, "received change", receivePayment(t, payer.Wallet, result.Change.Payment).Saved, 5)
		}
		requireEqual(t, "reserved amount", shop.Balance().Reserved, 0)
	}
}

func TestSalvagedReceiveWithholdsItsLostChange(t *testing.T) {
	payer, shop := createDollarWallet(t, 20), createDollarWallet(t, 5, 5)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 20), Amount: 15, IdempotencyKey: "order"}
	shop = shop.salvageWithoutRow(t, historyTable, must(shop.Receive(t.Context(), request)).Change.ID)
	repeat, err := shop.Receive(t.Context(), request)
	if err != nil || repeat.Saved != 20 || !repeat.IsWithheld || repeat.Change != nil {
		t.Errorf("the repeat has the result %+v and the error %v, expected 20 saved and no second change", repeat, err)
	}
	requireHistoryAddsUp(t, shop.Wallet, 30)
}

func TestSalvagedSendWithoutItsProgressCanBeCancelled(t *testing.T) {
	w := createTestWallet(t, 200)
	sent, coins := sendCoins(t, w.Wallet, 200), must(w.Coins(wallet.CoinQuery{})).Coins
	must(w.Cancel(t.Context(), wallet.CancelRequest{Coins: []wallet.CoinID{coins[0].ID, coins[1].ID}}))
	w = w.salvageWithoutRow(t, progressTable, sent.ID)
	if send := must(w.Operation(sent.ID)); send.Pending != 198 || send.Saved != 2 || send.Uncertain != 0 {
		t.Errorf("the send is %+v, expected 198 unclaimed coins and 2 that were taken back", send)
	}
	if _, err := w.Cancel(t.Context(), wallet.CancelRequest{PaymentID: sent.ID}); errors.Is(err, wallet.ErrCorrupt) {
		t.Fatal(err)
	}
	requireEqual(t, "sent count", w.Balance().Sent, 0)
	requireHistoryAddsUp(t, w.Wallet, 200)
}

func TestRecoverWalletReplacesDamageThatNoRequestHasMet(t *testing.T) {
	payer, directory := createTestWallet(t, 1), createDirectory()
	host := createTestHost(t, directory)
	shop := must(host.CreateWallet(t.Context(), "shop"))
	receivePayment(t, shop, sendCoins(t, payer.Wallet, 1).Payment)
	// So many operations give the history leaves that neither a load nor a restore reads.
	var ids []wallet.OperationID
	for range 150 {
		ids = append(ids, must(shop.Rotate(t.Context(), wallet.RotateRequest{})).ID)
	}
	requireError(t, host.Close(), nil)
	damageRow(t, directory, historyTable, ids[len(ids)/2])
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	must(host.Wallet("shop"))
	must(host.RecoverWallet(t.Context(), "shop"))
	requireError(t, host.WriteBackup(t.Context(), io.Discard, wallet.BackupOptions{}), nil)
}

func TestRepeatOfALostCancelVoidsNoLaterPayment(t *testing.T) {
	w := createTestWallet(t, 5)
	sendCoins(t, w.Wallet, 2)
	request := wallet.CancelRequest{All: true, IdempotencyKey: "undo"}
	cancelID := must(w.Cancel(t.Context(), request)).ID
	sendCoins(t, w.Wallet, 3)
	w = w.salvageWithoutRow(t, historyTable, cancelID)
	_, err := w.Cancel(t.Context(), request)
	requireError(t, err, wallet.ErrOutcomeUnknown)
	requireEqual(t, "sent count", w.Balance().Sent, 3)
}

func TestRepeatOfALostReceiveWithoutChangeIsNoRefusal(t *testing.T) {
	payer, shop := createDollarWallet(t, 5), createDollarWallet(t, 2)
	request := wallet.ReceiveRequest{Payment: sendAmount(t, payer, 5), Amount: 3, IdempotencyKey: "order"}
	receiveID := must(shop.Receive(t.Context(), request)).ID
	receivePayment(t, payer.Wallet, sendAmount(t, shop, 5))
	must(shop.Check(t.Context(), wallet.CheckRequest{}))
	shop = shop.salvageWithoutRow(t, historyTable, receiveID)
	requireError(t, shop.AcknowledgeGap(shop.Gap().RestoreID), nil)
	_, err := shop.Receive(t.Context(), request)
	requireError(t, err, wallet.ErrOutcomeUnknown)
}
