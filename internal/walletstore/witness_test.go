package walletstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/fileowner"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

// takeSnapshot returns a function that writes the current content of the files in directory over them.
func takeSnapshot(t *testing.T, directory string) (revert func()) {
	contents := map[string][]byte{}
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	requireSuccess(t, err)
	for _, path := range paths {
		contents[path] = readFile(t, path)
	}
	return func() {
		for path, content := range contents {
			requireSuccess(t, os.WriteFile(path, content, 0o600))
		}
	}
}

func buildWitnessedConfig(t *testing.T) Config {
	config := buildConfig(t)
	config.WitnessDirectory = t.TempDir()
	return config
}

func getUserWitnessDirectory(config Config) string {
	return filepath.Join(config.WitnessDirectory, fmt.Sprint("lodestone-wallets-", fileowner.Find(config.Directory).UserID))
}

// sendAndClose opens the directory of config, stores a send in its first wallet, and returns the gap at the opening.
func sendAndClose(t *testing.T, config Config) Gap {
	t.Helper()
	store := openStore(t, config)
	storeOperation(t, store, KindSend, "", buildVersion(1, 1))
	requireSuccess(t, store.database.Close())
	return store.database.GetGap()
}

func TestWitnessShowsEachReturnToASnapshot(t *testing.T) {
	wallet := buildWitnessedConfig(t)
	requireSuccess(t, createStore(t, wallet).database.Close())
	host, stores := createHost(t, "alice")
	requireSuccess(t, stores[0].database.Close())
	host.WitnessDirectory = wallet.WitnessDirectory
	for _, config := range []Config{wallet, host} {
		revert := takeSnapshot(t, config.Directory)
		previous := sendAndClose(t, config)
		for range 2 {
			revert()
			gap := sendAndClose(t, config)
			if !gap.IsOpen || gap.Cause != ledger.CauseOlderCopy || gap.RestoreID == previous.RestoreID {
				t.Fatalf("the gap is %+v after %+v, expected a new one of an older copy", gap, previous)
			}
			if previous = sendAndClose(t, config); previous != gap {
				t.Fatalf("the next opening has the gap %+v, expected %+v", previous, gap)
			}
		}
	}
}

func TestReadOnlyOpeningLeavesTheRollbackToTheNext(t *testing.T) {
	config := buildWitnessedConfig(t)
	requireSuccess(t, createStore(t, config).database.Close())
	revert := takeSnapshot(t, config.Directory)
	sendAndClose(t, config)
	revert()
	for _, config.IsReadOnly = range []bool{true, false} {
		if gap := sendAndClose(t, config); !gap.IsOpen {
			t.Errorf("with IsReadOnly %t the gap is %+v, expected an open one", config.IsReadOnly, gap)
		}
	}
}

func TestWitnessBeginsNoFalseGap(t *testing.T) {
	for name, disturb := range map[string]func(*testing.T, *Config){
		"reboot": func(t *testing.T, config *Config) {
			requireSuccess(t, os.RemoveAll(getUserWitnessDirectory(*config)))
		},
		"missing directory": func(_ *testing.T, config *Config) { config.WitnessDirectory += "/missing" },
		"damaged witness": func(t *testing.T, config *Config) {
			paths, err := filepath.Glob(getUserWitnessDirectory(*config) + "/*")
			content := readFile(t, paths[0])
			content[3] ^= 1
			requireSuccess(t, err, os.WriteFile(paths[0], content, 0o600))
		},
		"busier clone": func(t *testing.T, config *Config) {
			clone := *config
			clone.Directory = t.TempDir()
			requireSuccess(t, os.CopyFS(clone.Directory, os.DirFS(config.Directory)))
			sendAndClose(t, clone)
		},
		"new wallet of the same seed and path": func(t *testing.T, config *Config) {
			requireSuccess(t, os.RemoveAll(config.Directory), Create(t.Context(), *config, &sampleBackup))
		},
	} {
		t.Run(name, func(t *testing.T) {
			config := buildWitnessedConfig(t)
			config.FS = fileIDFS{FS: vfs.OS, id: vfs.FileID{Inode: 1}} // The clones of a volume share their IDs.
			requireSuccess(t, createStore(t, config).database.Close())
			sendAndClose(t, config)
			disturb(t, &config)
			if gap := sendAndClose(t, config); gap != (Gap{}) {
				t.Errorf("the gap is %+v, expected none", gap)
			}
		})
	}
}

// persistentWitnessFS keeps the files below witnessDirectory on the real file system, so that they survive a crash.
type persistentWitnessFS struct {
	*memfs.FS
	witnessDirectory string
}

func (f persistentWitnessFS) OpenVolatile(path string) (vfs.File, error) {
	if filepath.Dir(filepath.Dir(path)) == f.witnessDirectory {
		return vfs.OS.OpenVolatile(path)
	}
	return f.FS.OpenVolatile(path)
}

func TestWitnessTurnsNoPowerLossIntoAGap(t *testing.T) {
	for seed, isInterrupted := 0, true; isInterrupted; seed++ {
		config, disk := buildWitnessedConfig(t), memfs.New()
		config.FS = persistentWitnessFS{disk, config.WitnessDirectory}
		requireSuccess(t, os.WriteFile(config.getPath(databaseFileName), nil, 0o600)) // The witness has its real path.
		store := createStore(t, config)
		if names, err := os.ReadDir(getUserWitnessDirectory(config)); len(names) != 1 {
			t.Fatalf("%d witnesses exist, with the error %v, expected 1", len(names), err)
		}
		disk.CrashAt(1 + seed/4)
		_ = commitChange(store, buildStart(KindSend, "a", buildVersion(1, 1)))
		isInterrupted = disk.IsCrashed()
		_ = store.database.Close()
		disk.Crash(rand.New(rand.NewPCG(uint64(seed), 0)))
		if gap := openStore(t, config).database.GetGap(); gap != (Gap{}) || !isInterrupted && seed < 16 {
			t.Fatalf("after a crash at operation %d the gap is %+v, expected none, and at least 4 operations", 1+seed/4, gap)
		}
	}
}

func TestWitnessInADirectoryThatOthersCanWriteIsIgnored(t *testing.T) {
	config := buildWitnessedConfig(t)
	directory := getUserWitnessDirectory(config)
	requireSuccess(t, os.Mkdir(directory, 0o700), os.Chmod(directory, 0o777), createStore(t, config).database.Close())
	if names, err := os.ReadDir(directory); err != nil || len(names) > 0 {
		t.Errorf("the directory has the files %v and the error %v, expected neither", names, err)
	}
}

func TestPruningKeepsTheWitnessesOfExistingDatabases(t *testing.T) {
	kept, deleted := buildWitnessedConfig(t), buildConfig(t)
	deleted.WitnessDirectory = kept.WitnessDirectory
	requireSuccess(t, createStore(t, kept).database.Close(), createStore(t, deleted).database.Close(), os.RemoveAll(deleted.Directory))
	revert := takeSnapshot(t, kept.Directory)
	sendAndClose(t, kept)
	for _, minCount := range []int{3, 2} {
		pruneWitnesses(vfs.OS, getUserWitnessDirectory(kept), minCount)
		if names, _ := os.ReadDir(getUserWitnessDirectory(kept)); len(names) != minCount-1 {
			t.Errorf("with minCount %d, %d witnesses remain, expected %d", minCount, len(names), minCount-1)
		}
	}
	revert()
	if gap := sendAndClose(t, kept); !gap.IsOpen {
		t.Errorf("the gap is %+v, expected an open one", gap)
	}
}

func TestSnapshotRevivesNoToken(t *testing.T) {
	config := buildWitnessedConfig(t)
	// putRows returns the keys that the file had when it was opened.
	putRows := func(keys ...string) (storedKeys []string) {
		tokens, err := config.openTokenFile()
		requireSuccess(t, err)
		requireSuccess(t, tokens.Update(func(rows *treefile.Transaction) error {
			for key := range rows.ListAllRows() {
				storedKeys = append(storedKeys, string(key))
			}
			for _, key := range keys {
				rows.AddTag(treefile.ComputeTag([]byte(key)))
				requireSuccess(t, rows.Put([]byte(key), []byte{1}))
			}
			return nil
		}), tokens.Close())
		return storedKeys
	}
	requireKeys := func(expected ...string) {
		t.Helper()
		if keys := putRows(); !slices.Equal(keys, expected) {
			t.Fatalf("the token file has the keys %q, expected %q", keys, expected)
		}
	}
	requireSuccess(t, os.MkdirAll(config.Directory, 0o700))
	putRows("alice", "bob", "closed/carol")
	revert, olderFile := takeSnapshot(t, config.Directory), readFile(t, config.getPath(TokenFileName))
	putRows()
	revert()
	requireKeys("alice", "bob", "closed/carol")

	putRows("alice")
	requireSuccess(t, os.WriteFile(config.getPath(TokenFileName), olderFile, 0o600))
	requireKeys("bob", "closed/carol") // The commit log has the tag.
	for range 2 {
		revert()
		requireKeys("closed/carol")
		putRows("bob")
		requireKeys("bob", "closed/carol")
	}
}
