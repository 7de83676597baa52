package admission

import (
	"testing"
	"time"
)

func TestClaimChecksOfOneHostAreSpaced(t *testing.T) {
	var l Limiter
	for index, request := range []struct {
		now       time.Duration
		coinCount int
		expected  time.Duration
	}{
		{time.Second, 1, 0},
		{time.Second, 9 * coinsPerClaimCheck, claimCheckTime},
		{time.Second + claimCheckTime, 1, 10 * claimCheckTime},
		{time.Minute, 1, 0},
	} {
		if delay := l.ReserveClaimCheck(request.now, request.coinCount); delay != request.expected {
			t.Errorf("check %d waits for %v, expected %v", index, delay, request.expected)
		}
	}
}
