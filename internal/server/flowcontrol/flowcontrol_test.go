package flowcontrol

import (
	"math"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/server/relay"
	"example.com/lodestone/internal/wire"
)

const (
	peers        quorum.Set = 1<<coin.MaxServers - 2
	tickInterval            = 10 * time.Millisecond
)

// buildLinks returns links whose Queueing is that of both classes.
func buildLinks(link relay.LinkDelay) (links Links) {
	link.PaymentQueueing = link.Queueing
	for peer := range peers.Members() {
		links[peer] = link
	}
	return links
}

// pacedQueue is a queue that serves capacity repairs a second, fed by a Pacer that hears of its delay one round trip later.
type pacedQueue struct {
	pacer            *Pacer
	signal           Signal
	now, roundTrip   time.Duration
	capacity, length float64
	delays           []time.Duration
}

// runFor spends every credit for duration, and returns the share of the capacity that was used, and the longest delay.
func (q *pacedQueue) runFor(duration time.Duration) (utilization float64, maxDelay time.Duration) {
	for range duration / tickInterval {
		q.now += tickInterval
		delay := time.Duration(q.length / q.capacity * float64(time.Second))
		q.delays, maxDelay = append(q.delays, delay), max(maxDelay, delay)
		measured := q.delays[max(len(q.delays)-1-int(q.roundTrip/tickInterval), 0)]
		links := buildLinks(relay.LinkDelay{RoundTrip: q.roundTrip, Queueing: measured, PeerQueueing: measured, Repair: wire.RepairStatus{IsBacklogged: true}})
		q.pacer.Update(q.signal.Measure(&links, peers, WalletDelay{}, q.now), 1, q.now)
		for ; q.pacer.HasCredit(); q.length++ {
			q.pacer.Spend(1)
		}
		servedCount := min(q.length, q.capacity*tickInterval.Seconds())
		q.length, utilization = q.length-servedCount, utilization+servedCount/q.capacity/duration.Seconds()
	}
	return utilization, maxDelay
}

func TestPacerFollowsTheCapacityWithABoundedQueue(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 40 * time.Millisecond, 160 * time.Millisecond} {
		q := pacedQueue{pacer: NewPacer(), roundTrip: roundTrip}
		for _, q.capacity = range []float64{20_000, 1000, 5000} {
			q.runFor(10 * time.Second)
			if utilization, maxDelay := q.runFor(10 * time.Second); utilization < 0.7 || maxDelay > 100*time.Millisecond+roundTrip {
				t.Errorf("round trip %v, capacity %v: utilization %.2f with a delay of up to %v", roundTrip, q.capacity, utilization, maxDelay)
			}
		}
	}
}

func TestIdlePacerForgetsItsRate(t *testing.T) {
	for _, capacity := range []float64{500, 50_000} {
		q, expected := pacedQueue{pacer: NewPacer(), capacity: capacity}, NewPacer().EstimateDelay(1000)
		if q.runFor(10 * time.Second); q.pacer.EstimateDelay(1000) == expected {
			t.Fatalf("a capacity of %v did not change the rate", capacity)
		}
		for end := q.now + 10*time.Second; q.now < end; q.now += tickInterval {
			q.pacer.Update(Load{}, 1, q.now)
		}
		if delay := q.pacer.EstimateDelay(1000); delay != expected {
			t.Errorf("after a capacity of %v and 10s without work, 1000 repairs take %v, expected %v", capacity, delay, expected)
		}
	}
}

func TestOnePeerCannotChangeTheLoad(t *testing.T) {
	links := buildLinks(relay.LinkDelay{RoundTrip: time.Millisecond, Queueing: time.Millisecond, PeerQueueing: time.Millisecond})
	expected := new(Signal).Measure(&links, peers, WalletDelay{}, 0)
	for _, delay := range []time.Duration{0, time.Hour} {
		links[1] = relay.LinkDelay{RoundTrip: delay, PaymentQueueing: delay, Queueing: delay, PeerQueueing: delay}
		if load := new(Signal).Measure(&links, peers, WalletDelay{}, 0); load != expected {
			t.Errorf("with one delay of %v, load = %+v, expected %+v", delay, load, expected)
		}
	}
}

func TestQueueingRaisesItsLimitOnlyWithoutRepairs(t *testing.T) {
	for _, isBacklogged := range []bool{true, false} {
		links := buildLinks(relay.LinkDelay{PeerQueueing: 200 * time.Millisecond, Repair: wire.RepairStatus{IsBacklogged: isBacklogged}})
		var signal Signal
		var load Load
		for now := tickInterval; now < time.Minute; now += tickInterval {
			load = signal.Measure(&links, peers, WalletDelay{}, now)
		}
		if load.Ratio > 1 != isBacklogged {
			t.Errorf("isBacklogged %t: ratio = %v", isBacklogged, load.Ratio)
		}
	}
}

func TestAllowanceGrowsOnlyWithInstalledCoinsAndShrinksWithQueueing(t *testing.T) {
	for _, test := range []struct {
		ratio                  float64
		installedCount         int
		isGrowing, isShrinking bool
	}{{0, 1000, true, false}, {0, 0, false, false}, {100, 1000, false, true}} {
		links := buildLinks(relay.LinkDelay{Repair: wire.RepairStatus{HeldCoins: 100_000}})
		// Relay 2 claims nearly all coins, and must not take the share of relay 1.
		links[2].Repair.HeldCoins = math.MaxUint32
		allowance := NewAllowance()
		first, _ := allowance.Update(Load{}, &links, peers, 0)
		last := first
		for now := tickInterval; now < 10*time.Second; now += tickInterval {
			allowance.AddInstalled(test.installedCount)
			last, _ = allowance.Update(Load{Ratio: test.ratio, OwnRatio: test.ratio}, &links, peers, now)
		}
		if last[1] > first[1] != test.isGrowing || last[1] < first[1] != test.isShrinking || last[1] == 0 || last[2] > maxAllowance {
			t.Errorf("%+v: the shares went from %v to %v", test, first[1:3], last[1:3])
		}
	}
}

func TestRepairsInheritNoLimitFromAQueueThatHasEnded(t *testing.T) {
	const installRate, otherQueueing, otherEnd = 100_000, 400 * time.Millisecond, 2 * time.Second
	links := buildLinks(relay.LinkDelay{Repair: wire.RepairStatus{HeldCoins: 100_000}})
	allowance := NewAllowance()
	var queueing time.Duration
	var highestBackground float64
	for now := tickInterval; now < 10*time.Second; now += tickInterval {
		if now < otherEnd {
			queueing += otherQueueing
		}
		shares, _ := allowance.Update(Load{OwnRatio: float64(queueing) / float64(maxOwnQueueing)}, &links, peers, now)
		allowance.AddInstalled(int(installRate * tickInterval / time.Second))
		queueing = time.Duration(int(shares[1])*peers.Len()) * time.Second / installRate
		highestBackground = max(highestBackground, allowance.backgroundRatio)
	}
	if highestBackground < 1 || queueing > 2*maxOwnQueueing {
		t.Errorf("the queueing is %v after a background ratio of %.1f, expected at most %v after at least 1",
			queueing, highestBackground, 2*maxOwnQueueing)
	}
}

func TestWalletTimeoutCoversMostAnswersAndIgnoresRareOutliers(t *testing.T) {
	const delay = 300 * time.Millisecond
	var wallets WalletDelay
	for index := range 10_000 {
		if wallets.AddSample(delay, delay, 0); index%1000 == 0 {
			wallets.AddSample(time.Minute, 0, 0)
		}
	}
	if load := new(Signal).Measure(&Links{}, peers, wallets, 0); load.GetWalletTimeout() < delay || load.GetWalletTimeout() > 2*delay || load.Ratio > 1 {
		t.Errorf("load = %+v, expected a timeout of 1 to 2 times %v, and a ratio below 1", load, delay)
	}
	if load := new(Signal).Measure(&Links{}, peers, wallets, time.Minute); load != (Load{}) {
		t.Errorf("load = %+v a minute after the last sample, expected zero", load)
	}
}

func TestBackloggedAndIdleServersKeepTheSameLimit(t *testing.T) {
	for backloggedCount := 1; backloggedCount < coin.MaxServers; backloggedCount++ {
		var ratios [2]float64
		for ownCount := range ratios {
			links, signal := buildLinks(relay.LinkDelay{PeerQueueing: 20 * time.Millisecond}), Signal{IsBacklogged: ownCount == 1}
			for index := range backloggedCount - ownCount {
				links[index+1].Repair.IsBacklogged = true
			}
			for now := tickInterval; now < 5*time.Second; now += tickInterval {
				ratios[ownCount] = signal.Measure(&links, peers, WalletDelay{}, now).Ratio
			}
		}
		if ratios[0] != ratios[1] {
			t.Errorf("%d backlogged servers: ratio = %v on one of them and %v on another server", backloggedCount, ratios[1], ratios[0])
		}
	}
}

func TestRatesOfTwoPacersConverge(t *testing.T) {
	const capacity = 10_000
	slow, fast := NewPacer(), NewPacer()
	slow.regulator.factor, fast.regulator.factor = minFactor, 4
	for now := tickInterval; now < 10*time.Second; now += tickInterval {
		load := Load{Ratio: 0.5}
		if slow.GetRate()+fast.GetRate() > capacity {
			load.Ratio = 1.5
		}
		for _, pacer := range []*Pacer{slow, fast} {
			for pacer.HasCredit() {
				pacer.Spend(1)
			}
			pacer.Update(load, 1, now)
		}
	}
	if slow.GetRate() < 0.9*fast.GetRate() {
		t.Errorf("rates = %.0f and %.0f, expected them within 10%%", slow.GetRate(), fast.GetRate())
	}
}

// Relays that read a lower ratio than the others would keep their queues, and hold the others at the lowest rate.
func TestLoadedAndIdleServersMeasureTheSameRatio(t *testing.T) {
	const idleQueueing, loadedQueueing = time.Millisecond, 20 * time.Millisecond
	measureRatio := func(ownQueueing time.Duration, loadedPeerCount int) float64 {
		links := buildLinks(relay.LinkDelay{Queueing: ownQueueing, PeerQueueing: idleQueueing})
		for peer := range peers.Select(loadedPeerCount, 0).Members() {
			links[peer].PeerQueueing = loadedQueueing
		}
		return new(Signal).Measure(&links, peers, WalletDelay{}, 0).Ratio
	}
	for loadedCount := 1; loadedCount < coin.MaxServers; loadedCount++ {
		loadedRatio, idleRatio := measureRatio(loadedQueueing, loadedCount-1), measureRatio(idleQueueing, loadedCount)
		// A payment needs 19 of the 25 servers.
		if isLimited := loadedCount > 6; loadedRatio > 1 != isLimited || idleRatio > 1 != isLimited {
			t.Errorf("with %d loaded servers, they measure %.2f and the others %.2f, expected both above 1: %t", loadedCount, loadedRatio, idleRatio, isLimited)
		}
	}
}

// measureSteadyLoad returns the Load of signal after a second with links.
func measureSteadyLoad(signal *Signal, links *Links) (load Load) {
	for now := tickInterval; now <= time.Second; now += tickInterval {
		load = signal.Measure(links, peers, WalletDelay{}, now)
	}
	return load
}

func TestBulkQueueOfACatchUpDoesNotLimitTheAllowance(t *testing.T) {
	var links Links
	for peer := range peers.Members() {
		links[peer].Queueing = time.Second
	}
	if load := measureSteadyLoad(&Signal{IsCatchingUp: true}, &links); load.OwnRatio != 0 {
		t.Errorf("OwnRatio = %v, expected 0", load.OwnRatio)
	}
}

func TestStallsOfAMachineAreNoQueue(t *testing.T) {
	const period, stallTime = 150 * time.Millisecond, 120 * time.Millisecond
	var signal Signal
	for now := tickInterval; now < 5*time.Second; now += tickInterval {
		links := buildLinks(relay.LinkDelay{Queueing: max(stallTime-now%period, 0)})
		if load := signal.Measure(&links, peers, WalletDelay{}, now); load.Ratio > 0 || load.OwnRatio > 0 {
			t.Fatalf("load = %+v at %v, expected ratios of 0", load, now)
		}
	}
}

func TestPacerKeepsItsRateWhileTheTargetHasNoRoom(t *testing.T) {
	q := pacedQueue{pacer: NewPacer(), capacity: 10 * initialRate}
	q.runFor(3 * time.Second)
	for q.pacer.HasCredit() {
		q.pacer.Spend(1)
	}
	expected := q.pacer.GetRate()
	for end := q.now + 2*idleTimeout; q.now < end; q.now += tickInterval {
		q.pacer.Update(Load{}, 0, q.now)
	}
	if rate := q.pacer.GetRate(); rate != expected || expected < 5*initialRate || q.pacer.HasCredit() {
		t.Errorf("rate = %v and HasCredit = %t, expected %v and false", rate, q.pacer.HasCredit(), expected)
	}
}

func TestQueueOfTheBulkClassHasOnlyTheLimitOfOneServer(t *testing.T) {
	for queueing, isExcessive := range map[time.Duration]bool{maxOwnQueueing / 2: false, 2 * maxOwnQueueing: true} {
		var links Links
		for peer := range peers.Members() {
			links[peer].Queueing = queueing
		}
		load := measureSteadyLoad(new(Signal), &links)
		if load.Queueing != 0 || load.Ratio > 1 != isExcessive || load.OwnRatio > 1 != isExcessive {
			t.Errorf("load = %+v with a bulk queueing of %v, expected none for payments, and ratios above 1: %t",
				load, queueing, isExcessive)
		}
	}
}

func TestPacerReachesAHighCapacityInAFewCycles(t *testing.T) {
	for roundTrip, timeout := range map[time.Duration]time.Duration{
		time.Millisecond: time.Second, 200 * time.Millisecond: 3 * time.Second,
	} {
		q := pacedQueue{pacer: NewPacer(), capacity: 10 * initialRate, roundTrip: roundTrip}
		_, startDelay := q.runFor(timeout)
		utilization, maxDelay := q.runFor(time.Second)
		if maxDelay = max(maxDelay, startDelay); utilization < 0.8 || maxDelay > 100*time.Millisecond+roundTrip {
			t.Errorf("round trip %v: utilization %.2f after %v, with a delay of up to %v", roundTrip, utilization, timeout, maxDelay)
		}
	}
}

func TestQueueInTheSocketLowersTheRate(t *testing.T) {
	q := pacedQueue{pacer: NewPacer(), capacity: 10 * initialRate, signal: Signal{HasSocketQueue: true}}
	if q.runFor(2 * time.Second); q.pacer.GetRate() != initialRate*minFactor {
		t.Errorf("rate = %v beside idle links, expected %v", q.pacer.GetRate(), initialRate*minFactor)
	}
}

func TestRepairsAddABoundedDelayToAHighQuietQueueing(t *testing.T) {
	const quietQueueing = 100 * time.Millisecond
	var signal Signal
	links, now := buildLinks(relay.LinkDelay{PeerQueueing: quietQueueing}), time.Duration(0)
	for ; now < time.Minute; now += tickInterval {
		signal.Measure(&links, peers, WalletDelay{}, now)
	}
	for added, isExcessive := range map[time.Duration]bool{maxAddedQueueing / 2: false, 2 * maxAddedQueueing: true} {
		links = buildLinks(relay.LinkDelay{PeerQueueing: quietQueueing + added})
		if ratio := signal.Measure(&links, peers, WalletDelay{}, now).Ratio; ratio > 1 != isExcessive {
			t.Errorf("ratio = %.2f with %v more queueing, expected above 1: %t", ratio, added, isExcessive)
		}
	}
}
