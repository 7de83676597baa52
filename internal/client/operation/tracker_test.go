package operation

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
)

// A lost copy has saved the coin under the key "lost". Three receives wait here for one transfer of it.
func TestCoinOfALostCopyGoesToTheReceiveWithItsKey(t *testing.T) {
	tracker, spent := Tracker{Seed: &coin.Seed{1}}, coin.Version{Coin: 7, Generation: 2}
	nonce := tracker.Seed.DeriveMemoKey("lost").DeriveNonce(spent.Next())
	memo := coin.NewLabeler(tracker.Seed.DeriveFindKey()).BuildMemo(spent.Coin, nonce)
	var records []*Record
	apply := func(changes ...Change) {
		t.Helper()
		_, err := tracker.BuildBatch(changes, time.Time{},
			func(id uint64) (*Record, error) { return records[id-1], nil })
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, key := range []string{"other", "lost", ""} {
		record := &Record{Kind: KindReceive, Key: key}
		record.AddCoin(Coin{Version: spent})
		apply(Change{Started: record})
		records = append(records, record)
		record.ID = uint64(len(records))
	}
	requireStatuses := func(expected ...Status) {
		t.Helper()
		for index, record := range records {
			if record.Coins[0].Status != expected[index] || record.StatusCounts[expected[index]] != 1 {
				t.Errorf("the receive with key %q is %+v, expected status %d", record.Key, record, expected[index])
			}
		}
	}
	apply(Change{Entries: []client.Entry{{Kind: client.EntryAdopted, Version: spent.Next(), Memo: memo}}})
	requireStatuses(StatusAdopted, StatusSaved, StatusAdopted)
	apply(Change{ID: 3, NewKey: new("lost")})
	requireStatuses(StatusAdopted, StatusSaved, StatusSaved)
}

func TestOneOfTwoRequestsGetsTheCoinOfASharedTransfer(t *testing.T) {
	for name, test := range map[string]struct {
		first, second Record
		expected      [2]Status
	}{
		"receive without a key": {Record{Kind: KindReceive}, Record{Kind: KindReceive}, [2]Status{StatusAdopted, StatusSaved}},
		"receive with a price": {
			Record{Kind: KindReceive, Repayment: &Repayment{Price: 1}}, Record{Kind: KindReceive, Key: "b"},
			[2]Status{StatusSaved, StatusAdopted},
		},
		"cancels": {Record{Kind: KindCancel, Key: "a"}, Record{Kind: KindCancel, Key: "b"}, [2]Status{StatusSaved, StatusAdopted}},
	} {
		tracker, spent := Tracker{Seed: &coin.Seed{1}}, coin.Version{Coin: 7, Generation: 2}
		test.first.AddCoin(Coin{Version: spent})
		test.second.AddCoin(Coin{Version: spent})
		saved := []client.Entry{{Kind: client.EntrySaved, Version: spent.Next()}}
		_, err := tracker.BuildBatch([]Change{{Started: &test.first}, {Started: &test.second}, {Entries: saved}}, time.Time{}, nil)
		if actual := [2]Status{test.first.Coins[0].Status, test.second.Coins[0].Status}; err != nil || actual != test.expected {
			t.Errorf("%s: the statuses are %v with error %v, expected %v", name, actual, err, test.expected)
		}
	}
}
