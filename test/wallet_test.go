//go:build unix

package test

import (
	"bytes"
	"context"
	"errors"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

// refusalTimeout is how long a call runs when it is expected not to reach a quorum.
const refusalTimeout = 2 * time.Second

// testWallet is an open wallet whose seed the test knows.
type testWallet struct {
	*wallet.Wallet
	f         *testFleet
	directory string
	seed      coin.Seed
}

func (f *testFleet) newWallet() *testWallet {
	f.t.Helper()
	return f.createWallet(f.Description)
}

func (f *testFleet) newProxiedWallet() (*testWallet, *proxy) {
	f.t.Helper()
	p := f.startProxy()
	w := f.createWallet(p.description)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.seed = w.seed
	return w, p
}

func (f *testFleet) createWallet(description *fleet.Fleet) *testWallet {
	f.t.Helper()
	w := &testWallet{f: f, directory: f.t.TempDir()}
	var err error
	w.Wallet, err = wallet.Create(f.t.Context(), w.directory, description, wallet.Options{})
	requireNoError(f.t, err)
	f.t.Cleanup(w.closeWallet)
	backup, err := walletstore.ParseBackup(w.createBackup(wallet.BackupOptions{SeedOnly: true}), "")
	requireNoError(f.t, err)
	w.seed = backup.Seed
	return w
}

func (w *testWallet) createBackup(options wallet.BackupOptions) []byte {
	w.f.t.Helper()
	var text bytes.Buffer
	requireNoError(w.f.t, w.WriteBackup(w.f.t.Context(), &text, options))
	return text.Bytes()
}

func (w *testWallet) closeWallet() {
	if err := w.Close(); err != nil && !errors.Is(err, wallet.ErrClosed) {
		w.f.t.Error(err)
	}
}

// reopenWallet discards everything that the wallet holds only in memory.
func (w *testWallet) reopenWallet() {
	w.f.t.Helper()
	w.closeWallet()
	reopened, err := wallet.Open(w.f.t.Context(), w.directory, wallet.Options{})
	requireNoError(w.f.t, err)
	w.Wallet = reopened
}

// listOwnedCoins returns the coins that the wallet can send.
func (w *testWallet) listOwnedCoins() []ownership {
	w.f.t.Helper()
	page, err := w.Coins(wallet.CoinQuery{State: wallet.StateOwned})
	requireNoError(w.f.t, err)
	var coins []ownership
	for _, owned := range page.Coins {
		version := coin.Version{Coin: coin.ID(owned.ID), Generation: coin.Generation(owned.Generation)}
		coins = append(coins, ownership{Version: version, seed: &w.seed})
	}
	return coins
}

// listCoinsWithMemos is listOwnedCoins with the memos that server 0 reports.
func (w *testWallet) listCoinsWithMemos() []ownership {
	w.f.t.Helper()
	coins := w.listOwnedCoins()
	w.f.waitUntilPassing([]int{0}, coins...)
	for index := range coins {
		coins[index].memo = w.f.getReport(0, coins[index].Coin).Record.Tag.GetMemo()
	}
	return coins
}

// checkTransfer checks that a transfer had the expected outcome for each of coinCount coins.
func (w *testWallet) checkTransfer(result wallet.TransferResult, err error, coinCount int, expected wallet.Outcome) {
	w.f.t.Helper()
	requireNoError(w.f.t, err)
	outcomeCounts := map[wallet.Outcome]int{}
	for _, item := range result.Coins {
		outcomeCounts[item.Outcome]++
	}
	if len(result.Coins) != coinCount || outcomeCounts[expected] != coinCount {
		w.f.t.Fatalf("outcomes = %v (%v), expected %d coins with outcome %s", outcomeCounts, result.Err(), coinCount, expected)
	}
}

// mintCoins returns the wallet's owned coins once coinCount new ones pass on all 25 servers.
func (w *testWallet) mintCoins(coinCount int) []ownership {
	w.f.t.Helper()
	w.saveNewCoins(coinCount)
	return w.repairCoins()
}

// saveNewCoins mints coinCount coins and returns the wallet's owned coins, which some servers may still lack.
func (w *testWallet) saveNewCoins(coinCount int) []ownership {
	w.f.t.Helper()
	result, err := w.Mint(w.f.newContext(longTimeout), wallet.MintRequest{KeyPath: w.f.GetMintKeyPath(), Count: coinCount})
	w.checkTransfer(result, err, coinCount, wallet.OutcomeSaved)
	return w.listOwnedCoins()
}

func (w *testWallet) sendCoins(coinCount int) *wallet.Payment {
	w.f.t.Helper()
	result, err := w.Send(w.f.t.Context(), wallet.SendRequest{Count: coinCount})
	requireNoError(w.f.t, err)
	return result.Payment
}

func (w *testWallet) receivePayment(payment *wallet.Payment, expected wallet.Outcome) {
	w.f.t.Helper()
	timeout := longTimeout
	if expected == wallet.OutcomePending {
		timeout = refusalTimeout
	}
	result, err := w.Receive(w.f.newContext(timeout), wallet.ReceiveRequest{Payment: payment})
	w.checkTransfer(result, err, payment.CoinCount(), expected)
}

func (w *testWallet) cancelPayments(coinCount int, expected wallet.Outcome) {
	w.f.t.Helper()
	result, err := w.Cancel(w.f.newContext(longTimeout), wallet.CancelRequest{All: true})
	w.checkTransfer(result, err, coinCount, expected)
}

func (w *testWallet) resumeTransfers(coinCount int, expected wallet.Outcome) {
	w.f.t.Helper()
	result, err := w.Resume(w.f.newContext(longTimeout))
	w.checkTransfer(result, err, coinCount, expected)
}

// repairCoins runs one repair, checks with the servers that every owned coin passes on all 25, and returns those coins.
func (w *testWallet) repairCoins() []ownership {
	w.f.t.Helper()
	coins := w.runRepair()
	w.f.waitUntilPassing(listServersExcept(), coins...)
	return coins
}

// runRepair returns the owned coins, which one repair must report as healthy.
func (w *testWallet) runRepair() []ownership {
	w.f.t.Helper()
	report, err := w.Repair(w.f.newContext(longTimeout), wallet.RepairRequest{})
	requireNoError(w.f.t, err)
	coins := w.listOwnedCoins()
	if report.Err() != nil || report.Healthy < len(coins) || len(coins) == 0 {
		w.f.t.Fatalf("repair of %d owned coins: report = %+v, expected all healthy", len(coins), report)
	}
	return coins
}

// fractureCoins returns a wallet with coinCount coins that pass on every server
// but target, which holds the previous owner's records.
func (f *testFleet) fractureCoins(target, coinCount int) (*testWallet, *proxy) {
	f.t.Helper()
	payer := f.newWallet()
	payer.mintCoins(coinCount)
	payee, p := f.newProxiedWallet()
	payee.receiveWithoutServer(p, payer.sendCoins(coinCount), target)
	return payee, p
}

// receiveWithoutServer receives payment on every server but excluded. p is the wallet's proxy.
func (w *testWallet) receiveWithoutServer(p *proxy, payment *wallet.Payment, excluded int) {
	w.f.t.Helper()
	p.blockServers(excluded)
	w.receivePayment(payment, wallet.OutcomeSaved)
	w.f.waitUntilPassing(listServersExcept(excluded), w.listOwnedCoins()...)
	// Reopening ends the retransmission of the ballot.
	w.reopenWallet()
	p.setFilter(nil)
	w.f.requireNotPassing([]int{excluded}, w.listOwnedCoins()...)
}

// startRunning runs the wallet's background work until stop is called.
func (w *testWallet) startRunning() (stop func()) {
	ctx, cancel := context.WithCancel(w.f.t.Context())
	runResult := make(chan error, 1)
	go func() { runResult <- w.Run(ctx) }()
	return func() {
		cancel()
		requireNoError(w.f.t, <-runResult)
	}
}
