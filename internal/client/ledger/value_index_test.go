package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func getTestValue(id coin.ID) coin.Value { return []coin.Value{0, 2, 5, 20, 0}[id%5] }

// sumHoldings returns the Amounts of l from its listing, and the value of the coins that a send may take.
func sumHoldings(l *Ledger) (amounts Amounts, spendable int) {
	for _, item := range l.GetHoldings() {
		amount, isOwned := getTestValue(item.Coin).GetAmount(), item.State == StateOwned
		*amounts.ListParts()[item.State] += int64(amount)
		if isOwned && item.IsRestored {
			amounts.Restored += int64(amount)
		}
		if isOwned && item.IsReserved {
			amounts.Reserved += int64(amount)
		}
		if isOwned && !item.IsRestored && !item.IsReserved {
			spendable += amount
		}
	}
	return amounts, spendable
}

func TestAmountsAndSelectionsFollowAnyEntries(t *testing.T) {
	kinds := []EntryKind{
		EntryIntent, EntrySaved, EntrySaved, EntrySaved, EntryRejected, EntrySent, EntrySpent,
		EntryReserved, EntryReleased,
	}
	for seed := range uint64(100) {
		random, l := rand.New(rand.NewPCG(seed, 0)), New()
		for step := range 300 {
			id := coin.ID(random.IntN(min(1+step/4, 20)))
			entry := Entry{Kind: kinds[random.IntN(len(kinds))], Value: getTestValue(id)}
			entry.IsReserved = random.IntN(9) == 8
			generation := l.holdings[id].generation + coin.Generation(random.IntN(2))
			entry.Version = coin.Version{Coin: id, Generation: generation}
			entry.Tokens = make([]coin.SpendToken, random.IntN(2))
			if random.IntN(100) == 0 {
				entry = BuildGapEntry(RestoreID(step+1), CauseRestore)
			}
			if entry.Kind == EntrySpent {
				entry.Version.Generation = l.holdings[id].generation
			}
			if entry.Kind == EntrySaved {
				entry.Version.Generation = max(entry.Version.Generation, 1)
			}
			l.Apply(&entry)
			requireConsistentValues(t, &l)
		}
		compacted := New()
		for _, entry := range l.GetEntries(coin.MaxServers) {
			compacted.Apply(&entry)
		}
		if !slices.Equal(compacted.GetHoldings(), l.GetHoldings()) || compacted.GetAmounts() != l.GetAmounts() {
			t.Fatalf("seed %d: the compacted ledger has %+v, expected %+v",
				seed, compacted.GetAmounts(), l.GetAmounts())
		}
	}
}

func requireConsistentValues(t *testing.T, l *Ledger) {
	t.Helper()
	expected, spendable := sumHoldings(l)
	if l.GetAmounts() != expected {
		t.Fatalf("amounts are %+v, expected %+v", l.GetAmounts(), expected)
	}
	if versions, err := l.SelectAmount(Order{Amount: spendable + 1, MaxAmount: 1000}); err == nil {
		t.Fatalf("a selection of more than the spendable %d is %v, expected an error", spendable, versions)
	}
	if spendable == 0 {
		return
	}
	versions, err := l.SelectAmount(Order{Amount: spendable})
	for _, version := range slices.Compact(versions) {
		if l.isSpendable(version.Coin) {
			spendable -= getTestValue(version.Coin).GetAmount()
		}
	}
	if spendable != 0 || err != nil {
		t.Fatalf("the selection %v lacks %d of the spendable coins, with error %v", versions, spendable, err)
	}
}

func buildValuedLedger(coinCount int, getValue func(coin.ID) coin.Value) *Ledger {
	l := New()
	for id := range coin.ID(coinCount) {
		l.Apply(&Entry{Kind: EntrySaved, Version: coin.Version{Coin: id, Generation: 1}, Value: getValue(id)})
	}
	return &l
}

func TestSelectionOverpaysOnlyUpToItsMaximum(t *testing.T) {
	l := buildValuedLedger(4, func(id coin.ID) coin.Value { return []coin.Value{5, 2, 2, 2}[id] })
	for order, expected := range map[[3]int]error{
		{6, 0, 0}: nil, {3, 4, 0}: nil, {3, 0, 0}: ErrNoExactCoins, {10, 10, 0}: ErrNoExactCoins,
		{6, 6, 2}: ErrTooManyCoins, {6, 7, 2}: nil, {8, 20, 2}: ErrTooManyCoins, {12, 20, 0}: ErrInsufficientCoins,
	} {
		_, err := l.SelectAmount(Order{Amount: order[0], MaxAmount: order[1], MaxCoins: order[2]})
		if !errors.Is(err, expected) {
			t.Errorf("amount, maximum and coins %v: error is %v, expected %v", order, err, expected)
		}
	}
}

// BenchmarkSelectAmount pays from a wallet with 16 denominations, and gets the coins back.
func BenchmarkSelectAmount(b *testing.B) {
	values := []coin.Value{0, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10000, 20000, 50000, 100000}
	for _, coinCount := range []int{160, 1_000_000} {
		b.Run(fmt.Sprint(coinCount), func(b *testing.B) {
			getValue := func(id coin.ID) coin.Value { return values[int(id)*len(values)/coinCount] }
			l, random := buildValuedLedger(coinCount, getValue), rand.New(rand.NewPCG(1, 1))
			for b.Loop() {
				versions, err := l.SelectAmount(Order{Amount: 1 + random.IntN(10_000)})
				if err != nil {
					b.Fatal(err)
				}
				for _, version := range versions {
					l.Apply(&Entry{Kind: EntrySent, Version: version})
					l.Apply(&Entry{Kind: EntrySaved, Version: version.Next(), Value: getValue(version.Coin)})
				}
			}
		})
	}
}

func TestSelectionThatIsNotSentChangesNoLaterOne(t *testing.T) {
	l := buildValuedLedger(3, func(coin.ID) coin.Value { return 0 })
	for range 2 {
		if versions, err := l.SelectAmount(Order{Amount: 2}); len(versions) != 2 || versions[0].Coin != 1 {
			t.Fatalf("the selection is %v with error %v, expected coins 1 and 2", versions, err)
		}
	}
}
