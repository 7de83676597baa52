package wallet_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/monitor"
	"example.com/lodestone/wallet"
)

func createTestHost(t *testing.T, directory string) *wallet.Host {
	host := must(wallet.CreateHost(t.Context(), directory, localFleet.Description, wallet.Options{}))
	t.Cleanup(func() { _ = host.Close() })
	return host
}

// startRun calls run until the test ends.
func startRun(t *testing.T, run func(context.Context) error) {
	finished := make(chan error)
	go func() { finished <- run(t.Context()) }()
	t.Cleanup(func() { requireError(t, <-finished, nil) })
}

func waitUntil(t *testing.T, condition string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !isMet(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", condition)
		}
	}
}

func TestHostKeepsItsWalletsApart(t *testing.T) {
	directory := createDirectory()
	host := createTestHost(t, directory)
	bob, alice := must(host.CreateWallet(t.Context(), "bob")), must(host.CreateWallet(t.Context(), "alice"))
	for id, expected := range map[string]error{"bob": wallet.ErrExists, "": wallet.ErrInvalidRequest, "..": wallet.ErrInvalidRequest, "a/b": wallet.ErrInvalidRequest, "a\n": wallet.ErrInvalidRequest} {
		_, err := host.CreateWallet(t.Context(), id)
		requireError(t, err, expected)
	}
	for _, err := range []error{bob.Close(), bob.Run(t.Context()), bob.SetPassphrase("")} {
		requireError(t, err, wallet.ErrInvalidRequest)
	}
	receivePayment(t, alice, sendCoins(t, createTestWallet(t, 5).Wallet, 5).Payment)
	sent := must(alice.Send(t.Context(), wallet.SendRequest{Count: 2, IdempotencyKey: "key"}))
	requireError(t, must(bob.Receive(t.Context(), wallet.ReceiveRequest{Payment: sent.Payment, IdempotencyKey: "key"})).Err(), nil)
	waitUntil(t, "alice sees the claim", func() bool { return alice.Balance().Sent == 0 })
	sendCoins(t, alice, 1)
	requireError(t, host.Close(), nil)
	requireError(t, alice.Err(), wallet.ErrClosed)

	_, err := wallet.Open(t.Context(), directory, wallet.Options{})
	requireError(t, err, wallet.ErrNotExist)
	host = must(wallet.OpenHost(t.Context(), directory, wallet.Options{}))
	defer host.Close()
	requireEqual(t, "pages", fmt.Sprint(host.ListWallets("", 1), host.ListWallets("alice", 0), host.ListWallets("bob", 0), host.WalletCount()), "[alice] [bob] [] 2")
	_, err = host.Wallet("carol")
	requireError(t, err, wallet.ErrNotExist)
	alice, bob = must(host.Wallet("alice")), must(host.Wallet("bob"))
	requireEqual(t, "alice's owned and sent coins", [2]int{alice.Balance().Owned, alice.Balance().Sent}, [2]int{2, 1})
	requireHistoryAddsUp(t, bob, 2)
	requireEqual(t, "kind of bob's key", must(bob.OperationByKey("key")).Kind, wallet.KindReceive)
	_, err = bob.Payment(sent.ID)
	requireError(t, err, wallet.ErrNotFound)

	// An earlier release's export of a hosted wallet is an ordinary backup, and holds no other's coins.
	requireHistoryAddsUp(t, restoreBackup(t, must(bob.ExportAccount())).Wallet, 2)
}

func countDescriptors() int {
	entries, _ := os.ReadDir("/dev/fd")
	return len(entries)
}

// fetchReport returns the status of server. It retries after a timeout, which an overloaded machine causes, until ctx ends.
func fetchStatus(ctx context.Context, server int) *monitor.Status {
	for {
		if status, err := localFleet.FetchStatus(ctx, server); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return must(status, err)
		}
	}
}

// hasSecrets reports whether server has the secrets of at least coinCount coins.
func hasSecrets(ctx context.Context, server, coinCount int) bool {
	counts := fetchStatus(ctx, server).Node.Coins
	return counts.Coins-counts.WithoutNumber >= coinCount
}

// isHealed reports whether hasSecrets holds, and none of wallets awaits a repair.
func isHealed(ctx context.Context, wallets []*wallet.Wallet, server, coinCount int) bool {
	return hasSecrets(ctx, server, coinCount) && !slices.ContainsFunc(wallets, func(w *wallet.Wallet) bool { return w.Balance().Suspect > 0 })
}

func TestRunningHostHealsAllWalletsOnSharedSockets(t *testing.T) {
	const walletCount, wipedServer = 300, 5
	payer := createTestWallet(t, walletCount)
	descriptorCount, goroutineCount := countDescriptors(), runtime.NumGoroutine()
	host := createTestHost(t, createDirectory())
	startRun(t, host.Run)
	wallets := make([]*wallet.Wallet, walletCount)
	var group sync.WaitGroup
	for index := range wallets {
		group.Go(func() {
			wallets[index] = must(host.CreateWallet(t.Context(), fmt.Sprint("user-", index)))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			must(0, must(wallets[index].Receive(ctx, wallet.ReceiveRequest{Payment: sendCoins(t, payer.Wallet, 1).Payment})).Err())
		})
	}
	group.Wait()
	isHostHealed := func() bool { return isHealed(t.Context(), wallets, wipedServer, walletCount) }
	waitUntil(t, "every coin is on all servers", isHostHealed)
	wipeServer(wipedServer)
	waitUntil(t, "the wiped server has the secret of every coin", isHostHealed)
	for _, w := range wallets {
		requireEqual(t, "state on the wiped server", must(w.Check(t.Context(), wallet.CheckRequest{})).Coins[0].Servers[wipedServer], wallet.ServerPass)
	}
	if added := countDescriptors() - descriptorCount; added >= 200 {
		t.Errorf("the host has %d descriptors, expected fewer than 200", added)
	}
	waitUntil(t, "the host has fewer goroutines than wallets", func() bool { return runtime.NumGoroutine()-goroutineCount < walletCount })
}

func TestHostBackupRestoresEveryWallet(t *testing.T) {
	payer, host := createTestWallet(t, 6), createTestHost(t, createDirectory())
	early := must(host.CreateWallet(t.Context(), "early"))
	receivePayment(t, early, sendCoins(t, payer.Wallet, 1).Payment)
	var backup bytes.Buffer
	requireError(t, host.WriteBackup(t.Context(), &backup, wallet.BackupOptions{}), nil)
	receivePayment(t, early, sendCoins(t, payer.Wallet, 2).Payment)
	receivePayment(t, must(host.CreateWallet(t.Context(), "late")), sendCoins(t, payer.Wallet, 3).Payment)
	requireError(t, host.Close(), nil)

	directory := createDirectory()
	_, err := wallet.Restore(t.Context(), directory, backup.Bytes(), wallet.RestoreOptions{})
	requireError(t, err, wallet.ErrMalformed)
	restored := must(wallet.RestoreHost(t.Context(), directory, &backup, wallet.RestoreOptions{}))
	t.Cleanup(func() { _ = restored.Close() })
	startRun(t, restored.Run)
	for _, w := range []*wallet.Wallet{must(restored.Wallet("early")), must(restored.RecoverWallet(t.Context(), "late"))} {
		waitUntil(t, w.ID()+" is restored", func() bool { return !w.Balance().RestoreUnfinished })
		must(w.Check(t.Context(), wallet.CheckRequest{}))
		requireHistoryAddsUp(t, w, 3)
	}
}

func TestRunFollowsAReplacedFleetFile(t *testing.T) {
	w := createTestWallet(t, 1)
	path, outdated := filepath.Join(w.directory, "fleet.toml"), must(fleet.Parse(localFleet.Description.Encode()))
	for index, unused := range must(localfleet.FindFreeAddresses()) {
		outdated.Servers[index].Addresses = unused
	}
	requireError(t, os.WriteFile(path, outdated.Encode(), 0o600), nil)
	w.reopen(t)
	countHealthy := func() int {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		return must(w.Check(ctx, wallet.CheckRequest{})).Healthy
	}
	requireEqual(t, "healthy count with wrong addresses", countHealthy(), 0)
	startRun(t, w.Run)
	requireError(t, os.WriteFile(path, localFleet.Description.Encode(), 0o600), nil)
	waitUntil(t, "the coin is healthy", func() bool { return countHealthy() == 1 })
}

func TestRunningHostNoticesExactlyTheClaimedCoinsOfEachAccount(t *testing.T) {
	const walletCount = 40
	payer, host := createTestWallet(t, 2*walletCount), createTestHost(t, createDirectory())
	var wallets []*wallet.Wallet
	for index := range walletCount {
		w := must(host.CreateWallet(t.Context(), fmt.Sprint("account-", index)))
		receivePayment(t, w, sendCoins(t, payer.Wallet, 2).Payment)
		receivePayment(t, payer.Wallet, sendCoins(t, w, 1).Payment)
		sendCoins(t, w, 1)
		wallets = append(wallets, w)
	}
	startRun(t, host.Run)
	waitUntil(t, "every claim is noticed", func() bool { return host.Balance().Sent == walletCount })
	for _, w := range wallets {
		requireEqual(t, "unclaimed coins of "+w.ID(), w.Balance().Sent, 1)
	}
}
