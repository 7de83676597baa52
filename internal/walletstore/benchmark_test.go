package walletstore

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

var (
	historySize      = flag.Int("history-size", 100_000, "operations in BenchmarkLongHistory")
	historyDirectory = flag.String("history-directory", "", "where BenchmarkLongHistory leaves its wallet, for timing commands")
)

func BenchmarkLongHistory(b *testing.B) {
	servers, err := fleet.Load("../../wallet/testdata/version1/shop/fleet.toml")
	requireSuccess(b, err)
	config, backup := buildConfig(b), buildMerchantBackup(*historySize)
	config.Directory, backup.FleetID, backup.FleetFile = cmp.Or(*historyDirectory, config.Directory), servers.ID, servers.Encode()
	requireSuccess(b, Create(b.Context(), config, backup))
	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			store := openStore(b, config)
			readEntries(b, store)
			requireSuccess(b, store.database.Close())
		}
	})
	store := openStore(b, config)
	b.Run("FindByKey", func(b *testing.B) {
		for b.Loop() {
			if findByKey(b, store, fmt.Sprint("order-", rand.IntN(*historySize))) == nil {
				b.Fatal("the key is missing")
			}
		}
	})
	b.Run("KeyedReceive", func(b *testing.B) {
		for id := coin.ID(1 << 31); b.Loop(); id++ {
			storeOperation(b, store, KindReceive, fmt.Sprint("new-", id), buildVersion(id, 1))
			requireSuccess(b, appendEntries(store, client.Entry{Kind: client.EntrySaved, Version: buildVersion(id, 2)}))
		}
	})
	backupPath := filepath.Join(b.TempDir(), "backup")
	b.Run("Backup", func(b *testing.B) {
		for b.Loop() {
			output, err := os.Create(backupPath)
			requireSuccess(b, err, store.Export(b.Context(), false).Write(output, ""), output.Close())
		}
	})
	b.Run("Restore", func(b *testing.B) {
		for b.Loop() {
			input, err := os.Open(backupPath)
			requireSuccess(b, err)
			backup, err := ReadBackup(input, "")
			requireSuccess(b, err)
			requireSuccess(b, Create(b.Context(), buildConfig(b), backup), input.Close())
		}
	})
}
