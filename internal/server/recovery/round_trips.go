package recovery

import (
	"cmp"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/relay"
)

// roundTripTolerance is the difference up to which two peers count as equally near.
const roundTripTolerance = 30 * time.Millisecond

// roundTrips holds each peer's round trip without queueing. An unknown one counts as the longest.
type roundTrips [coin.MaxServers]time.Duration

func readRoundTrips(router *relay.Relay, peers quorum.Set) (measured roundTrips) {
	delays := router.GetDelays()
	for peer := range peers.Members() {
		measured[peer] = delays[peer].RoundTrip
	}
	// The first echo of a distant peer arrives last.
	longest := slices.Max(measured[:])
	for peer := range measured {
		measured[peer] = cmp.Or(measured[peer], longest)
	}
	return measured
}

// selectNearest returns the count nearest of peers, and those that are equally near. A near source reports
// first, so it rarely has a record that another peer's report does not explain. Its connection also speeds up sooner.
func (r *roundTrips) selectNearest(peers quorum.Set, count int) quorum.Set {
	return selectLowest((*[coin.MaxServers]time.Duration)(r), peers, count, roundTripTolerance)
}

// selectLowest returns those of peers whose value exceeds the lowest count values by at most excess.
func selectLowest[T ~int | ~int64](values *[coin.MaxServers]T, peers quorum.Set, count int, excess T) quorum.Set {
	if peers.Len() <= count {
		return peers
	}
	sorted := make([]T, 0, coin.MaxServers)
	for peer := range peers.Members() {
		sorted = append(sorted, values[peer])
	}
	slices.Sort(sorted)
	for peer := range peers.Members() {
		if values[peer] > sorted[count-1]+excess {
			peers = peers.Without(peer)
		}
	}
	return peers
}
