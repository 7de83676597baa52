package transfer

import (
	"time"

	"example.com/lodestone/internal/flow"
)

const (
	// Wallets may cause queries of queryBudgetRate coins a second that change nothing, after
	// a burst of QueryBudgetBurst. Each such coin costs a report of every peer.
	queryBudgetRate  = 1024
	QueryBudgetBurst = 8 * queryBudgetRate
	// MaxSmallQueryCoins is the most coins of a call that draws on the budget of small calls.
	MaxSmallQueryCoins = 16
)

// queryBudget limits the useless queries that wallets can cause. Small calls, such as
// payments, have their own budget, which large ones cannot exhaust. Its zero value is full.
type queryBudget struct {
	// coins is indexed by getBudgetClass.
	coins [2]flow.TokenBucket
}

// queryCharge is the number of coins that a query has drawn from each budget.
type queryCharge [2]int

func getBudgetClass(coinCount int) int {
	if coinCount > MaxSmallQueryCoins {
		return 1
	}
	return 0
}

// hasRoom reports whether a call may query coinCount coins at now.
func (b *queryBudget) hasRoom(coinCount int, now time.Duration) bool {
	bucket := &b.coins[getBudgetClass(coinCount)]
	bucket.Refill(now, queryBudgetRate, QueryBudgetBurst)
	return bucket.CountTokens() >= coinCount
}

// draw takes the coins of one call from the budget and adds them to charge.
func (b *queryBudget) draw(charge *queryCharge, coinCount int) {
	class := getBudgetClass(coinCount)
	charge[class] += b.coins[class].Take(coinCount)
}

// refund returns up to changedCount coins of charge, those of small calls first.
func (b *queryBudget) refund(charge *queryCharge, changedCount int) {
	for class, chargedCount := range charge {
		refundedCount := min(chargedCount, changedCount)
		b.coins[class].Refund(refundedCount)
		charge[class] -= refundedCount
		changedCount -= refundedCount
	}
}
