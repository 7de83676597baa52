package flowcontrol

import "time"

const (
	// A sample above the estimate raises it by quantileStep, and fastSampleCount others undo that.
	quantileStep, fastSampleCount = 1.0 / 8, 99
	// maxWalletDelay bounds the estimate, and maxWalletQueueing a sample of queueing, so that a few wallets decide neither.
	maxWalletDelay, maxWalletQueueing = time.Second, 200 * time.Millisecond
	// queueingSampleCount is the number of samples over which the queueing is averaged.
	queueingSampleCount = 256
)

// WalletDelay measures the time from a relay's message to the wallet's answer. The zero WalletDelay is ready.
type WalletDelay struct {
	// slow estimates the 99th percentile, and queueing is the mean excess over each wallet's own round trip.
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
	w.queueing += (min(max(delay-roundTrip, -maxWalletQueueing), maxWalletQueueing) - w.queueing) / queueingSampleCount
}

// age returns w at now. Without samples the queueing fades, and after idleTimeout nothing is known.
func (w WalletDelay) age(now time.Duration) WalletDelay {
	remaining := idleTimeout - (now - w.sampledAt)
	if remaining <= 0 {
		return WalletDelay{sampledAt: now}
	}
	return WalletDelay{w.slow, w.queueing * remaining / idleTimeout, now}
}
