package flowcontrol

import (
	"time"

	"example.com/lodestone/internal/rtt"
)

// A credit pays for one wallet's repair, or for coinsPerCredit further coins of it, whose requests for tickets take about bytesPerCredit.
const coinsPerCredit, bytesPerCredit = 16, 4096

const (
	// The size of a window in credits. It returns to initialWindow after idleTimeout without work.
	minWindow, initialWindow, maxWindow = 8, 128, 1 << 14
	idleTimeout                         = 2 * time.Second
	// A completed credit adds up to this many credits: before the first congestion, and after it.
	startupGain, steadyGain = 2, 0.25
	// maxDecrease is the share of the window that one cycle of congestion removes at most.
	maxDecrease = 0.4
	// pacingGain spends a window in somewhat less than one cycle, and minBurst credits need no pacing.
	pacingGain, minBurst = 1.5, 4
)

// window limits the credits that are in flight to one target. Only completed
// fixes enlarge it, and only queueing delay shrinks it, so the repair rate is
// the window divided by the measured cycle from a grant to its last fix.
type window struct {
	size     float64
	inFlight int
	// unusedCredits counts those that lapsed while other wallets waited. They put no load on any server, and are
	// lent again until the queue is empty, so that sleeping or misbehaving wallets are passed at a growing rate.
	unusedCredits float64
	// load is the queueing delay relative to its limit.
	load         float64
	hasCongested bool
	decreasedAt  time.Duration
	// spendable is what pacing allows now. It may be negative.
	spendable float64
	pacedAt   time.Duration
	cycle     rtt.Estimator
}

func newWindow(now time.Duration) window {
	return window{size: initialWindow, spendable: minBurst, pacedAt: now}
}

// getCycle returns the measured cycle, or initialCycle before the first completed grant.
func (w *window) getCycle(initialCycle time.Duration) time.Duration {
	if cycle := w.cycle.GetSmoothed(); cycle != 0 {
		return cycle
	}
	return initialCycle
}

// update paces the window, and shrinks it once per cycle while load exceeds 1.
func (w *window) update(load float64, initialCycle, now time.Duration) {
	cycle := w.getCycle(initialCycle)
	earned := pacingGain * (w.size + w.unusedCredits) * float64(now-w.pacedAt) / float64(cycle)
	w.spendable, w.pacedAt, w.load = min(w.spendable+earned, max(earned, minBurst)), now, load
	if load > 1 && w.inFlight > 0 && now-w.decreasedAt >= cycle {
		w.size = max(w.size*(1-maxDecrease*(1-1/load)), minWindow)
		w.decreasedAt, w.hasCongested, w.unusedCredits = now, true, w.unusedCredits/2
	}
}

// hasCredit reports whether a grant may be sent while at most share of the window is in flight.
func (w *window) hasCredit(share float64) bool {
	return w.spendable >= 1 && float64(w.inFlight) < share*w.size+w.unusedCredits
}

// complete grows the window for a grant of cost credits that took cycle. isLimiting means that others waited.
func (w *window) complete(cost int, cycle time.Duration, isLimiting bool) {
	w.cycle.AddSample(cycle)
	if isLimiting {
		w.size = min(w.size+w.getGain()*float64(cost), maxWindow)
	}
}

// lapse lends the credits of a grant that a wallet did not use.
func (w *window) lapse(cost int) {
	w.unusedCredits = min(w.unusedCredits+w.getGain()*float64(cost), maxWindow)
}

// getGain returns how many credits each returned one adds.
func (w *window) getGain() float64 {
	if w.hasCongested {
		return steadyGain * max(1-w.load, 0)
	}
	return startupGain * max(1-w.load, 0)
}
