package walletstore

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/lodestone/internal/migrate/walletformat"
)

// restoreBackup returns the stores of a new directory that is restored from the text of source.
func restoreBackup(t *testing.T, source *Backup) (*Database, []*Store) {
	t.Helper()
	text, err := source.Encode("")
	requireSuccess(t, err)
	backup, err := ParseBackup(text, "")
	requireSuccess(t, err)
	config := buildConfig(t)
	config.IsHost, backup.IsRestore = source.IsHost, true
	requireSuccess(t, Create(t.Context(), config, backup))
	return openStores(t, config)
}

func TestDatabaseOfAnEarlierFormatIsARollback(t *testing.T) {
	for keptName, sourceName := range map[string]string{walletformat.KeptBoltFileName: databaseFileName, walletformat.KeptLogFileName: walletformat.LogFileName} {
		config := copyFixture(t, "testdata/version"+keptName[len(keptName)-1:], "")
		requireSuccess(t, writeKeyFile(&config, sampleBackup.Key))
		store := openStore(t, config)
		requireRollbackState(t, store, sourceName == walletformat.LogFileName)
		storeOperation(t, store, KindSend, "a", buildVersion(2, 1))
		requireSuccess(t, store.database.Close(), os.Remove(config.getPath(databaseFileName)), os.Rename(config.getPath(keptName), config.getPath(sourceName)))
		requireRollbackState(t, openStore(t, config), true, "a")
	}
}

func TestConversionReplacesTheTargetOfALink(t *testing.T) {
	config := copyFixture(t, "testdata/version2", "")
	path, target := config.getPath(databaseFileName), filepath.Join(t.TempDir(), databaseFileName)
	requireSuccess(t, os.Rename(path, target), os.Symlink(target, path))
	store := openStore(t, config)
	requireSampleWallet(t, store)
	id := storeOperation(t, store, KindSend, "a", buildVersion(2, 1))
	requireSuccess(t, store.database.Close(), os.Remove(path), os.Symlink(target, path))
	if operation := findByKey(t, openStore(t, config), "a"); operation == nil || operation.ID != id {
		t.Errorf("the target has operation %v, expected %d", operation, id)
	}
	if !bytes.Equal(readFile(t, config.getPath(walletformat.KeptBoltFileName)), readFile(t, "testdata/version2/wallet.db")) {
		t.Error("the kept database differs from the original")
	}
}

func TestBackupsAndExportsKeepLostKeys(t *testing.T) {
	config, stores := createHost(t, "alice", "bob")
	older := readFile(t, config.getPath(databaseFileName))
	storeOperation(t, stores[0], KindSend, "a", buildVersion(1, 1))
	storeOperation(t, stores[1], KindMint, "b", buildVersion(2, 0))
	requireSuccess(t, stores[0].database.Close(), os.WriteFile(config.getPath(databaseFileName), older, 0o600))
	database, _ := openStores(t, config)
	_, stores = restoreBackup(t, database.Export(t.Context(), false))
	for index, lostKey := range []string{"a", "b"} {
		requireRollbackState(t, stores[index], true, lostKey)
		exported, single := restoreBackup(t, stores[index].Export(t.Context(), false))
		requireRollbackState(t, single[0], true, lostKey)
		if count := len(exported.listLostKeys()); count != 1 {
			t.Errorf("the export has %d lost keys, expected only that of its wallet", count)
		}
		_, single = restoreBackup(t, exported.ExportSalvage(t.Context()))
		requireRollbackState(t, single[0], true, lostKey)
	}
}

func TestDestroyedSendKeepsItsKeyUnlessItWasReleased(t *testing.T) {
	config, stores := createHost(t, "alice", "bob")
	releaseKey(stores[0], storeOperation(t, stores[0], KindSend, "b", buildVersion(2, 1)))
	storeOperation(t, stores[1], KindSend, "c", buildVersion(3, 1))
	id := storeOperation(t, stores[0], KindSend, "a", buildVersion(1, 1))
	var row []byte
	requireSuccess(t, stores[0].view(func(rows transaction) error {
		row = slices.Clone(rows.rows.Get(buildRowKey(0, tableOperation, id)))
		return nil
	}), stores[0].database.Close())
	path := config.getPath(databaseFileName)
	requireSuccess(t, os.WriteFile(path, bytes.ReplaceAll(readFile(t, path), row, make([]byte, len(row))), 0o600))

	database, stores := openStores(t, config)
	_, restored := restoreBackup(t, database.Export(t.Context(), true))
	requireRollbackState(t, restored[0], true, "a")
	requireRollbackState(t, restored[1], true)
	replacement, err := stores[0].Replace()
	requireSuccess(t, err)
	requireRollbackState(t, replacement, true, "a")
	requireSuccess(t, database.Close())
	_, stores = openStores(t, config)
	requireRollbackState(t, stores[0], false)
	requireRollbackState(t, stores[1], true, "a")
}

func TestLostKeysRecordMatchesGoldenVector(t *testing.T) {
	const encoded = "\x06\x0ctwelve bytes"
	input := decoder{data: []byte(encoded)}
	if item := input.readRecord(); input.err != nil || len(item.lostKeys) != 1 || string(appendRecord(nil, item)) != encoded {
		t.Errorf("the record is %+v with error %v, expected one tag that encodes as %q", item, input.err, encoded)
	}
}
