package transfer

import (
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// The window of a fast link holds maxScheduledQueries full queries. The replies to the smallest have about 40 kB.
	minWindowCoins, maxWindowCoins = 64, maxScheduledQueries * wire.MaxRequestCoins
	// targetQuorumDelay is the time to a quorum of replies above which the window shrinks.
	targetQuorumDelay = queryTimeout / 2
	// A scheduled query without a quorum accepts replies for lateQueryTimeout, while at most maxLateQueries do.
	lateQueryTimeout = time.Minute
	maxLateQueries   = 64
)

// queryWindow limits the coins of the scheduled queries that have neither a quorum
// of replies nor timed out, since each coin costs a report of every peer. Its zero value is fully open.
type queryWindow struct {
	// reduction is how far the window is below maxWindowCoins.
	reduction, inFlightCount int
}

// getQueryLimit returns the most coins of the next query, which is 0 if it must wait.
func (w *queryWindow) getQueryLimit() int {
	size := maxWindowCoins - w.reduction
	return max(min(size/maxScheduledQueries, size-w.inFlightCount), 0)
}

// release removes a query of coinCount coins that was in flight for elapsed. A window of such queries doubles or halves its size.
func (w *queryWindow) release(coinCount int, elapsed time.Duration) {
	w.inFlightCount -= coinCount
	if elapsed <= targetQuorumDelay {
		w.reduction = max(w.reduction-coinCount, 0)
	} else {
		w.reduction = min(w.reduction+coinCount/2, maxWindowCoins-minWindowCoins)
	}
}
