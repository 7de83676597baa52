package walletstore

import (
	"reflect"
	"testing"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

func TestSummaryHasTheFirstCoinsAndTheCountsOfAll(t *testing.T) {
	for _, coinCount := range []int{1, MaxSummaryCoins, MaxSummaryCoins + 1, 3 * MaxSummaryCoins} {
		store := createStore(t, buildConfig(t))
		var versions []coin.Version
		for id := range coin.ID(coinCount) {
			versions = append(versions, buildVersion(id, 1))
		}
		id := storeOperation(t, store, KindReceive, "key", versions...)
		requireSuccess(t, appendEntries(store, client.Entry{Kind: client.EntrySaved, Version: versions[coinCount-1].Next()}))
		store = reopenStore(t, store)
		expected := listOperations(t, store)[0]
		expected.Coins = expected.Coins[:min(coinCount, MaxSummaryCoins)]

		found, err := store.FindSummary(id)
		summaries := []*Operation{found}
		for listed, listErr := range store.ListSummaries(0, false) {
			requireSuccess(t, listErr)
			summaries = append(summaries, listed)
		}
		requireSuccess(t, err)
		if !reflect.DeepEqual(summaries, []*Operation{&expected, &expected}) || found.CountCoins() != coinCount || found.StatusCounts[StatusSaved] != 1 {
			t.Errorf("the summaries of %d coins are %+v, expected %+v twice", coinCount, summaries, expected)
		}
	}
}
