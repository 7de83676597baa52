// Package denomination decides how many coins of each value make an amount. Every value is 1, 2 or 5 times a power
// of 10, which makes an exact search take time in proportion to the number of values, and not of coins.
package denomination

import (
	"cmp"
	"math"
	"slices"
)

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
// the one with the fewest coins. Unless maxCoins is 0, it considers only parts of at most that many coins.
// The result has an element for each of stocks, or is nil if no such part exists.
func SelectCoins(stocks []Stock, amount, maxCoins int) []Stock {
	s := search{stocks: stocks, tailAmounts: make([]int64, len(stocks)+1), plans: map[subproblem]plan{}}
	for index, stock := range slices.Backward(stocks) {
		s.tailAmounts[index] = s.tailAmounts[index+1] + int64(stock.Value)*int64(stock.Count)
	}
	problem := subproblem{amount: int64(amount), maxCoins: cmp.Or(int64(maxCoins), noCoinLimit)}
	if !s.findPlan(problem).isFeasible {
		return nil
	}
	selected := slices.Clone(stocks)
	for index := range stocks {
		count := s.findPlan(problem).firstCount
		selected[index].Count, problem = int(count), s.takeCoins(problem, count)
	}
	return selected
}

const noCoinLimit = math.MaxInt64

// subproblem is an amount to pay with at most maxCoins coins from the stocks from index on.
type subproblem struct {
	index            int
	amount, maxCoins int64
}

// plan is the best solution of a subproblem. firstCount is its number of coins of the first stock.
type plan struct {
	isFeasible                         bool
	overpayment, coinCount, firstCount int64
}

func (p plan) isBetter(other plan) bool {
	return p.isFeasible && (!other.isFeasible || p.overpayment < other.overpayment ||
		p.overpayment == other.overpayment && p.coinCount < other.coinCount)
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
		return plan{isFeasible: true, overpayment: -problem.amount}
	}
	if problem.amount > s.tailAmounts[problem.index] {
		return plan{}
	}
	best, isSolved := s.plans[problem]
	value, available := int64(s.stocks[problem.index].Value), int64(s.stocks[problem.index].Count)
	if isSolved || problem.amount/value > problem.maxCoins {
		return best
	}
	fitting := min(problem.amount/value, available)
	for _, count := range [...]int64{fitting, fitting + 1, fitting - 1} {
		isDominated := count < fitting && problem.amount-count*value >= 2*value && !startsWithFive(value)
		if count < 0 || count > min(available, problem.maxCoins) || isDominated {
			continue
		}
		rest := s.findPlan(s.takeCoins(problem, count))
		if candidate := (plan{rest.isFeasible, rest.overpayment, rest.coinCount + count, count}); candidate.isBetter(best) {
			best = candidate
		}
	}
	s.plans[problem] = best
	return best
}

// takeCoins returns what is left of problem after count coins of its first stock.
func (s *search) takeCoins(problem subproblem, count int64) subproblem {
	rest := subproblem{problem.index + 1, problem.amount - count*int64(s.stocks[problem.index].Value), problem.maxCoins}
	if rest.maxCoins != noCoinLimit {
		rest.maxCoins -= count
	}
	return rest
}

func startsWithFive(value int64) bool {
	for value%10 == 0 {
		value /= 10
	}
	return value == 5
}
