package wallet_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/wallet"
)

func mintCoins(t *testing.T, w *wallet.Wallet, value, count int) {
	keyPath := getDollarFleet().GetMintKeyPath()
	request := wallet.MintRequest{KeyPath: keyPath, Amount: value * count, Denomination: value}
	requireError(t, must(w.Mint(t.Context(), request)).Err(), nil)
}

// createAccount adds an account with one coin of each of values.
func createAccount(t *testing.T, host *wallet.Host, id string, values ...int) *wallet.Wallet {
	w := must(host.CreateWallet(t.Context(), id))
	for _, value := range values {
		mintCoins(t, w, value, 1)
	}
	return w
}

func createDollarHost(t *testing.T) *wallet.Host {
	host := must(wallet.CreateHost(t.Context(), createDirectory(), getDollarFleet().Description, wallet.Options{}))
	t.Cleanup(func() { _ = host.Close() })
	return host
}

// formatBalances returns the owned amount of each of ids, with a star if it has any other coins.
func formatBalances(host *wallet.Host, ids ...string) (text string) {
	for _, id := range ids {
		w, err := host.Wallet(id)
		if errors.Is(err, wallet.ErrAccountClosed) {
			w = must(host.ClosedAccount(id))
		}
		balance := w.Balance()
		text += fmt.Sprint(" ", balance.Owned)
		if balance.Sent+balance.Incoming+balance.Rotating+balance.Reserved > 0 {
			text += "*"
		}
	}
	return text[1:]
}

func buildTransfer(payer, payee string, amount int) wallet.TransferRequest {
	return wallet.TransferRequest{From: payer, To: payee, Amount: amount, IdempotencyKey: "invoice"}
}

func requireTransferError(t *testing.T, host *wallet.Host, request wallet.TransferRequest, expected error) {
	t.Helper()
	_, err := host.Transfer(t.Context(), request)
	requireError(t, err, expected)
}

// crashDuringTransfer returns a reopened host that has lost power at file operation crashNumber of request, whose payer
// has 1000 and 500, and whose payee 200 and 50, from funder. operationCount is that of an uninterrupted transfer.
func crashDuringTransfer(t *testing.T, funder *wallet.Wallet, request wallet.TransferRequest, crashNumber int,
) (host *wallet.Host, operationCount int) {
	fileSystem := memfs.New()
	open := must(wallet.CreateHostIn(t.Context(), fileSystem, createDirectory(), getDollarFleet().Description))
	host = must(open())
	for id, amount := range map[string]int{request.From: 1500, request.To: 250} {
		receivePayment(t, must(host.CreateWallet(t.Context(), id)), sendCoins(t, funder, amount).Payment)
	}
	var count atomic.Int32
	fileSystem.SetHook(func(memfs.Operation, string) error { count.Add(1); return nil })
	fileSystem.CrashAt(crashNumber)
	if _, err := host.Transfer(t.Context(), request); err != nil && !fileSystem.IsCrashed() {
		t.Error(err)
	}
	operationCount = int(count.Load())
	_ = host.Close() // It repeats the error of the crash.
	fileSystem.Crash(rand.New(rand.NewPCG(uint64(crashNumber), 0)))
	host = must(open())
	t.Cleanup(func() { _ = host.Close() })
	return host, operationCount
}

// The payer needs change, so its transfer has every commit that a successful one can have.
func TestTransferIsWholeOrAbsentAfterACrashAtEveryWrite(t *testing.T) {
	const maxOperationCount = 150
	funder, request := createAccount(t, createDollarHost(t), "funder"), buildTransfer("payer", "payee", 1250)
	for _, value := range []int{1000, 500, 200, 50} {
		mintCoins(t, funder, value, maxOperationCount)
	}
	first, operationCount := crashDuringTransfer(t, funder, request, 0)
	// One host in each state finishes by itself, which takes seconds. The others get the repeat at once.
	hostsByState := map[string]*wallet.Host{formatBalances(first, "payer", "payee"): first}
	for crashNumber := 1; crashNumber <= operationCount; crashNumber++ {
		host, _ := crashDuringTransfer(t, funder, request, crashNumber)
		if state := formatBalances(host, "payer", "payee"); hostsByState[state] == nil {
			hostsByState[state] = host
			continue
		}
		requireWholeRepeat(t, host, request)
		requireError(t, host.Close(), nil)
	}
	t.Logf("%d crashes left the states %q", operationCount, slices.Collect(maps.Keys(hostsByState)))
	requireEqual(t, "whether the crashes left at least 6 states", len(hostsByState) >= 6, true)
	for _, host := range hostsByState {
		startRun(t, host.Run)
	}
	for _, host := range hostsByState {
		isStored := hasOperation(must(host.Wallet("payer")), request.IdempotencyKey)
		expected := map[bool]string{false: "1500 250", true: "250 1500"}[isStored]
		waitUntil(t, "the accounts have "+expected,
			func() bool { return formatBalances(host, "payer", "payee") == expected })
		requireWholeRepeat(t, host, request)
	}
}

func requireWholeRepeat(t *testing.T, host *wallet.Host, request wallet.TransferRequest) {
	t.Helper()
	isStored := hasOperation(must(host.Wallet("payer")), request.IdempotencyKey)
	result := must(host.Transfer(t.Context(), request))
	requireEqual(t, "repeat and change", fmt.Sprint(result.IsRepeat, result.Change), fmt.Sprint(isStored, 250))
	requireEqual(t, "balances", formatBalances(host, "payer", "payee"), "250 1500")
}

func TestConcurrentTransfersWithOneKeyPayOnce(t *testing.T) {
	host := createDollarHost(t)
	alice, bob := createAccount(t, host, "alice", 500, 500, 500), createAccount(t, host, "bob")
	results := make([]wallet.AccountTransfer, 8)
	var calls sync.WaitGroup
	for index := range results {
		calls.Go(func() { results[index] = must(host.Transfer(t.Context(), buildTransfer("alice", "bob", 1000))) })
	}
	calls.Wait()
	for _, result := range results {
		requireEqual(t, "IDs", [2]wallet.OperationID{result.ID, result.ReceiveID},
			[2]wallet.OperationID{results[0].ID, results[0].ReceiveID})
	}
	requireEqual(t, "balances", formatBalances(host, "alice", "bob"), "500 1000")
	sent, received := must(alice.OperationByKey("invoice")), must(bob.Operation(results[0].ReceiveID))
	requireEqual(t, "history", fmt.Sprintln(sent.Peer, sent.Taken, received.Peer, received.Saved),
		"bob 1000 alice 1000\n")

	createAccount(t, host, "carol")
	requireTransferError(t, host, buildTransfer("alice", "carol", 1000), wallet.ErrKeyReused)
	requireTransferError(t, host, buildTransfer("alice", "bob", 500), wallet.ErrKeyReused)
	_, err := alice.Send(t.Context(),
		wallet.SendRequest{Amount: 1000, MaxAmount: wallet.MaxAmount, IdempotencyKey: "invoice"})
	requireError(t, err, wallet.ErrKeyReused)
	_, err = bob.Rotate(t.Context(), wallet.RotateRequest{IdempotencyKey: received.IdempotencyKey + "0"})
	requireError(t, err, wallet.ErrInvalidRequest)
}

func TestRefusedTransferLeavesItsKeyFree(t *testing.T) {
	host := createDollarHost(t)
	createAccount(t, host, "alice", 500)
	createAccount(t, host, "bob")
	createAccount(t, host, "closed")
	requireError(t, host.CloseAccount("closed", wallet.CloseAccountOptions{}), nil)
	for request, expected := range map[wallet.TransferRequest]error{
		buildTransfer("alice", "bob", 0):        wallet.ErrInvalidRequest,
		buildTransfer("alice", "alice", 500):    wallet.ErrInvalidRequest,
		buildTransfer("alice", "", 500):         wallet.ErrInvalidRequest,
		{From: "alice", To: "bob", Amount: 500}: wallet.ErrInvalidRequest,
		buildTransfer("alice", "missing", 500):  wallet.ErrNotExist,
		buildTransfer("missing", "bob", 500):    wallet.ErrNotExist,
		buildTransfer("alice", "closed", 500):   wallet.ErrAccountClosed,
		buildTransfer("closed", "bob", 500):     wallet.ErrAccountClosed,
		buildTransfer("alice", "bob", 501):      wallet.ErrInsufficientCoins,
		buildTransfer("alice", "bob", 499):      wallet.ErrNoChange,
	} {
		requireTransferError(t, host, request, expected)
	}
	requireEqual(t, "IsRepeat", must(host.Transfer(t.Context(), buildTransfer("alice", "bob", 500))).IsRepeat, false)
}

func TestNoCallerCanTakeTheCoinsOfAStoredTransfer(t *testing.T) {
	host := createDollarHost(t)
	alice := createAccount(t, host, "alice", 500, 200)
	createAccount(t, host, "bob")
	id := must(host.StoreTransfer(t.Context(), buildTransfer("alice", "bob", 500)))
	must(alice.Send(t.Context(), wallet.SendRequest{Amount: 200}))
	_, err := alice.Payment(id)
	requireError(t, err, wallet.ErrNotFound)
	for _, request := range []wallet.CancelRequest{{PaymentID: id}, {Coins: must(alice.Operation(id)).Coins}} {
		_, err := alice.Cancel(t.Context(), request)
		requireError(t, err, wallet.ErrNotOwned)
	}
	requireEqual(t, "cancelled amount", must(alice.Cancel(t.Context(), wallet.CancelRequest{All: true})).Saved, 200)
	requireTransferError(t, host, buildTransfer("alice", "bob", 500), nil)
	requireEqual(t, "balances", formatBalances(host, "alice", "bob"), "200 500")
}

func TestCancelSkipsATransferThatIsNotSyncedYet(t *testing.T) {
	fileSystem := memfs.New()
	host := must(must(wallet.CreateHostIn(t.Context(), fileSystem, createDirectory(), getDollarFleet().Description))())
	defer host.Close()
	alice := createAccount(t, host, "alice", 1)
	coins, released := must(alice.Coins(wallet.CoinQuery{})).Coins, make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	fileSystem.SetHook(func(memfs.Operation, string) error { <-released; return nil })
	alice.StartAddressedSend("bob")
	requireEqual(t, "sent amount", alice.Balance().Sent, 1)
	time.AfterFunc(time.Second, release) // A cancel that took the coin would wait for its sync.
	_, err := alice.Cancel(t.Context(), wallet.CancelRequest{Coins: []wallet.CoinID{coins[0].ID}})
	requireError(t, err, wallet.ErrNotOwned)
}

func TestTransferThatThePayeeRefusesLaterIsReturned(t *testing.T) {
	host := createDollarHost(t)
	for payee, refuse := range map[string]func(*wallet.Wallet) error{
		"closing": func(*wallet.Wallet) error {
			return host.CloseAccount("closing", wallet.CloseAccountOptions{AllowCoins: true})
		},
		"spending": func(w *wallet.Wallet) error {
			_, err := w.Send(t.Context(), wallet.SendRequest{Amount: 100})
			return err
		},
	} {
		request := buildTransfer(payee+"-payer", payee, 400)
		createAccount(t, host, request.From, 500)
		w := createAccount(t, host, payee, 100)
		must(host.StoreTransfer(t.Context(), request))
		requireError(t, refuse(w), nil)
		requireTransferError(t, host, request, wallet.ErrTransferReturned)
		_, _ = w.Cancel(t.Context(), wallet.CancelRequest{All: true}) // The open payee has its change again.
		operationCount := len(must(w.History(wallet.HistoryQuery{})).Operations)
		requireTransferError(t, host, request, wallet.ErrTransferReturned)
		requireEqual(t, "balances", formatBalances(host, request.From, payee), "500 100")
		// A receive would race a cancel that has not settled.
		requireEqual(t, "operations of the payee", len(must(w.History(wallet.HistoryQuery{})).Operations),
			operationCount)
	}
}

func TestClosedPayerStillGetsItsChange(t *testing.T) {
	host := createDollarHost(t)
	createAccount(t, host, "alice", 500)
	createAccount(t, host, "bob", 100)
	must(host.StoreTransfer(t.Context(), buildTransfer("alice", "bob", 400)))
	requireError(t, host.CloseAccount("alice", wallet.CloseAccountOptions{AllowCoins: true, AllowPending: true}), nil)
	requireTransferError(t, host, buildTransfer("alice", "bob", 400), nil)
	requireEqual(t, "balances", formatBalances(host, "alice", "bob"), "100 500")
}

func TestTransferOfACoinThatACopyHasSpentIsReturned(t *testing.T) {
	host := createDollarHost(t)
	alice := createAccount(t, host, "alice", 500, 200)
	createAccount(t, host, "bob")
	directory := createDirectory()
	must(wallet.Restore(t.Context(), directory, must(alice.ExportAccount()), wallet.RestoreOptions{}))
	export := rotateRestoredCoins(t, openTestWallet(t, directory).Wallet)
	requireEqual(t, "amount of the copy", export.Balance().Owned, 700)
	mintCoins(t, alice, 50, 1)
	requireTransferError(t, host, buildTransfer("alice", "bob", 750), wallet.ErrTransferReturned)
	requireEqual(t, "balance of the payee", formatBalances(host, "bob"), "0")
	requireEqual(t, "owned amount of the payer", alice.Balance().Owned, 50)
}

func TestTransferFollowsTheRuleForKeysAfterAGap(t *testing.T) {
	host := createDollarHost(t)
	createAccount(t, host, "alice", 500)
	createAccount(t, host, "bob")
	createAccount(t, host, "carol", 500)
	createAccount(t, host, "dave", 100)
	forgotten, stored := buildTransfer("alice", "bob", 500), buildTransfer("carol", "dave", 400)
	must(host.StoreTransfer(t.Context(), stored))
	backup := writeHostBackup(t, host)
	requireTransferError(t, host, forgotten, nil)
	requireError(t, host.Close(), nil)

	host = restoreHost(t, backup)
	requireTransferError(t, host, forgotten, wallet.ErrOutcomeUnknown)
	requireTransferError(t, host, stored, wallet.ErrOutcomeUnknown) // Dave may have forgotten that he paid change.
	must(host.RotateRestoredCoins(t.Context()))
	fresh := buildTransfer("bob", "alice", 500)
	fresh.RestoreID = host.Gap().RestoreID
	requireTransferError(t, host, fresh, nil)
	requireError(t, host.AcknowledgeGap(fresh.RestoreID), nil)
	requireTransferError(t, host, stored, nil)
	requireEqual(t, "balances", formatBalances(host, "alice", "bob", "carol", "dave"), "500 0 100 500")
}

func TestTransferWithoutAQuorumIsUnfinishedAndThenWhole(t *testing.T) {
	host := createFundedHost(t, createDirectory(), 2, "alice", "bob")
	runWithoutQuorum(t, func(ctx context.Context) {
		_, err := host.Transfer(ctx, buildTransfer("alice", "bob", 2))
		requireError(t, err, wallet.ErrTransferUnfinished)
	})
	waitUntil(t, "the repeat succeeds", func() bool {
		_, err := host.Transfer(t.Context(), buildTransfer("alice", "bob", 2))
		return !errors.Is(err, wallet.ErrTransferUnfinished)
	})
	requireEqual(t, "balances", formatBalances(host, "alice", "bob"), "0 4")
}
