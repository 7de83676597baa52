package admission

import (
	"sync"
	"time"
)

// A check for claims takes claimCheckTime of a host's schedule, and as much again for every coinsPerClaimCheck coins.
const (
	claimCheckTime     = 20 * time.Millisecond
	coinsPerClaimCheck = 128
)

// claimCheckSchedule spaces the checks of restored coins, which all wallets of a restored host would make at once.
type claimCheckSchedule struct {
	mutex sync.Mutex
	// endTime is when the reserved checks end.
	endTime time.Duration
}

// ReserveClaimCheck returns how long after now a wallet may check coinCount restored coins for claims.
func (l *Limiter) ReserveClaimCheck(now time.Duration, coinCount int) (delay time.Duration) {
	if l == nil {
		return 0
	}
	schedule := &l.claimChecks
	schedule.mutex.Lock()
	defer schedule.mutex.Unlock()
	startTime := max(schedule.endTime, now)
	schedule.endTime = startTime + claimCheckTime*time.Duration(1+coinCount/coinsPerClaimCheck)
	return startTime - now
}
