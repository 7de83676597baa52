package transfer

import (
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/wire"
)

const (
	// The window of a fast link holds maxScheduledQueries full queries. The replies to the smallest have about 40 kB.
	minWindowCoins, maxWindowCoins = 64, maxScheduledQueries * wire.MaxRequestCoins
	// targetQuorumDelay is the time to a quorum of replies, beyond the round trip, above which the window shrinks.
	targetQuorumDelay = queryTimeout / 2
	// A scheduled query without a quorum accepts replies for lateQueryTimeout, while at most maxLateQueries do.
	lateQueryTimeout = time.Minute
	maxLateQueries   = 64
	// congestionHoldTime is how long large calls cause no query after a scheduled one has lasted queryTimeout, after which theirs end.
	congestionHoldTime = 10 * time.Second
)

// queryWindow limits the coins of the scheduled queries that have neither a quorum
// of replies nor timed out, since each coin costs a report of every peer.
type queryWindow struct {
	coins          flow.Window
	congestedUntil time.Duration
}

func newQueryWindow() queryWindow {
	return queryWindow{coins: flow.NewWindow(minWindowCoins, maxWindowCoins, maxWindowCoins)}
}

// getQueryLimit returns the most coins of the next query, which is 0 if it must wait.
func (w *queryWindow) getQueryLimit() int {
	return min(w.coins.GetSize()/maxScheduledQueries, w.coins.GetRoom())
}

// admitCall reports whether a call may query coinCount coins outside the window. On congested links, the
// replies to a large call's query would come too late, and delay those of the scheduled queries, which decide its coins.
func (w *queryWindow) admitCall(coinCount int, now time.Duration) bool {
	return coinCount <= MaxSmallQueryCoins || now >= w.congestedUntil
}

func (w *queryWindow) acquire(coinCount int) { w.coins.Acquire(coinCount) }

// release removes a query of coinCount coins that was in flight from sentAt to now, on a path of roundTrip.
func (w *queryWindow) release(coinCount int, sentAt, now, roundTrip time.Duration) {
	queueing := now - sentAt - roundTrip
	w.coins.Release(coinCount, queueing > targetQuorumDelay, sentAt, now)
	if queueing >= queryTimeout {
		w.congestedUntil = now + congestionHoldTime
	}
}
