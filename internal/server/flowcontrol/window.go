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
	// maxGain is how many credits a completed one adds while nothing is queued. The gain falls to 0 at the limit of queueing.
	maxGain = 2
	// Above blockingLoad only minWindow may be in flight, until the queue has drained.
	blockingLoad = 3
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
	// load is the latest queueing delay relative to its limit.
	load        float64
	decreasedAt time.Duration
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

// update paces the window, and shrinks it once per cycle while the standing load exceeds 1.
func (w *window) update(load pathLoad, initialCycle, now time.Duration) {
	cycle := w.getCycle(initialCycle)
	earned := pacingGain * (w.size + w.unusedCredits) * float64(now-w.pacedAt) / float64(cycle)
	w.spendable, w.pacedAt, w.load = min(w.spendable+earned, max(earned, minBurst)), now, load.latest
	if load.standing > 1 && w.inFlight > 0 && now-w.decreasedAt >= cycle {
		w.size = max(w.size*(1-maxDecrease*(1-1/load.standing)), minWindow)
		w.decreasedAt, w.unusedCredits = now, w.unusedCredits/2
	}
}

// hasCredit reports whether a grant may be sent while at most share of the window is in flight.
func (w *window) hasCredit(share float64) bool {
	if w.load > blockingLoad && w.inFlight >= minWindow {
		return false
	}
	return w.spendable >= 1 && float64(w.inFlight) < share*w.size+w.unusedCredits
}

// complete grows the window for a grant of cost credits. isLimiting means that others waited.
func (w *window) complete(cost int, isLimiting bool) {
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
	headroom := max(1-w.load, 0)
	return maxGain * headroom * headroom
}
