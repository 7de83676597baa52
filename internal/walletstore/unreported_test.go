package walletstore

import (
	"bytes"
	"crypto/sha256"
	"os"
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/operation"
	"example.com/lodestone/internal/protocol/coin"
)

// requireUnreportedKinds compares the unreported operations of store with expected, and checks that each is found by its request.
func requireUnreportedKinds(t *testing.T, store *Store, expected ...OperationKind) []*Operation {
	t.Helper()
	operations, err := store.ListUnreportedOperations()
	requireSuccess(t, err)
	var kinds []OperationKind
	for _, operation := range operations {
		kinds = append(kinds, operation.Kind)
		found, err := store.ListUnkeyedOperations(operation.Kind, operation.RequestDigest)
		if requireSuccess(t, err); len(found) != 1 || found[0].ID != operation.ID {
			t.Errorf("the request of operation %d finds %+v, expected that operation", operation.ID, found)
		}
	}
	if !slices.Equal(kinds, expected) {
		t.Fatalf("kinds of the unreported operations are %v, expected %v", kinds, expected)
	}
	return operations
}

// The commands of v0.3.0 wrote testdata/command-keys: a killed mint, receive and `send 3`,
// two finished sends, and then a receive and a cancel that lacked a quorum.
func TestCommandKeysAreUnreportedOperations(t *testing.T) {
	config := buildConfig(t)
	requireSuccess(t, os.CopyFS(config.Directory, os.DirFS("testdata/command-keys")))
	store := openStore(t, config)
	operations := requireUnreportedKinds(t, store, KindMint, KindReceive, KindSend, KindReceive, KindCancel)
	if digest := sha256.Sum256([]byte("3 [] -")); !bytes.Equal(operations[2].RequestDigest, digest[:operation.DeferredSendDigestSize]) {
		t.Errorf("digest of the send is %x, expected the start of %x", operations[2].RequestDigest, digest)
	}
	for _, pending := range operations[3:] {
		spent := pending.Coins[0].Version
		requireSuccess(t, appendEntries(store, client.Entry{Kind: client.EntryRejected, Version: spent}))
	}
	releaseKey(store, operations[0].ID)
	releaseKey(store, operations[2].ID)
	store = reopenStore(t, store)
	operations = requireUnreportedKinds(t, store, KindReceive, KindReceive, KindCancel)
	if killed, pending := operations[0].ResultState, operations[1].ResultState; killed != DeliveryDue || pending != ResumeDue {
		t.Errorf("the killed receive has state %d and the formerly pending one %d, expected DeliveryDue and ResumeDue", killed, pending)
	}
	if findByKey(t, store, "unfinished-mint-5") != nil {
		t.Error("the command's key remains after the report")
	}
}

func TestCallerKeyThatLooksLikeACommandKeyStaysTheCallers(t *testing.T) {
	store := createStore(t, buildConfig(t))
	storeOperation(t, store, KindMint, "unfinished-mint-1", buildVersion(1, 0))
	requireUnreportedKinds(t, reopenStore(t, store))
}

func TestRestoreLeavesSavedCoinsToTheOriginal(t *testing.T) {
	store := createStore(t, buildConfig(t))
	for index, statuses := range [][]CoinStatus{{StatusSaved}, {StatusSaved, StatusOpen}} {
		operation := Operation{Kind: KindReceive, Time: time.Now(), RequestDigest: []byte{byte(index)}, ResultState: ResultDue}
		for offset, status := range statuses {
			operation.AddCoin(OperationCoin{Version: buildVersion(coin.ID(10*index+offset), 1), Status: status})
		}
		store.AddOperation(operation, operation.Coins)
	}
	text, err := store.Export(t.Context(), false).Encode("")
	requireSuccess(t, err)
	backup, err := ParseBackup(text, "")
	requireSuccess(t, err)
	config := buildConfig(t)
	backup.IsRestore = true
	requireSuccess(t, Create(t.Context(), config, backup))
	requireUnreportedKinds(t, store, KindReceive, KindReceive)
	pending := requireUnreportedKinds(t, openStore(t, config), KindReceive)[0]
	if pending.Coins[0].Status != StatusAdopted || pending.Coins[1].Status != StatusOpen {
		t.Errorf("coins of the pending receive are %v, expected one adopted and one open", pending.Coins)
	}
}

func TestImportShowsAnOwnReceiveOfVersion2AsAClaim(t *testing.T) {
	received, cancelled := OperationCoin{Version: buildVersion(1, 1), Status: StatusSaved}, OperationCoin{Version: buildVersion(2, 1), Status: StatusSaved}
	old := content{operations: []*Operation{{ID: 1, Kind: KindSend}, {ID: 2, Kind: KindReceive, Time: time.UnixMilli(5).UTC()}}}
	old.operations[0].AddCoin(received)
	old.operations[0].AddCoin(cancelled)
	old.operations[1].AddCoin(received)
	var encoded [][]byte
	old.yieldRecords(func(item record, _ error) bool {
		encoded = append(encoded, appendRecord(nil, item))
		return true
	}, Identity{Seed: sampleBackup.Seed})
	backup, config := sampleBackup, buildConfig(t)
	backup.records = convertRecords(newEarlierReader(backup.Key).ParseBackupStream(func(yield func([]byte, error) bool) {
		_ = slices.ContainsFunc(encoded, func(field []byte) bool { return !yield(field, nil) })
	}), convertTreeError)
	requireSuccess(t, Create(t.Context(), config, &backup))
	operations := listOperations(t, openStore(t, config))
	send, receive := operations[0], operations[1]
	if send.Coins[0].Status != StatusGone || send.Coins[1] != cancelled || send.BalanceChange != -1 || receive.BalanceChange != 1 || !send.ClaimTime.Equal(receive.Time) {
		t.Errorf("history is %+v, expected that the receive has claimed the first coin of the send", operations)
	}
}

func TestOpenCorrectsAnOwnReceiveThatALaterReleaseKept(t *testing.T) {
	store := createStore(t, buildConfig(t))
	config := store.database.config
	received, unclaimed := OperationCoin{Version: buildVersion(1, 1), Status: StatusSaved}, buildStart(KindSend, "").Started
	for id := range coin.ID(MaxSummaryCoins) {
		unclaimed.AddCoin(OperationCoin{Version: buildVersion(id+2, 1)})
	}
	store.AddOperation(Operation{Kind: KindSend}, append(unclaimed.Coins, received))
	store.AddOperation(Operation{Kind: KindReceive}, []OperationCoin{received})
	requireSuccess(t, store.database.Close())
	for range 2 {
		requireSuccess(t, os.Remove(config.getPath(commitLogName))) // That of v0.5.0 is incomplete too.
		store = openStore(t, config)
		operations := listOperations(t, store)
		summary, err := store.FindSummary(operations[0].ID)
		requireSuccess(t, err, store.database.Close())
		if summary.StatusCounts[StatusGone] != 1 || operations[0].StatusCounts != summary.StatusCounts || operations[0].BalanceChange != -1 || operations[1].BalanceChange != 1 {
			t.Fatalf("history is %+v, expected that the receive has claimed the last coin of the send", operations)
		}
	}
}

// v0.5.0 has the same format version, and takes a state byte above 3 for damage.
func TestEveryResultStateHasAByteThatTheLastReleaseReads(t *testing.T) {
	for state := ResultDue; state < resultStateLimit; state++ {
		row := appendOperation(nil, &Operation{ID: 1, Kind: KindSend, ResultState: state})
		if decoded := (&decoder{data: row}).readOperation(); row[1] > 3 || decoded.ResultState != state {
			t.Errorf("state %d has the byte %d and is read as %d, expected at most 3 and the same state", state, row[1], decoded.ResultState)
		}
	}
}
