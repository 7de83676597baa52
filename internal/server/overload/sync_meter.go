package overload

import (
	"time"

	"example.com/lodestone/internal/wire"
)

// syncDelayLifetime is how long a SyncMeter reports a delay after it has last seen one as long.
const syncDelayLifetime = 3 * time.Second

// SyncMeter measures how long changes wait until they are durable. The zero value has seen no delay.
// It is not safe for concurrent use.
type SyncMeter struct {
	// The log had awaitedPosition at awaitedSince.
	awaitedPosition uint64
	awaitedSince    time.Duration
	peak            wire.SyncDelay
	peakAt          time.Duration
}

// Update takes the log's position and its durable part at one tick, and returns the longest recent delay.
func (m *SyncMeter) Update(position, durablePosition uint64, now time.Duration) wire.SyncDelay {
	if durablePosition >= m.awaitedPosition {
		m.awaitedPosition, m.awaitedSince = position, now
	}
	if delay := wire.ConvertSyncDelay(now - m.awaitedSince); delay >= m.peak || now-m.peakAt > syncDelayLifetime {
		m.peak, m.peakAt = delay, now
	}
	return m.peak
}
