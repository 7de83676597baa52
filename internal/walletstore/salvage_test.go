package walletstore

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/filedamage"
)

// failingReadFS fails a read of a writable file when countdown reaches 0.
type failingReadFS struct {
	vfs.FS
	countdown atomic.Int64
}

type failingReadFile struct {
	vfs.File
	countdown *atomic.Int64
}

func (f *failingReadFS) OpenReadWrite(path string) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path)
	return failingReadFile{file, &f.countdown}, err
}

func (f failingReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.countdown.Add(-1) == 0 {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

// createHost returns an open host with a wallet for each of names.
func createHost(t *testing.T, names ...string) (Config, []*Store) {
	config, backup := buildConfig(t), sampleBackup
	config.IsHost, backup.IsHost = true, true
	requireSuccess(t, Create(t.Context(), config, &backup))
	database, stores := openStores(t, config)
	for _, name := range names {
		stores = append(stores, database.NewStore(database.DeriveIdentity(name)))
		stores[len(stores)-1].Create(nil)
	}
	requireSuccess(t, stores[len(stores)-1].Sync())
	return config, stores
}

func TestFailedReadIsNotDamageAndShortensNoBackup(t *testing.T) {
	source, stores := createHost(t, "alice", "bob")
	storeKeyedSends(t, 40, stores...)
	expected, err := stores[0].database.Export(t.Context(), false).Encode("")
	requireSuccess(t, err)
	for _, skipsDamage := range []bool{false, true} {
		for readNumber := int64(1); ; readNumber++ {
			config := buildMemoryConfig(t, source, readFile(t, source.getPath(databaseFileName)))
			fileSystem := &failingReadFS{FS: config.FS}
			config.FS = fileSystem
			fileSystem.countdown.Store(readNumber)
			database, err := Open(t.Context(), config)
			var text []byte
			if err == nil {
				if _, err = loadStores(database); err == nil {
					_, err = database.Export(t.Context(), skipsDamage).Encode("")
					text, _ = database.Export(t.Context(), skipsDamage).Encode("")
				}
			}
			if err == nil && readNumber > 8 && fileSystem.countdown.Load() > 0 {
				break
			}
			if !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
				t.Fatalf("read %d failed, and the error is %v, expected only EIO", readNumber, err)
			}
			if text != nil && !bytes.Equal(text, expected) {
				t.Fatalf("after the failure of read %d, a backup differs from that of the original", readNumber)
			}
		}
	}
}

// requireSalvagedSends requires store to have all but maxLostCount of the sends of storeKeyedSends, with their coins marked as sent.
func requireSalvagedSends(t *testing.T, store *Store, sendCount, maxLostCount int) {
	t.Helper()
	replayed := replayEntries(&store.Seed, slices.Values(readEntries(t, store)))
	for id := range coin.ID(sendCount) {
		operation, err := findNewestByKey(store, fmt.Sprint("order-", id))
		requireSuccess(t, err)
		holding, isHeld := replayed.GetHolding(id)
		if operation == nil {
			maxLostCount--
		}
		if maxLostCount < 0 || operation != nil && (!isHeld || holding.State != client.StateSent) {
			t.Fatalf("send %d has operation %v and holding %v, expected both", id, operation, holding)
		}
	}
	balanceChange, balance := 0, replayed.GetBalance()
	for _, operation := range listOperations(t, store) {
		balanceChange += int(operation.BalanceChange)
	}
	if balanceChange != balance.Owned+balance.Sent || !replayed.IsRestoring() {
		t.Fatalf("balance changes sum to %d, expected those of %+v and an unfinished restore", balanceChange, balance)
	}
}

func saveCoins(t *testing.T, store *Store, count int) {
	var entries []client.Entry
	for id := range coin.ID(count) {
		entries = append(entries, buildSaved(id))
	}
	requireSuccess(t, appendEntries(store, entries...))
}

func TestFlippedBitCostsAReplacementAtMostOneOperation(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	const sendCount = 50
	source, stores := createHost(t, "alice", "bob")
	saveCoins(t, stores[1], sendCount+5)
	storeKeyedSends(t, sendCount, stores[1])
	replacedCount := 0
	for damage, content := range filedamage.ListCopies(readFile(t, source.getPath(databaseFileName)), nil, *flipCount, 1) {
		config := buildMemoryConfig(t, source, content)
		database, err := Open(t.Context(), config)
		if damage.Kind != filedamage.FlippedBit || err != nil {
			continue
		}
		stores, err := loadStores(database)
		requireSuccess(t, err)
		if _, err := formatStore(stores[1]); err == nil {
			continue
		}
		if _, err := database.Export(t.Context(), false).Encode(""); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("%v: the backup has error %v, expected ErrCorrupt", damage, err)
		}
		text, err := database.Export(t.Context(), true).Encode("")
		requireSuccess(t, err)
		_, err = stores[1].Replace()
		requireSuccess(t, err, database.Close())
		_, stores = openStores(t, config)
		requireSalvagedSends(t, stores[1], sendCount, 1)

		backup, err := ParseBackup(text, "")
		requireSuccess(t, err)
		config.Directory, backup.IsRestore = "/restored", true
		requireSuccess(t, Create(t.Context(), config, backup))
		_, stores = openStores(t, config)
		requireSalvagedSends(t, stores[1], sendCount, 1)
		replacedCount++
	}
	if replacedCount < 30 {
		t.Errorf("%d wallets were replaced, expected at least 30", replacedCount)
	}
}

func TestDamagedBranchBlocksNeitherReplacementNorCreation(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	const walletCount, sendCount = 200, 6
	var names []string
	for index := range walletCount {
		names = append(names, fmt.Sprint("user-", index))
	}
	source, stores := createHost(t, names...)
	saveCoins(t, stores[walletCount-1], sendCount)
	storeKeyedSends(t, sendCount, stores[walletCount-1])
	content := readFile(t, source.getPath(databaseFileName))
	// Only the branch above the newest wallet's leaf has that wallet's first key and the kind of a branch.
	for page := range slices.Chunk(content, 4096) {
		if page[8] == 1 && bytes.Contains(page, buildTablePrefix(walletCount-1, tableHeader)) {
			page[100] ^= 1
		}
	}
	config := buildMemoryConfig(t, source, content)
	database, stores := openStores(t, config)
	if stores[walletCount-1].DamageErr() == nil || stores[walletCount-2].DamageErr() == nil || stores[0].DamageErr() != nil {
		t.Fatal("expected damage in the newest wallets only")
	}
	for _, store := range stores {
		if store.DamageErr() != nil {
			_, err := store.Replace()
			requireSuccess(t, err)
		}
	}
	created := database.NewStore(database.DeriveIdentity("new"))
	created.Create(nil)
	requireSuccess(t, created.Sync(), database.Close())

	database, stores = openStores(t, config)
	_, err := database.Export(t.Context(), false).Encode("")
	if requireSuccess(t, err); len(stores) != walletCount+1 {
		t.Fatalf("the host has %d wallets, expected %d", len(stores), walletCount+1)
	}
	requireSalvagedSends(t, stores[walletCount-1], sendCount, 0)
}

func TestLostIntentsRestartAReceiveButNotAMint(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	source, stores := createHost(t, "alice", "bob")
	storeOperation(t, stores[1], KindMint, "mint", buildVersion(1, 0), buildVersion(2, 0))
	receiveID := storeOperation(t, stores[1], KindReceive, "receive", buildVersion(3, 1), buildVersion(4, 1))
	requireSuccess(t, appendEntries(stores[1], buildSaved(1), client.Entry{Kind: client.EntrySaved, Version: buildVersion(3, 2)}))
	ledgerPrefix := append(buildTablePrefix(1, tableLedger), make([]byte, 7)...)
	content := bytes.ReplaceAll(readFile(t, source.getPath(databaseFileName)), ledgerPrefix, make([]byte, len(ledgerPrefix)))
	_, stores = openStores(t, buildMemoryConfig(t, source, content))
	replacement, err := stores[1].Replace()
	requireSuccess(t, err)
	mint, mintErr := findNewestByKey(replacement, "mint")
	receive, receiveErr := replacement.FindOperation(receiveID)
	open, openErr := replacement.ListOpenOperations()
	requireSuccess(t, mintErr, receiveErr, openErr)
	if mint == nil || mint.StatusCounts[StatusSaved] != 1 || receive == nil || receive.Key != "" || receive.StatusCounts[StatusSaved] != 1 || len(open) > 0 {
		t.Fatalf("mint %+v, receive %+v and %d open operations, expected each with its saved coin, only the mint's key, and none open", mint, receive, len(open))
	}
	if item := receive.Coins[0]; !replacement.Seed.DeriveMemoKey("receive").IsMemoOf(buildVersion(3, 2), item.Memo) {
		t.Errorf("the saved coin is %+v, expected a memo by which a repeat reports it under its key", item)
	}
	if isRepeat, err := replacement.CheckLostRequest(&Operation{Kind: KindReceive, Key: "receive"}); !isRepeat || err != nil {
		t.Errorf("CheckLostRequest of the lost receive = %t, %v, expected true, nil", isRepeat, err)
	}
	if _, err := replacement.CheckLostRequest(&Operation{Kind: KindReceive, Key: "receive", RequestDigest: []byte{1}}); !errors.Is(err, ErrKeyReused) {
		t.Errorf("another request under the key has the error %v, expected ErrKeyReused", err)
	}
}

func TestNewWalletKeepsTheNameOfOneUnderABrokenLink(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	const walletCount, sixthLinkOffset = 200, 16 + 5*16 + 8
	var names []string
	for index := range walletCount {
		names = append(names, fmt.Sprint("user-", index))
	}
	source, _ := createHost(t, names...)
	content := readFile(t, source.getPath(databaseFileName))
	for page := range slices.Chunk(content, 4096) {
		if page[8] == 1 && bytes.Contains(page, buildTablePrefix(walletCount-1, tableHeader)) {
			page[sixthLinkOffset+1] ^= 64
		}
	}
	config := buildMemoryConfig(t, source, content)
	database, _ := openStores(t, config)
	created := database.NewStore(database.DeriveIdentity("new"))
	created.Create(nil)
	requireSuccess(t, created.Sync(), database.Close())

	database, stores := openStores(t, config)
	stores = slices.DeleteFunc(stores, func(store *Store) bool { return store.DamageErr() == nil })
	if len(stores) == 0 || slices.ContainsFunc(stores, func(store *Store) bool { return store.Name == "" }) {
		t.Fatalf("%d wallets are damaged, expected at least 1 and each with its name", len(stores))
	}
	for _, store := range stores {
		_, err := store.Replace()
		requireSuccess(t, err)
	}
	requireSuccess(t, database.Close())
	database, _ = openStores(t, config)
	_, err := database.Export(t.Context(), false).Encode("")
	requireSuccess(t, err)
}

func TestSalvageEndsTheDepartedCoinsOfASendAsUncertain(t *testing.T) {
	send := buildStart(KindSend, "", buildVersion(1, 1), buildVersion(2, 1), buildVersion(3, 1)).Started
	salvaged := content{operations: []*Operation{send}, entries: []client.Entry{
		buildSaved(1), {Kind: client.EntrySent, Version: buildVersion(1, 1)}, {Kind: client.EntrySaved, Version: buildVersion(2, 2)},
	}}
	salvaged.reconcile(&sampleBackup.Seed, replayEntries(&sampleBackup.Seed, slices.Values(salvaged.entries)))
	statuses := []CoinStatus{send.Coins[0].Status, send.Coins[1].Status, send.Coins[2].Status}
	if !slices.Equal(statuses, []CoinStatus{StatusOpen, StatusSaved, StatusGone}) || send.UncertainCount != 2 || send.BalanceChange != -1 {
		t.Errorf("the send is %+v, expected an open coin, and an uncertain saved and gone one", send)
	}
}
