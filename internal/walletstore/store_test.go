package walletstore

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/treefile"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

var sampleBackup = Backup{Key: Key{FleetID: coin.FleetID{1}, Seed: coin.Seed([]byte("0123456789abcdef0123456789abcdef"))}, FleetFile: []byte("fleet")}

func buildVersion(id coin.ID, generation coin.Generation) coin.Version {
	return coin.Version{Coin: id, Generation: generation}
}

func buildSaved(id coin.ID) client.Entry {
	return client.Entry{Kind: client.EntrySaved, Version: buildVersion(id, 1)}
}

func buildConfig(t testing.TB) Config { return Config{FS: vfs.OS, Directory: t.TempDir()} }

func requireSuccess(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func createStore(t testing.TB, config Config) *Store {
	t.Helper()
	requireSuccess(t, Create(t.Context(), config, &sampleBackup))
	return openStore(t, config)
}

func openStores(t testing.TB, config Config) (*Database, []*Store) {
	t.Helper()
	database, err := Open(t.Context(), config)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = database.Close() })
	stores, err := loadStores(database)
	requireSuccess(t, err)
	return database, stores
}

func openStore(t testing.TB, config Config) *Store {
	t.Helper()
	_, stores := openStores(t, config)
	return stores[0]
}

func reopenStore(t testing.TB, store *Store) *Store {
	t.Helper()
	requireSuccess(t, store.database.Close())
	return openStore(t, store.database.config)
}

func appendEntries(store *Store, entries ...client.Entry) error {
	result := make(chan error, 1)
	queueEntries(store, entries, func(err error) { result <- err })
	return <-result
}

// storeOperation stores an operation of kind and key on versions, and returns its ID.
func storeOperation(t testing.TB, store *Store, kind OperationKind, key string, versions ...coin.Version) uint64 {
	t.Helper()
	change := buildStart(kind, key, versions...)
	requireSuccess(t, commitChange(store, change))
	return change.Started.ID
}

// buildStart returns the change that stores an operation with its first entries.
func buildStart(kind OperationKind, key string, versions ...coin.Version) operation.Change {
	change := operation.Change{Started: &Operation{Kind: kind, Key: key, Time: time.Now()}}
	for _, version := range versions {
		entry := client.Entry{Kind: client.EntryIntent, Version: version}
		if kind == KindSend {
			entry.Kind = client.EntrySent
		}
		change.Started.AddCoin(OperationCoin{Version: version})
		change.Entries = append(change.Entries, entry)
	}
	return change
}

func commitChange(store *Store, change operation.Change) error {
	result := make(chan error, 1)
	store.Commit([]operation.Change{change}, func(err error) { result <- err })
	return <-result
}

// queueEntries is the client's Append.
func queueEntries(store *Store, entries []client.Entry, done func(error)) {
	store.Commit([]operation.Change{{Entries: entries}}, done)
}

// releaseKey queues the release of the key of operation id.
func releaseKey(store *Store, id uint64) {
	store.Commit([]operation.Change{{ID: id, NewKey: new("")}}, nil)
}

func readEntries(t testing.TB, store *Store) []client.Entry {
	t.Helper()
	entries, err := store.ReadEntries()
	requireSuccess(t, err)
	return slices.Collect(entries)
}

func listOperations(t testing.TB, store *Store) (operations []Operation) {
	t.Helper()
	for operation, err := range store.ListOperations(0, true) {
		requireSuccess(t, err)
		operations = append(operations, *operation)
	}
	return operations
}

func findByKey(t testing.TB, store *Store, key string) *Operation {
	t.Helper()
	operation, err := findNewestByKey(store, key)
	requireSuccess(t, err)
	return operation
}

func readFile(t testing.TB, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	requireSuccess(t, err)
	return content
}

func TestFailedCommitIsFatalAndAtomic(t *testing.T) {
	fileSystem := memfs.New()
	store := createStore(t, Config{FS: fileSystem, Directory: "/wallet"})
	requireSuccess(t, appendEntries(store, buildSaved(1)))
	database := store.database
	fileSystem.SetHook(func(memfs.Operation, string) error { return errInterrupted })
	intents := slices.Repeat([]client.Entry{{Kind: client.EntryIntent, Tokens: make([]coin.SpendToken, 25)}}, 1000)
	firstErr := commitChange(store, operation.Change{Started: &Operation{Kind: KindReceive, Key: "key"}, Entries: intents})
	fileSystem.SetHook(nil)
	<-database.Failed()
	for index, err := range []error{firstErr, appendEntries(store, buildSaved(2)), store.Sync(), database.SetPassphrase(""), database.Close()} {
		if !errors.Is(err, ErrStorage) {
			t.Errorf("call %d returned %v, expected ErrStorage", index, err)
		}
	}
	if _, err := store.FindOperation(1); !errors.Is(err, ErrClosed) || !errors.Is(store.Sync(), ErrClosed) {
		t.Errorf("a read after Close returned %v and Sync %v, expected ErrClosed", err, store.Sync())
	}
	if store = openStore(t, database.config); len(readEntries(t, store)) != 1 || findByKey(t, store, "key") != nil {
		t.Errorf("entries are %+v, expected only coin 1 and no key", readEntries(t, store))
	}
}

func TestWaitingWalletsShareOneCommit(t *testing.T) {
	fileSystem := memfs.New()
	config, backup := Config{FS: fileSystem, Directory: "/host"}, sampleBackup
	config.IsHost, backup.IsHost = true, true
	requireSuccess(t, Create(t.Context(), config, &backup))
	database, _ := openStores(t, config)
	var syncCount atomic.Int32
	queued := make(chan struct{})
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if <-queued; operation == memfs.OperationSync {
			syncCount.Add(1)
		}
		return nil
	})
	var appended sync.WaitGroup
	for id := range coin.ID(100) {
		appended.Add(1)
		store := database.NewStore(database.DeriveIdentity(fmt.Sprint(id)))
		store.Create(nil)
		queueEntries(store, []client.Entry{buildSaved(id)}, func(error) { appended.Done() })
	}
	close(queued)
	appended.Wait()
	if commitCount := syncCount.Load() / 2; commitCount > 2 {
		t.Errorf("%d commits, expected at most 2", commitCount)
	}
	requireSuccess(t, database.Close())
	_, stores := openStores(t, config)
	for id := range coin.ID(100) {
		if entries := readEntries(t, stores[id]); stores[id].Identity != database.DeriveIdentity(fmt.Sprint(id)) || !reflect.DeepEqual(entries, []client.Entry{buildSaved(id)}) {
			t.Fatalf("wallet %q has entries %+v, expected wallet %d with that coin", stores[id].Name, entries, id)
		}
	}
}

func TestHintsAreCommittedWithoutASync(t *testing.T) {
	store := createStore(t, buildConfig(t))
	committed := make(chan struct{})
	store.OnCommit = func() { committed <- struct{}{} }
	queueEntries(store, []client.Entry{buildSaved(1)}, nil)
	<-committed
	store.OnCommit = nil
	queueEntries(store, []client.Entry{buildSaved(2)}, nil)
	if entries := readEntries(t, reopenStore(t, store)); len(entries) != 2 {
		t.Errorf("entries are %+v, expected one from the timer and one from Close", entries)
	}
}

func TestSecondOpenWaitsForTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := buildConfig(t)
		first := createStore(t, config)
		startTime := time.Now()
		if _, err := Open(t.Context(), config); !errors.Is(err, vfs.ErrLocked) || time.Since(startTime) < lockTimeout {
			t.Errorf("error %v after %v, expected ErrLocked after %v", err, time.Since(startTime), lockTimeout)
		}
		time.AfterFunc(lockTimeout/2, func() { _ = first.database.Close() })
		openStore(t, config)
	})
}

func TestHistoryFollowsEntriesAcrossCompactionAndReopening(t *testing.T) {
	store := createStore(t, buildConfig(t))
	received := storeOperation(t, store, KindReceive, "released", buildVersion(0, 4), buildVersion(1, 4), buildVersion(2, 4))
	sent := storeOperation(t, store, KindSend, "kept", buildVersion(10, 4), buildVersion(11, 4), buildVersion(12, 4))
	releaseKey(store, received)
	requireSuccess(t, appendEntries(store, slices.Repeat([]client.Entry{{Kind: client.EntryUnconfirmed}}, 10_000)...))
	if store = reopenStore(t, store); len(readEntries(t, store)) != 3 {
		t.Fatalf("%d entries, expected the 3 intents after a compaction", len(readEntries(t, store)))
	}
	requireSuccess(t, appendEntries(store,
		client.Entry{Kind: client.EntrySaved, Version: buildVersion(0, 5)}, client.Entry{Kind: client.EntryRejected, Version: buildVersion(1, 4)},
		client.Entry{Kind: client.EntrySaved, Version: buildVersion(10, 5), HeldGeneration: 4}, client.Entry{Kind: client.EntrySpent, Version: buildVersion(11, 4), HeldGeneration: 4},
	))
	operations := listOperations(t, store)
	if len(operations) != 3 || operations[0].ID != received || operations[1].ID != sent || operations[2].Kind != KindRestore {
		t.Fatalf("history is %+v, expected operations %d and %d, and a restore of the coin that no cancel took back", operations, received, sent)
	}
	for index, operation := range operations[:2] {
		statuses := []CoinStatus{operation.Coins[0].Status, operation.Coins[1].Status, operation.Coins[2].Status}
		if !slices.Equal(statuses, []CoinStatus{StatusSaved, StatusGone, StatusOpen}) || operation.BalanceChange != int64(1-2*index) || operation.ClaimTime.IsZero() != (index == 0) {
			t.Errorf("operation is %+v, expected one saved, one gone and one open coin, and a claim time for the send", operation)
		}
	}
	if findByKey(t, store, "released") != nil || findByKey(t, store, "without entries") != nil || findByKey(t, store, "kept").ID != sent {
		t.Error("expected only the key \"kept\"")
	}
}

func TestReceiveOfACopysCoinIsAdopted(t *testing.T) {
	store := createStore(t, buildConfig(t))
	storeOperation(t, store, KindReceive, "key", buildVersion(1, 1))
	requireSuccess(t, appendEntries(store, client.Entry{Kind: client.EntryAdopted, Version: buildVersion(1, 2)}))
	if operation := findByKey(t, store, "key"); operation.StatusCounts != [statusLimit]int{StatusAdopted: 1} || operation.BalanceChange != 1 {
		t.Errorf("operation is %+v, expected one adopted coin", operation)
	}
}

// The reference is a Client that replays the same entries.
func TestBalanceChangesAddUpToTheHeldCoins(t *testing.T) {
	kindCounts := map[OperationKind]int{}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var tracker operation.Tracker
		var history []*Operation
		var entries []client.Entry
		for step := range 40 {
			version := buildVersion(coin.ID(random.IntN(2)), coin.Generation(step+1+random.IntN(3)))
			replayed := replayEntries(&sampleBackup.Seed, slices.Values(entries))
			held, isHeld := replayed.GetHolding(version.Coin)
			entry := client.Entry{Version: version, HeldGeneration: held.Generation}
			entry.Kind = []client.EntryKind{client.EntryIntent, client.EntrySent, client.EntrySaved, client.EntryAdopted, client.EntrySpent}[random.IntN(5)]
			switch {
			case entry.Kind == client.EntrySent || entry.Kind == client.EntrySpent:
				if entry.Version = held.Version; !isHeld {
					continue
				}
			case entry.Kind != client.EntryIntent && slices.ContainsFunc(entries, func(earlier client.Entry) bool {
				return earlier.Version == version && earlier.Kind != client.EntryIntent
			}):
				continue // A Client credits a version once.
			}
			change := operation.Change{Entries: []client.Entry{entry}}
			if kind := map[client.EntryKind]OperationKind{client.EntryIntent: KindReceive, client.EntrySent: KindSend}[entry.Kind]; kind != 0 {
				change.Started = &Operation{Kind: kind, Coins: []OperationCoin{{Version: entry.Version}}}
			}
			batch, err := tracker.BuildBatch([]operation.Change{change}, time.Now(), nil)
			requireSuccess(t, err)
			for _, write := range batch.Writes {
				if write.Previous == nil {
					history = append(history, write.Record)
					write.Record.ID = uint64(len(history))
				}
			}
			entries = append(entries, entry)
			total, balance := 0, replayEntries(&sampleBackup.Seed, slices.Values(entries)).GetBalance()
			for _, operation := range history {
				if total += int(operation.BalanceChange); operation.BalanceChange != 0 {
					kindCounts[operation.Kind]++
				}
			}
			if total != balance.Owned+balance.Sent+balance.Rotating {
				t.Fatalf("seed %d, step %d: the history adds up to %d, expected balance %+v", seed, step, total, balance)
			}
		}
	}
	if len(kindCounts) != 4 {
		t.Errorf("balance changes by kind are %v, expected some of send, receive, restore and spent", kindCounts)
	}
}

func TestIDsDoNotRepeatWhenTheClockIsBehindTheHistory(t *testing.T) {
	now := time.UnixMicro(1e15)
	if id := new(idGenerator).generateID(now, 7); id != 1e15 {
		t.Errorf("ID is %d, expected the time in microseconds", id)
	}
	const lastID = 2e15
	firstIDs := map[uint64]bool{}
	for range 10 {
		var generator idGenerator
		first := generator.generateID(now, lastID)
		if second := generator.generateID(now, first); first <= lastID || second <= first {
			t.Fatalf("IDs are %d and %d, expected ascending ones above %d", first, second, uint64(lastID))
		}
		firstIDs[first] = true
	}
	if len(firstIDs) < 8 {
		t.Errorf("10 runs from one state and time gave %d distinct IDs, expected at least 8", len(firstIDs))
	}
}

func TestPassphraseEncryptsEverySecret(t *testing.T) {
	config := buildConfig(t)
	store := createStore(t, config)
	token := coin.SpendToken([]byte("a secret token.."))
	storeOperation(t, store, KindSend, "a private key", buildVersion(0x0A0B0C0D, 1))
	requireSuccess(t, appendEntries(store, client.Entry{Kind: client.EntryIntent, Tokens: []coin.SpendToken{token}}),
		store.database.SetPassphrase("caf\u00e9"), store.database.Close())
	content := readFile(t, config.getPath(databaseFileName))
	for _, secret := range [][]byte{token[:], store.Seed[:], []byte("a private key"), {0x0A, 0x0B, 0x0C, 0x0D}, appendVersion(nil, buildVersion(0x0A0B0C0D, 1))} {
		if bytes.Contains(content, secret) {
			t.Errorf("the database contains %q", secret)
		}
	}
	for passphrase, expected := range map[string]error{"": ErrPassphraseRequired, "cafe": ErrWrongPassphrase} {
		config.Passphrase = passphrase
		if _, err := Open(t.Context(), config); !errors.Is(err, expected) {
			t.Errorf("passphrase %q: error %v, expected %v", passphrase, err, expected)
		}
	}
	config.Passphrase = "cafe\u0301"
	if entries := readEntries(t, openStore(t, config)); len(entries) != 2 || entries[1].Tokens[0] != token {
		t.Errorf("%d entries, expected the second with the token", len(entries))
	}
}

// readAll returns the entries and the number of operations of the wallet in config.
func readAll(t *testing.T, config Config) (entries []client.Entry, operationCount int, err error) {
	database, err := Open(t.Context(), config)
	if err != nil {
		return nil, 0, err
	}
	defer database.Close()
	stores, err := loadStores(database)
	if err != nil {
		return nil, 0, err
	}
	for _, err := range stores[0].ListOperations(0, true) {
		if operationCount++; err != nil {
			return nil, 0, err
		}
	}
	stored, err := stores[0].ReadEntries()
	if err != nil {
		return nil, 0, err
	}
	return slices.Collect(stored), operationCount, nil
}

// A power loss before the first sync of a commit keeps random parts of its nodes.
func TestTornCommitOpensAsThePreviousOne(t *testing.T) {
	fileSystem, random := memfs.New(), rand.New(rand.NewPCG(1, 0))
	config := Config{FS: fileSystem, Directory: "/wallet"}
	readPages := func() [][]byte {
		content, err := vfs.ReadFile(fileSystem, config.getPath(databaseFileName))
		requireSuccess(t, err)
		return slices.Collect(slices.Chunk(content, treefile.PageSize))
	}
	store, keptPageCount := createStore(t, config), 0
	for sendCount := range 40 {
		expected, committedPages := readEntries(t, store), readPages()
		var versions []coin.Version
		for id := range coin.ID(100) {
			versions = append(versions, buildVersion(coin.ID(100*sendCount)+id, 1))
		}
		fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
			return map[memfs.Operation]error{memfs.OperationSync: errInterrupted}[operation]
		})
		if err := commitChange(store, buildStart(KindSend, fmt.Sprint(sendCount), versions...)); !errors.Is(err, errInterrupted) {
			t.Fatalf("error %v, expected an interrupted commit", err)
		}
		fileSystem.SetHook(nil)
		writtenPages := readPages()
		fileSystem.Crash(random)
		for index, page := range readPages() {
			if bytes.Equal(page, writtenPages[index]) && (index >= len(committedPages) || !bytes.Equal(page, committedPages[index])) {
				keptPageCount++
			}
		}
		if entries, operationCount, err := readAll(t, config); err != nil || operationCount != sendCount || !reflect.DeepEqual(entries, expected) {
			t.Fatalf("send %d: %d entries and %d operations with error %v, expected the %d entries before it", sendCount, len(entries), operationCount, err, len(expected))
		}
		store = openStore(t, config)
		storeOperation(t, store, KindSend, fmt.Sprint(sendCount), versions...)
	}
	if keptPageCount < 40 {
		t.Errorf("the power losses kept %d pages of the torn commits, expected at least 40", keptPageCount)
	}
}

func TestListingsCoverALongHistoryInBothDirections(t *testing.T) {
	store := createStore(t, buildConfig(t))
	for id := range coin.ID(500) {
		store.AddOperation(Operation{Kind: KindRepair}, []OperationCoin{{Version: buildVersion(id, 1), Status: StatusSaved}})
	}
	requireSuccess(t, store.Sync())
	operations := listOperations(t, store)
	for _, test := range []struct {
		cursor        uint64
		isAscending   bool
		first, length int
	}{{0, true, 0, 500}, {0, false, 499, 500}, {operations[100].ID, true, 101, 399}, {operations[100].ID, false, 99, 100}, {operations[499].ID, true, 0, 0}, {operations[0].ID, false, 0, 0}} {
		count := 0
		for operation, err := range store.ListOperations(test.cursor, test.isAscending) {
			expected := map[bool]int{true: test.first + count, false: test.first - count}[test.isAscending]
			if count++; err != nil || int(operation.Coins[0].Coin) != expected {
				t.Fatalf("%+v: operation %+v with error %v, expected coin %d", test, operation, err, expected)
			}
		}
		if count != test.length {
			t.Errorf("%+v: %d operations", test, count)
		}
	}
}

// findNewestByKey returns the newest operation of store with key, or nil.
func findNewestByKey(store *Store, key string) (*Operation, error) {
	operations, err := store.ListOperationsByKey(key)
	if len(operations) == 0 {
		return nil, err
	}
	return operations[len(operations)-1], nil
}

// loadStores loads the catalog of database, and returns the Store of each wallet that is not replaced.
func loadStores(database *Database) (stores []*Store, err error) {
	err = database.LoadCatalog()
	numbers := []uint32{0}
	if database.IsHost {
		numbers = database.Catalog.SelectAccounts(func(*Account) bool { return true })
	}
	for index := 0; index < len(numbers) && err == nil; index++ {
		var store *Store
		store, err = database.OpenStore(numbers[index])
		stores = append(stores, store)
	}
	return stores, err
}
