package flowcontrol

import (
	"math"
	"time"
)

const (
	// A limit stays between these multiples of its initial value, to which it returns after idleTimeout without a backlog.
	minFactor, maxFactor = 1.0 / 16, 64
	idleTimeout          = 2 * time.Second
)

// regulator scales a limit until the Load's ratio is 1.
type regulator struct {
	factor    float64
	limitedAt time.Duration
}

// update applies ratio for the given number of cycles. The limit grows only if it isLimiting.
func (r *regulator) update(ratio, cycles float64, isLimiting bool, now time.Duration) {
	if isLimiting {
		r.factor, r.limitedAt = min(max(r.factor*math.Exp(max(1-ratio, -1)*min(cycles, 1)), minFactor), maxFactor), now
	} else if now-r.limitedAt > idleTimeout {
		r.factor = 1
	}
}
