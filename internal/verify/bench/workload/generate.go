package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"example.com/lodestone/internal/protocol/coin"
)

// Bounds of a generated workload.
const (
	// maxLostServers is the fleet's rollback bound.
	maxLostServers      = 6
	maxGeneratedWallets = 60000
	// coinsPerChange leaves payers with coins, even if merchants keep all that they receive.
	coinsPerChange = 3
	// Faults begin between these times. The load continues for finalLoadSeconds after the last one has ended.
	firstFaultSeconds, lastFaultSeconds = 3, 7
	finalLoadSeconds                    = 6
	// From minMerchantZipf on, the first payee receives about a tenth of all payments or more.
	minMerchantZipf = 1
)

type generator struct {
	*Workload
	random *rand.Rand
	// intactServers holds, in random order, the servers that may still be restored or wiped.
	intactServers []int
}

// Generate returns the random workload of seed. Its faults fracture at most
// MaxTargetFractures coins, and restore or wipe at most maxLostServers servers.
func Generate(seed int64) *Workload {
	return generateWorkload(seed, func(g *generator) {
		g.drawRegions()
		g.drawFlappingLinks()
		g.drawWalletKind()
		g.drawSecondRollback()
	})
}

// GenerateBasic is Generate without regions, flapping links, hosts, phones and second rollbacks.
func GenerateBasic(seed int64) *Workload { return generateWorkload(seed, func(*generator) {}) }

// generateWorkload gives drawDeployment a random stream of its own, so that it changes no other draw.
func generateWorkload(seed int64, drawDeployment func(*generator)) *Workload {
	w := &Workload{Name: fmt.Sprint("generated-", seed), Seed: seed}
	g := &generator{Workload: w, random: w.NewRandom("generator", 0)}
	g.intactServers = g.random.Perm(coin.MaxServers)[:maxLostServers]
	g.drawNetwork()
	g.drawFaults()
	drawDeployment(&generator{Workload: w, random: w.NewRandom("deployment", 0)})
	end, _ := g.GetLastFaultEnd()
	g.Duration = Seconds(math.Ceil(end.Seconds()) + finalLoadSeconds)
	g.drawPopulation()
	g.drawContestedMerchant()
	return w
}

func (g *generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

// drawUniform returns a multiple of 0.1 from low to high.
func (g *generator) drawUniform(low, high float64) float64 {
	return math.Round(10*(low+(high-low)*g.random.Float64())) / 10
}

// drawLogUniform returns an integer from low to high whose logarithm is uniform.
func (g *generator) drawLogUniform(low, high int) int {
	return int(math.Round(float64(low) * math.Pow(float64(high)/float64(low), g.random.Float64())))
}

func (g *generator) drawNetwork() {
	n := &g.Network
	if g.drawBool(0.9) {
		roundTrip := g.drawLogUniform(5, 250)
		n.RoundTrip, n.Jitter = Milliseconds(roundTrip), Milliseconds(g.random.IntN(roundTrip*2/3+1))
	}
	if g.drawBool(0.8) {
		n.RequestLoss, n.ReplyLoss = float64(g.drawLogUniform(2, 50))/1000, float64(g.drawLogUniform(2, 50))/1000
		n.Duplicate = float64(g.random.IntN(3)) / 100
	}
}

func (g *generator) drawFaults() {
	// Every workload has a fault that fractures coins.
	g.addFault(RestoreSnapshot, RestoreSnapshot, RestoreSnapshot, Wipe, Wipe, Kill, Reboot, Partition)
	for range g.random.IntN(4) {
		g.addFault(RestoreSnapshot, Wipe, Kill, Reboot, Pause, Partition, SlowDisk, ClockSkew, KillWallets)
	}
	slices.SortStableFunc(g.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	if firstLoss := slices.IndexFunc(g.Faults, Fault.LosesData); firstLoss >= 0 && g.drawBool(0.4) {
		g.OfflineWalletFraction = g.drawUniform(0.1, 0.7)
		if g.drawBool(0.75) {
			at := float64(g.Faults[firstLoss].At)
			g.Faults = append(g.Faults, Fault{At: Seconds(g.drawUniform(at+1, at+5)), Kind: WalletsOnline, Fraction: g.drawUniform(0.3, 1)})
		}
	}
}

// addFault adds a fault of one of kinds, unless that would exceed maxLostServers. drawPopulation sets StaleChanges.
func (g *generator) addFault(kinds ...FaultKind) {
	f := Fault{
		At: Seconds(g.drawUniform(firstFaultSeconds, lastFaultSeconds)), Kind: kinds[g.random.IntN(len(kinds))],
		Duration: Seconds(g.drawUniform(0.5, 5)), Servers: g.random.Perm(coin.MaxServers)[:g.drawLogUniform(1, 14)],
	}
	switch f.Kind {
	case RestoreSnapshot, Wipe:
		count := min(g.drawLogUniform(1, 3), len(g.intactServers))
		if count == 0 {
			return
		}
		f.Servers, g.intactServers = g.intactServers[:count], g.intactServers[count:]
		if f.Kind == RestoreSnapshot {
			f.Duration = 0
		}
	case Reboot:
		if g.drawBool(0.15) {
			f.Servers = g.random.Perm(coin.MaxServers)
		}
	case SlowDisk:
		f.Delay = Milliseconds(g.drawLogUniform(5, 200))
	case ClockSkew:
		f.Skew = Seconds(g.drawLogUniform(10, 100000) * (1 - 2*g.random.IntN(2)))
	case KillWallets:
		f.Servers, f.Fraction = nil, g.drawUniform(0.1, 0.6)
	default:
	}
	slices.Sort(f.Servers)
	g.Faults = append(g.Faults, f)
}

func (g *generator) drawPopulation() {
	// lostCount is the size of the largest restore or wipe.
	lostCount, rate := g.drawLogUniform(3000, 40000), g.drawLogUniform(100, 600)
	if g.drawBool(0.2) {
		lostCount, rate = g.drawLogUniform(40000, MaxTargetFractures), g.drawLogUniform(400, 2000)
	}
	duration := int(g.Duration)
	staleLimit := max(min(lostCount, MaxTargetFractures-rate*duration), 1)
	g.Coins = coinsPerChange * (staleLimit + rate*duration)
	if slices.ContainsFunc(g.Faults, func(f Fault) bool { return f.Kind == Wipe }) {
		g.Coins = lostCount
		staleLimit = g.Coins / (2 * coinsPerChange)
		rate = min(rate, staleLimit/duration)
	}
	for index := range g.Faults {
		if f := &g.Faults[index]; f.Kind == RestoreSnapshot {
			f.StaleChanges = g.drawLogUniform(staleLimit/2, staleLimit)
		}
	}
	g.TransfersPerSecond = float64(rate)
	g.Wallets = min(max(g.Coins/g.drawLogUniform(2, 60), 100), maxGeneratedWallets)
	g.CoinsPerPayment = map[int]float64{1: 0.8, 2: 0.2}
	if g.Coins/g.Wallets >= 15 {
		g.CoinsPerPayment = map[int]float64{1: 0.55, 2: 0.2, 4: 0.15, 12: 0.1}
	}
	g.PayerZipf, g.PayeeZipf, g.RespendFraction = g.drawUniform(0, 0.7), g.drawUniform(0, 1.4), g.drawUniform(0, 0.3)
	if g.drawBool(0.2) {
		g.DoubleSpendFraction = float64(g.drawLogUniform(2, 20)) / 1000
	}
}

// drawContestedMerchant gives some workloads a payee with many fractured coins, of which a few had a rival.
func (g *generator) drawContestedMerchant() {
	if g.drawBool(0.25) {
		g.PayeeZipf, g.DoubleSpendFraction = g.drawUniform(minMerchantZipf, 1.4), float64(g.drawLogUniform(2, 20))/1000
	}
}

// HasContestedMerchant reports whether one payee receives a large share of the payments, and some have a rival.
func (w *Workload) HasContestedMerchant() bool {
	return w.PayeeZipf >= minMerchantZipf && w.DoubleSpendFraction > 0
}
