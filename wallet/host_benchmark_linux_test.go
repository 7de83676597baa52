package wallet_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/wallet"
)

var (
	hostWalletCount = flag.Int("host-wallets", 1000, "wallets in BenchmarkHostHeal")
	hostCoinCount   = flag.Int("host-coins", 2, "coins of each wallet in BenchmarkHostHeal")
)

// populateHost gives each of walletCount new wallets of host one payment of coinCount coins.
func populateHost(ctx context.Context, host *wallet.Host, walletCount, coinCount int) error {
	payer := createWallet(0)
	defer payer.Close()
	for indexes := range slices.Chunk(make([]struct{}, walletCount), 5000) {
		minted := must(payer.Mint(ctx, wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: len(indexes) * coinCount}))
		var payments errgroup.Group
		payments.SetLimit(128)
		firstIndex := host.WalletCount()
		for index := range indexes {
			payments.Go(func() error {
				payee := must(host.CreateWallet(ctx, fmt.Sprint("user-", firstIndex+index)))
				payment := must(payer.Send(ctx, wallet.SendRequest{Count: coinCount})).Payment
				return must(payee.Receive(ctx, wallet.ReceiveRequest{Payment: payment})).Err()
			})
		}
		if err := payments.Wait(); err != nil || minted.Err() != nil {
			return fmt.Errorf("mint: %w; payment: %w", minted.Err(), err)
		}
		must(payer.Check(ctx, wallet.CheckRequest{}))
	}
	return nil
}

// BenchmarkHostHeal restores a snapshot that predates every coin of a running host. Use -benchtime 1x.
func BenchmarkHostHeal(b *testing.B) {
	const restoredServer = 7
	ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
	defer cancel()
	snapshot, directory := filepath.Join(createDirectory(), "snapshot"), createDirectory()
	must(0, localFleet.Snapshot(ctx, restoredServer, snapshot))
	host := must(wallet.CreateHost(ctx, directory, localFleet.Description, wallet.Options{}))
	reportDuration := func(unit string, run func()) {
		start := time.Now()
		run()
		b.ReportMetric(time.Since(start).Seconds(), unit)
		fmt.Fprintln(os.Stderr, unit, time.Since(start))
	}
	reportDuration("populate-s", func() { must(0, populateHost(ctx, host, *hostWalletCount, *hostCoinCount)) })
	must(0, host.Close())
	reportDuration("open-s", func() { host = must(wallet.OpenHost(ctx, directory, wallet.Options{})) })
	defer host.Close()
	go func() { _ = host.Run(ctx) }()
	var wallets []*wallet.Wallet
	for _, id := range host.ListWallets("", 0) {
		wallets = append(wallets, must(host.Wallet(id)))
	}
	descriptorCount := 0
	waitForEach := func(isReady func(*wallet.Wallet) bool) {
		for _, w := range wallets {
			for !isReady(w) && ctx.Err() == nil {
				descriptorCount = max(descriptorCount, countDescriptors())
				time.Sleep(50 * time.Millisecond)
			}
		}
	}
	time.Sleep(30 * time.Second) // Every wallet polls within this time.
	waitForEach(func(w *wallet.Wallet) bool { return w.Balance().Suspect == 0 })

	must(0, localFleet.Kill(restoredServer))
	must(0, localFleet.Restore(restoredServer, snapshot))
	restoreTime := time.Now()
	startServers()
	reportDuration("heal-s", func() {
		waitForEach(func(w *wallet.Wallet) bool {
			newest := must(w.History(wallet.HistoryQuery{Limit: 1})).Operations[0]
			return newest.Time.After(restoreTime) && slices.Contains(newest.Servers, restoredServer) && w.Balance().Suspect == 0
		})
	})
	if fracturedCount := must(localFleet.FetchReport(ctx, restoredServer)).Node.Coins.WithoutNumber; fracturedCount != 0 {
		b.Fatalf("the restored server has %d fractured coins, expected 0", fracturedCount)
	}
	var usage syscall.Rusage
	must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss)/1000, "peak-MB")
	b.ReportMetric(float64(descriptorCount), "descriptors")
}
