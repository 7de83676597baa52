package flowcontrol

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/quorum"
)

const (
	// ExpectedInstallRate, in coins a second, stands for a target's speed until it has answered a fix.
	ExpectedInstallRate = 300_000
	// The first allowance is initialQueuedCoins, plus what initialInstallRate needs on the way. A slow target
	// must work all of it off before its first answers can shrink the allowance.
	initialQueuedCoins, initialInstallRate = 1200, ExpectedInstallRate / 4
	// maxAllowance bounds the coins of all relays' unanswered fixes, apart from the least share of each. So does
	// maxInstallRate times a cycle, since on a short path more would only lengthen the target's queue.
	maxAllowance, maxInstallRate = 1 << 18, 5 * ExpectedInstallRate
	// Below negligibleFactor of the first allowance, repairs cause no queue. One that remains is averaged over
	// backgroundTimeConstant, up to maxBackgroundRatio of its limit.
	negligibleFactor, maxBackgroundRatio = 4 * minFactor, 16
	backgroundTimeConstant               = 500 * time.Millisecond
	// A queue of over backgroundMargin times that one has been lengthened by repairs.
	backgroundMargin = 1.5
)

// Allowance is how many coins a target lets its relays have in unanswered fixes. A fix is answered
// after its sync, so this bounds every queue on the way, the disk's included. Only installed coins change it.
type Allowance struct {
	installedCount atomic.Int64
	regulator      regulator
	updatedAt      time.Duration
	// backgroundRatio is the Load.OwnRatio that this server has without repairs.
	backgroundRatio float64
	installer       standingQueue
}

// NewAllowance returns the initial Allowance.
func NewAllowance() *Allowance { return &Allowance{regulator: regulator{factor: 1}} }

// AddInstalled counts coinCount coins as installed or refused. It is safe for concurrent use.
func (a *Allowance) AddInstalled(coinCount int) { a.installedCount.Add(int64(coinCount)) }

// Update adjusts a to load, and divides it among relays by the coins that each holds, so that all finish together.
// It also reports whether they have recently held more. Calls must not overlap.
func (a *Allowance) Update(load Load, links *Links, relays quorum.Set, now time.Duration) (shares [coin.MaxServers]uint32, isActive bool) {
	limit := min(maxInstallRate*load.GetCycle().Seconds(), maxAllowance)
	initial := initialQueuedCoins + initialInstallRate*2*load.RoundTrip.Seconds()
	total, heldCount := min(a.regulator.factor*initial, limit), 0.0
	for relay := range relays.Members() {
		heldCount += float64(links[relay].Repair.HeldCoins)
	}
	isLimiting := heldCount > total
	cycles := 2 * float64(a.installedCount.Load()) / total
	ratio := a.discountBackground(load.OwnRatio, now)
	installerQueueing := a.installer.addSample(load.InstallerQueueing, now)
	if a.regulator.factor > 1 {
		// Deferred fixes fill that queue too, and must not take the allowance to its floor.
		ratio = max(ratio, float64(installerQueueing)/float64(maxOwnQueueing))
	}
	if ratio > 1 {
		// A small allowance is used many times before the queueing shows its effect.
		cycles = min(cycles, float64(now-a.updatedAt)/float64(load.GetCycle()+queueBuildTime))
	}
	a.updatedAt = now
	if total < limit || ratio > 1 || !isLimiting {
		a.regulator.update(ratio, cycles, isLimiting, now)
	}
	a.installedCount.Store(0)
	for relay := range relays.Members() {
		share := max(float64(links[relay].Repair.HeldCoins)/max(heldCount, 1), 0.5/float64(relays.Len()))
		shares[relay] = max(uint32(share*total), 1)
	}
	return shares, a.regulator.isActive(now)
}

// discountBackground returns ownRatio for a limit that includes twice the queue without repairs. A server that payments
// alone saturate thus still heals. It would otherwise miss ballots faster than its smallest allowance repairs them.
func (a *Allowance) discountBackground(ownRatio float64, now time.Duration) float64 {
	elapsed := float64(now - a.updatedAt)
	switch weight := min(elapsed/float64(backgroundTimeConstant), 1); {
	case a.regulator.factor > 1 && ownRatio > backgroundMargin*a.backgroundRatio:
		// Repairs fill the raised limit, which would hide that the other queue is gone.
		a.backgroundRatio *= 1 - weight
	case ownRatio < a.backgroundRatio:
		a.backgroundRatio += min(elapsed/float64(quietTimeConstant), 1) * (ownRatio - a.backgroundRatio)
	case a.regulator.factor < negligibleFactor:
		a.backgroundRatio += weight * (min(ownRatio, maxBackgroundRatio) - a.backgroundRatio)
	}
	//safeguard:replace saturated-target-heals a.backgroundRatio => 0
	return ownRatio / (1 + 2*a.backgroundRatio)
}
