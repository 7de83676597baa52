package ledger

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestRecreatedWalletSendsItsOldestCoinsDuringAndAfterTheRestore(t *testing.T) {
	l := New()
	for id := range coin.ID(10) {
		l.Apply(&Entry{Kind: EntrySaved, Version: coin.Version{Coin: id, Generation: 1}})
	}
	for index, kind := range []EntryKind{EntryRecreated, EntryRestoring, EntryRestored} {
		l.Apply(&Entry{Kind: kind})
		ids, err := l.SelectOwnedCoins(nil, 2)
		slices.Sort(ids)
		if expected := []coin.ID{coin.ID(2 * index), coin.ID(2*index + 1)}; err != nil || !slices.Equal(ids, expected) {
			t.Fatalf("send %d selects %v with error %v, expected %v", index, ids, err, expected)
		}
		for _, id := range ids {
			l.Apply(&Entry{Kind: EntrySent, Version: coin.Version{Coin: id, Generation: 1}})
		}
	}
}
