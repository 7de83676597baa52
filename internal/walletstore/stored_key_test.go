package walletstore

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
)

// destroyOperations closes the database of store, and zeroes every copy of the current rows of its operations.
func destroyOperations(t *testing.T, store *Store) {
	t.Helper()
	path := store.database.config.getPath(databaseFileName)
	content := readFile(t, path)
	requireSuccess(t, store.view(func(rows transaction) error {
		for _, row := range rows.rows.Ascend(buildTablePrefix(store.number, tableOperation), buildTablePrefix(store.number, tableOperation+1)) {
			content = bytes.ReplaceAll(content, row, make([]byte, len(row)))
		}
		return nil
	}), store.database.Close(), os.WriteFile(path, content, 0o600))
}

func TestSalvageRefusesKeysThatTheCommitLogHadMissed(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	for _, cause := range []string{"restore", "upgrade", "kill", "power loss"} {
		t.Run(cause, func(t *testing.T) {
			config, stores := createHost(t, "alice", "bob")
			logPath := config.getPath(commitLogName)
			storeOperation(t, stores[1], KindMint, "a", buildVersion(1, 0))
			releaseKey(stores[1], storeOperation(t, stores[1], KindSend, "c", buildVersion(3, 1)))
			requireSuccess(t, stores[1].Sync())
			earlierLog := readFile(t, logPath)
			storeOperation(t, stores[1], KindSend, "b", buildVersion(2, 1))
			if database := stores[1].database; cause == "restore" {
				database, stores = restoreBackup(t, database.Export(t.Context(), false))
				config = database.config
			} else {
				log := map[string][]byte{"upgrade": nil, "kill": earlierLog, "power loss": readFile(t, logPath)[:24]}[cause]
				requireSuccess(t, database.Close(), os.WriteFile(logPath, log, 0o600))
				_, stores = openStores(t, config)
			}
			destroyOperations(t, stores[1])
			_, stores = openStores(t, config)
			replacement, err := stores[1].Replace()
			requireSuccess(t, err)
			requireRollbackState(t, replacement, true, "a", "b")
		})
	}
}

func TestRollbackAfterABackfillLosesOnlyTheLaterKeys(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	config := buildConfig(t)
	store, path := createStore(t, config), config.getPath(databaseFileName)
	id := storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
	older := readFile(t, path)
	storeOperation(t, store, KindSend, "b", buildVersion(2, 1))
	requireSuccess(t, store.database.Close(), os.Remove(config.getPath(commitLogName)))
	requireSuccess(t, openStore(t, config).database.Close(), os.WriteFile(path, older, 0o600))
	store = openStore(t, config)
	releaseKey(store, id)
	requireSuccess(t, store.Sync())
	requireRollbackState(t, store, true, "b")
}

func TestOpenLeavesACompleteCommitLogUnchanged(t *testing.T) {
	config := buildConfig(t)
	store := createStore(t, config)
	storeKeyedSends(t, 10, store)
	expected := readFile(t, config.getPath(commitLogName))
	time.Sleep(2 * time.Millisecond) // A backfill would write a later time.
	if reopenStore(t, store); !slices.Equal(readFile(t, config.getPath(commitLogName)), expected) {
		t.Error("the commit log has changed, expected no backfill")
	}
}

func TestKeysOfAWalletWithoutANameStayRefused(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	config, stores := createHost(t, "alice", "bob")
	storeOperation(t, stores[0], KindSend, "a", buildVersion(1, 1))
	storeOperation(t, stores[1], KindSend, "b", buildVersion(2, 1))
	requireSuccess(t, stores[0].database.file.update(func(rows transaction) error {
		return errors.Join(rows.rows.Put(buildTablePrefix(0, tableHeader), []byte("damaged")), rows.rows.Put(buildNameKey(0), []byte("damaged")))
	}), stores[0].database.Close())

	database, stores := openStores(t, config)
	if stores[0].Name != "" {
		t.Fatalf("the damaged wallet has the name %q, expected none", stores[0].Name)
	}
	restored, _ := restoreBackup(t, database.Export(t.Context(), true))
	for _, host := range []*Database{database, restored} {
		alice := host.NewStore(host.DeriveIdentity("alice"))
		alice.Create(nil)
		requireSuccess(t, alice.Sync())
		requireRollbackState(t, alice, false, "a")
		if count := len(host.listLostKeys()); count != 1 {
			t.Errorf("the host refuses %d keys, expected 1", count)
		}
	}
}

func TestBackfillMarksTheCommitLogAsComplete(t *testing.T) {
	config := buildConfig(t)
	storeKeyedSends(t, 10, createStore(t, config))
	if tag := readFile(t, config.getPath(commitLogName))[8:20]; !bytes.HasPrefix(tag, []byte("c3")) {
		t.Errorf("the header has the tag %q, expected the prefix c3", tag)
	}
}

type unopenableLogFS struct{ vfs.FS }

func (unopenableLogFS) OpenVolatile(string) (vfs.File, error) { return nil, fs.ErrPermission }

func TestSalvageFailsIfAnExistingCommitLogCannotBeOpened(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	for _, expected := range []error{fs.ErrPermission, nil} {
		config, stores := createHost(t, "alice", "bob")
		storeOperation(t, stores[1], KindSend, "a", buildVersion(1, 1))
		destroyOperations(t, stores[1])
		if expected == nil {
			requireSuccess(t, os.Remove(config.getPath(commitLogName)))
		}
		config.FS = unopenableLogFS{config.FS}
		_, stores = openStores(t, config)
		if _, err := stores[1].Replace(); !errors.Is(err, expected) {
			t.Errorf("Replace returns %v, expected %v", err, expected)
		}
	}
}

func TestKeysOfAReplacementWithoutANameStayRefused(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	config, stores := createHost(t, "alice", "bob")
	storeOperation(t, stores[0], KindSend, "a", buildVersion(1, 1))
	replacement, err := stores[0].Replace()
	requireSuccess(t, err)
	storeOperation(t, replacement, KindSend, "b", buildVersion(2, 1))
	releaseKey(replacement, storeOperation(t, replacement, KindSend, "c", buildVersion(3, 1)))
	requireSuccess(t, replacement.Sync(), replacement.database.file.update(func(rows transaction) error {
		return errors.Join(rows.rows.Put(buildTablePrefix(2, tableHeader), []byte("damaged")), rows.rows.Put(buildNameKey(2), []byte("damaged")))
	}), replacement.database.Close())

	_, stores = openStores(t, config)
	if stores[0].Name != "alice" || stores[0].number != 0 {
		t.Fatalf("the first wallet is %q with number %d, expected the replaced one", stores[0].Name, stores[0].number)
	}
	releaseKey(stores[0], findByKey(t, stores[0], "a").ID) // A stored key is not lost, so its release frees it.
	requireSuccess(t, stores[0].Sync())
	requireRollbackState(t, stores[0], true, "b") // Its coins are outdated.
}

func TestBackfillOfALostReleaseFreesNoLaterUseOfItsKey(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	config, stores := createHost(t, "alice", "bob")
	storeOperation(t, stores[1], KindSend, "a", buildVersion(1, 1))
	requireSuccess(t, stores[1].database.addLostKeys([]treefile.Tag{buildReleaseTag(stores[1].computeKeyTag("a"))}))
	earlierLog := readFile(t, config.getPath(commitLogName))
	storeOperation(t, stores[1], KindSend, "b", buildVersion(2, 1))
	requireSuccess(t, stores[1].database.Close(), os.WriteFile(config.getPath(commitLogName), earlierLog, 0o600))
	_, stores = openStores(t, config)
	destroyOperations(t, stores[1])
	_, stores = openStores(t, config)
	replacement, err := stores[1].Replace()
	requireSuccess(t, err)
	requireRollbackState(t, replacement, true, "a", "b")
}

func TestReplacedWalletWithADamagedUnreportedOperationGetsARestore(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	config, stores := createHost(t, "alice", "bob")
	database := stores[0].database
	damageRows := func(keys ...[]byte) error {
		return database.file.update(func(rows transaction) (err error) {
			for _, key := range keys {
				err = errors.Join(err, rows.rows.Put(key, []byte("damaged")))
			}
			return err
		})
	}
	stores[0].AddOperation(Operation{Kind: KindMint, ResultState: ResultDue}, []OperationCoin{{Version: buildVersion(1, 1), Status: StatusSaved}})
	requireSuccess(t, stores[0].Sync(), damageRows(buildRowKey(0, tableOperation, stores[0].syncedID.Load())))
	if _, err := stores[0].ListUnreportedOperations(); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
	_, err := stores[0].Replace()
	requireSuccess(t, err, damageRows(buildTablePrefix(2, tableHeader), buildNameKey(2)), database.Close())
	requireRollbackState(t, openStore(t, config), true)
}

func TestBackfillAfterAKillSkipsIdleWallets(t *testing.T) {
	_, stores := createHost(t, "idle", "active", "empty")
	storeOperation(t, stores[0], KindSend, "a", buildVersion(1, 1))
	time.Sleep(time.Millisecond) // An operation ID is a time in microseconds.
	minID := storeOperation(t, stores[1], KindSend, "b", buildVersion(2, 1))
	requireSuccess(t, stores[0].view(func(rows transaction) error {
		isIdle, err := rows.findIdleWallets(minID)
		if expected := []bool{true, false, true}; !slices.Equal(isIdle, expected) {
			t.Errorf("the idle wallets are %v, expected %v", isIdle, expected)
		}
		return err
	}))
}
