package workload

import "time"

// MaxTargetFractures is the most fractured coins for which GetSettleTarget applies.
const MaxTargetFractures = 250_000

const (
	baseSettleTarget     = 4 * time.Second
	settleRoundTripCount = 20
	// wakeAllowance is the longest that a wallet delays its first poll after a start.
	wakeAllowance = 8 * time.Second
)

// getEnd returns the scheduled time from which the coins may settle after f, and false if f does not count.
func (f Fault) getEnd() (time.Duration, bool) {
	if f.Kind == WalletsOnline || f.IsRelayFault() {
		return f.At.Duration(), true
	}
	return f.GetEndTime().Duration(), f.Kind != SlowDisk && f.Kind != ClockSkew
}

// GetLastFaultEnd returns the scheduled end of the last fault other than a slow disk or a clock skew, if there is one.
func (w *Workload) GetLastFaultEnd() (last time.Duration, isFound bool) {
	for _, fault := range w.Faults {
		if end, isCounted := fault.getEnd(); isCounted {
			last, isFound = max(last, end), true
		}
	}
	return last, isFound
}

// GetSettleTarget returns the time after GetLastFaultEnd within which the coins should settle.
// The wakeAllowance counts from the moment at which wallets wake or restart.
func (w *Workload) GetSettleTarget() time.Duration {
	last, _ := w.GetLastFaultEnd()
	allowance := time.Duration(0)
	for _, fault := range w.Faults {
		if end, _ := fault.getEnd(); fault.Kind == KillWallets || fault.Kind == WalletsOnline {
			allowance = max(allowance, end+wakeAllowance-last)
		}
	}
	network := w.GetSlowestNetwork()
	return baseSettleTarget + settleRoundTripCount*(network.RoundTrip+network.Jitter).Duration() + allowance
}
