package denomination

import (
	"math/rand/v2"
	"slices"
	"testing"
)

var series = []int{1, 2, 5, 10, 20, 50, 100, 200, 500}

// listFewestCoins returns the fewest coins of stocks that make each sum, or -1, by dynamic programming.
func listFewestCoins(stocks []Stock) []int {
	fewest := slices.Repeat([]int{-1}, int(SumAmount(stocks))+1)
	fewest[0] = 0
	for _, stock := range stocks {
		for range stock.Count {
			for sum := len(fewest) - 1; sum >= stock.Value; sum-- {
				if rest := fewest[sum-stock.Value]; rest >= 0 && (fewest[sum] < 0 || rest+1 < fewest[sum]) {
					fewest[sum] = rest + 1
				}
			}
		}
	}
	return fewest
}

func TestSelectionHasTheLowestSumAndThenTheFewestCoins(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 900 {
		var stocks []Stock
		for _, value := range slices.Backward(series) {
			if random.IntN(3) > 0 {
				stocks = append(stocks, Stock{value, random.IntN([]int{2, 4, 1 + 400/value}[random.IntN(3)])})
			}
		}
		fewest := listFewestCoins(stocks)
		for range 100 {
			amount := 1 + random.IntN(len(fewest))
			maxCoins := random.IntN([]int{1, 7, 100}[random.IntN(3)])
			selected := SelectCoins(stocks, amount, maxCoins)
			offset := slices.IndexFunc(fewest[amount:], func(count int) bool { return count >= 0 && (maxCoins == 0 || count <= maxCoins) })
			if offset < 0 && selected == nil {
				continue
			}
			if SumAmount(selected) != int64(amount+offset) || CountCoins(selected) != fewest[amount+offset] {
				t.Fatalf("%d from %v is %v, expected %d in %d coins", amount, stocks, selected, amount+offset,
					fewest[amount+offset])
			}
			for index, stock := range selected {
				if stock.Count < 0 || stock.Count > stocks[index].Count {
					t.Fatalf("%d from %v is %v, expected a part of them", amount, stocks, selected)
				}
			}
		}
	}
}

func TestMixIsWorthItsAmountAndPaysEverySmallerOne(t *testing.T) {
	for _, amount := range []int{1, 9, 11, 37, 1250, 9999} {
		stocks := BuildMix(series, amount)
		if SumAmount(stocks) != int64(amount) || slices.Contains(listFewestCoins(stocks), -1) {
			t.Errorf("the mix of %d is %v, expected one that makes every sum up to it", amount, stocks)
		}
	}
}

// One coin of each large value above many small ones gives the most subproblems, and no odd amount has exact coins.
func TestSearchOfAllDenominationsStaysSmall(t *testing.T) {
	var stocks []Stock
	for power := 100_000_000; power > 1; power /= 10 {
		stocks = append(stocks, Stock{5 * power, 1}, Stock{2 * power, 1}, Stock{power, 1})
	}
	stocks = append(stocks, Stock{2, 1 << 30})
	for _, maxCoins := range []int{0, 5, 100_000} {
		for _, amount := range []int{888_888_881, 1_999_999_999} {
			if count := testing.AllocsPerRun(1, func() { SelectCoins(stocks, amount, maxCoins) }); count > 100 {
				t.Errorf("the search for %d in %d coins made %v allocations, expected at most 100", amount, maxCoins, count)
			}
		}
	}
}
