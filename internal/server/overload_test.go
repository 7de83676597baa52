package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/client"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
	"example.com/lodestone/internal/wire"
)

// measureHeal wipes a target that needs serviceTime for each request, and returns the time until walletCount wallets have repaired it.
func measureHeal(t *testing.T, walletCount int, serviceTime, delay time.Duration) (time.Duration, *inputQueue) {
	t.Helper()
	f := newWalletFleet(t, walletCount, delay)
	f.startWallets(1)
	f.queues[repairTarget] = inputQueue{serviceTime: serviceTime}
	f.wipeTarget()
	if missingCount := f.countMissingNumbers(f.size.All()); missingCount != walletCount {
		t.Fatalf("the wipe fractured %d coins, expected %d", missingCount, walletCount)
	}
	healTime, queue := f.awaitHeal(time.Minute), &f.queues[repairTarget]
	t.Logf("%d wallets, service time %v, delay %v: healed in %v with %d requests and a queue of %v", walletCount, serviceTime, delay, healTime, queue.requestCount, queue.maxDelay)
	return healTime, queue
}

// This is the first collapse of journal/overload-control.md.
func TestSlowTargetKeepsItsGoodputAndABoundedQueue(t *testing.T) {
	t.Parallel()
	const serviceTime = 200 * time.Microsecond
	var maxDelays []time.Duration
	for _, walletCount := range []int{8000, 16000} {
		healTime, queue := measureHeal(t, walletCount, serviceTime, time.Millisecond)
		if workTime := time.Duration(walletCount) * serviceTime; healTime < workTime || healTime > workTime*3/2 {
			t.Errorf("%d wallets healed in %v, expected 1 to 1.5 times the target's work of %v", walletCount, healTime, workTime)
		}
		if queue.requestCount > walletCount*5/4 {
			t.Errorf("the target got %d requests, expected at most 1.25 for each of %d wallets", queue.requestCount, walletCount)
		}
		maxDelays = append(maxDelays, queue.maxDelay)
	}
	if maxDelays[1] > maxDelays[0]*5/4 || maxDelays[1] > time.Second {
		t.Errorf("the longest queueing delays were %v, expected under 1 s and no growth with the waiting wallets", maxDelays)
	}
}

func TestHealTimeFollowsTheRoundTrip(t *testing.T) {
	t.Parallel()
	const walletCount, maxRoundTrips = 1000, 12
	var healTimes []time.Duration
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 40 * time.Millisecond, 160 * time.Millisecond} {
		healTime, queue := measureHeal(t, walletCount, 0, roundTrip/2)
		if limit := maxRoundTrips * (roundTrip + TickInterval); healTime > limit || queue.requestCount > walletCount*5/4 {
			t.Errorf("round trip %v: healed in %v with %d requests, expected at most %v and 1.25 for each wallet", roundTrip, healTime, queue.requestCount, limit)
		}
		healTimes = append(healTimes, healTime)
	}
	if healTimes[2] < 3*healTimes[1] || healTimes[1] < 2*healTimes[0] {
		t.Errorf("heal times = %v, expected growth with the round trip", healTimes)
	}
}

// This is the second collapse of journal/overload-control.md.
func TestDroppedVotesDoNotKeepSlowServersSaturated(t *testing.T) {
	t.Parallel()
	const walletCount, slowCount, serviceTime, loadTime = 3000, 9, time.Millisecond, time.Second
	f := newWalletFleet(t, 2*walletCount, time.Millisecond)
	f.startWallets(2)
	slowQueues := f.queues[coin.MaxServers-slowCount:]
	for index := range slowQueues {
		slowQueues[index] = inputQueue{serviceTime: serviceTime}
	}
	countRequests := func() (maxCount int) {
		for index := range slowQueues {
			maxCount = max(maxCount, slowQueues[index].requestCount)
		}
		return maxCount
	}
	savedCount := 0
	for index, w := range f.wallets {
		f.startTimer(loadTime*time.Duration(index)/walletCount, func() {
			w.Rotate([]coin.ID{coin.ID(2*index + 1)}, 0, 0, func(results []client.TransferResult, err error) {
				if f.requireNoError(err); results[0].Outcome == client.OutcomeSaved {
					savedCount++
				}
			})
		})
	}
	f.runFor(loadTime)
	healTime := f.waitUntil("every new coin passes on every server", time.Minute, func() bool {
		for _, driver := range f.drivers {
			for index := range walletCount {
				if state := driver.node.store.Get(coin.ID(2*index + 1)); state.Classify(2) != replica.ResultPass {
					return false
				}
			}
		}
		return savedCount == walletCount
	})
	slowest, requestCount := f.drivers[coin.MaxServers-1].node.GetStatus().Counters, countRequests()
	t.Logf("healed %v after the load, with %d requests on a slow server; one of them lost %d datagrams and served %v", healTime, requestCount, slowQueues[0].lostCount, slowest.Requests)
	if slowQueues[0].lostCount < walletCount/4 || slowest.Requests[wire.OpFix] == 0 {
		t.Fatalf("a slow server lost %d datagrams and got %d fixes, expected an overload that needs repairs", slowQueues[0].lostCount, slowest.Requests[wire.OpFix])
	}
	// A slow server needs one vote or one fix for each payment.
	if workTime := walletCount * serviceTime; healTime > 2*workTime || requestCount > 2*walletCount {
		t.Errorf("healed in %v with %d requests on a slow server, expected at most twice its work of %v and %d", healTime, requestCount, workTime, walletCount)
	}
	if f.runFor(time.Second); countRequests()-requestCount > int(time.Second/serviceTime)/10 {
		t.Errorf("a slow server got %d requests in the second after the heal, expected under a tenth of its capacity", countRequests()-requestCount)
	}
}

func TestRepairsEndWithARoundTripAboveTheirTimeouts(t *testing.T) {
	t.Parallel()
	measureHeal(t, 20, 0, 1750*time.Millisecond)
}
