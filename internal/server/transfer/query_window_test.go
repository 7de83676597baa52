package transfer

import (
	"testing"
	"time"
)

func TestOnlyADelayThatEndsACallsQuerySuspendsLargeCalls(t *testing.T) {
	for delay, isAdmitted := range map[time.Duration]bool{queryTimeout - time.Millisecond: true, queryTimeout: false} {
		window := queryWindow{inFlightCount: minWindowCoins}
		if window.release(minWindowCoins, 0, delay); window.admitCall(MaxSmallQueryCoins+1, delay) != isAdmitted {
			t.Errorf("a large call after a query of %v: expected admission: %t", delay, isAdmitted)
		}
	}
}
