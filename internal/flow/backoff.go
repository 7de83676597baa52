package flow

import "time"

// Backoff is a delay that starts at Min and doubles with each retry, up to Max.
type Backoff struct{ Min, Max time.Duration }

// ComputeDelay returns the delay before retry number retryCount, which starts at 0.
func (b Backoff) ComputeDelay(retryCount int) time.Duration {
	retryCount = max(retryCount, 0)
	if b.Min > b.Max>>retryCount {
		return b.Max
	}
	return b.Min << retryCount
}

// AddJitter returns a duration from delay to 1.5 times delay, selected by the uniform number random.
func AddJitter(delay time.Duration, random uint64) time.Duration {
	return delay + time.Duration(random%uint64(delay/2+1))
}
