package flowcontrol

import (
	"slices"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/relay"
)

// The queueing delays at which a window stops growing. Each adds to the ambient queueing, and a longer path adds a share of its round trip.
const (
	// maxIssuerQueueing applies to the slowest link of a fast quorum, which every payment waits for.
	maxIssuerQueueing = 500 * time.Microsecond
	// maxTargetQueueing applies to the target, which a payment can do without.
	maxTargetQueueing = 30 * time.Millisecond
	// minSlowQueueing is the least excess over the others for which an issuer is avoided.
	minSlowQueueing = 5 * time.Millisecond
	// maxWalletQueueing applies to the queues that all grants and their answers pass.
	maxWalletQueueing = 5 * time.Millisecond
)

const (
	roundTripShare       = 8
	ambientFactor        = 3
	minWeight, maxWeight = 0.6, 1.6
)

// linkLoad summarizes the delays of the peer links.
type linkLoad struct {
	delays [coin.MaxServers]relay.LinkDelay
	// typical has the median round trip of the serving peers, and the queueing that three quarters of them stay within.
	typical relay.LinkDelay
	// issuers holds the serving servers without the few that are much slower than the rest.
	issuers quorum.Set
	// ambient is the usual typical queueing while the repair load is minimal. Repairs did not cause it, and may raise it ambientFactor times.
	// A single stall barely moves it.
	ambient   time.Duration
	updatedAt time.Duration
	// weight scales the limits by this server's backlog over its peers' mean. The relays share the
	// queues, so the one with most wallets left then gets most credits, and all finish together.
	weight float64
}

// ambientTimeConstant is the time over which linkLoad.ambient is averaged.
const ambientTimeConstant = 4 * time.Second

// update summarizes delays. backlog is the number of wallets that wait for this server's grants.
// isRepairLoadMinimal means that each target for which they wait has a window near minWindow.
func (l *linkLoad) update(delays [coin.MaxServers]relay.LinkDelay, serving quorum.Set, self coin.ServerIndex, backlog int, isRepairLoadMinimal bool, now time.Duration) {
	ambient, elapsed := l.ambient, min(now-l.updatedAt, ambientTimeConstant)
	*l = summarizeLinks(delays, serving, self)
	total, peers := 0.0, serving.Without(self)
	for peer := range peers.Members() {
		total += float64(delays[peer].Backlog)
	}
	l.weight = min(max((float64(backlog)+initialWindow)/(total/float64(max(peers.Len(), 1))+initialWindow), minWeight), maxWeight)
	if l.ambient, l.updatedAt = ambient, now; isRepairLoadMinimal {
		l.ambient += time.Duration(float64(min(l.typical.Queueing, 2*(ambient+maxIssuerQueueing))-ambient) * float64(elapsed) / float64(ambientTimeConstant))
	}
}

func summarizeLinks(delays [coin.MaxServers]relay.LinkDelay, serving quorum.Set, self coin.ServerIndex) linkLoad {
	load := linkLoad{delays: delays, issuers: serving}
	var roundTripStorage, queueingStorage [coin.MaxServers]time.Duration
	roundTrips, queueings := roundTripStorage[:0], queueingStorage[:0]
	for peer := range serving.Without(self).Members() {
		roundTrips, queueings = append(roundTrips, delays[peer].RoundTrip), append(queueings, delays[peer].Queueing)
	}
	if len(roundTrips) == 0 {
		return load
	}
	slices.Sort(roundTrips)
	slices.Sort(queueings)
	load.typical = relay.LinkDelay{RoundTrip: roundTrips[len(roundTrips)/2], Queueing: queueings[len(queueings)*3/4]}
	for peer := range serving.Members() {
		if delays[peer].Queueing > 2*load.typical.Queueing+minSlowQueueing {
			load.issuers = load.issuers.Without(peer)
		}
	}
	return load
}

// pathLoad holds the highest ratio of a queueing delay on the way to a target to its limit.
type pathLoad struct {
	// latest includes a passing stall of the target's machine, and standing does not.
	latest, standing float64
}

func (l *linkLoad) computeLoad(target coin.ServerIndex, wallets *standingDelay) pathLoad {
	getRatio := func(queueing, limit, roundTrip time.Duration) float64 {
		return float64(queueing) / float64(limit+ambientFactor*l.ambient+roundTrip/roundTripShare) / l.weight
	}
	shared := max(getRatio(l.typical.Queueing, maxIssuerQueueing, l.typical.RoundTrip), getRatio(wallets.excess, maxWalletQueueing, 2*wallets.lowest))
	link := &l.delays[target]
	return pathLoad{
		latest:   max(shared, getRatio(link.Queueing, maxTargetQueueing, link.RoundTrip)),
		standing: max(shared, getRatio(link.Standing, maxTargetQueueing, link.RoundTrip)),
	}
}

// batchingDelay covers the ticks that one relayed fix may wait for.
const batchingDelay = 100 * time.Millisecond

// estimateFixDelay returns how long a relayed fix may take before any was measured: a round trip to the target, and its own to the issuers.
func (l *linkLoad) estimateFixDelay() time.Duration { return 2*l.typical.RoundTrip + batchingDelay }
