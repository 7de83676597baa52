package walletstore

import (
	"reflect"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

func TestLargeOperationIsRewrittenOnlyWhenItEnds(t *testing.T) {
	const coinCount, stepCount = 3000, 10
	_, stores := createHost(t, "alice")
	store := stores[0]
	var versions []coin.Version
	for id := range coin.ID(coinCount) {
		versions = append(versions, buildVersion(id, 1))
	}
	id := storeOperation(t, store, KindReceive, "large", versions...)
	readRow := func(table byte) (value []byte) {
		requireSuccess(t, store.view(func(t transaction) error {
			value = t.rows.Get(buildRowKey(store.number, table, id))
			return nil
		}))
		return value
	}
	firstRow := readRow(tableOperation)
	expected, err := store.FindOperation(id)
	requireSuccess(t, err)
	for step := range stepCount {
		var entries []client.Entry
		for index := step * coinCount / stepCount; index < (step+1)*coinCount/stepCount; index++ {
			entry, item := client.Entry{Kind: client.EntrySaved, Version: versions[index].Next()}, &expected.Coins[index]
			switch index % 100 {
			case 7:
				entry.Kind, entry.Version, item.Status = client.EntryRejected, versions[index], StatusGone
			case 6:
				entry.Kind, entry.Version, entry.Fate = client.EntryRejected, versions[index], client.FateUncertain
				item.Status, item.IsUncertain = StatusGone, true
			case 8:
				entry.Kind, entry.Memo = client.EntryAdopted, coin.Memo{1}
				item.Status, item.Memo = StatusAdopted, coin.Memo{1}
				expected.BalanceChange++
			default:
				item.Status = StatusSaved
				expected.BalanceChange++
			}
			entries = append(entries, entry)
		}
		expected.RecountStatuses()
		requireSuccess(t, appendEntries(store, entries...))
		actual, readErr := store.FindOperation(id)
		salvaged, salvageErr := store.salvage()
		requireSuccess(t, readErr, salvageErr)
		if !reflect.DeepEqual(actual, expected) || !reflect.DeepEqual(salvaged.operations[0], expected) {
			t.Fatalf("step %d: status counts are %v, and %v in a salvage; expected %v and the same coins",
				step, actual.StatusCounts, salvaged.operations[0].StatusCounts, expected.StatusCounts)
		}
		isLast, progressSize := step == stepCount-1, len(readRow(tableProgress))
		if isRewritten := !reflect.DeepEqual(readRow(tableOperation), firstRow); isRewritten != isLast ||
			(progressSize == 0) != isLast || progressSize > len(firstRow)/10 {
			t.Fatalf("step %d: the row of %d bytes is rewritten: %t, and the progress has %d bytes",
				step, len(firstRow), isRewritten, progressSize)
		}
	}
}
