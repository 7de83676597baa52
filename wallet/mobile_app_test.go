package wallet_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"example.com/lodestone/mobile"
	"example.com/lodestone/wallet"
)

const syncTimeoutMillis = 60_000

func generateKeystoreKey() []byte {
	key := make([]byte, mobile.KeySize)
	must(rand.Read(key))
	return key
}

// openPhone returns a resumed mobile wallet with coinCount coins, and its directory.
func openPhone(t testing.TB, coinCount int) (*mobile.Wallet, string) {
	directory := createDirectory()
	must(0, createWalletIn(directory, coinCount).Close())
	phone := must(mobile.OpenWallet(directory, ""))
	t.Cleanup(func() { must(0, phone.Suspend()) })
	return phone, directory
}

func TestMobileKeystoreKeyEncryptsTheWallet(t *testing.T) {
	directory, fleetFile, key := createDirectory(), string(localFleet.Description.Encode()), generateKeystoreKey()
	requireWalletError := func(expected string) func(*mobile.Wallet, error) {
		return requireErrorCode[*mobile.Wallet](t, expected)
	}
	for _, invalid := range [][]byte{nil, key[:16], make([]byte, mobile.KeySize)} {
		requireWalletError("invalid_request")(mobile.CreateWalletWithKey(directory, fleetFile, invalid))
	}
	buffer := bytes.Clone(key)
	phone := must(mobile.CreateWalletWithKey(directory, fleetFile, buffer))
	clear(buffer) // gomobile lends a byte slice only for the call.
	requireError(t, phone.Suspend(), nil)
	requireWalletError("wrong_passphrase")(mobile.OpenWallet(directory, ""))
	requireWalletError("wrong_passphrase")(mobile.OpenWalletWithKey(directory, generateKeystoreKey()))
	requireError(t, must(mobile.OpenWallet(directory, hex.EncodeToString(key))).Suspend(), nil)

	nextKey := generateKeystoreKey()
	requireError(t, phone.Resume(), nil)
	requireError(t, phone.SetKey(nil), wallet.ErrInvalidEncryptionKey)
	requireError(t, phone.SetKey(nextKey), nil)
	requireError(t, phone.Suspend(), nil)
	requireWalletError("wrong_passphrase")(mobile.OpenWalletWithKey(directory, key))
	requireError(t, must(mobile.OpenWalletWithKey(directory, nextKey)).Suspend(), nil)

	requireError(t, phone.Resume(), nil)
	backup, restoredDirectory := must(phone.ExportBackup("")), createDirectory()
	requireError(t, phone.Suspend(), nil)
	for range 2 {
		requireError(t, must(mobile.RestoreWalletWithKey(restoredDirectory, backup, "", "", key)).Suspend(), nil)
	}
	requireWalletError("wrong_passphrase")(mobile.OpenWallet(restoredDirectory, ""))
	requireError(t, must(mobile.OpenWalletWithKey(restoredDirectory, key)).Suspend(), nil)

	// Resume does not apply the cached seed to a key file that has changed or is gone.
	keyPath := filepath.Join(directory, "wallet.key")
	requireError(t, os.Rename(filepath.Join(restoredDirectory, "wallet.key"), keyPath), nil)
	requireEqual(t, "code with another key file", mobile.GetErrorCode(phone.Resume()), "wrong_passphrase")
	requireError(t, os.Remove(keyPath), nil)
	requireEqual(t, "code without a key file", mobile.GetErrorCode(phone.Resume()), "no_wallet")
}

func TestMobilePreviewCancelAndHistory(t *testing.T) {
	payer, _ := openPhone(t, 5)
	payee, _ := openPhone(t, 0)
	claimed, cancelled := must(payer.SendCoins(2, "claimed")), must(payer.SendCoins(3, "cancelled"))
	requireEqual(t, "preview", *must(payee.PreviewPayment(claimed)),
		mobile.Preview{Amount: 2, Claimable: 2, State: "claimable"})
	requireErrorCode[*mobile.Preview](t, "malformed_input")(payee.PreviewPayment(claimed[:100]))
	must(payee.ReceivePayment(claimed, 2, "sale"))
	requireEqual(t, "state", must(payee.PreviewPayment(claimed)).State, "already_received")

	claimedID, cancelledID := must(payer.FindOperation("claimed")).ID, must(payer.FindOperation("cancelled")).ID
	for range 2 {
		requireEqual(t, "cancel", *must(payer.CancelPayment(cancelledID, "cancel-1")), mobile.CancelResult{Saved: 3})
		requireEqual(t, "late cancel", *must(payer.CancelPayment(claimedID, "cancel-2")), mobile.CancelResult{Taken: 2})
	}
	requireErrorCode[*mobile.CancelResult](t, "not_found")(payer.CancelPayment(-1, "cancel-3"))
	requireErrorCode[*mobile.CancelResult](t, "invalid_request")(payer.CancelPayment(0, "cancel-3"))
	requireErrorCode[int](t, "spent")(payee.ReceivePayment(cancelled, 3, "void"))

	var operations []*mobile.Operation
	var balance int64
	for beforeID := int64(0); len(operations) == 0 || beforeID != 0; {
		page := must(payer.GetHistory(beforeID, 2))
		for index := range page.GetCount() {
			operation := must(page.GetOperation(index))
			operations, balance = append(operations, operation), balance+operation.BalanceChange
		}
		requireErrorCode[*mobile.Operation](t, "invalid_request")(page.GetOperation(page.GetCount()))
		beforeID = page.NextID
	}
	requireEqual(t, "sum of the balance changes", balance, 3)
	requireEqual(t, "kind of the oldest operation", operations[len(operations)-1].Kind, "mint")
	send := must(payer.GetOperation(claimedID))
	requireEqual(t, "amount, taken and pending", [3]int64{send.Amount, send.Taken, send.Pending}, [3]int64{2, 2, 0})
	requireEqual(t, "whether the claim has a time", send.ClaimTimeMillis >= send.TimeMillis, true)
	requireErrorCode[*mobile.HistoryPage](t, "invalid_request")(payer.GetHistory(0, 0))
	requireErrorCode[*mobile.Operation](t, "not_found")(payer.FindOperation("unused"))
	requireError(t, payer.Suspend(), nil)
	requireErrorCode[*mobile.HistoryPage](t, "suspended")(payer.GetHistory(0, 1))
	requireErrorCode[*mobile.Preview](t, "suspended")(payer.PreviewPayment(cancelled))
}

// listenerFunc adapts a function to mobile.ChangeListener.
type listenerFunc func(*mobile.Balance)

func (f listenerFunc) OnChange(balance *mobile.Balance) { f(balance) }

func TestConcurrentMobileListenerDelaysNoCallAndMaySuspend(t *testing.T) {
	phone, _ := openPhone(t, 3)
	balances, released := make(chan *mobile.Balance, 100), make(chan struct{})
	var runningCount atomic.Int32
	phone.SetChangeListener(listenerFunc(func(balance *mobile.Balance) {
		defer runningCount.Add(-1)
		if runningCount.Add(1) > 1 {
			t.Error("two calls of the listener overlap")
		}
		balances <- balance
		<-released
	}))
	requireEqual(t, "first owned count", (<-balances).Owned, 3)
	must(phone.SendCoins(1, "first"))
	requireError(t, phone.Suspend(), nil)
	requireError(t, phone.Resume(), nil)
	close(released)
	requireEqual(t, "sent count after the blocked call", (<-balances).Sent, 1)

	suspended := make(chan error, 100)
	phone.SetChangeListener(listenerFunc(func(balance *mobile.Balance) {
		if balance.Sent == 2 {
			phone.SetChangeListener(nil)
			suspended <- phone.Suspend()
		}
	}))
	if _, err := phone.SendCoins(1, "second"); err != nil { // The listener may suspend before the call returns.
		requireError(t, err, wallet.ErrClosed)
	}
	requireError(t, <-suspended, nil)
	requireErrorCode[string](t, "suspended")(phone.SendCoins(1, "third"))
}

func TestMobileSyncRepairsASuspendedWalletAndSuspendsItAgain(t *testing.T) {
	const wipedServer = 11
	phone, _ := openPhone(t, 6)
	payment := must(wallet.ParsePayment([]byte(must(phone.SendCoins(1, "order")))))
	requireError(t, phone.Suspend(), nil)
	payee := createWallet(0)
	receivePayment(t, payee, payment)
	requireError(t, payee.Close(), nil)
	wipeServer(wipedServer)
	requireEqual(t, "whether the wiped server has a secret", hasSecrets(t.Context(), wipedServer, 1), false)

	requireErrorCode[*mobile.SyncResult](t, "invalid_request")(phone.SyncWallet(0))
	must(phone.SyncWallet(syncTimeoutMillis))
	requireEqual(t, "whether the server has the secrets", hasSecrets(t.Context(), wipedServer, 5), true)
	requireEqual(t, "sent count after the claim", phone.GetBalance().Sent, 0)
	requireErrorCode[string](t, "suspended")(phone.SendCoins(1, "while suspended"))

	requireError(t, phone.Resume(), nil)
	requireError(t, localFleet.Kill(wipedServer), nil)
	defer startServers()
	result := must(phone.SyncWallet(syncTimeoutMillis))
	requireEqual(t, "result beside a stopped server", *result, mobile.SyncResult{CheckedCount: 5, UnconfirmedCount: 5})
	must(phone.SendCoins(1, "while resumed"))
}

func TestMobileSyncFailsWithoutAQuorumAndThenFinishesAPendingReceive(t *testing.T) {
	payment, w := sendCoins(t, createTestWallet(t, 2).Wallet, 2).Payment, createTestWallet(t, 0)
	var phone *mobile.Wallet
	runWithoutQuorum(t, func(ctx context.Context) {
		request := wallet.ReceiveRequest{Payment: payment, IdempotencyKey: "sale"}
		requireOutcomes(t, must(w.Receive(ctx, request)), "[pending pending]")
		requireError(t, w.Close(), nil)
		phone = must(mobile.OpenWallet(w.directory, ""))
		requireError(t, phone.Suspend(), nil)
		requireErrorCode[*mobile.SyncResult](t, "no_quorum")(phone.SyncWallet(200))
	})
	must(phone.SyncWallet(syncTimeoutMillis))
	requireEqual(t, "owned count", phone.GetBalance().Owned, 2)
}
