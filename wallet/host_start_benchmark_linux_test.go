package wallet_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
	"example.com/lodestone/wallet"
)

const (
	// recentStamp is that of the first recent coin in fillHostDirectory. The other coins have stamp 0.
	recentStamp = 1 << 20
	// changesPerCommit is the number of wallets that fillHostDirectory changes at once.
	changesPerCommit = 4096
)

// fillHostDirectory stores hostWalletCount wallets of hostCoinCount coins, and then recentCount more coins
// in random wallets. No server has the coins.
func fillHostDirectory(b *testing.B, directory string, recentCount int) {
	database := must(walletstore.Open(b.Context(), walletstore.Config{FS: vfs.OS, Directory: directory, IsHost: true}))
	must(0, database.LoadCatalog())
	nextID := coin.ID(0)
	buildEntries := func(count int, stamp uint32) (entries []client.Entry) {
		for range count {
			version := coin.Version{Coin: nextID, Generation: 1}
			entry := client.Entry{Kind: client.EntrySaved, Version: version, Memo: coin.Memo{1}, Stamp: stamp}
			entries = append(entries, entry)
			nextID++
		}
		return entries
	}
	for index := range *hostWalletCount + recentCount/3 {
		if index < *hostWalletCount {
			store := database.NewStore(database.DeriveIdentity(fmt.Sprint("user-", index)))
			store.Create(buildEntries(*hostCoinCount, 0))
		} else {
			change := operation.Change{Entries: buildEntries(3, uint32(recentStamp+index/1000))}
			must(database.OpenStore(rand.Uint32N(uint32(*hostWalletCount)))).Commit([]operation.Change{change}, nil)
		}
		if index%changesPerCommit == 0 {
			must(0, database.Sync())
		}
	}
	must(0, database.Close())
}

// BenchmarkHostStart measures what a host's size costs. Use -benchtime 1x.
func BenchmarkHostStart(b *testing.B) {
	directory, recentCount := b.TempDir(), *hostWalletCount/5*6
	must(0, must(wallet.CreateHost(b.Context(), directory, localFleet.Description, wallet.Options{})).Close())
	reportDuration(b, "fill-s", func() { fillHostDirectory(b, directory, recentCount) })
	takePeakMegabytes()
	var host *wallet.Host
	reportDuration(b, "open-s", func() { host = must(wallet.OpenHost(b.Context(), directory, wallet.Options{})) })
	defer host.Close()
	b.ReportMetric(takePeakMegabytes(), "open-peak-MB")
	b.ReportMetric(measureHeapMegabytes(), "open-live-MB")
	reportDuration(b, "select-recent-s", func() {
		if coinCount := must(host.CountSelectedCoins(recentStamp)); coinCount != recentCount {
			b.Fatalf("%d coins are selected, expected %d", coinCount, recentCount)
		}
	})
	reportDuration(b, "select-all-s", func() { must(host.CountSelectedCoins(0)) })
	reportDuration(b, "list-s", func() { host.ListWallets("", 100) })
	reportDuration(b, "load-all-s", func() {
		for _, index := range rand.Perm(*hostWalletCount) {
			must(host.Wallet(fmt.Sprint("user-", index)))
		}
	})
	b.ReportMetric(takePeakMegabytes(), "peak-MB")
	b.ReportMetric(measureHeapMegabytes(), "live-MB")
}
