package flowcontrol

import (
	"sync"
	"time"
)

const (
	// initialRate is the number of credits a second before any queueing was measured.
	initialRate = 2500
	// A credit pays for one repair or repetition, or for coinsPerCredit further coins.
	coinsPerCredit = 16
	// queueBuildTime is how long a rate just above the capacity takes to show as a queue.
	queueBuildTime = 150 * time.Millisecond
	// maxBurstTime is the time for which unused credits are kept.
	maxBurstTime = 25 * time.Millisecond
)

// Pacer spaces the grants, repairs and repetitions of one relay. It is safe for concurrent use.
type Pacer struct {
	mutex     sync.Mutex
	regulator regulator
	// credits is negative after a repair that cost more than there was, by at most one second's worth.
	credits   float64
	updatedAt time.Duration
}

// NewPacer returns a Pacer at its initial rate.
func NewPacer() *Pacer { return &Pacer{regulator: regulator{factor: 1}, credits: 1} }

// Update adjusts the rate to load, and adds the credits of the time since the last call. It reports whether repairs load the fleet.
func (p *Pacer) Update(load Load, now time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	elapsed := now - p.updatedAt
	p.updatedAt = now
	// A repair loads the servers for about two cycles.
	cycles := float64(elapsed) / float64(2*load.GetCycle()+queueBuildTime)
	if load.Ratio < 1 {
		// The rate grows additively and shrinks multiplicatively, so that the relays' rates converge.
		cycles /= p.regulator.factor
	}
	p.regulator.update(load.Ratio, cycles, p.credits <= 0, now)
	rate := p.getRate()
	// A queue above its limit also slows the current credits, which damps the regulator.
	p.credits = min(p.credits+rate*elapsed.Seconds()/max(load.Ratio, 1), rate*maxBurstTime.Seconds())
	// Queueing that remains at the lowest rate is not caused by repairs.
	return p.regulator.isActive(now) && p.regulator.factor > 2*minFactor
}

func (p *Pacer) getRate() float64 { return initialRate * p.regulator.factor }

// HasCredit reports whether further work may start.
func (p *Pacer) HasCredit() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.credits > 0
}

// Spend pays for repairCount grants, repairs or repetitions, and for coinCount coins.
func (p *Pacer) Spend(repairCount, coinCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.credits = max(p.credits-float64(repairCount)-float64(coinCount)/coinsPerCredit, -p.getRate())
}

// EstimateDelay returns how long repairCount repairs take to start at the current rate.
func (p *Pacer) EstimateDelay(repairCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(float64(repairCount) / p.getRate() * float64(time.Second))
}
