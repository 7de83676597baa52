package flow

import "time"

// TokenBucket limits a rate. Its zero value is full.
type TokenBucket struct {
	// missing is the number of tokens below capacity.
	missing, capacity float64
	refilledAt        time.Duration
}

// Refill adds ratePerSecond tokens for each second since the last call, up to capacity.
func (b *TokenBucket) Refill(now time.Duration, ratePerSecond, capacity float64) {
	b.missing = max(b.missing-max(now-b.refilledAt, 0).Seconds()*ratePerSecond, 0)
	b.capacity, b.refilledAt = capacity, now
}

// CountTokens returns the number of whole tokens.
func (b *TokenBucket) CountTokens() int { return max(int(b.capacity-b.missing), 0) }

// Take removes up to maxCount tokens and returns their number.
func (b *TokenBucket) Take(maxCount int) int {
	count := min(b.CountTokens(), maxCount)
	b.missing += float64(count)
	return count
}

// Refund returns count tokens, up to the capacity.
func (b *TokenBucket) Refund(count int) { b.missing = max(b.missing-float64(count), 0) }
