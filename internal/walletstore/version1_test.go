package walletstore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/migrate/walletformat"
	"example.com/lodestone/internal/vfs"
)

func copyFixture(t *testing.T, path, passphrase string) Config {
	config := buildConfig(t)
	config.Passphrase = passphrase
	requireSuccess(t, os.CopyFS(config.Directory, os.DirFS(path)))
	return config
}

// requireSampleWallet expects the content of testdata/version1 and version2: coins 1 and 2, the
// send of coin 1 with key "order-1", a repair of coin 2, and the operation that accounts for both coins.
func requireSampleWallet(t *testing.T, store *Store, laterEntries ...client.Entry) {
	t.Helper()
	expectedEntries := []client.Entry{buildSaved(2), buildSaved(1), {Kind: client.EntrySent, Version: buildVersion(1, 1)}}
	expectedEntries = append(expectedEntries, laterEntries...)
	if entries := readEntries(t, store); store.database.Key != sampleBackup.Key || !reflect.DeepEqual(entries, expectedEntries) {
		t.Errorf("entries are %+v, expected %+v and the sample key", entries, expectedEntries)
	}
	expected := []Operation{
		{ID: 1, Kind: KindSend, Time: time.UnixMilli(1000).UTC(), Key: "order-1", RequestDigest: []byte{5},
			Coins: []OperationCoin{{Version: buildVersion(1, 1), Status: StatusOpen}}, StatusCounts: [statusLimit]int{StatusOpen: 1}},
		{ID: 2, Kind: KindRepair, Time: time.UnixMilli(2000).UTC(), Servers: 1 << 7,
			Coins: []OperationCoin{{Version: buildVersion(2, 1), Status: StatusSaved}}, StatusCounts: [statusLimit]int{StatusSaved: 1}},
	}
	actual := listOperations(t, store)
	if len(actual) != 3 || !reflect.DeepEqual(actual[:2], expected) || actual[2].BalanceChange != 2 || findByKey(t, store, "order-1").ID != 1 {
		t.Errorf("history is %+v, expected %+v and a balance change of 2", actual, expected)
	}
}

func TestOpenMigratesVersion1DirectoryAndKeepsItsLog(t *testing.T) {
	config := copyFixture(t, "testdata/version1", "correct horse")
	requireSampleWallet(t, openStore(t, config), client.Entry{Kind: client.EntryRestoring})
	if !bytes.Equal(readFile(t, config.getPath(walletformat.KeptLogFileName)), readFile(t, "testdata/version1/wallet.log")) {
		t.Error("the kept log differs from the original")
	}
}

func TestOpenReadsVersion2Directory(t *testing.T) {
	requireSampleWallet(t, openStore(t, copyFixture(t, "testdata/version2", "")))
}

func TestCreateReadsVersion1Backup(t *testing.T) {
	config := buildConfig(t)
	requireSuccess(t, restoreText(t, config, readFile(t, "testdata/version1.backup")))
	if entries := readEntries(t, openStore(t, config)); !reflect.DeepEqual(entries, []client.Entry{buildSaved(1)}) {
		t.Errorf("entries are %+v, expected coin 1", entries)
	}
}

// testdata/version1-truncated is a wallet of 5,000 coins whose log was cut to 10,000 bytes.
func TestOpenRefusesTruncatedVersion1LogAndKeepsIt(t *testing.T) {
	config := copyFixture(t, "testdata/version1-truncated", "")
	if _, err := Open(t.Context(), config); !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "truncated") || !strings.Contains(err.Error(), "restore a backup") {
		t.Errorf("error %v, expected ErrCorrupt with the cause and the way back", err)
	}
	if size := len(readFile(t, config.getPath(walletformat.LogFileName))); size != 10_000 {
		t.Errorf("the log has %d bytes, expected 10000", size)
	}
}

func TestVersion1LogNeedsARestoreWhereverItEnds(t *testing.T) {
	const firstBatchEnd = 70
	source, log := copyFixture(t, "testdata/version1", ""), readFile(t, "testdata/version1/wallet.log")
	requireSuccess(t, writeKeyFile(&source, sampleBackup.Key))
	for size := firstBatchEnd; size <= len(log); size++ {
		for _, paddingSize := range []int{0, len(log) + 100 - size} {
			config := buildMemoryConfig(t, source, nil)
			requireSuccess(t, config.FS.Remove(config.getPath(databaseFileName)),
				vfs.WriteFile(config.FS, config.getPath(walletformat.LogFileName), slices.Concat(log[:size], make([]byte, paddingSize))))
			if store := openStore(t, config); !replayEntries(&store.Seed, slices.Values(readEntries(t, store))).IsRestoring() {
				t.Fatalf("%d of %d bytes and %d zeros: the wallet has no unfinished restore", size, len(log), paddingSize)
			}
		}
	}
}

var errInterrupted = errors.New("interrupted")

// interruptedFS fails every change of a directory after the first remainingCount, as if the process had died.
type interruptedFS struct {
	vfs.FS
	remainingCount int
}

func (f *interruptedFS) runChange(change func() error) error {
	if f.remainingCount--; f.remainingCount < 0 {
		return errInterrupted
	}
	return change()
}

func (f *interruptedFS) Rename(oldPath, newPath string) error {
	return f.runChange(func() error { return f.FS.Rename(oldPath, newPath) })
}

func (f *interruptedFS) Remove(path string) error {
	return f.runChange(func() error { return f.FS.Remove(path) })
}

func (f *interruptedFS) SyncDirectory(path string) error {
	return f.runChange(func() error { return f.FS.SyncDirectory(path) })
}

// interruptEachStep calls run with a file system that fails at its first change, then at its second,
// and so on, and after each calls recoverFrom with an intact one.
func interruptEachStep(t *testing.T, prepare func() Config, run func(Config) error, recoverFrom func(Config)) {
	for stepCount := 0; ; stepCount++ {
		config := prepare()
		interrupted := config
		interrupted.FS = &interruptedFS{vfs.OS, stepCount}
		if err := run(interrupted); err == nil && stepCount >= 6 {
			return
		} else if !errors.Is(err, errInterrupted) {
			t.Fatalf("step %d: error %v, expected an interruption", stepCount, err)
		}
		recoverFrom(config)
	}
}

func TestInterruptedMigrationIsRepeated(t *testing.T) {
	interruptEachStep(t, func() Config {
		config := copyFixture(t, "testdata/version1", "")
		requireSuccess(t, writeKeyFile(&config, sampleBackup.Key))
		return config
	}, func(config Config) error {
		_, _, err := readAll(t, config)
		return err
	}, func(config Config) {
		requireSampleWallet(t, openStore(t, config), client.Entry{Kind: client.EntryRestoring})
	})
}

func TestInterruptedCreateLeavesTheWholeWalletOrNone(t *testing.T) {
	text := readFile(t, "testdata/version2/wallet.backup")
	interruptEachStep(t, func() Config { return buildConfig(t) }, func(config Config) error { return restoreText(t, config, text) }, func(config Config) {
		if err := restoreText(t, config, text); !errors.Is(err, ErrExists) {
			requireSuccess(t, err)
		}
		requireSampleWallet(t, openStore(t, config))
	})
}

// The repeat of the command may read its fleet from that file.
func TestInterruptedCreateLeavesAFleetFile(t *testing.T) {
	text, original := readFile(t, "testdata/version2/wallet.backup"), []byte("the user's fleet")
	interruptEachStep(t, func() Config {
		config := buildConfig(t)
		requireSuccess(t, os.WriteFile(config.getPath(FleetFileName), original, 0o600))
		return config
	}, func(config Config) error { return restoreText(t, config, text) }, func(config Config) {
		readFile(t, config.getPath(FleetFileName))
		if err := restoreText(t, config, text); !errors.Is(err, ErrExists) {
			requireSuccess(t, err)
		}
		preservedPaths, _ := filepath.Glob(config.getPath(FleetFileName + ".old-????????"))
		isOriginal := func(path string) bool { return bytes.Equal(readFile(t, path), original) }
		if !slices.ContainsFunc(preservedPaths, isOriginal) || isOriginal(config.getPath(FleetFileName)) {
			t.Fatalf("the preserved files are %q, expected the user's fleet there, and the backup's in %s",
				preservedPaths, FleetFileName)
		}
	})
}

func TestInterruptedCreateLeavesALinkedFleetFile(t *testing.T) {
	backup, target := sampleBackup, filepath.Join(t.TempDir(), FleetFileName)
	backup.FleetFile = readFile(t, "../../fleet/testdata/fleet.toml")
	published := append([]byte("# Published by the operators.\n"), backup.FleetFile...)
	requireSuccess(t, os.WriteFile(target, published, 0o600))
	requireLink := func(config Config) {
		link, err := os.Readlink(config.getPath(FleetFileName))
		if link != target || !bytes.Equal(readFile(t, target), published) {
			t.Fatalf("the link is %q with error %v, expected the unchanged file %s", link, err, target)
		}
	}
	interruptEachStep(t, func() Config {
		config := buildConfig(t)
		requireSuccess(t, os.Symlink(target, config.getPath(FleetFileName)))
		return config
	}, func(config Config) error { return Create(t.Context(), config, &backup) }, func(config Config) {
		requireLink(config)
		if err := Create(t.Context(), config, &backup); !errors.Is(err, ErrExists) {
			requireSuccess(t, err)
		}
		requireLink(config)
	})
}

func TestLinkedVersion1LogIsNotConverted(t *testing.T) {
	config := copyFixture(t, "testdata/version1", "correct horse")
	path, target := config.getPath(walletformat.LogFileName), filepath.Join(t.TempDir(), walletformat.LogFileName)
	requireSuccess(t, os.Rename(path, target), os.Symlink(target, path))
	if database, err := Open(t.Context(), config); err == nil {
		requireSuccess(t, database.Close())
		t.Fatal("the wallet opened, expected a refusal of the link")
	}
	requireSuccess(t, os.Rename(target, path))
	requireSampleWallet(t, openStore(t, config), client.Entry{Kind: client.EntryRestoring})
}
