package overload

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// interval is the time between two changes of the rate.
	interval = 250 * time.Millisecond
	// holdTime is how long the limit outlasts the last congestion or refusal.
	holdTime = 2 * time.Second
	// lastingTime is the duration of an overload from which wallets remember it between their payments.
	lastingTime = 15 * time.Second
	// A congested interval multiplies the rate by decrease. The n-th interval without congestion adds n times increase.
	decrease, increase = 0.9, 0.03
	// The rate stays above minPeakShare of the recent peak of served ballots, which each interval multiplies by peakDecay.
	// A queue outlasts its cause by seconds, in which the decreases would otherwise take the rate to a fraction of the capacity.
	minPeakShare, peakDecay = 0.6, 0.97
	// minRate is the fewest payments that a gate admits in a second, and minBurst the fewest that it admits at once.
	minRate, minBurst = 4, 4
	// Without a payment quorum a gate admits minRate, with delays of at most maxOutageDelay, since each vote that is
	// cast then may need a new round. It continues with resumeRate, which doubles in each interval with a refusal.
	resumeRate     = 20
	maxOutageDelay = 3 * interval
	// A payment with votes may take an admission that is due within priorityLead, and thus before any new one.
	priorityLead = 100 * time.Millisecond
	// Refused payments ask again at retryFactor times the rate of admissions.
	retryFactor = 4
	// relayRate is the number of ballot requests a second from which their datagrams cost more than a relay's delay.
	relayRate = 15000
)

// Sample is what a server knows of the load at one tick.
type Sample struct {
	// BallotCount and RepairCount are the totals of the requests that it has served for payments, and for repairs and subscriptions.
	BallotCount, RepairCount uint64
	// RefusalCount is the total of those that it has refused.
	RefusalCount uint64

	// LacksQuorum means that too few servers serve to save a payment.
	LacksQuorum bool

	servingCount, congestedCount, limitingCount int
}

// AddServer adds the status of one serving server, which may be the own.
func (s *Sample) AddServer(status wire.OverloadStatus) {
	if s.servingCount++; status.IsCongested {
		s.congestedCount++
	}
	if status.IsLimiting {
		s.limitingCount++
	}
}

// hasPaymentLoad reports whether more requests have come for payments than for repairs since earlier.
func (s *Sample) hasPaymentLoad(earlier *Sample) bool {
	return s.BallotCount-earlier.BallotCount+s.RefusalCount-earlier.RefusalCount > s.RepairCount-earlier.RepairCount
}

// Gate admits one server's share of the fleet's payments. The zero value admits all. It is safe for concurrent use.
type Gate struct {
	needsAdmission, isLasting, prefersRelay atomic.Bool

	mutex sync.Mutex
	// previous is from sampledAt, and beforePrevious one interval older. ballotRate ballot requests a second were served between them.
	beforePrevious, previous Sample
	sampledAt                time.Duration
	ballotRate               float64
	// peakRate is a decaying maximum of ballotRate, which may have fallen before a congestion is known.
	peakRate float64
	// rate is the number of admissions a second, from limitsSince until limitsUntil.
	rate                     float64
	limitsSince, limitsUntil time.Duration
	calmIntervalCount        int
	// isDoubling means that no congestion has followed the latest outage, and isInOutage that it has not ended.
	isDoubling, isInOutage bool
	// announcesUntil is holdTime after the last congestion or refusal.
	announcesUntil, refusedAt, nextAdmissionAt time.Duration
	// unlimitedAt is when payments last needed no admission.
	unlimitedAt time.Duration
	// nextRetryAt is the latest time that a refusal has named, without and with priority.
	nextRetryAt [2]time.Duration
}

// Update adapts g to sample.
func (g *Gate) Update(sample Sample, now time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now-g.sampledAt >= interval {
		g.endInterval(sample, now)
	}
	// With a quarter of the servers congested, no fast quorum is prompt.
	// Repairs have their own flow control, and fewer payments would not end a congestion that they cause.
	isOverloaded := sample.congestedCount > max(sample.servingCount/4, 1) && sample.hasPaymentLoad(&g.beforePrevious)
	if g.isInOutage && !sample.LacksQuorum {
		g.rate = resumeRate
	}
	g.isInOutage = sample.LacksQuorum
	switch {
	case g.isInOutage:
		g.rate, g.isDoubling, g.limitsSince, g.limitsUntil = minRate, true, now, now+holdTime
		if g.ballotRate > resumeRate*float64(sample.servingCount)/2 {
			g.announcesUntil = now + holdTime
		}
	case isOverloaded:
		if now >= g.limitsUntil || g.isDoubling {
			// A sudden load may have begun in the current interval.
			servedRate := max(g.peakRate, float64(sample.BallotCount-g.previous.BallotCount)/interval.Seconds())
			g.rate, g.isDoubling = max(decrease*servedRate/float64(sample.servingCount), minRate), false
		}
		if now >= g.limitsUntil {
			g.limitsSince = now
		}
		g.limitsUntil, g.announcesUntil, g.calmIntervalCount = now+holdTime, now+holdTime, 0
	case sample.congestedCount > 1:
		g.calmIntervalCount = min(g.calmIntervalCount, 1)
	}
	g.needsAdmission.Store(isOverloaded || 2*sample.limitingCount > sample.servingCount)
	if !g.needsAdmission.Load() {
		g.unlimitedAt = now
	}
	g.isLasting.Store(now-g.unlimitedAt > lastingTime)
	g.prefersRelay.Store(g.ballotRate > relayRate)
}

func (g *Gate) endInterval(sample Sample, now time.Duration) {
	switch hasRefused := g.refusedAt > g.sampledAt; {
	case g.isDoubling && hasRefused:
		g.rate *= 2
	case g.isDoubling:
	case g.calmIntervalCount == 0:
		g.rate = max(g.rate*decrease, min(g.rate, minPeakShare*g.peakRate/float64(sample.servingCount)), minRate)
	case hasRefused:
		g.rate *= 1 + increase*float64(g.calmIntervalCount)
	}
	g.calmIntervalCount++
	g.ballotRate = float64(sample.BallotCount-g.previous.BallotCount) / (now - g.sampledAt).Seconds()
	g.peakRate = max(g.ballotRate, peakDecay*g.peakRate)
	g.beforePrevious, g.previous, g.sampledAt = g.previous, sample, now
}

// IsLimiting reports whether g has lately seen an overload, or refused a payment.
func (g *Gate) IsLimiting(now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return now < g.announcesUntil
}

// GetLoad returns what replies tell the wallets.
func (g *Gate) GetLoad() wire.Load {
	return wire.Load{
		NeedsAdmission: g.needsAdmission.Load(), IsLasting: g.isLasting.Load(), PrefersRelay: g.prefersRelay.Load(),
	}
}

// Admit returns 0 if a payment may send its ballots, and otherwise the time after which it should ask again.
// The repeated requests come at a multiple of the rate of admissions, however many payments wait, up to the longest
// delay. That grows with the duration of the limit, since the first rate may be far too low.
func (g *Gate) Admit(hasPriority bool, now time.Duration) time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if now >= g.limitsUntil {
		return 0
	}
	spacing, lead, nextRetryAt := time.Duration(float64(time.Second)/g.rate), time.Duration(0), &g.nextRetryAt[0]
	if hasPriority {
		lead, nextRetryAt = max(priorityLead, spacing), &g.nextRetryAt[1]
	}
	if now+lead >= g.nextAdmissionAt {
		g.nextAdmissionAt = max(g.nextAdmissionAt, now-max(maxQueueing/2, (minBurst-1)*spacing)) + spacing
		return 0
	}
	g.refusedAt, g.limitsUntil, g.announcesUntil = now, now+holdTime, now+holdTime
	maxDelay := min(interval+(now-g.limitsSince)/2, wire.MaxAdmissionDelay)
	if g.isInOutage {
		maxDelay = maxOutageDelay
	}
	*nextRetryAt = min(max(*nextRetryAt+spacing/retryFactor, now+interval), now+maxDelay)
	return *nextRetryAt - now
}
