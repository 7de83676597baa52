package walletstore

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/vfs/memfs"
)

// The host is large enough for a write-ahead log, and its commits for several goroutines.
func TestLargeHostKeepsEveryAcknowledgedReceiveThroughPowerLosses(t *testing.T) {
	const accountCount, receivesPerRound, roundCount = 2100, 400, 5
	fileSystem, backup, random := memfs.New(), sampleBackup, rand.New(rand.NewPCG(1, 0))
	config := Config{FS: fileSystem, Directory: "/host", IsHost: true}
	backup.IsHost = true
	requireSuccess(t, Create(t.Context(), config, &backup))
	database, stores := openStores(t, config)
	for index := range accountCount {
		stores = append(stores, database.NewStore(database.DeriveIdentity(fmt.Sprint("account-", index))))
		stores[index].Create(nil)
	}
	requireSuccess(t, database.Sync(), appendEntries(stores[0], buildSaved(0)), database.Close())
	_, stores = openStores(t, config)
	syncCount := 0
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		syncCount += int(encodeFlag(operation == memfs.OperationSync, 1))
		return nil
	})
	requireSuccess(t, appendEntries(stores[1], buildSaved(1<<20)))
	fileSystem.SetHook(nil)
	if syncCount != 1 {
		t.Fatalf("a commit has %d syncs, expected the 1 of a write-ahead log", syncCount)
	}
	acknowledged := map[string]int{}
	for round := range roundCount {
		var mutex sync.Mutex
		var receives sync.WaitGroup
		for index := range receivesPerRound {
			key, number := fmt.Sprint(round, "-", index), random.IntN(accountCount)
			change := buildStart(KindReceive, key, buildVersion(coin.ID(1+round*receivesPerRound+index), 1))
			receives.Add(1)
			stores[number].Commit([]operation.Change{change}, func(err error) {
				defer receives.Done()
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					t.Errorf("receive %s: %v", key, err)
				}
				acknowledged[key] = number
			})
		}
		receives.Wait()
		fileSystem.Crash(random)
		database, stores = openStores(t, config)
		for key, number := range acknowledged {
			if findByKey(t, stores[number], key) == nil {
				t.Fatalf("round %d: account %d lacks the key %s", round, number, key)
			}
		}
		intentCount := 0
		for number := range uint32(accountCount) {
			intentCount += int(database.Catalog.GetAccount(number).IntentCount)
		}
		if intentCount != len(acknowledged) {
			t.Fatalf("round %d: the catalog has %d intents, expected %d", round, intentCount, len(acknowledged))
		}
	}
}

// Sync returns as soon as a creation is published. The new wallet then sets OnCommit, and has no client yet.
func TestCommitDoesNotCallAnOnCommitThatIsSetAfterItsSync(t *testing.T) {
	store := &Store{database: &Database{}}
	creation := batch{store: store, queue: queue{changes: []change{{creation: &content{}}}}}
	creation.publish(nil)
	store.OnCommit = func() { t.Error("the earlier commit has called OnCommit") }
	creation.startCallbacks()
	store.database.workers.Wait()
}
