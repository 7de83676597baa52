package gateway

import (
	"slices"
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// flood keeps maxOpenCount requests of coinCount coins open under each of senderCount key coins or connections.
type flood struct {
	isKeyed                bool
	senderCount, coinCount int
}

// start returns the function that replaces the requests that have left the queue.
func (f flood) start(r *testRelay) (refill func()) {
	w := r.addWallet(f.coinCount)
	w.id, w.origin.IsKeyed = 1<<50, f.isKeyed
	refill = func() {
		for index := range f.senderCount {
			w.origin.KeyCoin, w.origin.Route.Endpoint.Stream = coin.ID(1000+index), uint64(1000+index)
			for count := -1; count < len(r.repairs); w.id-- {
				count = len(r.repairs)
				r.sendRequest(w, false)
			}
		}
	}
	refill()
	floodClass := identifySender(&w.origin).getClass()
	queueDelay := r.pacer.EstimateDelay(r.targets[testTarget].queue.requested[floodClass].cost)
	requireEqual(r.t, "whether the flood's queue exceeds 1s", queueDelay > time.Second, true)
	return refill
}

// measureDelay runs the flood until isDone, for at most a second.
func (f flood) measureDelay(r *testRelay, begin func(), isDone func() bool) time.Duration {
	refill := f.start(r)
	r.runFor(stepTime)
	refill()
	startTime := r.now
	for begin(); !isDone() && r.now-startTime < time.Second; refill() {
		r.runFor(tickInterval)
	}
	return r.now - startTime
}

var floods = []flood{
	{true, 1, wire.MaxRequestCoins}, {false, 1, wire.MaxRequestCoins},
	{true, 20, wire.MaxRequestCoins}, {false, 20, wire.MaxRequestCoins}, {true, 40, 1}, {false, 40, 1},
}

func TestFloodDoesNotDelayTheRequestOfAnotherWallet(t *testing.T) {
	for _, f := range floods {
		for _, isKeyed := range []bool{false, true} {
			r := newTestRelay(t)
			w := r.addWallet(8)
			w.origin.IsKeyed, w.origin.Route.Endpoint.Stream = isKeyed, 1
			delay := f.measureDelay(r, func() { r.sendRequest(w, false) }, func() bool { return w.tickets != nil })
			if delay > 2*stepTime {
				t.Errorf("%+v, isKeyed = %t: the tickets took %v, expected at most %v", f, isKeyed, delay, 2*stepTime)
			}
		}
	}
}

func TestFloodDoesNotDelayANotice(t *testing.T) {
	for _, f := range floods {
		r := newTestRelay(t)
		w := r.subscribeWallet()
		delay := f.measureDelay(r, r.recoverTarget, func() bool { return len(w.notices) > 0 })
		if delay > 2*stepTime {
			t.Errorf("%+v: the notice took %v, expected at most %v", f, delay, 2*stepTime)
		}
	}
}

// Each of these requests costs four notices.
func TestNoticesLeaveNoFasterThanTheirRequestsAreServed(t *testing.T) {
	const walletCount = 2000
	r := newTestRelay(t)
	var waiting []*testWallet
	for range walletCount {
		w := r.subscribeWallet()
		w.poll.Recent, w.request.Coins = nil, make([]coin.Version, wire.MaxSmallRepairCoins)
		r.sendPoll(w)
		waiting = append(waiting, w)
	}
	r.recoverTarget()
	for range time.Second / tickInterval {
		r.runFor(tickInterval)
		queuedCoinCount := r.targets[testTarget].coinCounts[stateQueued]
		waiting = slices.DeleteFunc(waiting, func(w *testWallet) bool {
			if len(w.notices) == 0 {
				return false
			}
			requireEqual(t, "the coins that are queued after a tick with a notice", queuedCoinCount, 0)
			w.request.Collect.Notice = w.notices[0].ID
			r.sendRequest(w, false)
			return true
		})
	}
	requireEqual(t, "whether most wallets have a notice", len(waiting) < walletCount/2, true)
}
