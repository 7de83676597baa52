package denomination

import "slices"

// mixCount is the number of coins of each value with which a mix starts.
const mixCount = 10

// BuildMix returns the coins that a mint of amount creates, one Stock for each of values, which ascend from 1.
// It takes mixCount coins of each value from the smallest up, as far as amount allows, and the rest in the
// fewest coins. With all values of the series, the mix can pay any amount up to its own exactly.
func BuildMix(values []int, amount int) []Stock {
	stocks := make([]Stock, len(values))
	for index, value := range values {
		stocks[index] = Stock{Value: value, Count: min(mixCount, amount/value)}
		amount -= stocks[index].Count * value
	}
	for index, value := range slices.Backward(values) {
		stocks[index].Count += amount / value
		amount %= value
	}
	return stocks
}
