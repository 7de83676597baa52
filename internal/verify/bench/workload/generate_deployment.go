package workload

import (
	"math"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

const (
	// Regions are points of a square whose side has this round trip.
	regionSpan Milliseconds = 220
	// maxRegionalRoundTrip bounds the Network that the regions add to.
	maxRegionalRoundTrip Milliseconds = 30
	// Flapping links leave a payment quorum connected, and are stable from lastFlapSeconds on.
	maxFlappingServers = 11
	lastFlapSeconds    = 12
)

// drawRegions spreads the servers of some workloads over up to five regions, one of which has the wallets nearby.
func (g *generator) drawRegions() {
	if !g.drawBool(0.35) {
		return
	}
	r, regionCount := &g.Regions, 2+g.random.IntN(4)
	r.ServerCounts = slices.Repeat([]int{1}, regionCount)
	for range coin.MaxServers - regionCount {
		r.ServerCounts[g.random.IntN(regionCount)]++
	}
	positions := make([][2]float64, regionCount)
	for index := range positions {
		positions[index] = [2]float64{g.random.Float64(), g.random.Float64()}
	}
	for _, from := range positions {
		var row []Milliseconds
		for _, to := range positions {
			row = append(row, Milliseconds(math.Round(float64(regionSpan)*math.Hypot(from[0]-to[0], from[1]-to[1]))))
		}
		r.PeerRoundTrips = append(r.PeerRoundTrips, row)
	}
	r.WalletRoundTrips = slices.Clone(r.PeerRoundTrips[g.random.IntN(regionCount)])
	g.Network.RoundTrip = min(g.Network.RoundTrip, maxRegionalRoundTrip)
	g.Network.Jitter = min(g.Network.Jitter, maxRegionalRoundTrip)
}

// drawFlappingLinks partitions some servers again and again from the first fault on. They are of one region, if any.
func (g *generator) drawFlappingLinks() {
	if !g.drawBool(0.25) {
		return
	}
	servers := g.random.Perm(coin.MaxServers)
	if len(g.Regions.ServerCounts) > 0 {
		region := g.Regions.findRegion(coin.ServerIndex(servers[0]))
		servers = slices.DeleteFunc(servers, func(server int) bool {
			return g.Regions.findRegion(coin.ServerIndex(server)) != region
		})
		servers = servers[:min(len(servers), maxFlappingServers)]
	} else {
		servers = servers[:g.drawLogUniform(1, maxFlappingServers)]
	}
	slices.Sort(servers)
	at := float64(g.Faults[0].At)
	for range 3 + g.random.IntN(4) {
		start := g.drawUniform(at+0.2, at+1.2)
		duration := g.drawUniform(0.2, 1.2)
		at = start + duration
		if at > lastFlapSeconds {
			return
		}
		g.Faults = append(g.Faults, Fault{At: Seconds(start), Kind: Partition, Servers: servers, Duration: Seconds(duration)})
	}
}

// drawWalletKind makes the wallets of some workloads accounts of hosts, and of others phones behind NATs.
func (g *generator) drawWalletKind() {
	switch {
	case g.drawBool(0.15):
		g.Hosts = 1 + g.random.IntN(2)
	case g.drawBool(0.3) && g.OfflineWalletFraction == 0:
		g.Sleep = Sleep{SuspendedFraction: g.drawUniform(0.3, 0.9), AwakeDuration: Seconds(g.drawUniform(2, 10))}
		g.NATTimeout = 30
	}
}

// drawSecondRollback repeats the first restore or wipe of some workloads, during its recovery or repair.
func (g *generator) drawSecondRollback() {
	index := slices.IndexFunc(g.Faults, Fault.LosesData)
	if index < 0 || !g.drawBool(0.25) {
		return
	}
	repeated := g.Faults[index]
	end := float64(repeated.GetEndTime())
	repeated.At, repeated.Duration = Seconds(g.drawUniform(end+0.2, end+1.5)), 0
	g.Faults = append(g.Faults, repeated)
}
