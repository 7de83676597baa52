package walletstore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

const commitLogName = databaseFileName + treefile.CommitLogSuffix

// requireRollbackState requires store to have an unfinished restore if isRestoring, and to refuse exactly lostKeys of the keys a, b and c.
func requireRollbackState(t *testing.T, store *Store, isRestoring bool, lostKeys ...string) {
	t.Helper()
	if actual := replayEntries(&store.Seed, slices.Values(readEntries(t, store))).IsRestoring(); actual != isRestoring {
		t.Fatalf("IsRestoring is %t, expected %t", actual, isRestoring)
	}
	for _, key := range []string{"a", "b", "c"} {
		if _, err := findNewestByKey(store, key); errors.Is(err, ErrKeyReused) != slices.Contains(lostKeys, key) {
			t.Fatalf("key %s has error %v, expected a refusal of %q only", key, err, lostKeys)
		}
	}
}

func TestRollbackIsHandledWhereverTheOpenCrashes(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	source, stores := createHost(t, "alice", "bob")
	storeOperation(t, stores[0], KindSend, "a", buildVersion(1, 1))
	stores[0].AddOperation(Operation{Kind: KindReceive, Key: "b"}, []OperationCoin{{Version: buildVersion(9, 1), Status: StatusGone}})
	requireSuccess(t, stores[0].Sync())
	older := readFile(t, source.getPath(databaseFileName))
	storeOperation(t, stores[0], KindSend, "b", buildVersion(2, 1))
	storeOperation(t, stores[1], KindMint, "c", buildVersion(3, 0))
	for seed, isInterrupted := 0, true; isInterrupted; seed++ {
		config := buildMemoryConfig(t, source, older)
		fileSystem := config.FS.(*memfs.FS)
		requireSuccess(t, vfs.WriteFile(fileSystem, config.getPath(commitLogName), readFile(t, source.getPath(commitLogName))))
		fileSystem.CrashAt(1 + seed/4)
		_, _ = Open(t.Context(), config)
		if isInterrupted = fileSystem.IsCrashed(); !isInterrupted && seed < 80 {
			t.Fatalf("the open took %d file operations, expected at least 20", seed/4)
		}
		fileSystem.Crash(rand.New(rand.NewPCG(uint64(seed), 0)))
		_, stores := openStores(t, config)
		requireRollbackState(t, stores[0], true, "b")
		requireRollbackState(t, stores[1], true, "c")
		_, err := vfs.ReadFile(fileSystem, config.getPath(RestoredFileName))
		requireSuccess(t, err)
	}
}

func TestReturnToTheReplacedDatabaseIsARollbackToo(t *testing.T) {
	config := buildConfig(t)
	store, path := createStore(t, config), config.getPath(databaseFileName)
	older := readFile(t, path)
	storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
	storeKeyedSends(t, 10, store)
	replaced := readFile(t, path)
	requireSuccess(t, store.database.Close(), os.WriteFile(path, older, 0o600))
	store = openStore(t, config)
	requireRollbackState(t, store, true, "a")
	storeOperation(t, store, KindSend, "b", buildVersion(2, 1))
	requireSuccess(t, store.database.Close(), os.WriteFile(path, replaced, 0o600))
	requireRollbackState(t, openStore(t, config), true, "b")
}

func TestRollbackFilesMatchGoldenVectors(t *testing.T) {
	const directory = "testdata/rollback/"
	for _, name := range []string{commitLogName, rollbackFileName} {
		config := buildMemoryConfig(t, Config{Directory: directory}, readFile(t, directory+databaseFileName))
		requireSuccess(t, vfs.WriteFile(config.FS, config.getPath(name), readFile(t, directory+name)))
		requireRollbackState(t, openStore(t, config), name == commitLogName, "b")
	}
}

func TestDueRestoreInARollbackRecordOfVersion1BeginsAGap(t *testing.T) {
	const directory = "testdata/rollback/"
	config := buildMemoryConfig(t, Config{Directory: directory}, readFile(t, directory+databaseFileName))
	text := bytes.Replace(readFile(t, directory+rollbackFileName), []byte("false"), []byte("true"), 1)
	requireSuccess(t, vfs.WriteFile(config.FS, config.getPath(rollbackFileName), text))
	store := openStore(t, config)
	requireRollbackState(t, store, true, "b")
	if gap := store.database.GetGap(); gap.RestoreID == 0 || !gap.IsOpen {
		t.Errorf("gap = %+v, expected an open one with a restore ID", gap)
	}
}

func TestUnusableCommitLogLeavesAnIntactWalletAlone(t *testing.T) {
	other := createStore(t, buildConfig(t))
	storeKeyedSends(t, 10, other)
	for _, log := range [][]byte{nil, make([]byte, 48), bytes.Repeat([]byte{0xA5}, 8), bytes.Repeat([]byte{0xA5}, 100), readFile(t, other.database.config.getPath(commitLogName))} {
		config := buildConfig(t)
		store, path := createStore(t, config), config.getPath(databaseFileName)
		storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
		older := readFile(t, path)
		requireSuccess(t, store.database.Close(), os.WriteFile(config.getPath(commitLogName), log, 0o600))
		store = openStore(t, config)
		requireRollbackState(t, store, false)

		storeOperation(t, store, KindSend, "b", buildVersion(2, 1))
		requireSuccess(t, store.database.Close(), os.WriteFile(path, older, 0o600))
		requireRollbackState(t, openStore(t, config), true, "b")
	}
}

// fileIDFS gives every file the ID id, and fails ResolveLink with linkErr unless that is nil.
type fileIDFS struct {
	vfs.FS
	id      vfs.FileID
	linkErr error
}

func (f fileIDFS) GetFileID(string) (vfs.FileID, error) { return f.id, nil }

func (f fileIDFS) ResolveLink(path string) (string, error) {
	if f.linkErr != nil && filepath.Base(path) == databaseFileName {
		return "", f.linkErr
	}
	return f.FS.ResolveLink(path)
}

func TestFailedReadOfTheBirthTimeHidesNoLaterCopy(t *testing.T) {
	config := buildConfig(t)
	requireSuccess(t, Create(t.Context(), config, &sampleBackup))
	for _, birthTime := range []int64{1, 0, 2} {
		config.FS = fileIDFS{FS: vfs.OS, id: vfs.FileID{Inode: 1, BirthTime: birthTime}}
		if gap := sendAndClose(t, config); gap.IsOpen != (birthTime == 2) {
			t.Errorf("with the birth time %d the gap is %+v", birthTime, gap)
		}
	}
}

func TestFailedReadOfALinkHidesNoCopyWithoutARollbackRecord(t *testing.T) {
	config := buildConfig(t)
	requireSuccess(t, Create(t.Context(), config, &sampleBackup), os.Remove(config.getPath(rollbackFileName)))
	failing := config
	failing.FS = fileIDFS{FS: vfs.OS, linkErr: syscall.EIO}
	if _, err := Open(t.Context(), failing); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	if gap := sendAndClose(t, config); !gap.IsOpen {
		t.Errorf("the gap is %+v, expected an open one", gap)
	}
}
