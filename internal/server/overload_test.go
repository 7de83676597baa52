package server

import (
	"testing"
	"time"

	"example.com/lodestone/internal/protocol/coin"
)

func TestSlotsAreBoundedAndRefusalsAreSpreadOut(t *testing.T) {
	a := newAdmission(0, 1)
	countGrants := func(firstKey coin.ID, isKeyed bool) (grantCount int) {
		var lastDelay time.Duration
		for key := range coin.ID(4 * minSlotCount) {
			isGranted, delay := a.grantSlot(0, firstKey+key, isKeyed)
			if isGranted {
				grantCount++
			} else if delay <= lastDelay {
				t.Fatalf("key %d was told to wait %v, expected more than the previous %v", key, delay, lastDelay)
			}
			lastDelay = max(lastDelay, delay)
		}
		return grantCount
	}
	if grantCount := countGrants(0, false); grantCount != minSlotCount/2 {
		t.Errorf("public-key requests got %d slots, expected %d", grantCount, minSlotCount/2)
	}
	if grantCount := countGrants(1<<20, true); grantCount != minSlotCount/2 {
		t.Errorf("keyed requests got %d slots after a public-key flood, expected %d", grantCount, minSlotCount/2)
	}
	if isGranted, _ := a.grantSlot(0, 0, false); !isGranted || len(a.slots) != minSlotCount {
		t.Errorf("a repeated request: granted %t with %d slots in use, expected true with %d", isGranted, len(a.slots), minSlotCount)
	}
	a.serviceRate = 1000
	if grantCount := countGrants(1<<21, true); grantCount != 1000*slotSeconds {
		t.Errorf("a service rate of 1000/s added %d slots, expected %d", grantCount, 1000*slotSeconds)
	}
}

func TestPacerFollowsQueueingOnlyUnderRepairLoad(t *testing.T) {
	p, now := pacer{noticeRate: initialNoticeRate}, time.Duration(0)
	runIntervals := func(requestCount int, isQueued bool) float64 {
		for range 100 {
			p.requestCount = requestCount
			p.addSample(isQueued)
			p.tick(now, time.Second)
			now += time.Second
		}
		return p.noticeRate
	}
	for _, step := range []struct {
		requestCount int
		isQueued     bool
		expectedRate float64
	}{{minPacedRequests, true, minNoticeRate}, {minPacedRequests, false, maxNoticeRate}, {0, true, maxNoticeRate}} {
		if rate := runIntervals(step.requestCount, step.isQueued); rate != step.expectedRate {
			t.Errorf("%+v: the rate settled at %v", step, rate)
		}
	}
}

func TestRelayWindowShrinksOnDelayAndForgetsLostFrames(t *testing.T) {
	var w relayWindow
	countAcquired := func() (count int) {
		for w.acquire(3) {
			count++
		}
		return count
	}
	w.adjust(3, 2*droppingDelay, 2*droppingDelay, 0)
	if count := countAcquired(); count != idleRelayedFrames/2 {
		t.Errorf("%d frames were relayed after one delayed ping, expected %d", count, idleRelayedFrames/2)
	}
	w.release(3, 10)
	if count := countAcquired(); count != 10 {
		t.Errorf("%d frames were relayed after 10 replies, expected 10", count)
	}
	w.decay(0)
	if count := countAcquired(); count != idleRelayedFrames/4 {
		t.Errorf("%d frames were relayed after a decay, expected %d", count, idleRelayedFrames/4)
	}
}

func TestRelayWindowGrowsOnlyWhileUsedAndAnsweredInTime(t *testing.T) {
	var w relayWindow
	var now time.Duration
	for _, step := range []struct {
		frameCount int
		// interval is the time in which the frames are answered.
		minRoundTrip, excess, interval time.Duration
		expectedLimit                  int32
	}{
		{0, 0, 0, growthLatency, idleRelayedFrames},
		{1 << 20, 0, growthDelay, growthLatency, idleRelayedFrames},
		{1 << 20, 0, 0, 2 * growthLatency, idleRelayedFrames},
		{1 << 20, growthLatency, 0, 2 * growthLatency, idleRelayedFrames << maxRelayShift},
		{1 << 20, 0, 2 * droppingDelay, growthLatency, idleRelayedFrames >> -minRelayShift},
		{200, 0, 0, growthLatency, 1024},
		{0, 0, 0, growthLatency, idleRelayedFrames},
	} {
		for range 20 {
			count := 0
			for count < step.frameCount && w.acquire(3) {
				count++
			}
			w.release(3, count)
			now += step.interval
			w.adjust(3, step.minRoundTrip+step.excess, step.excess, now)
		}
		if limit := w.getLimit(3); limit != step.expectedLimit {
			t.Errorf("%+v: the limit settled at %d", step, limit)
		}
	}
}

func TestLinkIsCongestedRelativeToItsOwnMinimum(t *testing.T) {
	var d linkDelays
	const distant = 2 * congestedDelay
	for _, step := range []struct {
		roundTrip, now time.Duration
		isCongested    bool
	}{
		{distant, 0, false},
		{2 * distant, time.Second, true},
		{2 * distant, minRoundTripWindow, true},
		{2 * distant, 2 * minRoundTripWindow, false},
	} {
		if d.addRoundTrip(5, step.roundTrip, step.now); d.congested.Has(5) != step.isCongested {
			t.Errorf("%+v: congested is %t", step, d.congested.Has(5))
		}
	}
}
