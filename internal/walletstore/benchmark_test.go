package walletstore

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"example.com/lodestone/fleet"
	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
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

// countingFS counts the bytes that are written to the files of OpenReadWrite.
type countingFS struct {
	vfs.FS
	writtenBytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	writtenBytes *atomic.Int64
}

func (c countingFS) OpenReadWrite(path string) (vfs.File, error) {
	file, err := c.FS.OpenReadWrite(path)
	return countingFile{file, c.writtenBytes}, err
}

func (c countingFile) WriteAt(data []byte, offset int64) (int, error) {
	c.writtenBytes.Add(int64(len(data)))
	return c.File.WriteAt(data, offset)
}

// BenchmarkLargeRotation stores a rotate of a million coins, whose outcomes come in commits of 1,024.
func BenchmarkLargeRotation(b *testing.B) {
	const coinCount, coinsPerCommit = 1_000_000, 1024
	var writtenBytes atomic.Int64
	config := buildConfig(b)
	config.FS = countingFS{config.FS, &writtenBytes}
	store := createStore(b, config)
	versions, entries := make([]coin.Version, coinCount), make([]client.Entry, coinCount)
	for index := range entries {
		entries[index] = buildSaved(coin.ID(index))
	}
	requireSuccess(b, appendEntries(store, entries...))
	writtenBytes.Store(0)
	for b.Loop() {
		for index := range entries {
			entry := &entries[index]
			versions[index], entry.HeldGeneration = entry.Version, entry.Version.Generation
			entry.Version, entry.Memo, entry.Stamp = entry.Version.Next(), coin.Memo{1}, 1<<20
		}
		storeOperation(b, store, KindRotate, "", versions...)
		for part := range slices.Chunk(entries, coinsPerCommit) {
			requireSuccess(b, appendEntries(store, part...))
		}
	}
	info, err := os.Stat(config.getPath(databaseFileName))
	requireSuccess(b, err)
	b.ReportMetric(float64(writtenBytes.Load())/1e6/float64(b.N), "written-MB/op")
	b.ReportMetric(float64(info.Size())/1e6, "file-MB")
}

// BenchmarkKeyedReceive times the two commits of a keyed receive of one coin, with a witness.
func BenchmarkKeyedReceive(b *testing.B) {
	config := buildConfig(b)
	config.WitnessDirectory = b.TempDir()
	store := createStore(b, config)
	for id := coin.ID(0); b.Loop(); id++ {
		storeOperation(b, store, KindReceive, fmt.Sprint("order-", id), buildVersion(id, 0))
		requireSuccess(b, appendEntries(store, buildSaved(id)))
	}
}
