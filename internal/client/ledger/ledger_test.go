package ledger

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

// drawEntry returns an entry that a wallet in the state of l could commit.
func drawEntry(random *rand.Rand, l *Ledger) Entry {
	id := coin.ID(random.IntN(6))
	version := coin.Version{Coin: id, Generation: l.holdings[id].generation}
	if intents := l.ListIntents(); len(intents) > 0 && random.IntN(2) == 0 {
		spent := intents[random.IntN(len(intents))].Version
		if l.IsCredited(spent.Next()) || random.IntN(4) == 0 {
			return Entry{Kind: EntryRejected, Version: spent}
		}
		return Entry{Kind: EntrySaved, Version: spent.Next(), UnconfirmedServers: quorum.Set(random.IntN(4))}
	}
	switch random.IntN(8) {
	case 6:
		return BuildGapEntry(RestoreID(1+random.IntN(3)), CauseCopy-GapCause(random.IntN(2)))
	case 7:
		return append(l.BuildMoveConfirmation(), Entry{Kind: EntryRestored})[0]
	case 0:
		return Entry{Kind: EntrySent, Version: version}
	case 1:
		return Entry{Kind: EntrySpent, Version: version}
	case 2:
		return Entry{Kind: EntryUnconfirmed, Version: version, UnconfirmedServers: quorum.Set(random.IntN(4))}
	case 3:
		return Entry{Kind: EntryIntent, Version: version}
	default:
		return Entry{Kind: EntryIntent, Version: coin.Version{Coin: id, Generation: coin.Generation(1 + random.IntN(40))}}
	}
}

func TestGetEntriesRestoresStateAndBalanceMatchesHoldings(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		original := New()
		for step := range 100 {
			original.Apply(new(drawEntry(random, &original)))
			restored := New()
			for _, entry := range original.GetEntries(5) {
				restored.Apply(&entry)
			}
			if !reflect.DeepEqual(restored.GetEntries(5), original.GetEntries(5)) || !slices.Equal(restored.GetHoldings(), original.GetHoldings()) {
				t.Fatalf("seed %d, step %d: restored holdings %v, expected %v", seed, step, restored.GetHoldings(), original.GetHoldings())
			}
			if restored.GetGap() != original.GetGap() {
				t.Fatalf("seed %d, step %d: gap %+v, expected %+v", seed, step, restored.GetGap(), original.GetGap())
			}
			counts, restoredCount := map[HoldingState]int{}, 0
			for _, held := range original.GetHoldings() {
				counts[held.State]++
				if held.IsRestored && held.State == StateOwned {
					restoredCount++
				}
			}
			expected := Balance{
				counts[StateOwned], counts[StateSent], counts[StateIncoming], counts[StateRotating],
				len(original.unconfirmedServers), restoredCount,
			}
			if balance := original.GetBalance(); balance != expected || len(original.listOwnedByAge()) != expected.Owned {
				t.Fatalf("seed %d, step %d: balance %+v with order %v, expected %+v", seed, step, balance, original.order, expected)
			}
		}
	}
}

func TestGetEntriesDoesNotGrowWithSpentCoins(t *testing.T) {
	l := New()
	for id := range coin.ID(10 * maxRetiredCount) {
		l.Apply(&Entry{Kind: EntrySaved, Version: coin.Version{Coin: id, Generation: 1}})
		l.Apply(&Entry{Kind: EntrySpent, Version: coin.Version{Coin: id, Generation: 1}})
	}
	if entryCount := len(l.GetEntries(5)); entryCount != maxRetiredCount {
		t.Errorf("%d entries, expected %d", entryCount, maxRetiredCount)
	}
}
