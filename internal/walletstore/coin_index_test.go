package walletstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/client/ledger"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/vfs"
	"example.com/lodestone/internal/vfs/memfs"
)

func isOpenAccount(a *Account) bool { return !a.IsClosed }

func sortHeldCoins(coins []ledger.HeldCoin) []ledger.HeldCoin {
	slices.SortFunc(coins, func(a, b ledger.HeldCoin) int {
		return cmp.Or(cmp.Compare(a.Account, b.Account), cmp.Compare(a.Coin, b.Coin))
	})
	return coins
}

// collectSelection returns the sorted coins of selection. It calls betweenPages, unless that is nil, after each page.
func collectSelection(t *testing.T, selection *Selection, betweenPages func()) (coins []ledger.HeldCoin) {
	t.Helper()
	for {
		page, err := selection.Next(7)
		requireSuccess(t, err)
		if len(page) == 0 {
			return sortHeldCoins(coins)
		}
		coins = append(coins, page...)
		if betweenPages != nil {
			betweenPages()
		}
	}
}

// readLedgers returns the coins and the totals of the open ones among stores, from their entries.
func readLedgers(t *testing.T, stores []*Store) (coins []ledger.HeldCoin, totals Totals) {
	for _, store := range stores {
		replayed := replayLedger(slices.Values(readEntries(t, store)))
		summary := summarizeWallet(&header{Identity: store.GetCurrentIdentity()}, replayed)
		totals.addAccount(&Account{AccountSummary: summary}, 1)
		for held := range replayed.ListHeldCoins() {
			held.Account = store.GetNumber()
			if !store.IsAccountClosed() {
				coins = append(coins, held)
			}
		}
	}
	return sortHeldCoins(coins), totals
}

// requireSelections compares the totals and the selections of the host of stores with its ledgers.
// It reports whether the selection by minStamp has read only the index.
func requireSelections(t *testing.T, stores []*Store, minStamp replica.Stamp) (isIndexed bool) {
	t.Helper()
	database := stores[0].database
	coins, totals := readLedgers(t, stores)
	if actual := database.Catalog.GetTotals(); actual != totals {
		t.Fatalf("the totals are %+v, expected %+v", actual, totals)
	}
	var unconfirmed, atRisk, afterFirstAccount []ledger.HeldCoin
	for _, held := range coins {
		if held.UnconfirmedServers != 0 {
			unconfirmed = append(unconfirmed, held)
		}
		held.UnconfirmedServers = 0
		if held.GetNewestStamp() >= minStamp {
			atRisk = append(atRisk, held)
		}
		if held.Account >= 1 {
			afterFirstAccount = append(afterFirstAccount, held)
		}
	}
	actual := collectSelection(t, database.SelectUnconfirmedCoins(isOpenAccount), nil)
	if !slices.Equal(actual, unconfirmed) {
		t.Fatalf("the unconfirmed coins are %v, expected %v", actual, unconfirmed)
	}
	actual = collectSelection(t, database.SelectAccountCoins(1, isOpenAccount), nil)
	if !slices.Equal(actual, afterFirstAccount) {
		t.Fatalf("the coins from account 1 on are %v, expected %v", actual, afterFirstAccount)
	}
	selection := database.SelectCoins(minStamp, isOpenAccount)
	if actual := collectSelection(t, selection, nil); !slices.Equal(actual, atRisk) {
		t.Fatalf("the coins from stamp %d on are %v, expected %v", minStamp, actual, atRisk)
	}
	return selection.stage == stageIndex
}

// drawEntry returns a change at stamp to one of a few coins of a wallet with the given generations.
func drawEntry(random *rand.Rand, generations []coin.Generation, stamp uint32) client.Entry {
	id := random.IntN(len(generations))
	entry := client.Entry{Kind: client.EntrySaved, UnconfirmedServers: quorum.Set(random.IntN(3))}
	switch random.IntN(5) {
	case 0:
		entry.Kind = client.EntrySent
	case 1:
		entry.Kind = client.EntrySpent
	case 2:
		entry.Kind, entry.RepairStamp, entry.RepairedServers = client.EntryUnconfirmed, stamp, 4
	default:
		generations[id]++
		entry.Stamp, entry.Memo = stamp-random.Uint32N(5), coin.Memo{byte(stamp)}
	}
	entry.Version = buildVersion(coin.ID(id), max(generations[id], 1))
	return entry
}

func createMemoryHost(t *testing.T, accountCount int) (Config, []*Store) {
	config, backup := Config{FS: memfs.New(), Directory: "/host", IsHost: true}, sampleBackup
	backup.IsHost = true
	requireSuccess(t, Create(t.Context(), config, &backup))
	database, stores := openStores(t, config)
	for index := range accountCount {
		stores = append(stores, database.NewStore(database.DeriveIdentity(fmt.Sprint("user-", index))))
		stores[index].Create(nil)
	}
	requireSuccess(t, database.Sync())
	return config, stores
}

func TestSelectionsAndTotalsEqualTheLedgers(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	const accountCount = 4
	indexedCount, truncatedCount := 0, 0
	for seed := range uint64(6) {
		random, generations := rand.New(rand.NewPCG(seed, 0)), make([][12]coin.Generation, accountCount)
		config, stores := createMemoryHost(t, accountCount)
		for stamp := uint32(10); stamp < 400; stamp++ {
			database := stores[0].database
			database.coinIndex.minSize = 0
			for range 1 + random.IntN(6) {
				index := random.IntN(accountCount)
				queueEntries(stores[index], []client.Entry{drawEntry(random, generations[index][:], stamp)}, nil)
			}
			requireSuccess(t, database.Sync())
			switch random.IntN(100) {
			case 0: // The next open finds a copy, and begins a gap in each ledger without a Store.
				requireSuccess(t, config.FS.Remove(config.getPath(rollbackFileName)))
				fallthrough
			case 1, 2:
				requireSuccess(t, database.Close())
				_, stores = openStores(t, config)
			case 3:
				stores[1].CloseAccount()
				requireSuccess(t, database.Sync())
			}
			if requireSelections(t, stores, replica.Stamp(stamp-random.Uint32N(min(stamp, 200)+1))) {
				indexedCount++
			}
		}
		truncatedCount += int(min(stores[0].database.coinIndex.firstRow, 1))
	}
	if indexedCount < 500 || indexedCount > 2000 || truncatedCount != 6 {
		t.Errorf("%d of 2,340 selections read the index, and %d of 6 indexes were truncated; "+
			"expected 500 to 2,000, and all", indexedCount, truncatedCount)
	}
}

// saveStampedCoins gives each of stores a coin for each stamp from first up to end, in one commit for each stamp.
func saveStampedCoins(t *testing.T, stores []*Store, first, end uint32) {
	for stamp := first; stamp < end; stamp++ {
		for _, store := range stores {
			entry := buildSaved(coin.ID(stamp))
			entry.Stamp = stamp
			queueEntries(store, []client.Entry{entry}, nil)
		}
		requireSuccess(t, stores[0].database.Sync())
	}
}

func TestSelectionSurvivesTheTruncationOfItsUnreadRows(t *testing.T) {
	_, stores := createMemoryHost(t, 2)
	saveStampedCoins(t, stores[:1], 1, 100)
	database := stores[0].database
	expected, _ := readLedgers(t, stores)
	selection := database.SelectCoins(1, func(a *Account) bool { return a.Number == 0 })
	database.coinIndex.minSize = 0
	var churn []client.Entry
	for stamp := range uint32(1000) {
		version := buildVersion(0, coin.Generation(stamp+1))
		churn = append(churn, client.Entry{Kind: client.EntrySaved, Version: version, Stamp: 100})
	}
	actual := collectSelection(t, selection, func() {
		requireSuccess(t, appendEntries(stores[1], churn[:len(churn)/2]...))
		churn = churn[len(churn)/2:]
	})
	if !slices.Equal(actual, expected) || selection.stage != stageLedgers {
		t.Errorf("%d coins in stage %d, expected %d, the last from the ledger",
			len(actual), selection.stage, len(expected))
	}
}

// zeroDatabaseKey closes the host of config, and zeroes each occurrence of key in its database.
func zeroDatabaseKey(t *testing.T, config Config, database *Database, key []byte) {
	requireSuccess(t, database.Close())
	original, err := vfs.ReadFile(config.FS, config.getPath(databaseFileName))
	requireSuccess(t, err)
	if !bytes.Contains(original, key) {
		t.Fatalf("the database lacks key %x", key)
	}
	overwriteDatabase(t, config, bytes.ReplaceAll(original, key, make([]byte, len(key))))
}

// overwriteDatabase keeps the identity of the file, so that it is no copy.
func overwriteDatabase(t *testing.T, config Config, content []byte) {
	file, err := config.FS.OpenReadWrite(config.getPath(databaseFileName))
	requireSuccess(t, err)
	_, err = file.WriteAt(content, 0)
	requireSuccess(t, err, file.Close())
}

func TestStartAndSelectionReadNoLedger(t *testing.T) {
	config, stores := createMemoryHost(t, 1)
	saveStampedCoins(t, stores, 1, 50)
	expected, totals := readLedgers(t, stores)
	zeroDatabaseKey(t, config, stores[0].database, buildRowKey(0, tableLedger, 1))
	database, err := Open(t.Context(), config)
	requireSuccess(t, err, database.LoadCatalog())
	defer database.Close()
	actual := collectSelection(t, database.SelectCoins(20, isOpenAccount), nil)
	if !slices.Equal(actual, expected[19:]) || database.Catalog.GetTotals() != totals {
		t.Errorf("%d coins and totals %+v, expected 30 and %+v", len(actual), database.Catalog.GetTotals(), totals)
	}
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError + 1))
	actual = collectSelection(t, database.SelectCoins(0, isOpenAccount), nil)
	if damaged := database.Catalog.ListDamagedNames(); len(actual) > 0 || len(damaged) != 1 {
		t.Errorf("the ledgers give %d coins and the damaged wallets %v, expected the damage", len(actual), damaged)
	}
}

// openHostWithDamagedHistory returns a host of one wallet with 9 coins, in whose history a read has met damage.
func openHostWithDamagedHistory(t *testing.T) (*Database, *Store) {
	level := slog.SetLogLoggerLevel(slog.LevelError + 1)
	t.Cleanup(func() { slog.SetLogLoggerLevel(level) })
	config, stores := createMemoryHost(t, 1)
	saveStampedCoins(t, stores, 1, 10)
	for range 200 {
		stores[0].AddOperation(Operation{Kind: KindRepair}, nil)
	}
	requireSuccess(t, stores[0].Sync())
	middleID := listOperations(t, stores[0])[100].ID
	var row []byte
	requireSuccess(t, stores[0].view(func(rows transaction) error {
		row = rows.rows.Get(buildRowKey(0, tableOperation, middleID))
		return nil
	}))
	zeroDatabaseKey(t, config, stores[0].database, row)
	database, stores := openStores(t, config)
	requireSuccess(t, stores[0].DamageErr())
	if _, err := stores[0].FindOperation(middleID); !errors.Is(err, ErrCorrupt) {
		t.Fatalf("error %v, expected ErrCorrupt", err)
	}
	return database, stores[0]
}

// Such a wallet is in service again after the next start, when the host has handled the recovery.
func TestSelectionHasTheCoinsOfAWalletWithADamagedHistory(t *testing.T) {
	database, _ := openHostWithDamagedHistory(t)
	for minStamp, expectedStage := range []selectionStage{stageLedgers, stageIndex} {
		selection := database.SelectCoins(replica.Stamp(minStamp), isOpenAccount)
		if coins := collectSelection(t, selection, nil); len(coins) != 9 || selection.stage != expectedStage {
			t.Errorf("%d coins in stage %d, expected 9 in stage %d", len(coins), selection.stage, expectedStage)
		}
	}
}

// The host's sweeps may have missed these coins, and the server that lacks them need not answer the restore's check.
func TestNoServerIsConfirmedForTheSalvagedCoinsOfAHostedWallet(t *testing.T) {
	database, damaged := openHostWithDamagedHistory(t)
	restored, _ := restoreBackup(t, database.Export(t.Context(), true))
	_, err := damaged.Replace()
	requireSuccess(t, err)
	for name, host := range map[string]*Database{"replacement": database, "backup": restored} {
		coins := collectSelection(t, host.SelectUnconfirmedCoins(isOpenAccount), nil)
		if len(coins) != 9 || coins[0].UnconfirmedServers.Len() != coin.MaxServers {
			t.Errorf("the unconfirmed coins of the %s are %v, expected 9 on every server", name, coins)
		}
	}
}

func TestDamagedCoinIndexHidesNoCoin(t *testing.T) {
	defer slog.SetLogLoggerLevel(slog.SetLogLoggerLevel(slog.LevelError))
	for name, row := range map[string]uint64{"middle row": 100, "last row": 199} {
		t.Run(name, func(t *testing.T) {
			config, stores := createMemoryHost(t, 2)
			saveStampedCoins(t, stores, 1, 200)
			zeroDatabaseKey(t, config, stores[0].database, buildCoinIndexKey(row))
			database, stores := openStores(t, config)
			if requireSelections(t, stores, 50) {
				t.Error("the selection has met no damage")
			}
			saveStampedCoins(t, stores[:1], 200, 210)
			requireSelections(t, stores, 205)
			requireSuccess(t, database.Close())
			_, stores = openStores(t, config)
			if isIndexed := requireSelections(t, stores, 205); isIndexed != (row == 100) {
				t.Errorf("the selection reads only the index: %t", isIndexed)
			}
		})
	}
}

// A disk can return a damaged page intact later.
func TestCoinsThatTheIndexHasMissedRaiseItsFloor(t *testing.T) {
	config, stores := createMemoryHost(t, 2)
	saveStampedCoins(t, stores, 1, 10)
	stores[0].database.coinIndex.isUsable.Store(false)
	saveStampedCoins(t, stores[:1], 10, 20)
	requireSuccess(t, stores[0].database.Close())
	_, stores = openStores(t, config)
	saveStampedCoins(t, stores, 20, 30)
	if requireSelections(t, stores, 19) || !requireSelections(t, stores, 20) {
		t.Error("expected the index to reach back to stamp 20, and no further")
	}
}

func TestRestoredHostHasTheRepairStateAndTheLowestHandledIncarnations(t *testing.T) {
	config, stores := createMemoryHost(t, 3)
	saveStampedCoins(t, stores[:2], 1, 3)
	for index, store := range stores {
		checked := client.Entry{Kind: client.EntryChecked, Server: 7, Incarnations: uint32(5 - index)}
		requireSuccess(t, appendEntries(store, checked))
	}
	requireSuccess(t, stores[0].database.StoreRepairState([]byte("state")))
	text, err := stores[0].database.Export(t.Context(), false).Encode("")
	requireSuccess(t, err, stores[0].database.Close())
	database, _ := openStores(t, config)
	if state, err := database.ReadRepairState(); string(state) != "state" {
		t.Errorf("the repair state is %q with error %v, expected the stored one", state, err)
	}
	backup, err := ParseBackup(text, "")
	requireSuccess(t, err)
	config.Directory, backup.IsRestore = "/restored", true
	requireSuccess(t, Create(t.Context(), config, backup))
	database, stores = openStores(t, config)
	requireSelections(t, stores, 2)
	incarnations, err := database.ReadInitialIncarnations()
	state, stateErr := database.ReadRepairState()
	requireSuccess(t, err, stateErr)
	if incarnations != [coin.MaxServers]uint32{7: 4} || string(state) != "state" {
		t.Errorf("incarnations %v and state %q, expected 4 for server 7, and the stored state", incarnations, state)
	}
}

func TestAccountRowMatchesItsVector(t *testing.T) {
	const expected = "03626f62" + "1d" + "0100000000000000000000000000000000000000000000000000000000000000" +
		"01020304050607" + "ac02" + "08" + "09" + "03"
	account := Account{Name: "bob", Seed: coin.Seed{1}, hasLabels: true, AccountSummary: AccountSummary{
		Owned: 1, Sent: 2, Incoming: 3, Rotating: 4, Suspect: 5, Restored: 6, IntentCount: 7, newestStamp: 300,
		lastID: 8, RestoreID: 9, GapCause: ledger.CauseCopy, IsGapOpen: true, IsRestoring: true,
	}}
	var decoded Account
	row := encodeAccount(&account, true)
	input := decoder{data: row}
	if fmt.Sprintf("%x", row) != expected || !input.readAccount(&decoded) || decoded != account {
		t.Errorf("the row is %x and decodes to %+v, expected %s and %+v", row, decoded, expected, account)
	}
}

func TestCoinChangeMatchesItsVector(t *testing.T) {
	const expected = "06" + "05" + "ac02" + "02" + "07" + "0803" + "0900000000000000"
	change := coinChange{HeldCoin: ledger.HeldCoin{
		Version: buildVersion(300, 2), Memo: coin.Memo{9}, Account: 5, IsSent: true,
	}}
	change.Stamps.Vote, change.Stamps.Repair, change.Stamps.Repaired = 7, 8, 3
	row := appendCoinChange(nil, &change)
	if decoded := (&decoder{data: row}).readCoinChange(); fmt.Sprintf("%x", row) != expected || decoded != change {
		t.Errorf("the change is %x and decodes to %+v, expected %s and %+v", row, decoded, expected, change)
	}
}
