package wallet_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/lodestone/fleet"
	"example.com/lodestone/wallet"
)

var (
	standaloneWalletCount = flag.Int("standalone-wallets", 1000, "wallets in BenchmarkStandaloneHeal")
	standaloneCoinCount   = flag.Int("standalone-coins", 30, "coins of each wallet in BenchmarkStandaloneHeal")
)

const (
	// walletsPerProcess keeps a process under 16,384 descriptors even if each wallet connects to every server.
	walletsPerProcess = 500
	walletsSubcommand = "run-wallets"
)

// walletQuery selects the fields of a walletTotals.
type walletQuery uint8

const (
	querySuspects walletQuery = iota
	queryMemory
	queryHealth
)

// walletTotals holds sums over wallet processes. Every walletQuery sets Suspects and Descriptors.
type walletTotals struct {
	Suspects, Descriptors, Goroutines, HealthyCoins int
	PeakMegabytes, HeapMegabytes                    float64
}

func init() { subcommands[walletsSubcommand] = runWallets }

// runWallets opens and runs the wallet in each of directories, and answers each walletQuery on stdin until that ends.
func runWallets(directories []string) {
	ctx := context.Background()
	var wallets []*wallet.Wallet
	for _, directory := range directories {
		w := must(wallet.Open(ctx, directory, wallet.Options{}))
		wallets = append(wallets, w)
		go func() { must(0, w.Run(ctx)) }()
	}
	var query walletQuery
	for queries := json.NewDecoder(os.Stdin); queries.Decode(&query) == nil; {
		totals := walletTotals{Descriptors: countDescriptors()}
		for _, w := range wallets {
			if totals.Suspects += w.Balance().Suspect; query == queryHealth {
				totals.HealthyCoins += countHealthyCoins(ctx, w)
			}
		}
		if query == queryMemory {
			totals.PeakMegabytes, totals.HeapMegabytes, totals.Goroutines = takePeakMegabytes(), measureHeapMegabytes(), runtime.NumGoroutine()
		}
		must(0, json.NewEncoder(os.Stdout).Encode(totals))
	}
}

// countHealthyCoins returns the coins of w that pass on all servers, and logs one that does not.
// Check does not wait long for a minority, so it is repeated if a late server is the only failure.
func countHealthyCoins(ctx context.Context, w *wallet.Wallet) int {
	const maxCheckCount = 5
	isFailure := func(state rune) bool { return state != wallet.ServerPass && state != wallet.ServerUnreachable }
	for checkCount := 1; ; checkCount++ {
		report := must(w.Check(ctx, wallet.CheckRequest{}))
		index := slices.IndexFunc(report.Coins, func(status wallet.CoinStatus) bool { return status.Health != wallet.HealthHealthy })
		if index < 0 {
			return report.Healthy
		}
		log.Printf("check %d: %+v", checkCount, report.Coins[index])
		if checkCount == maxCheckCount || slices.ContainsFunc(report.Coins, func(status wallet.CoinStatus) bool { return strings.ContainsFunc(status.Servers, isFailure) }) {
			return report.Healthy
		}
	}
}

// walletProcess is a child process in runWallets.
type walletProcess struct {
	queries *json.Encoder
	answers *json.Decoder
}

// startWalletProcess runs the wallets in directories until b ends.
func startWalletProcess(b *testing.B, directories []string) walletProcess {
	command := exec.CommandContext(b.Context(), must(os.Executable()), append([]string{walletsSubcommand}, directories...)...)
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=4"), os.Stderr
	process := walletProcess{json.NewEncoder(must(command.StdinPipe())), json.NewDecoder(must(command.StdoutPipe()))}
	must(0, command.Start())
	b.Cleanup(func() { _ = command.Wait() })
	return process
}

func queryWallets(processes []walletProcess, query walletQuery) (sum walletTotals) {
	for _, process := range processes {
		must(0, process.queries.Encode(query))
	}
	for _, process := range processes {
		var totals walletTotals
		must(0, process.answers.Decode(&totals))
		sum = walletTotals{
			sum.Suspects + totals.Suspects, sum.Descriptors + totals.Descriptors, sum.Goroutines + totals.Goroutines,
			sum.HealthyCoins + totals.HealthyCoins, sum.PeakMegabytes + totals.PeakMegabytes, sum.HeapMegabytes + totals.HeapMegabytes,
		}
	}
	return sum
}

// countWalletStreams returns the wallets' open TCP connections to all servers.
func countWalletStreams(ctx context.Context) int {
	var counts [fleet.ServerCount]int
	var reports sync.WaitGroup
	for server := range counts {
		reports.Go(func() { counts[server] = fetchStatus(ctx, server).WalletStreams })
	}
	reports.Wait()
	total := 0
	for _, count := range counts {
		total += count
	}
	return total
}

// BenchmarkStandaloneHeal runs wallets that each have their own directory and sockets. It restores one server to a snapshot
// that predates every coin, then wipes it, and after each heal checks every coin on all servers. Use -benchtime 1x.
func BenchmarkStandaloneHeal(b *testing.B) {
	ctx, cancel := context.WithTimeout(b.Context(), time.Hour)
	defer cancel()
	walletCount, coinCount := *standaloneWalletCount, *standaloneWalletCount**standaloneCoinCount
	restoreServer, parent, directories := takeSnapshot(ctx), createDirectory(), make([]string, walletCount)
	reportDuration(b, "populate-s", func() {
		must(0, populateWallets(ctx, walletCount, *standaloneCoinCount, func(index int) *wallet.Wallet {
			directories[index] = filepath.Join(parent, fmt.Sprint(index))
			return must(wallet.Create(ctx, directories[index], localFleet.Description, wallet.Options{}))
		}))
	})
	var processes []walletProcess
	for chunk := range slices.Chunk(directories, walletsPerProcess) {
		processes = append(processes, startWalletProcess(b, chunk))
	}
	descriptorCount, streamCount := 0, 0
	waitUntilHealed := func() {
		for !hasSecrets(ctx, restoredServer, coinCount) {
			time.Sleep(100 * time.Millisecond)
		}
	}
	waitUntilConfirmed := func() {
		for ; ; time.Sleep(500 * time.Millisecond) {
			totals := queryWallets(processes, querySuspects)
			descriptorCount, streamCount = max(descriptorCount, totals.Descriptors), max(streamCount, countWalletStreams(ctx))
			if totals.Suspects == 0 && hasSecrets(ctx, restoredServer, coinCount) {
				return
			}
		}
	}
	reportUsage := func(phase string) {
		totals := queryWallets(processes, queryMemory)
		b.ReportMetric(float64(streamCount), phase+"-TCP-connections")
		b.ReportMetric(float64(descriptorCount)/float64(walletCount), phase+"-descriptors/wallet")
		b.ReportMetric(float64(totals.Goroutines)/float64(walletCount), phase+"-goroutines/wallet")
		b.ReportMetric(1000*totals.PeakMegabytes/float64(walletCount), phase+"-peak-KB/wallet")
		b.ReportMetric(1000*totals.HeapMegabytes/float64(walletCount), phase+"-live-KB/wallet")
		descriptorCount, streamCount = 0, 0
	}
	waitUntilConfirmed()
	time.Sleep(firstPollDelay)
	waitUntilConfirmed()
	reportUsage("idle")

	measureHeal := func(phase string, restartServer func()) {
		// The servers close the idle connections of the previous check.
		for countWalletStreams(ctx) > 0 {
			time.Sleep(time.Second)
		}
		reportDuration(b, phase+"-start-s", restartServer)
		var sampler sync.WaitGroup
		sampler.Go(func() { reportDuration(b, phase+"-confirmed-s", waitUntilConfirmed) })
		start := time.Now()
		waitUntilHealed()
		healTime := time.Since(start)
		sampler.Wait()
		b.ReportMetric(healTime.Seconds(), phase+"-heal-s")
		reportUsage(phase)
		if healthyCount := queryWallets(processes, queryHealth).HealthyCoins; healthyCount != coinCount {
			b.Errorf("%d coins pass on all servers after the %s, expected %d", healthyCount, phase, coinCount)
		}
	}
	measureHeal("restore", restoreServer)
	measureHeal("wipe", func() { wipeServer(restoredServer) })
	waitUntilConfirmed()
	reportUsage("check")
}
