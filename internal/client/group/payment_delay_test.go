package group

import (
	"testing"
	"time"
)

func TestPaymentDelayIgnoresJitterAndFollowsALastingRise(t *testing.T) {
	const interval = time.Millisecond
	var delays paymentDelay
	var now time.Duration
	// addSamples returns whether the payments counted as delayed after any of the samples.
	addSamples := func(delay, duration time.Duration, isRepairing bool) (wasDelayed bool) {
		for end := now + duration; now < end; {
			now += interval
			delays.addSample(delay, now, isRepairing)
			wasDelayed = wasDelayed || delays.isDelayed(now)
		}
		return wasDelayed
	}
	addJitter := func(isRepairing bool) (wasDelayed bool) {
		for range 50 {
			wasDelayed = addSamples(60*time.Millisecond, 50*time.Millisecond, isRepairing) || wasDelayed
			wasDelayed = addSamples(15*time.Millisecond, 150*time.Millisecond, isRepairing) || wasDelayed
		}
		return wasDelayed
	}
	addJitter(false)
	if addJitter(true) {
		t.Error("the jitter of the quiet payments counts as a delay during a repair, expected none")
	}
	if !addSamples(60*time.Millisecond, 300*time.Millisecond, true) {
		t.Error("twice the quiet mean for 300 ms does not count as a delay, expected one")
	}
}
