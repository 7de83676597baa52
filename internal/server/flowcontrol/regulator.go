package flowcontrol

import (
	"math"
	"time"
)

const (
	// A limit stays between these multiples of its initial value, to which it returns after idleTimeout without a backlog.
	minFactor, maxFactor = 1.0 / 32, 256
	idleTimeout          = 2 * time.Second
)

// regulator scales a limit until the queueing reaches its own limit.
type regulator struct {
	factor float64
	// idleAt is idleTimeout after the limit last held work back.
	idleAt time.Duration
}

// update applies ratio, the queueing over its limit, for the given number of cycles.
// A limit grows only while it isLimiting. Otherwise it loses what it has gained, since nothing has tested that.
func (r *regulator) update(ratio, cycles float64, isLimiting bool, now time.Duration) {
	switch cycles = min(cycles, 1); {
	case isLimiting:
		r.factor, r.idleAt = min(max(r.factor*math.Exp(max(1-ratio, -1)*cycles), minFactor), maxFactor), now+idleTimeout
	case !r.isActive(now):
		r.factor = 1
	case r.factor > 1:
		r.factor = max(r.factor*math.Exp(-cycles/2), 1)
	}
}

func (r *regulator) isActive(now time.Duration) bool { return now < r.idleAt }
