package transfer

import (
	"time"

	"example.com/lodestone/internal/flow"
)

const (
	// From busyBallotRate ballots a second, after a burst of busyBallotBurst, only certificates confirm plain votes.
	busyBallotRate, busyBallotBurst = 300, 300
	// loadHoldTime is how long the rules for a busy or overloaded fleet outlast its last sign.
	loadHoldTime = time.Second
	// In an overload, scheduled queries take minOverloadQueryRate coins a second, and one for each ballotsPerQueriedCoin
	// ballots. Every voter queries each waiting payment, which would otherwise take most of the fleet's time.
	minOverloadQueryRate  = 32
	ballotsPerQueriedCoin = 16
	// They have at least minOverloadQueryCoins coins.
	minOverloadQueryCoins = 16
	// Few servers query a fenced coin, so fencedCoinsPerToken of them count as one.
	fencedCoinsPerToken = 4
)

// loadMeter follows the ballots, and decides how much work may go into queries, which cost 24 reports for each coin.
type loadMeter struct {
	ballots, queriedCoins     flow.TokenBucket
	uncreditedBallotCount     int
	busyUntil, overloadEndsAt time.Duration
}

// addBallots counts a request with coinCount ballots. isOverloaded means that payments need admission.
func (m *loadMeter) addBallots(coinCount int, isOverloaded bool, now time.Duration) {
	m.ballots.Refill(now, busyBallotRate, busyBallotBurst)
	if takenCount := m.ballots.Take(coinCount); takenCount < coinCount || isOverloaded {
		m.busyUntil = now + loadHoldTime
	}
	if isOverloaded {
		m.overloadEndsAt, m.uncreditedBallotCount = now+loadHoldTime, m.uncreditedBallotCount+coinCount
		m.queriedCoins.Refund(m.uncreditedBallotCount / ballotsPerQueriedCoin)
		m.uncreditedBallotCount %= ballotsPerQueriedCoin
	}
}

func (m *loadMeter) isBusy(now time.Duration) bool { return now < m.busyUntil }

//safeguard:replace load-overload-limits-background-queries now < m.overloadEndsAt => false
//safeguard:replace load-limit-on-background-queries-ends now < m.overloadEndsAt => m.overloadEndsAt != 0
func (m *loadMeter) isOverloaded(now time.Duration) bool { return now < m.overloadEndsAt }

// limitQuery returns how many of coinCount coins a scheduled query may have at now.
func (m *loadMeter) limitQuery(coinCount int, now time.Duration) int {
	m.queriedCoins.Refill(now, minOverloadQueryRate, minWindowCoins)
	switch tokenCount := m.queriedCoins.CountTokens(); {
	case !m.isOverloaded(now):
		return coinCount
	case tokenCount < minOverloadQueryCoins:
		return 0
	default:
		return min(coinCount, tokenCount)
	}
}

// chargeQuery counts a scheduled query of coinCount coins, of which fencedCount are fenced.
func (m *loadMeter) chargeQuery(coinCount, fencedCount int) {
	m.queriedCoins.Take(coinCount - fencedCount + (fencedCount+fencedCoinsPerToken-1)/fencedCoinsPerToken)
}
