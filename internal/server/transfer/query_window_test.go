package transfer

import (
	"testing"
	"time"
)

func TestOnlyADelayThatEndsACallsQuerySuspendsLargeCalls(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 3 * time.Second} {
		for queueing, isAdmitted := range map[time.Duration]bool{queryTimeout - time.Millisecond: true, queryTimeout: false} {
			window, now := newQueryWindow(), roundTrip+queueing
			window.acquire(minWindowCoins)
			window.release(minWindowCoins, 0, now, roundTrip)
			if window.admitCall(MaxSmallQueryCoins+1, now) != isAdmitted {
				t.Errorf("after %v of queueing on a round trip of %v, expected admission: %t", queueing, roundTrip, isAdmitted)
			}
		}
	}
}
