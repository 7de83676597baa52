package walletstore

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs/filedamage"
	"example.com/lodestone/internal/vfs/memfs"
)

// readEventsInPages returns the events that follow after, up to the first error.
func readEventsInPages(database *Database, after EventCursor, pageSize int) (events []Event, err error) {
	for {
		page, err := database.ReadEvents(&after, pageSize)
		if err != nil || len(page.Events) == 0 {
			return events, err
		}
		events, after = append(events, page.Events...), page.Next
	}
}

func requireEventKeys(t *testing.T, database *Database, after EventCursor, expected ...string) {
	t.Helper()
	events, err := readEventsInPages(database, after, 2)
	var keys []string
	for _, event := range events {
		if event.Operation != nil {
			keys = append(keys, event.Operation.Key)
		}
	}
	if err != nil || !slices.Equal(keys, expected) {
		t.Fatalf("the events after %s have keys %q and error %v, expected %q", after, keys, err, expected)
	}
}

func requireCursorError(t *testing.T, database *Database, after EventCursor, expected error) {
	t.Helper()
	if _, err := database.ReadEvents(&after, 1); !errors.Is(err, expected) {
		t.Fatalf("the read after %s returned %v, expected %v", after, err, expected)
	}
}

func TestEventsMatchTheHistoryAfterACrashAtEveryWrite(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for seed, isInterrupted := 0, true; isInterrupted; seed++ {
		fileSystem := memfs.New()
		config := Config{FS: fileSystem, Directory: "/wallet"}
		store := createStore(t, config)
		fileSystem.CrashAt(1 + seed/4)
		for id := range coin.ID(3) {
			_ = commitChange(store, buildStart(KindSend, fmt.Sprint("order-", id), buildVersion(id, 1)))
		}
		seen := store.database.GetLastEventCursor()
		isInterrupted = fileSystem.IsCrashed()
		if !isInterrupted && seed < 40 {
			t.Fatalf("the commits took %d file operations, expected at least 10", seed/4)
		}
		fileSystem.Crash(rand.New(rand.NewPCG(uint64(seed), 0)))
		store = openStore(t, config)
		var keys []string
		for _, operation := range listOperations(t, store) {
			keys = append(keys, operation.Key)
		}
		requireEventKeys(t, store.database, EventCursor{}, keys...)
		requireEventKeys(t, store.database, seen, keys[seen.sequence:]...)
	}
}

func TestEveryPageSizeGivesTheEventsOfALargeCommitOnce(t *testing.T) {
	const sendCount = 1500
	store := createStore(t, Config{FS: memfs.New(), Directory: "/wallet"})
	for id := range coin.ID(sendCount) {
		store.AddOperation(Operation{Kind: KindSend, Key: fmt.Sprint(id)}, nil)
	}
	requireSuccess(t, store.Sync())
	for _, pageSize := range []int{1, 7, sendCount, 2 * sendCount} {
		events, err := readEventsInPages(store.database, EventCursor{}, pageSize)
		if err != nil || len(events) != sendCount || events[0].Cursor.nonce == events[sendCount-1].Cursor.nonce {
			t.Fatalf("pages of %d give %d events and error %v, expected %d in several rows", pageSize, len(events),
				err, sendCount)
		}
		for index, event := range events {
			if event.Operation.Key != fmt.Sprint(index) {
				t.Fatalf("event %d has key %s in pages of %d", index, event.Operation.Key, pageSize)
			}
		}
	}
}

// The snapshot has the commit log and the rollback record too, so no gap begins.
func TestCursorOfALostEventIsRefusedAfterARollbackWithoutTrace(t *testing.T) {
	fileSystem := memfs.New()
	store := createStore(t, Config{FS: fileSystem, Directory: "/wallet"})
	storeOperation(t, store, KindSend, "a", buildVersion(1, 1))
	shared, snapshot := store.database.GetLastEventCursor(), fileSystem.Clone(true)
	storeOperation(t, store, KindSend, "lost", buildVersion(2, 1))
	lost := store.database.GetLastEventCursor()
	store = openStore(t, Config{FS: snapshot, Directory: "/wallet"})
	for _, key := range []string{"b", "c", "d"} {
		requireCursorError(t, store.database, lost, ErrUnknownEventCursor)
		storeOperation(t, store, KindSend, key, buildVersion(2, 1))
	}
	if gap := store.database.GetGap(); gap.IsOpen {
		t.Fatalf("the snapshot has gap %+v, expected none", gap)
	}
	requireEventKeys(t, store.database, shared, "b", "c", "d")
}

func TestRetentionRefusesOnlyTheCursorsThatWouldSkipEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := createStore(t, Config{FS: memfs.New(), Directory: "/wallet"})
		var cursors []EventCursor
		keys := []string{}
		// The mark before event 2 is the oldest one at the last commit.
		for index := range expiryMarkCount + 2 {
			if index >= 2 {
				time.Sleep(expiryInterval)
				store, keys = reopenStore(t, store), append(keys, fmt.Sprint(index))
			}
			storeOperation(t, store, KindSend, fmt.Sprint(index), buildVersion(coin.ID(index), 1))
			cursors = append(cursors, store.database.GetLastEventCursor())
		}
		database := reopenStore(t, store).database
		requireCursorError(t, database, EventCursor{}, ErrEventCursorExpired)
		requireCursorError(t, database, cursors[0], ErrEventCursorExpired)
		requireCursorError(t, database, EventCursor{cursors[1].sequence, 1}, ErrUnknownEventCursor)
		requireEventKeys(t, database, cursors[1], keys...)
		page, err := database.ReadEvents(nil, 100)
		if err != nil || page.After != cursors[1] || len(page.Events) != len(keys) {
			t.Fatalf("the read without a cursor gave %+v and %v, expected %d events after %s", page, err, len(keys), cursors[1])
		}
	})
}

// The wallet cannot tell this sleep from a wall clock that is a year ahead, or was a year behind.
func TestStepOfTheWallClockExpiresNoEvent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := createStore(t, Config{FS: memfs.New(), Directory: "/wallet"})
		storeOperation(t, store, KindSend, "before", buildVersion(0, 1))
		time.Sleep(365 * expiryInterval)
		storeOperation(t, store, KindSend, "after", buildVersion(1, 1))
		requireEventKeys(t, store.database, EventCursor{}, "before", "after")
	})
}

func TestRecoveryIsDurableBeforeTheRepairStateAndLoggedOnce(t *testing.T) {
	fileSystem := memfs.New()
	config := Config{FS: fileSystem, Directory: "/wallet"}
	first, lower := Recovery{Server: 3, Incarnation: 2, Horizon: 90}, Recovery{Server: 3, Incarnation: 2, Horizon: 40}
	requireSuccess(t, Create(t.Context(), config, &sampleBackup))
	for _, recovery := range []Recovery{first, first, lower, first} {
		database, _ := openStores(t, config)
		database.LogRecovery(recovery)
		requireSuccess(t, database.StoreRepairState([]byte("state")))
		fileSystem.Crash(rand.New(rand.NewPCG(1, 0)))
	}
	events, err := readEventsInPages(openStore(t, config).database, EventCursor{}, 10)
	if err != nil || len(events) != 2 || events[0].Recovery != first || events[1].Recovery != lower {
		t.Fatalf("the events are %+v with error %v, expected %+v and %+v", events, err, first, lower)
	}
}

func TestOnlyDecidedCoinsAndNewSendsGiveEvents(t *testing.T) {
	store := createStore(t, buildConfig(t))
	received := storeOperation(t, store, KindReceive, "in", buildVersion(1, 0), buildVersion(2, 0))
	store.AddOperation(Operation{Kind: KindRepair}, []OperationCoin{{Status: StatusSaved}})
	requireSuccess(t, appendEntries(store, client.Entry{Kind: client.EntryUnconfirmed}))
	requireEventKeys(t, store.database, EventCursor{})
	requireSuccess(t, appendEntries(store, buildSaved(1)), appendEntries(store, buildSaved(2)))
	releaseKey(store, received)
	requireSuccess(t, store.Sync())
	requireEventKeys(t, store.database, EventCursor{}, "in", "in")
}

func TestDamagedEventLogSkipsNoEventAndStopsNoPayment(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	const sendCount = 100
	source := buildConfig(t)
	olderVersions := storeKeyedSends(t, sendCount, createStore(t, source))
	var refusedReadCount int
	original := readFile(t, source.getPath(databaseFileName))
	for damage, content := range filedamage.ListCopies(original, olderVersions, 1, 1) {
		database, err := Open(t.Context(), buildMemoryConfig(t, source, content))
		if err != nil {
			continue
		}
		stores, err := loadStores(database)
		if err == nil && commitChange(stores[0], buildStart(KindSend, "", buildVersion(sendCount, 1))) == nil {
			events, err := readEventsInPages(database, EventCursor{}, 30)
			if errors.Is(err, ErrCorrupt) {
				refusedReadCount++
			} else if err != nil || len(events) != sendCount+1 {
				t.Fatalf("%v: %d events and error %v, expected %d or ErrCorrupt", damage, len(events), err, sendCount+1)
			}
		}
		_ = database.Close() // It repeats the error of a failed commit.
	}
	if refusedReadCount < 3 {
		t.Errorf("%d copies paid with a damaged log, expected at least 3", refusedReadCount)
	}
}
