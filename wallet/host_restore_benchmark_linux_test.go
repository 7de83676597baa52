package wallet_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/localfleet"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/store"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/wallet"
)

var fleetCoinCount = flag.Int("fleet-coins", 200_000, "coins of the fleet in BenchmarkHostRestore")

// fillCoin sets the state of coin id on each server. A nil seed gives it an unknown owner.
func fillCoin(id coin.ID, seed *coin.Seed, states []replica.State) {
	version, memo, root := coin.Version{Coin: id, Generation: 1}, coin.NewLabeler(coin.FindKey{}).BuildMemo(id, rand.Uint64()), coin.Root{1}
	if seed != nil {
		memo, root = coin.NewLabeler(seed.DeriveFindKey()).BuildMemo(id, rand.Uint64()), coin.ComputeRoot(version, seed.DeriveTokens(version, len(states)))
	}
	for server := range states {
		state := &states[server]
		if state.Record, state.HasNumber = (quorum.Record{Generation: 1, Tag: coin.BuildTag(root, memo)}), true; seed != nil {
			state.Number = seed.DeriveNumber(version, coin.ServerIndex(server))
		}
	}
}

// startFilledFleet starts a fleet in which each of seeds owns hostCoinCount coins, spread over all IDs.
func startFilledFleet(b *testing.B, seeds []coin.Seed, servers *localfleet.Fleet) {
	var options []store.Options
	for server := range fleet.ServerCount {
		options = append(options, store.Options{
			FS: vfs.OS, DataDirectory: servers.GetDataDirectory(server), Fleet: servers.Description.ID, Server: coin.ServerIndex(server), Parallelism: runtime.GOMAXPROCS(0),
		})
	}
	ownedCount := len(seeds) * *hostCoinCount
	stride := *fleetCoinCount / ownedCount
	must(0, store.BuildMany(options, *fleetCoinCount, func(id coin.ID, states []replica.State) {
		var seed *coin.Seed
		if index := int(id) / stride; int(id)%stride == 0 && index < ownedCount {
			seed = &seeds[index%len(seeds)]
		}
		fillCoin(id, seed, states)
	}))
	must(0, errors.Join(servers.Start(), servers.WaitUntilServing(b.Context())))
}

// BenchmarkHostRestore restores a host from a backup that predates all its coins. Use -benchtime 1x.
func BenchmarkHostRestore(b *testing.B) {
	servers := must(localfleet.Create(filepath.Join(b.TempDir(), "fleet"), localfleet.Options{}))
	defer servers.Close()
	host := must(wallet.CreateHost(b.Context(), createDirectory(), servers.Description, wallet.Options{}))
	seeds := make([]coin.Seed, *hostWalletCount)
	var creations errgroup.Group
	creations.SetLimit(256)
	for index := range seeds {
		creations.Go(func() error {
			seeds[index] = *must(host.CreateWallet(b.Context(), fmt.Sprint("user-", index))).GetSeed()
			return nil
		})
	}
	must(0, creations.Wait())
	backup := writeHostBackup(b, host)
	must(0, host.Close())
	startFilledFleet(b, seeds, servers)
	takePeakMegabytes()

	directory := createDirectory()
	reportDuration(b, "import-s", func() {
		host = must(wallet.RestoreHost(b.Context(), directory, backup, wallet.RestoreOptions{}))
	})
	go func() { _ = host.Run(b.Context()) }()
	waitUntilRestored := func(ids []string) {
		for _, id := range ids {
			w := must(host.Wallet(id))
			for w.RestoreErr() != nil {
				time.Sleep(20 * time.Millisecond)
			}
			if ownedCount := w.Balance().Owned; ownedCount != *hostCoinCount {
				b.Fatalf("wallet %s owns %d coins, expected %d", id, ownedCount, *hostCoinCount)
			}
		}
	}
	reportDuration(b, "search-s", func() { waitUntilRestored(host.ListWallets("", 1)) })
	reportDuration(b, "adopt-s", func() { waitUntilRestored(host.ListWallets("", 0)) })
	reportDuration(b, "acknowledge-s", func() { must(0, host.AcknowledgeGap(host.Gap().RestoreID)) })
	reportDuration(b, "rotate-s", func() {
		if rotation := must(host.RotateRestoredCoins(b.Context())); rotation.Saved != len(seeds)**hostCoinCount {
			b.Fatalf("the rotation is %+v, expected every coin", rotation)
		}
	})
	b.ReportMetric(takePeakMegabytes(), "peak-MB")

	must(0, host.Close())
	copied := copyFiles(directory)
	for unit, path := range map[string]string{"open-s": directory, "open-copy-s": copied} {
		reportDuration(b, unit, func() { host = must(wallet.OpenHost(b.Context(), path, wallet.Options{})) })
		if path == copied {
			reportDuration(b, "confirm-move-s", func() { must(0, host.ConfirmMove()) })
		}
		must(0, host.Close())
	}
}
