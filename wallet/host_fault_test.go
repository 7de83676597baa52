package wallet_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/lodestone/internal/vfs/memfs"
	"example.com/lodestone/wallet"
)

var errInjectedRead = errors.New("injected read failure")

// createFaultyHost returns a host whose read fails when it has decremented readCountdown to 0.
func createFaultyHost(t *testing.T) (host *wallet.Host, readCountdown *atomic.Int64) {
	host, readCountdown = createDollarHost(t), new(atomic.Int64)
	host.SetReadHook(func() error {
		if readCountdown.Add(-1) == 0 {
			return errInjectedRead
		}
		return nil
	})
	return host, readCountdown
}

// failEachRead fails the first read of one transfer, the second of another, and so on. Each must return expectedErr
// or an error that asks for a repeat. That repeat must return expectedErr, and leave the balances expected.
func failEachRead(t *testing.T, prepare func(*wallet.Host, wallet.TransferRequest), expectedErr error, expected string) {
	host, readCountdown := createFaultyHost(t)
	failureCount := 0
	for readNumber, isReached := int64(1), true; isReached; readNumber++ {
		request := buildTransfer(fmt.Sprint("payer", readNumber), fmt.Sprint("payee", readNumber), 400)
		createAccount(t, host, request.From, 500)
		createAccount(t, host, request.To, 100)
		prepare(host, request)
		host.EvictIdleWallets()
		readCountdown.Store(readNumber)
		_, err := host.Transfer(t.Context(), request)
		isReached = readCountdown.Swap(0) <= 0
		if errors.Is(err, errInjectedRead) || errors.Is(err, wallet.ErrTransferUnfinished) {
			failureCount++
		} else if !errors.Is(err, expectedErr) {
			t.Errorf("read %d has failed, and the transfer returns %v, expected %v", readNumber, err, expectedErr)
		}
		requireTransferError(t, host, request, expectedErr)
		requireEqual(t, fmt.Sprint("balances after read ", readNumber), formatBalances(host, request.From, request.To),
			expected)
	}
	requireEqual(t, "whether at least 5 transfers met the failure", failureCount >= 5, true)
}

func TestFailedReadDecidesNoTransfer(t *testing.T) {
	closeAccount := func(host *wallet.Host, id string) {
		requireError(t, host.CloseAccount(id, wallet.CloseAccountOptions{AllowCoins: true}), nil)
	}
	t.Run("new", func(t *testing.T) { failEachRead(t, func(*wallet.Host, wallet.TransferRequest) {}, nil, "100 500") })
	t.Run("closed payer", func(t *testing.T) {
		failEachRead(t, func(host *wallet.Host, request wallet.TransferRequest) {
			requireTransferError(t, host, request, nil)
			closeAccount(host, request.From)
		}, nil, "100 500")
	})
	t.Run("closed payee", func(t *testing.T) {
		failEachRead(t, func(host *wallet.Host, request wallet.TransferRequest) {
			must(host.StoreTransfer(t.Context(), request))
			closeAccount(host, request.To)
		}, wallet.ErrTransferReturned, "500 100")
	})
}

func TestSendThatIsStoredBeforeAClosureSucceeds(t *testing.T) {
	fileSystem := memfs.New()
	host := must(must(wallet.CreateHostIn(t.Context(), fileSystem, createDirectory(), getDollarFleet().Description))())
	defer host.Close()
	alice, bob := createAccount(t, host, "alice", 500, 200), createAccount(t, host, "bob")
	released := make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	fileSystem.SetHook(func(memfs.Operation, string) error { <-released; return nil })
	var calls sync.WaitGroup
	var sent wallet.SendResult
	var sendErr, transferErr, closeErr error
	// The blocked hook holds the lock of the file system, so the transfer must read its key before the first write.
	calls.Go(func() { _, transferErr = host.Transfer(t.Context(), buildTransfer("alice", "bob", 500)) })
	waitUntil(t, "the transfer is queued", func() bool { return alice.Balance().Sent == 500 })
	calls.Go(func() { sent, sendErr = alice.Send(t.Context(), wallet.SendRequest{Amount: 200}) })
	waitUntil(t, "both sends are queued", func() bool { return alice.Balance().Sent == 700 })
	calls.Go(func() {
		closeErr = host.CloseAccount("alice", wallet.CloseAccountOptions{AllowCoins: true, AllowPending: true})
	})
	waitUntil(t, "the closure is queued", alice.IsClosureQueued)
	release()
	calls.Wait()
	requireError(t, errors.Join(sendErr, transferErr, closeErr), nil)
	requireOutcomes(t, receivePayment(t, bob, sent.Payment), "[saved]")
	requireEqual(t, "balance of the payee", formatBalances(host, "bob"), "700")
}

func TestClosedAccountMakesNoTransferUnderAFreeKeyOfItsHistory(t *testing.T) {
	host := createDollarHost(t)
	alice, bob := createAccount(t, host, "alice", 500), createAccount(t, host, "bob", 100)
	request, spent := buildTransfer("alice", "bob", 500), sendCoins(t, bob, 100).Payment
	receivePayment(t, createAccount(t, host, "carol"), spent)
	receive := wallet.ReceiveRequest{Payment: spent, IdempotencyKey: request.IdempotencyKey}
	requireOutcomes(t, must(alice.Receive(t.Context(), receive)), "[taken]")
	requireError(t, host.CloseAccount("alice", wallet.CloseAccountOptions{AllowCoins: true}), nil)
	requireTransferError(t, host, request, wallet.ErrAccountClosed)
	requireEqual(t, "balance of the closed account", formatBalances(host, "alice"), "500")
}

func TestSettlementContinuesAfterAFailedRead(t *testing.T) {
	host, _ := openHostWithPendingChange(t, false)
	shop := must(host.Wallet("shop"))
	var hasFailed atomic.Bool
	host.SetReadHook(func() error {
		if bytes.Contains(debug.Stack(), []byte("settleWhileRunning")) && !hasFailed.Swap(true) {
			return errInjectedRead
		}
		return nil
	})
	startRun(t, host.Run)
	waitUntil(t, "the change is stored", func() bool { return shop.Balance().Sent == 1 })
	requireEqual(t, "whether a read of the settlement failed", hasFailed.Load(), true)
}
