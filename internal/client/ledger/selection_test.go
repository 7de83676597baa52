package ledger

import (
	"errors"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestSendTakesNoRestoredCoin(t *testing.T) {
	l := New()
	for id := range coin.ID(10) {
		entry := Entry{Kind: EntrySaved, Version: coin.Version{Coin: id, Generation: 1}}
		if id == 4 {
			l.Apply(new(BuildGapEntry(1, CauseRestore)))
		} else if id >= 7 {
			entry.Kind, entry.Mark = EntryAdopted, MarkRestored
		}
		l.Apply(&entry)
	}
	for _, request := range []struct {
		ids      []coin.ID
		count    int
		expected error
	}{
		{nil, 4, ErrRestoredCoins}, {nil, 10, ErrRestoredCoins}, {nil, 11, ErrInsufficientCoins},
		{[]coin.ID{3, 4}, 2, ErrRestoredCoins}, {[]coin.ID{4, 7}, 2, ErrRestoredCoins}, {[]coin.ID{4}, 1, nil},
	} {
		if _, err := l.SelectOwnedCoins(request.ids, request.count); !errors.Is(err, request.expected) {
			t.Errorf("request %+v returns %v", request, err)
		}
	}
	selected, err := l.SelectOwnedCoins(nil, 3)
	slices.Sort(selected)
	if err != nil || !slices.Equal(selected, []coin.ID{4, 5, 6}) {
		t.Fatalf("a send of 3 selects %v with error %v, expected [4 5 6]", selected, err)
	}
}
