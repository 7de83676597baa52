package hosts

import (
	"context"
	"errors"
	"runtime/debug"
	"strconv"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/control"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/walletstore"
)

const (
	accountsPerCommit = 4096
	// firstIncarnationCount is that of a seeded server after its first start.
	firstIncarnationCount = 1
)

func formatAccountID(wallet int) string { return "account-" + strconv.Itoa(wallet) }

// seedDirectory creates the host at index in directory, with its accounts and their coins of generation 1.
// It is the only part of a run with hosts that does not go through their command line or HTTP.
func seedDirectory(ctx context.Context, plan *control.Plan, index int, directory string) (err error) {
	defer debug.FreeOSMemory()
	w := &plan.Workload
	description, err := plan.GetFleet()
	if err != nil {
		return err
	}
	config := walletstore.Config{FS: vfs.OS, Directory: directory, IsHost: true}
	key := walletstore.Key{FleetID: description.ID, Seed: w.DeriveSecret("host", index), IsHost: true}
	content := &walletstore.Backup{Key: key, FleetFile: description.Encode()}
	if err := walletstore.Create(ctx, config, content); err != nil {
		return err
	}
	database, err := walletstore.Open(ctx, config)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, database.Close()) }()
	err = database.LoadCatalog()
	population := workload.NewPopulation(w, 1)
	for wallet := index; wallet < w.Wallets && err == nil; wallet += w.Hosts {
		identity := walletstore.Identity{Name: formatAccountID(wallet), Seed: w.DeriveWalletSeed(wallet)}
		store := database.NewStore(identity)
		store.Create(buildInitialEntries(population, wallet))
		if wallet/w.Hosts%accountsPerCommit == 0 || wallet+w.Hosts >= w.Wallets {
			err = errors.Join(store.Sync(), context.Cause(ctx))
		}
	}
	return err
}

func buildInitialEntries(population *workload.Population, wallet int) []client.Entry {
	first, end := population.FirstOrdinals[wallet], population.FirstOrdinals[wallet+1]
	entries := make([]client.Entry, 0, end-first+coin.MaxServers)
	for ordinal := first; ordinal < end; ordinal++ {
		version := coin.Version{Coin: population.GetCoin(ordinal), Generation: 1}
		entries = append(entries, client.Entry{Kind: client.EntrySaved, Version: version})
	}
	for server := range coin.ServerIndex(coin.MaxServers) {
		checked := client.Entry{Kind: client.EntryChecked, Server: server, Incarnations: firstIncarnationCount}
		entries = append(entries, checked)
	}
	return entries
}
