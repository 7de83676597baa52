package walletstore

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

var sampleBackup = Backup{FleetID: coin.FleetID{1}, Seed: coin.Seed([]byte("0123456789abcdef0123456789abcdef")), FleetFile: []byte("fleet")}

func buildVersion(id coin.ID, generation coin.Generation) coin.Version {
	return coin.Version{Coin: id, Generation: generation}
}

func buildSaved(id coin.ID) client.Entry {
	return client.Entry{Kind: client.EntrySaved, Version: buildVersion(id, 1)}
}

// buildConfig returns a Config whose compaction drops the EntryUnconfirmed entries.
func buildConfig(fileSystem vfs.FS) Config {
	return Config{FS: fileSystem, Directory: "/wallet", Reduce: func(_ coin.Seed, entries iter.Seq[client.Entry]) []client.Entry {
		return slices.DeleteFunc(slices.Collect(entries), func(entry client.Entry) bool { return entry.Kind == client.EntryUnconfirmed })
	}}
}

// buildPadding returns enough obsolete entries to cause a compaction.
func buildPadding() []client.Entry {
	return slices.Repeat([]client.Entry{{Kind: client.EntryUnconfirmed}}, minCompactionGain/4)
}

func createStore(t *testing.T, config Config) *Store {
	t.Helper()
	if err := Create(t.Context(), config, &sampleBackup); err != nil {
		t.Fatal(err)
	}
	store, _ := openStore(t, config)
	return store
}

func openStore(t *testing.T, config Config) (*Store, []client.Entry) {
	t.Helper()
	store, entries, err := Open(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return store, slices.Collect(entries)
}

func appendEntries(store *Store, entries ...client.Entry) error {
	result := make(chan error, 1)
	store.Append(entries, func(err error) { result <- err })
	return <-result
}

func requireSuccess(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func listOperations(store *Store) (operations []Operation) {
	store.VisitOperations(0, func(operation *Operation) bool {
		operations = append(operations, *cloneOperation(operation))
		return true
	})
	return operations
}

// runSends creates a wallet and stores six keyed sends, with two compactions. It
// returns the number of acknowledged sends, or -1 if Create failed.
func runSends(t *testing.T, config Config) (acknowledgedCount int) {
	if Create(t.Context(), config, &sampleBackup) != nil {
		return -1
	}
	store, _, err := Open(t.Context(), config)
	if err != nil {
		return 0
	}
	defer store.Close()
	for id := range coin.ID(6) {
		reference := store.BeginOperation(Operation{Kind: KindSend, Key: fmt.Sprint(id)})
		entries := []client.Entry{{Kind: client.EntrySent, Version: buildVersion(id, 1), Reference: reference}}
		if id%3 == 1 {
			entries = append(entries, buildPadding()...)
		}
		if appendEntries(store, entries...) != nil {
			break
		}
		acknowledgedCount++
	}
	return acknowledgedCount
}

func TestCrashAtEveryWriteKeepsAcknowledgedSendsWithTheirKeys(t *testing.T) {
	for operationNumber := 1; ; operationNumber++ {
		for seed := range uint64(4) {
			fileSystem := memfs.New()
			config := buildConfig(fileSystem)
			fileSystem.CrashAt(operationNumber)
			acknowledgedCount := runSends(t, config)
			if !fileSystem.IsCrashed() {
				if acknowledgedCount != 6 || operationNumber < 30 {
					t.Fatalf("%d sends in %d operations, expected 6 sends and two compactions", acknowledgedCount, operationNumber)
				}
				return
			}
			if seed == 0 {
				fileSystem.Kill()
			} else {
				fileSystem.Crash(rand.New(rand.NewPCG(seed, uint64(operationNumber))))
			}
			if err := Create(t.Context(), config, &sampleBackup); !errors.Is(err, ErrExists) && (err != nil || acknowledgedCount >= 0) {
				t.Fatalf("operation %d, seed %d: second Create returned %v", operationNumber, seed, err)
			}
			store, entries := openStore(t, config)
			entries = config.Reduce(store.Seed, slices.Values(entries))
			if len(entries) < acknowledgedCount || len(entries) > acknowledgedCount+1 || len(listOperations(store)) != len(entries) {
				t.Fatalf("operation %d, seed %d: %d entries and %d operations after %d acknowledged sends",
					operationNumber, seed, len(entries), len(listOperations(store)), acknowledgedCount)
			}
			for id, entry := range entries {
				operation := store.FindOperationByKey(fmt.Sprint(id))
				if operation == nil || !slices.Equal(operation.Coins, []OperationCoin{{Version: entry.Version}}) {
					t.Fatalf("operation %d, seed %d: key %d has %+v, expected coin %d", operationNumber, seed, id, operation, id)
				}
			}
			requireSuccess(t, appendEntries(store, buildSaved(9)), store.Close())
		}
	}
}

func TestFailedSyncIsFatal(t *testing.T) {
	fileSystem := memfs.New()
	store := createStore(t, buildConfig(fileSystem))
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			return errors.New("injected failure")
		}
		return nil
	})
	firstErr := appendEntries(store, buildSaved(1))
	fileSystem.SetHook(nil)
	<-store.Failed()
	for index, err := range []error{firstErr, appendEntries(store, buildSaved(2)), store.Sync(), store.SetPassphrase(""), store.Close()} {
		if !errors.Is(err, ErrStorage) {
			t.Errorf("call %d returned %v, expected ErrStorage", index, err)
		}
	}
	if err := store.Sync(); !errors.Is(err, ErrClosed) {
		t.Errorf("Sync after Close returned %v, expected ErrClosed", err)
	}
}

func TestWaitingAppendsShareOneSync(t *testing.T) {
	fileSystem := memfs.New()
	store := createStore(t, buildConfig(fileSystem))
	var syncCount atomic.Int32
	var appended sync.WaitGroup
	queued := make(chan struct{})
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationSync {
			<-queued
			syncCount.Add(1)
		}
		return nil
	})
	for id := range coin.ID(100) {
		appended.Add(1)
		store.Append([]client.Entry{buildSaved(id)}, func(error) { appended.Done() })
	}
	close(queued)
	appended.Wait()
	_, entries := openStore(t, buildConfig(fileSystem.Clone(false)))
	if syncCount.Load() > 2 || len(entries) != 100 {
		t.Errorf("%d syncs stored %d entries, expected at most 2 and 100", syncCount.Load(), len(entries))
	}
}

func TestSecondOpenWaitsForTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := buildConfig(memfs.New())
		first := createStore(t, config)
		startTime := time.Now()
		if _, _, err := Open(t.Context(), config); !errors.Is(err, vfs.ErrLocked) || time.Since(startTime) < lockTimeout {
			t.Errorf("error %v after %v, expected ErrLocked after %v", err, time.Since(startTime), lockTimeout)
		}
		time.AfterFunc(lockTimeout/2, func() { _ = first.Close() })
		openStore(t, config)
	})
}

func TestHistoryFollowsEntriesAcrossCompaction(t *testing.T) {
	config := buildConfig(memfs.New())
	store := createStore(t, config)
	received := store.BeginOperation(Operation{Kind: KindReceive, Key: "released"})
	sent := store.BeginOperation(Operation{Kind: KindSend, Key: "kept"})
	store.EndOperation(store.BeginOperation(Operation{Kind: KindRotate, Key: "without entries"}))
	for id := range coin.ID(3) {
		requireSuccess(t, appendEntries(store,
			client.Entry{Kind: client.EntryIntent, Version: buildVersion(id, 4), Reference: received},
			client.Entry{Kind: client.EntrySent, Version: buildVersion(10+id, 4), Reference: sent}))
	}
	store.ReleaseKey(received)
	requireSuccess(t, appendEntries(store, buildPadding()...), store.Sync(), appendEntries(store,
		client.Entry{Kind: client.EntrySaved, Version: buildVersion(0, 5)}, client.Entry{Kind: client.EntryRejected, Version: buildVersion(1, 4)},
		client.Entry{Kind: client.EntrySaved, Version: buildVersion(10, 5)}, client.Entry{Kind: client.EntrySpent, Version: buildVersion(11, 4)},
	))
	live := listOperations(store)
	requireSuccess(t, store.Close())
	store, entries := openStore(t, config)
	if len(entries) != 10 || len(live) != 2 || !reflect.DeepEqual(listOperations(store), live) {
		t.Fatalf("%d entries and history %+v, expected 10 entries and the 2 operations %+v", len(entries), listOperations(store), live)
	}
	for _, operation := range live {
		statuses := []CoinStatus{operation.Coins[0].Status, operation.Coins[1].Status, operation.Coins[2].Status}
		if !slices.Equal(statuses, []CoinStatus{StatusSaved, StatusGone, StatusOpen}) || operation.StatusCounts != [statusLimit]int{1, 1, 1} {
			t.Errorf("operation is %+v, expected one saved, one gone and one open coin", operation)
		}
	}
	if store.FindOperationByKey("released") != nil || store.FindOperationByKey("kept") == nil || store.BeginOperation(Operation{}) <= sent {
		t.Error("expected only the key \"kept\", and a reference above the stored ones")
	}
}

func TestPassphraseEncryptsEverySecret(t *testing.T) {
	fileSystem := memfs.New()
	config := buildConfig(fileSystem)
	store := createStore(t, config)
	token := coin.SpendToken([]byte("a secret token.."))
	requireSuccess(t, appendEntries(store, client.Entry{Kind: client.EntryIntent, Tokens: []coin.SpendToken{token}}),
		store.SetPassphrase("caf\u00e9"), store.Close())
	if log, err := vfs.ReadFile(fileSystem, config.getPath(logFileName)); err != nil || bytes.Contains(log, token[:]) {
		t.Errorf("the log contains the token, or error %v", err)
	}
	for passphrase, expected := range map[string]error{"": ErrPassphraseRequired, "cafe": ErrWrongPassphrase} {
		config.Passphrase = passphrase
		if _, _, err := Open(t.Context(), config); !errors.Is(err, expected) {
			t.Errorf("passphrase %q: error %v, expected %v", passphrase, err, expected)
		}
	}
	config.Passphrase = "cafe\u0301"
	if _, entries := openStore(t, config); len(entries) != 1 || entries[0].Tokens[0] != token {
		t.Errorf("%d entries, expected the one with the token", len(entries))
	}
}

func TestOpenRefusesDamagedLogAndLeavesIt(t *testing.T) {
	fileSystem := memfs.New()
	config := buildConfig(fileSystem)
	store := createStore(t, config)
	requireSuccess(t, appendEntries(store, buildSaved(1)), appendEntries(store, buildSaved(2)), store.Close())
	log, err := vfs.ReadFile(fileSystem, config.getPath(logFileName))
	log[40] ^= 1
	requireSuccess(t, err, vfs.WriteFile(fileSystem, config.getPath(logFileName), log))
	if _, _, err := Open(t.Context(), config); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error %v, expected ErrCorrupt", err)
	}
	if after, _ := vfs.ReadFile(fileSystem, config.getPath(logFileName)); !bytes.Equal(after, log) {
		t.Error("Open changed the damaged log")
	}
}
