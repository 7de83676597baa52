package wallet_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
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
	for indexes := range slices.Chunk(make([]struct{}, walletCount), max(10_000/coinCount, 1)) {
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

// takePeakMegabytes returns the peak resident size since its last call, and collects all garbage.
func takePeakMegabytes() float64 {
	kibibytes := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(must(os.ReadFile("/proc/self/status")))[1]
	debug.FreeOSMemory()
	must(0, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0))
	return must(strconv.ParseFloat(string(kibibytes), 64)) * 1024 / 1e6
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
	}
	reportDuration("populate-s", func() { must(0, populateHost(ctx, host, *hostWalletCount, *hostCoinCount)) })
	must(0, host.Close())
	host = nil
	b.ReportMetric(takePeakMegabytes(), "populate-peak-MB")
	reportDuration("open-s", func() { host = must(wallet.OpenHost(ctx, directory, wallet.Options{})) })
	defer host.Close()
	go func() { _ = host.Run(ctx) }()
	var wallets []*wallet.Wallet
	for _, id := range host.ListWallets("", 0) {
		wallets = append(wallets, must(host.Wallet(id)))
	}
	descriptorCount := 0
	waitUntilHealed := func() {
		for !isHealed(ctx, wallets, restoredServer, *hostWalletCount**hostCoinCount) {
			descriptorCount = max(descriptorCount, countDescriptors())
			time.Sleep(200 * time.Millisecond)
		}
	}
	time.Sleep(30 * time.Second) // Every wallet polls within this time.
	waitUntilHealed()

	must(0, localFleet.Kill(restoredServer))
	must(0, localFleet.Restore(restoredServer, snapshot))
	startServers()
	reportDuration("heal-s", waitUntilHealed)
	b.ReportMetric(takePeakMegabytes(), "peak-MB")
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "live-MB")
	b.ReportMetric(float64(descriptorCount), "descriptors")
}
