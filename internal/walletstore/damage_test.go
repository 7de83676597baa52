package walletstore

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/filedamage"
	"example.com/lodestone/internal/vfs/memfs"
)

const version2Fixtures = "../../wallet/testdata/version2/"

var flipCount = flag.Int("flip-count", 10, "flipped bits for each page in the tests of damaged databases")

// buildMemoryConfig returns a directory in memory with the key file of source, and database as its wallet.db.
func buildMemoryConfig(t *testing.T, source Config, database []byte) Config {
	config := Config{FS: memfs.New(), Directory: "/", IsHost: source.IsHost}
	requireSuccess(t, vfs.WriteFile(config.FS, config.getKeyPath(), readFile(t, source.getKeyPath())),
		vfs.WriteFile(config.FS, config.getPath(databaseFileName), database), config.createRollbackRecord())
	return config
}

// formatStore returns the entries and operations of store, and what the index finds for each key.
func formatStore(store *Store) (string, error) {
	entries, err := store.ReadEntries()
	if err != nil {
		return "", err
	}
	text := fmt.Append(nil, slices.Collect(entries))
	for operation, err := range store.ListOperations(0, true) {
		if err != nil {
			return "", err
		}
		found, findErr := findNewestByKey(store, operation.Key)
		summary, summaryErr := store.FindSummary(operation.ID)
		if err := errors.Join(findErr, summaryErr); err != nil {
			return "", err
		}
		text = fmt.Append(text, operation, found, summary)
	}
	return string(text), store.DamageErr()
}

// formatDirectory returns the result of formatStore for each undamaged wallet, by name, and then writes to each.
func formatDirectory(t *testing.T, config Config) (map[string]string, error) {
	database, err := Open(t.Context(), config)
	if err != nil {
		return nil, err
	}
	defer database.Close()
	stores, err := loadStores(database)
	if err != nil {
		return nil, err
	}
	texts := map[string]string{}
	for _, store := range stores {
		if text, err := formatStore(store); err == nil {
			texts[store.Name] = text
		} else if store.DamageErr() == nil {
			return nil, err
		}
		if err := appendEntries(store, buildSaved(1<<30)); !errors.Is(err, store.DamageErr()) {
			return nil, fmt.Errorf("a write returned %w, expected %w", err, store.DamageErr())
		}
	}
	return texts, nil
}

// checkDamagedCopies requires each wallet of each damaged copy of the database of source to be
// whole or refused. It returns how often each number of wallets was in service.
func checkDamagedCopies(t *testing.T, source Config, olderVersions [][]byte) map[int]int {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	original, outcomeCounts := readFile(t, source.getPath(databaseFileName)), map[int]int{}
	expected, err := formatDirectory(t, buildMemoryConfig(t, source, original))
	requireSuccess(t, err)
	for damage, content := range filedamage.ListCopies(original, olderVersions, *flipCount, 1) {
		config := buildMemoryConfig(t, source, content)
		actual, err := formatDirectory(t, config)
		if after, _ := vfs.ReadFile(config.FS, config.getPath(databaseFileName)); err != nil &&
			(!errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "restore a backup, or "+config.getKeyPath()) || !bytes.Equal(after, content)) {
			t.Fatalf("%v: error %v, expected ErrCorrupt with the way back, and an unchanged file", damage, err)
		}
		for name, text := range actual {
			if text != expected[name] {
				t.Fatalf("%v: wallet %q is served with other content", damage, name)
			}
		}
		if err == nil && len(actual) < len(expected)-1 && damage.Kind != filedamage.StalePagePair {
			t.Fatalf("%v: %d of %d wallets are in service, expected one page to damage at most one", damage, len(actual), len(expected))
		}
		outcomeCounts[len(actual)]++
	}
	t.Logf("copies by number of wallets in service: %v", outcomeCounts)
	if outcomeCounts[0] < 10 || outcomeCounts[len(expected)] < 10 {
		t.Error("expected at least 10 refused and 10 harmless copies")
	}
	return outcomeCounts
}

// storeKeyedSends stores sendCount sends in each of stores, and returns some earlier versions of their database.
func storeKeyedSends(t *testing.T, sendCount int, stores ...*Store) (olderVersions [][]byte) {
	for id := range coin.ID(sendCount) {
		for _, store := range stores {
			olderVersions = append(olderVersions, readFile(t, store.database.config.getPath(databaseFileName)))
			storeOperation(t, store, KindSend, fmt.Sprint("order-", id), buildVersion(id, 1))
		}
	}
	return olderVersions[len(olderVersions)-6:]
}

// The database is still open, as after a kill.
func TestDamagedDatabaseIsReadWholeOrRefusedAndKept(t *testing.T) {
	config := buildConfig(t)
	checkDamagedCopies(t, config, storeKeyedSends(t, 60, createStore(t, config)))
	missing := buildMemoryConfig(t, config, nil)
	requireSuccess(t, missing.FS.Remove(missing.getPath(databaseFileName)))
	if _, err := Open(t.Context(), missing); !errors.Is(err, ErrCorrupt) {
		t.Errorf("missing file: error %v, expected ErrCorrupt", err)
	}
}

func TestDamagedHostedWalletLeavesTheOthersInService(t *testing.T) {
	config, stores := createHost(t, "alice", "bob", "carol")
	if counts := checkDamagedCopies(t, config, storeKeyedSends(t, 20, stores...)); counts[2] < 10 {
		t.Error("expected at least 10 copies with one damaged wallet")
	}
}

func TestDamagedVersion2DatabaseIsMigratedWholeOrRefused(t *testing.T) {
	checkDamagedCopies(t, Config{Directory: version2Fixtures + "shop"}, nil)
	if counts := checkDamagedCopies(t, Config{Directory: version2Fixtures + "host", IsHost: true}, nil); counts[2] == 0 {
		t.Error("expected a copy with one damaged wallet")
	}
}

func TestPowerLossDuringVersion2MigrationLosesNothing(t *testing.T) {
	source := Config{Directory: version2Fixtures + "host", IsHost: true}
	original := readFile(t, source.getPath(databaseFileName))
	expected, err := formatDirectory(t, buildMemoryConfig(t, source, original))
	requireSuccess(t, err)
	for seed, isInterrupted := 0, true; isInterrupted; seed++ {
		config := buildMemoryConfig(t, source, original)
		fileSystem := config.FS.(*memfs.FS)
		fileSystem.CrashAt(1 + seed/4)
		_, err := Open(t.Context(), config)
		if isInterrupted = err != nil; !isInterrupted && seed < 40 {
			t.Fatalf("the migration took %d file operations, expected at least 10", seed/4)
		}
		fileSystem.Crash(rand.New(rand.NewPCG(uint64(seed), 0)))
		actual, err := formatDirectory(t, config)
		if kept, _ := vfs.ReadFile(fileSystem, config.getPath(walletformat.KeptBoltFileName)); err != nil || !maps.Equal(actual, expected) || !bytes.Equal(kept, original) {
			t.Fatalf("seed %d: %d wallets with error %v, expected the %d of the original, and that file kept", seed, len(actual), err, len(expected))
		}
	}
}

func TestVersion1LogBesideADatabaseIsRefused(t *testing.T) {
	config := buildConfig(t)
	store := createStore(t, config)
	requireSuccess(t, appendEntries(store, buildSaved(7)), store.database.Close(),
		os.WriteFile(config.getPath(walletformat.LogFileName), readFile(t, "testdata/version1/wallet.log"), 0o600))
	if _, err := Open(t.Context(), config); err == nil || !strings.Contains(err.Error(), "Move wallet.log out of the directory") {
		t.Fatalf("error %v, expected the conflict and the way back", err)
	}
	requireSuccess(t, os.Remove(config.getPath(walletformat.LogFileName)))
	if entries := readEntries(t, openStore(t, config)); len(entries) != 1 || entries[0].Version.Coin != 7 {
		t.Errorf("entries are %+v, expected coin 7", entries)
	}
}
