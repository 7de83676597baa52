package flow

import "time"

// Estimator averages the round trips to one peer, as in RFC 9002, section 5. The zero Estimator has no sample.
type Estimator struct {
	smoothed, variation time.Duration
}

// AddSample adds one measured round trip.
func (e *Estimator) AddSample(sample time.Duration) {
	sample = max(sample, 1)
	if e.smoothed == 0 {
		e.smoothed, e.variation = sample, sample/4
		return
	}
	e.variation += ((e.smoothed - sample).Abs() - e.variation) / 4
	e.smoothed += (sample - e.smoothed) / 8
}

// GetSmoothed returns the average round trip, or 0 without a sample.
func (e *Estimator) GetSmoothed() time.Duration { return e.smoothed }

// GetTimeout returns the time after which a reply is probably lost, or initial without a sample.
func (e *Estimator) GetTimeout(initial time.Duration) time.Duration {
	if e.smoothed == 0 {
		return initial
	}
	return e.smoothed + max(4*e.variation, e.smoothed/4)
}
