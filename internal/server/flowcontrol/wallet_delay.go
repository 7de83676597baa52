package flowcontrol

import "time"

const (
	// A sample above the estimate raises it by quantileStep, and fastSampleCount others undo that.
	quantileStep, fastSampleCount = 1.0 / 8, 99
	// maxWalletDelay bounds that estimate, which a few wallets can raise.
	maxWalletDelay = 3 * time.Second
	// medianStep is how far one sample moves the median of the queueing.
	medianStep = 50 * time.Microsecond
)

// WalletDelay measures the time from a relay's message to the wallet's answer. The zero WalletDelay is ready.
type WalletDelay struct {
	// slow estimates the 99th percentile, and queueing the median excess over each wallet's own round trip.
	slow, queueing time.Duration
	sampledAt      time.Duration
}

// AddSample adds the delay of an answer from a wallet whose usual round trip is roundTrip.
func (w *WalletDelay) AddSample(delay, roundTrip, now time.Duration) {
	if *w = w.age(now); w.slow == 0 {
		w.slow = max(delay, time.Millisecond)
	}
	step := quantileStep
	if delay <= w.slow {
		step /= -fastSampleCount
	}
	w.slow = min(w.slow+time.Duration(step*float64(w.slow)), maxWalletDelay)
	if delay-roundTrip > w.queueing {
		w.queueing += medianStep
	} else {
		w.queueing = max(w.queueing-medianStep, 0)
	}
}

// age returns w at now. Without samples the queueing fades, and after idleTimeout nothing is known.
func (w WalletDelay) age(now time.Duration) WalletDelay {
	remaining := idleTimeout - (now - w.sampledAt)
	if remaining <= 0 {
		return WalletDelay{sampledAt: now}
	}
	return WalletDelay{w.slow, time.Duration(float64(w.queueing) * remaining.Seconds() / idleTimeout.Seconds()), now}
}
