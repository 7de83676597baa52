package settle

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/verify/bench/workload"
	"example.com/lodestone/internal/wire"
)

var (
	overloadSeedCount = flag.Int64("overload-seeds", 0, "number of generated overloads, from -first-seed")
	overtime          = flag.Duration("overtime", time.Second, "virtual time that a run continues beyond its limit")
	maxLoadFactor     = flag.Float64("max-load-factor", 2, "highest generated rate, as a multiple of the capacity")
	burstFactor       = flag.Float64("burst-factor", 2, "rate of the burst, as a multiple of the capacity")
	burstTime         = flag.Duration("burst-time", 2*time.Second, "duration of the burst")
	logsProgress      = flag.Bool("log-progress", false, "print the backlog and the traffic of each second of an overload")
)

const (
	overloadWalletCount = 2000
	// nominalPaymentCost is a server's service time for a payment of one coin, with its share of the periodic work.
	nominalPaymentCost = 32 * time.Microsecond
	// repairsPerPayment repairs of one coin on one server cost the fleet about as much as a payment.
	repairsPerPayment = 2
	// An overloaded fleet may need workFactor times the service time of its remaining work, beyond the settle target.
	workFactor = 2
	// The tail begins when at most tailWork remains. It must end within the settle target, which a poll would exceed.
	tailWork = 200 * time.Millisecond
	// maxBallotsPerPayment bounds the mean number of times that a coin's ballot reaches a running server.
	maxBallotsPerPayment = 2.0
	sampleInterval       = 100 * time.Millisecond
)

// overload is a workload's network and faults on servers of limited capacity, under open-loop payments.
type overload struct {
	*workload.Workload
	capacity capacity
	// loadFactor is the offered rate as a multiple of the nominal capacity. The load lasts from time 0 to loadTime.
	loadFactor float64
	loadTime   time.Duration
}

// generateOverload adds to the generated workload of seed a capacity, and a load that outlasts its faults.
func generateOverload(seed int64, maxLoadFactor float64) overload {
	load := generateWorkload(seed)
	load.Faults = slices.DeleteFunc(load.Faults, func(f workload.Fault) bool { return f.Kind == workload.WalletsOnline })
	load.Sleep = workload.Sleep{}
	random := load.NewRandom("overload", 0)
	faultEnd, _ := load.GetLastFaultEnd()
	return overload{
		Workload: load,
		capacity: capacity{
			slowdown: 20 + random.IntN(21), syncTime: time.Duration(1+random.IntN(10)) * time.Millisecond,
			socketLimit: []int{250, 1000, 6000}[random.IntN(3)],
		},
		loadFactor: maxLoadFactor * float64(5+random.IntN(16)) / 20,
		loadTime:   faultEnd + time.Duration(random.IntN(2000))*time.Millisecond,
	}
}

func (o *overload) getPaymentCost() time.Duration {
	return nominalPaymentCost * time.Duration(o.capacity.slowdown)
}

func (o *overload) getPaymentRate() float64 { return o.loadFactor / o.getPaymentCost().Seconds() }

// overloadRun is one run of an overload.
type overloadRun struct {
	*world
	overload
	// unspentIDs holds the coins that no payment has used, in random order.
	unspentIDs []int
	// payeeWeights holds the cumulative Zipf weights of the wallets.
	payeeWeights []float64
	// unsettledIDs holds every coin that may be unsaved or fractured.
	unsettledIDs []coin.ID
}

// backlog is the work that remains.
type backlog struct{ paymentCount, repairCount int }

func newOverloadRun(t *testing.T, o overload) *overloadRun {
	paymentCount := int(o.getPaymentRate() * o.loadTime.Seconds())
	w := newWorld(t, o.Workload, scale{overloadWalletCount, paymentCount/overloadWalletCount + 2}, &o.capacity)
	return attachOverload(w, o)
}

// attachOverload returns the run of o in w.
func attachOverload(w *world, o overload) *overloadRun {
	r := &overloadRun{world: w, overload: o, unspentIDs: w.random.Perm(w.tradedCoinCount)}
	total := 0.0
	for rank := range w.wallets {
		total += math.Pow(float64(rank+1), -o.PayeeZipf)
		r.payeeWeights = append(r.payeeWeights, total)
	}
	return r
}

func (r *overloadRun) drawPayee() *wallet {
	weight := r.random.Float64() * r.payeeWeights[len(r.payeeWeights)-1]
	return r.wallets[sort.SearchFloat64s(r.payeeWeights, weight)]
}

// schedulePayments spends a different coin at each arrival of a Poisson process, whatever becomes of earlier ones.
func (r *overloadRun) schedulePayments() {
	at := time.Duration(0)
	for _, id := range r.unspentIDs {
		at += time.Duration(r.random.ExpFloat64() / r.getPaymentRate() * float64(time.Second))
		if at >= r.loadTime {
			return
		}
		r.startTimer(at, func() {
			payees := []*wallet{r.drawPayee()}
			if r.random.Float64() < r.DoubleSpendFraction {
				payees = append(payees, r.drawPayee())
			}
			payer := r.coins[id].owner
			payees = slices.DeleteFunc(slices.Compact(payees), func(o *wallet) bool {
				return o == payer || o.client == nil && o.host == nil
			})
			if len(payees) > 0 {
				payer.payAll([]coin.ID{coin.ID(id)}, func() {}, payees...)
			}
		})
	}
}

// measureBacklog counts the work for unsettledIDs, and removes the settled ones. isComplete first adds all coins.
func (r *overloadRun) measureBacklog(isComplete bool) (b backlog) {
	if isComplete {
		r.unsettledIDs = r.unsettledIDs[:0]
		for id := range r.coins {
			r.unsettledIDs = append(r.unsettledIDs, coin.ID(id))
		}
	}
	r.unsettledIDs = slices.DeleteFunc(r.unsettledIDs, func(id coin.ID) bool {
		if r.coins[id].isOffered {
			b.paymentCount++
			return false
		}
		isSettled := true
		for _, m := range r.machines {
			stored := m.store.Get(id)
			if stored.Record.Generation == r.coins[id].generation && stored.HasNumber {
				continue
			}
			isSettled = false
			// A vote with the AN needs only its certificate.
			if !stored.HasVoteNumber {
				b.repairCount++
			}
		}
		return isSettled
	})
	return b
}

// computeWork returns each server's service time for b.
func (r *overloadRun) computeWork(b backlog) time.Duration {
	return r.getPaymentCost() * time.Duration(b.paymentCount*repairsPerPayment+b.repairCount) / repairsPerPayment
}

// logProgress logs the backlog, the requests and the main uses of the processors at each second.
func (r *overloadRun) logProgress() {
	var total time.Duration
	var shares, requests []string
	categories := slices.SortedFunc(maps.Keys(r.serviceTimes), func(a, b string) int {
		return cmp.Compare(r.serviceTimes[b], r.serviceTimes[a])
	})
	const percent = time.Duration(fleetSize) * time.Second / 100
	for _, category := range categories {
		total += r.serviceTimes[category]
		if share := r.serviceTimes[category] / percent; share >= 4 {
			shares = append(shares, fmt.Sprintf("%s %d", category, share))
		}
	}
	for op, count := range r.requestCounts {
		if count > 0 {
			requests = append(requests, fmt.Sprint(wire.Op(op), " ", count))
		}
	}
	b := r.measureBacklog(true)
	fmt.Fprintf(r.t.Output(), "%v: %d payments, %d repairs; CPU %d%% (%s); %d drops; requests: %s\n",
		r.now-warmUpTime, b.paymentCount, b.repairCount, total/percent, strings.Join(shares, ", "),
		r.overflowCount, strings.Join(requests, ", "))
	clear(r.requestCounts[:])
	clear(r.serviceTimes)
	r.startTimer(time.Second, r.logProgress)
}

// checkOverload runs o, and checks the time to settle after the load, the tail of that time, and the ballots.
func checkOverload(t *testing.T, o overload) *overloadRun {
	r := newOverloadRun(t, o)
	r.runUntil(warmUpTime)
	for index := range o.Faults {
		r.scheduleFault(index)
	}
	r.schedulePayments()
	if *logsProgress {
		text, err := json.Marshal(o.Workload)
		r.requireNoError(err)
		t.Logf("%+v, %.0f payments a second for %v, %s", o.capacity, o.getPaymentRate(), o.loadTime, text)
		clear(r.requestCounts[:])
		clear(r.serviceTimes)
		r.startTimer(time.Second, r.logProgress)
	}
	r.runUntil(warmUpTime + o.loadTime + 2*stepTime)
	initial, loadEnd := r.measureBacklog(true), r.now
	target := o.GetSettleTarget()
	limit := target + workFactor*r.computeWork(initial)
	tailStart, last := r.now, ""
	for len(r.unsettledIDs) > 0 && r.now < loadEnd+limit+*overtime {
		last = r.describeUnsettledCoin(r.unsettledIDs[0])
		r.runUntil(r.now + sampleInterval)
		if r.computeWork(r.measureBacklog(false)) > tailWork {
			tailStart = r.now
		}
		if len(r.unsettledIDs) == 0 {
			r.measureBacklog(true)
		}
	}
	settleTime, tailTime := r.now-loadEnd, r.now-tailStart
	ballotsPerPayment := float64(r.ballotCount) / float64(r.receiveCount) / float64(fleetSize)
	t.Logf("%.1f times the capacity left %+v, or %v of work: settled in %v with a tail of %v, %.2f ballots a payment",
		o.loadFactor, initial, r.computeWork(initial).Round(time.Millisecond), settleTime, tailTime, ballotsPerPayment)
	if settleTime > limit {
		t.Errorf("settled in %v, expected at most %v; %d coins remain", settleTime, limit, len(r.unsettledIDs))
	}
	if tailTime > target {
		t.Errorf("the last %v of work took %v, expected at most %v; the last was %s", tailWork, tailTime, target, last)
	}
	if ballotsPerPayment > maxBallotsPerPayment {
		t.Errorf("a server got %.2f ballots for each payment, expected at most %v", ballotsPerPayment, maxBallotsPerPayment)
	}
	return r
}

func TestGeneratedOverloadsEndByThemselves(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*overloadSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkOverload(t, generateOverload(seed, *maxLoadFactor))
		})
	}
}

// At half the capacity, the retries after these outages once saturated every server, and some coins awaited a poll.
func TestBacklogAfterFlappingLinksEndsByItself(t *testing.T) {
	t.Parallel()
	if r := checkOverload(t, generateOverload(11, 0.5)); r.disruptionCount == 0 {
		t.Error("no fault took effect")
	}
}

func TestBurstAboveTheCapacityEndsByItself(t *testing.T) {
	t.Parallel()
	r := checkOverload(t, overload{
		Workload:   &workload.Workload{Network: workload.Network{RoundTrip: 20, Jitter: 5}},
		capacity:   capacity{slowdown: 30, syncTime: 2 * time.Millisecond, socketLimit: 250},
		loadFactor: *burstFactor, loadTime: *burstTime,
	})
	if r.overflowCount == 0 {
		t.Error("no queue overflowed")
	}
}
