package transfer

import (
	"time"

	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// A reply is overdue after minReplyTimeout, which allows for two syncs, plus replyRoundTrips round trips.
	minReplyTimeout = 100 * time.Millisecond
	replyRoundTrips = 4
)

// computeReplyTimeout returns the time after which the replies of all of peers are overdue.
func (e *environment) computeReplyTimeout(peers quorum.Set) time.Duration {
	var longest time.Duration
	for peer := range peers.Members() {
		delay := e.relay.GetDelay(peer)
		longest = max(longest, delay.RoundTrip+delay.Queueing)
	}
	return minReplyTimeout + replyRoundTrips*longest
}
