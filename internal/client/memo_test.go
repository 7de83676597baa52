package client

import (
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

// A new random memo could win, and no copy would recognize it as that of the key.
func TestRestoreReplacesOnlyRandomMemos(t *testing.T) {
	derived := Entry{Kind: EntryIntent, Version: coin.Version{Coin: 1, Generation: 1},
		Memo: coin.Memo{1}, IsMemoDerived: true}
	random := Entry{Kind: EntryIntent, Version: coin.Version{Coin: 2, Generation: 1}, Memo: coin.Memo{2}}
	config, entries := Config{Fleet: &Fleet{Size: 5}}, []Entry{derived, random}
	entries = append(entries, New(config, slices.Values(entries)).BuildRecreationEntries()...)
	restored := New(config, slices.Values(entries))
	for _, intent := range []Entry{derived, random} {
		memo := restored.engine.Ledger.FindIntent(intent.Version).Memo
		if isKept := memo == intent.Memo; isKept != intent.IsMemoDerived {
			t.Errorf("the memo of coin %d changed from %x to %x, expected only a derived one to stay",
				intent.Version.Coin, intent.Memo, memo)
		}
	}
}
