package flow

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const millisecond = time.Millisecond

// feedBaseline adds a sample every 10 ms from start for duration, and returns the last queueing.
func feedBaseline(b *Baseline, start, duration time.Duration, getSample func(time.Duration) time.Duration) time.Duration {
	var queueing time.Duration
	for now := start; now < start+duration; now += 10 * millisecond {
		queueing = b.AddSample(getSample(now), now)
	}
	return queueing
}

func TestBaselineFollowsRouteChangeInBothDirections(t *testing.T) {
	var baseline Baseline
	random, now := rand.New(rand.NewPCG(1, 1)), time.Duration(0)
	for _, roundTrip := range []time.Duration{millisecond, 200 * millisecond, 260 * millisecond, 30 * millisecond} {
		feedBaseline(&baseline, now, 1500*millisecond, func(time.Duration) time.Duration {
			return roundTrip + time.Duration(random.Int64N(int64(20*millisecond)))
		})
		now += 1500 * millisecond
		if actual := baseline.Get(); actual < roundTrip || actual > roundTrip+2*millisecond {
			t.Errorf("the baseline is %v after 1.5 s on a route of %v", actual, roundTrip)
		}
	}
}

func TestBaselineIgnoresGrowingAndVaryingQueues(t *testing.T) {
	for name, getSample := range map[string]func(time.Duration) time.Duration{
		"growing": func(now time.Duration) time.Duration { return 200*millisecond + now/50 },
		"varying": func(now time.Duration) time.Duration { return 200*millisecond + now%(2*time.Second)/10 },
	} {
		var baseline Baseline
		baseline.AddSample(millisecond, 0)
		queueing := feedBaseline(&baseline, time.Second, 50*time.Second, getSample)
		if baseline.Get() != millisecond || queueing < 199*millisecond {
			t.Errorf("%s queue: the baseline is %v and the queueing %v", name, baseline.Get(), queueing)
		}
		feedBaseline(&baseline, 51*time.Second, 2*baselineLifetime, getSample)
		if baseline.Get() < 200*millisecond {
			t.Errorf("%s queue: the baseline is %v after its lifetime, expected at least 200 ms", name, baseline.Get())
		}
	}
}

func TestBackoffDoublesUpToMaxWithoutOverflow(t *testing.T) {
	backoff := Backoff{Min: time.Second, Max: 5 * time.Second}
	for retryCount, expected := range map[int]int{-1: 1, 0: 1, 1: 2, 2: 4, 3: 5, 40: 5, 1000: 5} {
		if actual := backoff.ComputeDelay(retryCount); actual != time.Duration(expected)*time.Second {
			t.Errorf("retry %d has the delay %v, expected %d s", retryCount, actual, expected)
		}
	}
}

func TestWindowChangesOnceForEachRoundTrip(t *testing.T) {
	window := NewWindow(2, 8, 100)
	var sizes []int
	for round, isCongested := range []bool{false, false, true, false, true, true, true, true} {
		amount := window.GetRoom()
		window.Acquire(amount)
		for range amount {
			window.Release(1, isCongested, time.Duration(round), time.Duration(round+1))
		}
		sizes = append(sizes, window.GetSize())
	}
	if expected := []int{16, 32, 16, 18, 9, 4, 2, 2}; !slices.Equal(sizes, expected) {
		t.Errorf("the sizes are %v, expected %v", sizes, expected)
	}
}

func TestUnusedWindowDoesNotGrow(t *testing.T) {
	window := NewWindow(2, 8, 100)
	for now := range time.Duration(100) {
		window.Acquire(1)
		window.Release(1, false, now, now+1)
	}
	if window.GetSize() != 8 || window.GetInFlight() != 0 {
		t.Errorf("the size is %d with %d in flight, expected 8 and 0", window.GetSize(), window.GetInFlight())
	}
}

func TestRequestsTimeOutSeparatelyAndAcceptLateReplies(t *testing.T) {
	var requests Requests[string, int]
	requests.Open("far", 1, 0, 300)
	requests.Open("near", 2, 0, 10)
	requests.Open("answered", 3, 0, 5)
	requests.Close("answered")
	near := requests.PopDue(20)
	if near == nil || near.Key != "near" || requests.PopDue(20) != nil {
		t.Fatalf("the first due request is %+v, expected only near", near)
	}
	requests.Resend(near, 20, 1000)
	if far := requests.PopDue(300); far != requests.Get("far") || requests.PopDue(1019) != nil {
		t.Fatalf("the second due request is %+v, expected only far", far)
	}
	for key, sendCount := range map[string]int{"far": 1, "near": 2} {
		if request := requests.Close(key); request == nil || request.SendCount != sendCount || request.SentAt != 0 {
			t.Errorf("Close(%q) returned %+v, expected %d transmissions from time 0", key, request, sendCount)
		}
	}
	if requests.Len() != 0 || requests.PopDue(time.Hour) != nil || requests.Close("far") != nil {
		t.Error("a closed request is still in the table")
	}
}

func TestWindowDoublesAfterCongestionOnlyWithHeadroom(t *testing.T) {
	window := NewWindow(2, 64, 256)
	window.Acquire(64)
	window.Release(32, true, 0, time.Second)
	window.ReleaseWithHeadroom(32, 0)
	if size := window.GetSize(); size != 32 {
		t.Fatalf("the size is %d after work from before the congestion, expected 32", size)
	}
	window.Acquire(32)
	window.ReleaseWithHeadroom(32, time.Second)
	if size := window.GetSize(); size != 64 {
		t.Fatalf("the size is %d after a round trip with headroom, expected 64", size)
	}
	window.Acquire(64)
	for range 64 {
		window.Release(1, false, 2*time.Second, 3*time.Second)
	}
	if size := window.GetSize(); size != 72 {
		t.Errorf("the size is %d after a round trip without headroom, expected 72", size)
	}
}
