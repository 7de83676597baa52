package frontend

import (
	"time"
)

// tokenBucket limits a rate. Its zero value is empty.
type tokenBucket struct {
	tokens     float64
	refilledAt time.Duration
}

// refill adds ratePerSecond tokens for each second since the last refill, up to limit.
func (b *tokenBucket) refill(now time.Duration, ratePerSecond, limit float64) {
	b.tokens = min(b.tokens+max(now-b.refilledAt, 0).Seconds()*ratePerSecond, limit)
	b.refilledAt = now
}

// take removes up to maxCount tokens and returns their number.
func (b *tokenBucket) take(maxCount int) int {
	count := min(int(b.tokens), maxCount)
	b.tokens -= float64(count)
	return count
}
