package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/lodestone/internal/protocol/coin"
)

func TestPagesMatchGetHoldings(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := New()
		// Half of the wallets are large enough to list sent coins without the index.
		for id := range coin.ID(seed % 2 * 100) {
			l.Apply(&Entry{Kind: EntrySaved, Version: coin.Version{Coin: 10 + id, Generation: 1}})
		}
		for step := range 50 {
			for range random.IntN(6) {
				l.Apply(new(drawEntry(random, &l)))
			}
			states := slices.DeleteFunc([]HoldingState{StateOwned, StateSent, StateIncoming, StateRotating}, func(HoldingState) bool { return random.IntN(2) == 0 })
			limit := random.IntN(4)
			actual, next := l.ListHoldings(0, limit, states...)
			for next != 0 && len(actual) < 1000 {
				var page []Holding
				if page, next = l.ListHoldings(next, limit, states...); len(page) == 0 || len(page) > limit && page[limit-1].Coin != page[len(page)-1].Coin {
					t.Fatalf("seed %d, step %d: page is %v with limit %d", seed, step, page, limit)
				}
				actual = append(actual, page...)
			}
			expected := slices.DeleteFunc(l.GetHoldings(), func(held Holding) bool { return !slices.Contains(states, held.State) })
			if !slices.Equal(actual, expected) {
				t.Fatalf("seed %d, step %d: pages of %d in states %v hold %v, expected %v", seed, step, limit, states, actual, expected)
			}
		}
	}
}
