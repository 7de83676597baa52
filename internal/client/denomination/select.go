// Package denomination decides how many coins of each value make an amount. Every value is 1, 2 or 5 times a power
// of 10, which makes an exact search take time in proportion to the number of values, and not of coins.
package denomination

import "slices"

// Stock is a number of coins of one value.
type Stock struct{ Value, Count int }

// SumAmount returns the value of all coins of stocks.
func SumAmount(stocks []Stock) (amount int64) {
	for _, stock := range stocks {
		amount += int64(stock.Value) * int64(stock.Count)
	}
	return amount
}

// CountCoins returns the number of coins of stocks.
func CountCoins(stocks []Stock) (count int) {
	for _, stock := range stocks {
		count += stock.Count
	}
	return count
}

// SelectCoins returns the part of stocks, which descend by value, with the lowest sum of at least amount, and of those
// the one with the fewest coins. It has an element for each of stocks, or is nil if they are worth less than amount.
func SelectCoins(stocks []Stock, amount int) []Stock {
	s := search{stocks: stocks, tailAmounts: make([]int64, len(stocks)+1), plans: map[subproblem]plan{}}
	for index, stock := range slices.Backward(stocks) {
		s.tailAmounts[index] = s.tailAmounts[index+1] + int64(stock.Value)*int64(stock.Count)
	}
	remainder := int64(amount)
	if remainder > s.tailAmounts[0] {
		return nil
	}
	selected := slices.Clone(stocks)
	for index, stock := range stocks {
		count := s.findPlan(subproblem{index, remainder}).firstCount
		selected[index].Count, remainder = int(count), remainder-count*int64(stock.Value)
	}
	return selected
}

// subproblem is an amount to pay from the stocks from index on, which are worth at least that.
type subproblem struct {
	index  int
	amount int64
}

// plan is the best solution of a subproblem. firstCount is its number of coins of the first stock.
type plan struct{ overpayment, coinCount, firstCount int64 }

func (p plan) isBetter(other plan) bool {
	return p.overpayment < other.overpayment || p.overpayment == other.overpayment && p.coinCount < other.coinCount
}

type search struct {
	stocks []Stock
	// tailAmounts holds the value of the stocks from each index on.
	tailAmounts []int64
	plans       map[subproblem]plan
}

// findPlan tries the most coins of the first stock that fit, one more, and one fewer. Two fewer is never best: smaller
// coins that are worth two of these include some that are worth exactly one or two. Except below a value that
// starts with 5, they include some that are worth exactly one.
func (s *search) findPlan(problem subproblem) plan {
	if problem.amount <= 0 {
		return plan{overpayment: -problem.amount}
	}
	best, isSolved := s.plans[problem]
	if isSolved {
		return best
	}
	value, available := int64(s.stocks[problem.index].Value), int64(s.stocks[problem.index].Count)
	fitting := min(problem.amount/value, available)
	for _, count := range [...]int64{fitting, fitting + 1, fitting - 1} {
		remainder := problem.amount - count*value
		isDominated := count < fitting && remainder >= 2*value && !startsWithFive(value)
		if count < 0 || count > available || remainder > s.tailAmounts[problem.index+1] || isDominated {
			continue
		}
		rest := s.findPlan(subproblem{problem.index + 1, remainder})
		candidate := plan{rest.overpayment, rest.coinCount + count, count}
		if !isSolved || candidate.isBetter(best) {
			best, isSolved = candidate, true
		}
	}
	s.plans[problem] = best
	return best
}

func startsWithFive(value int64) bool {
	for value%10 == 0 {
		value /= 10
	}
	return value == 5
}
