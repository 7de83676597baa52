package report

import "example.com/lodestone/internal/verify/bench/control"

// Relays holds the totals of the separate relays over the timed load. No check uses their counters.
type Relays struct {
	CPUSeconds     float64 `json:"cpu_seconds"`
	PeakRSSBytes   int64   `json:"peak_rss_bytes"`
	Polls          uint64  `json:"polls"`
	ForwardedFixes uint64  `json:"forwarded_fixes"`
	Faults         int     `json:"faults"`
}

func (r *Report) addRelay(result *control.Result) {
	if r.Relays == nil {
		r.Relays = new(Relays)
	}
	r.ServerCPUSeconds += result.CPUTime.Seconds()
	r.Relays.CPUSeconds += result.CPUTime.Seconds()
	r.Relays.PeakRSSBytes = max(r.Relays.PeakRSSBytes, result.PeakRSSBytes)
	r.Relays.Polls += result.Relay.Polls
	r.Relays.ForwardedFixes += result.Relay.ForwardedFixes
	r.Relays.Faults += result.Relay.FaultCount
}
