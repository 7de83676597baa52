package walletstore

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"

	"example.com/lodestone/internal/migrate/walletformat"
)

func TestRestoreKeepsOnlyADatabaseOfItsSeed(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for directory, name := range map[string]string{"version1": walletformat.LogFileName, "version2": databaseFileName, "rollback": databaseFileName} {
		for _, isOwn := range []bool{true, false} {
			config, backup := buildConfig(t), sampleBackup
			if backup.IsRestore = true; !isOwn {
				backup.Seed[0]++
			}
			original := readFile(t, "testdata/"+directory+"/"+name)
			requireSuccess(t, os.WriteFile(config.getPath(name), original, 0o600))
			err := Create(t.Context(), config, &backup)
			content, _ := os.ReadFile(config.getPath(name))
			if isKept := bytes.Equal(content, original); isKept != isOwn || isOwn && !errors.Is(err, ErrKeyFileMissing) || !isOwn && err != nil {
				t.Fatalf("%s: error %v and isKept %t, expected isKept and ErrKeyFileMissing only if isOwn, which is %t", directory, err, isKept, isOwn)
			}
			if isOwn {
				config.Key = &backup.Key
			}
			openStore(t, config)
		}
	}
}

func TestRestoreRefusesTheKeysInTheCommitLogOfALostDatabase(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for _, isHost := range []bool{false, true} {
		config := buildConfig(t)
		stores := []*Store{nil}
		if isHost {
			config, stores = createHost(t, "alice")
		} else {
			stores[0] = createStore(t, config)
		}
		database := stores[0].database
		id := storeOperation(t, stores[0], KindSend, "a", buildVersion(1, 1))
		source := stores[0].Export(t.Context(), false)
		if isHost {
			source = database.Export(t.Context(), false)
		}
		text, err := source.Encode("")
		requireSuccess(t, err)
		storeOperation(t, stores[0], KindSend, "b", buildVersion(2, 1))
		releaseKey(stores[0], storeOperation(t, stores[0], KindSend, "c", buildVersion(3, 1)))
		requireSuccess(t, stores[0].Sync(), database.Close(), os.Remove(config.getKeyPath()), os.Remove(config.getPath(databaseFileName)))

		backup, err := ParseBackup(text, "")
		requireSuccess(t, err)
		backup.IsRestore = true
		requireSuccess(t, Create(t.Context(), config, backup))
		_, stores = openStores(t, config)
		releaseKey(stores[0], id) // A key of the backup is not lost, so its release frees it.
		requireSuccess(t, stores[0].Sync())
		requireRollbackState(t, stores[0], true, "b")
	}
}

func TestCommitLogCarriesRefusedKeysThroughRepeatedRestores(t *testing.T) {
	store := createStore(t, buildConfig(t))
	text, err := store.Export(t.Context(), false).Encode("")
	requireSuccess(t, err)
	storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
	releaseKey(store, storeOperation(t, store, KindSend, "b", buildVersion(2, 1)))
	requireSuccess(t, store.Sync())
	for range 3 {
		config := buildConfig(t)
		log := readFile(t, store.database.config.getPath(commitLogName))
		backup, err := ParseBackup(text, "")
		requireSuccess(t, err, os.MkdirAll(config.Directory, 0o700), os.WriteFile(config.getPath(commitLogName), log, 0o600))
		backup.IsRestore = true
		requireSuccess(t, Create(t.Context(), config, backup))
		store = openStore(t, config)
		requireRollbackState(t, store, true, "a")
	}
}

func TestTruncatedBackupLeavesAnotherDatabaseInPlace(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	config, other := buildConfig(t), sampleBackup
	store := createStore(t, config)
	storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
	requireSuccess(t, store.database.Close(), os.Remove(config.getKeyPath()))
	other.Seed[0]++
	other.IsRestore, other.records = true, func(yield func(record, error) bool) { yield(record{}, io.ErrUnexpectedEOF) }
	if err := Create(t.Context(), config, &other); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("error %v, expected that of the backup", err)
	}
	config.Key = &sampleBackup.Key
	readFile(t, config.getPath(FleetFileName))
	findByKey(t, openStore(t, config), "a")
}

func TestRestoreKeepsTheLinkedDatabaseOfAnotherWallet(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	config, volume, other := buildConfig(t), buildConfig(t), sampleBackup
	requireSuccess(t, createStore(t, volume).database.Close(), os.Symlink(volume.getPath(databaseFileName), config.getPath(databaseFileName)))
	other.Seed[0]++
	other.IsRestore = true
	if err := Create(t.Context(), config, &other); err == nil || !strings.Contains(err.Error(), "symbolic link") {
		t.Errorf("error %v, expected one about the link", err)
	}
	_, err := os.Readlink(config.getPath(databaseFileName))
	requireSuccess(t, err)
	openStore(t, volume)
}

func TestDanglingCommitLogLinkIsNotAnEmptyLog(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	config, backup := buildConfig(t), sampleBackup
	store := createStore(t, config)
	storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
	destroyOperations(t, store)
	logPath := config.getPath(commitLogName)
	requireSuccess(t, os.Remove(logPath), os.Symlink(config.getPath("unmounted/log"), logPath))

	database, err := Open(t.Context(), config)
	requireSuccess(t, err)
	if _, err := database.ExportSalvage(t.Context()).Encode(""); err == nil || !strings.Contains(err.Error(), "symbolic link") {
		t.Errorf("the salvage has error %v, expected one about the link", err)
	}
	requireSuccess(t, database.Close(), os.Remove(config.getKeyPath()), os.Remove(config.getPath(databaseFileName)))
	backup.IsRestore = true
	if err := Create(t.Context(), config, &backup); err == nil || !strings.Contains(err.Error(), "symbolic link") {
		t.Errorf("the restore has error %v, expected one about the link", err)
	}
	requireSuccess(t, os.Remove(logPath), Create(t.Context(), config, &backup))
}
