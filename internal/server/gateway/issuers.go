package gateway

import (
	"math"
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/flowcontrol"
	"example.com/lodestone/internal/wire"
)

const (
	// An issuer is avoided if its delay is over twice that of the fastest quorum, plus minSlowDelay.
	minSlowDelay = 2 * time.Millisecond
	// Round trips that differ by at most distanceSlack count as equal, so that such issuers share the load.
	distanceSlack = 2 * wire.RoundTripUnit
)

// findSlowIssuers updates slow and syncDelay.
// A repair waits for its slowest issuer twice: for the ticket, and for the check.
func (c *collector) findSlowIssuers(links *flowcontrol.Links, serving quorum.Set, now time.Duration) {
	weight := min(float64(now-c.measuredAt)/float64(timeConstant), 1)
	sorted := make([]time.Duration, 0, coin.MaxServers)
	syncDelays := make([]time.Duration, 0, coin.MaxServers)
	for issuer := range serving.Members() {
		syncDelays = append(syncDelays, links[issuer].Overload.SyncDelay.GetDuration())
		c.delays[issuer] += time.Duration(weight * float64(links[issuer].Queueing-c.delays[issuer]))
		c.roundTrips[issuer] = links[issuer].RoundTrip
		sorted = append(sorted, c.delays[issuer])
	}
	slices.Sort(sorted)
	slices.Sort(syncDelays)
	if len(syncDelays) > 0 {
		c.syncDelay = syncDelays[len(syncDelays)/2]
	}
	c.slow, c.measuredAt = 0, now
	for issuer := range serving.Members() {
		if c.delays[issuer] > 2*sorted[len(sorted)/2]+minSlowDelay {
			c.slow = c.slow.With(issuer)
		}
	}
}

// chooseIssuers returns a quorum of the nearest holders of r. It starts at this server, so that equally near issuers
// have the same load and most repairs share a collection. It returns every available issuer if the holders are too
// few, or if asksAll.
func (g *Gateway) chooseIssuers(r *repair, asksAll bool) quorum.Set {
	t := &g.targets[r.target]
	for _, candidates := range [...]quorum.Set{t.issuers & r.holders &^ g.collector.slow, t.issuers & r.holders} {
		if asksAll || candidates.Len() < g.size.Quorum() {
			continue
		}
		if candidates != t.candidates {
			t.candidates, t.nearest = candidates, g.findNearest(t, candidates)
		}
		return t.nearest.Select(g.size.Quorum(), (t.nearest & (1<<g.self - 1)).Len())
	}
	return t.issuers
}

// findNearest returns at least a quorum of candidates, for which the longest round trip from here
// and the longest from t have about the least sum.
func (g *Gateway) findNearest(t *target, candidates quorum.Set) (nearest quorum.Set) {
	own := &g.collector.roundTrips
	getCheckTime := func(issuer coin.ServerIndex) time.Duration {
		return time.Duration(t.status.RoundTrips[issuer]) * wire.RoundTripUnit
	}
	bestOwn, bestCheck := time.Duration(0), time.Duration(math.MaxInt64)
	for farthest := range candidates.Members() {
		checkTimes := make([]time.Duration, 0, coin.MaxServers)
		for issuer := range candidates.Members() {
			if own[issuer] <= own[farthest] {
				checkTimes = append(checkTimes, getCheckTime(issuer))
			}
		}
		slices.Sort(checkTimes)
		if last := g.size.Quorum() - 1; last < len(checkTimes) && own[farthest]+checkTimes[last] < bestOwn+bestCheck {
			bestOwn, bestCheck = own[farthest], checkTimes[last]
		}
	}
	for issuer := range candidates.Members() {
		if own[issuer] <= bestOwn+distanceSlack && getCheckTime(issuer) <= bestCheck+distanceSlack {
			nearest = nearest.With(issuer)
		}
	}
	return nearest
}
