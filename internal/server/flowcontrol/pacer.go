package flowcontrol

import (
	"math"
	"time"
)

const (
	// initialRate is the number of credits a second before any queueing was measured.
	initialRate = 2500
	// A credit pays for one repair or repetition, or for coinsPerCredit further coins.
	coinsPerCredit = 16
	// queueBuildTime is how long a rate just above the capacity takes to show as a queue.
	queueBuildTime = 150 * time.Millisecond
	// The rate grows exponentially until the queueing exceeds slowStartRatio of its limit.
	slowStartRatio = 0.5
	// maxBurstTime is the time for which unused credits are kept.
	maxBurstTime = 25 * time.Millisecond
)

// Pacer spaces the repairs and repetitions of one relay. It is not safe for concurrent use.
type Pacer struct {
	regulator regulator
	// credits is negative after a repair that cost more than there was, by at most one second's worth.
	credits   float64
	updatedAt time.Duration
	// hasMetLimit means that the queueing has come near its limit since the Pacer was last idle.
	hasMetLimit bool
}

// NewPacer returns a Pacer at its initial rate.
func NewPacer() *Pacer {
	return &Pacer{regulator: regulator{factor: 1}, credits: 1}
}

// Update adjusts the rate to load, and adds the credits of the time since the last call.
// It reports whether repairs load the fleet. demand, from 0 to 1, is the share of the rate for which the targets have
// room. It scales only the credits, so that the whole rate returns as soon as they do.
func (p *Pacer) Update(load Load, demand float64, now time.Duration) bool {
	elapsed := now - p.updatedAt
	p.updatedAt = now
	// A repair loads the servers for about two cycles.
	cycles := float64(elapsed) / float64(2*load.GetCycle()+queueBuildTime)
	p.hasMetLimit = p.regulator.isActive(now) &&
		(p.hasMetLimit || load.Ratio > slowStartRatio && p.regulator.factor > 1)
	switch factor := p.regulator.factor; {
	case load.Ratio >= 1:
	case factor < 1:
		cycles /= factor
	case demand < 1:
		// Nothing has tested a higher rate.
		cycles = 0
	case p.hasMetLimit:
		// After its slow start the rate grows with its square root and shrinks multiplicatively,
		// so that the relays' rates converge.
		cycles /= math.Sqrt(factor)
	}
	p.regulator.update(load.Ratio, cycles, p.credits <= 0 || demand < 1, now)
	rate := p.GetRate()
	// A queue above its limit also slows the current credits, which damps the regulator.
	p.credits = min(p.credits+demand*rate*elapsed.Seconds()/max(load.Ratio, 1), rate*maxBurstTime.Seconds())
	// Queueing that remains at the lowest rate is not caused by repairs.
	return p.regulator.isActive(now) && p.regulator.factor > 2*minFactor
}

// GetRate returns the credits of one second.
func (p *Pacer) GetRate() float64 { return initialRate * p.regulator.factor }

// HasCredit reports whether further work may start.
func (p *Pacer) HasCredit() bool { return p.credits > 0 }

// ComputeCost returns the credits for repairCount repairs or repetitions, and for coinCount coins.
func ComputeCost(repairCount, coinCount int) float64 {
	return float64(repairCount) + float64(coinCount)/coinsPerCredit
}

// Spend takes cost credits.
func (p *Pacer) Spend(cost float64) { p.credits = max(p.credits-cost, -p.GetRate()) }

// EstimateDelay returns how long the current rate takes for cost credits.
func (p *Pacer) EstimateDelay(cost float64) time.Duration {
	return time.Duration(cost / p.GetRate() * float64(time.Second))
}
