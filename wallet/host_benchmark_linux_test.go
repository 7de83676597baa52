package wallet_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/wallet"
)

var (
	hostWalletCount = flag.Int("host-wallets", 1000, "wallets in the host benchmarks")
	hostCoinCount   = flag.Int("host-coins", 2, "coins of each wallet in the host benchmarks")
)

// firstPollDelay is the time within which every running wallet polls.
const firstPollDelay = 30 * time.Second

// populateWallets gives walletCount wallets one payment of coinCount coins each.
// createPayee returns the wallet with index, which is closed afterwards unless it belongs to a host.
func populateWallets(ctx context.Context, walletCount, coinCount int, createPayee func(index int) *wallet.Wallet) error {
	payer := createWallet(0)
	defer payer.Close()
	batchSize := max(10_000/coinCount, 1)
	for start := 0; start < walletCount; start += batchSize {
		end := min(start+batchSize, walletCount)
		minted := must(payer.Mint(ctx, wallet.MintRequest{KeyPath: localFleet.GetMintKeyPath(), Count: (end - start) * coinCount}))
		var payments errgroup.Group
		payments.SetLimit(128)
		for index := start; index < end; index++ {
			payments.Go(func() error {
				payee := createPayee(index)
				if payee.ID() == "" {
					defer payee.Close()
				}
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

func measureHeapMegabytes() float64 {
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	return float64(memory.HeapAlloc) / 1e6
}

func reportDuration(b *testing.B, unit string, run func()) {
	start := time.Now()
	run()
	b.ReportMetric(time.Since(start).Seconds(), unit)
}

// BenchmarkHostHeal restores a snapshot that predates every coin of a running host. Use -benchtime 1x.
func BenchmarkHostHeal(b *testing.B) {
	ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
	defer cancel()
	restoreServer, directory := takeSnapshot(ctx), createDirectory()
	host := must(wallet.CreateHost(ctx, directory, localFleet.Description, wallet.Options{}))
	createPayee := func(index int) *wallet.Wallet { return must(host.CreateWallet(ctx, fmt.Sprint("user-", index))) }
	reportDuration(b, "populate-s", func() { must(0, populateWallets(ctx, *hostWalletCount, *hostCoinCount, createPayee)) })
	must(0, host.Close())
	host = nil
	b.ReportMetric(takePeakMegabytes(), "populate-peak-MB")
	reportDuration(b, "open-s", func() { host = must(wallet.OpenHost(ctx, directory, wallet.Options{})) })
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
	time.Sleep(firstPollDelay)
	waitUntilHealed()

	restoreServer()
	reportDuration(b, "heal-s", waitUntilHealed)
	b.ReportMetric(takePeakMegabytes(), "peak-MB")
	b.ReportMetric(measureHeapMegabytes(), "live-MB")
	b.ReportMetric(float64(descriptorCount), "descriptors")
}
