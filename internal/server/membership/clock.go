package membership

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/replica"
)

// Clock is a server's copy of the fleet's logical clock. It advances with the
// boot clock and jumps to any later reading of a peer. It is safe for concurrent use.
type Clock struct {
	// offset is the logical time minus the boot clock.
	offset atomic.Int64
}

// NewClock returns a Clock that reads the stamp after stored at the boot-clock time now.
func NewClock(stored replica.Stamp, now time.Duration) *Clock {
	c := &Clock{}
	c.offset.Store(int64(time.Duration(stored+1)*replica.StampUnit - now))
	return c
}

// GetTime returns the logical time at now.
func (c *Clock) GetTime(now time.Duration) time.Duration { return now + time.Duration(c.offset.Load()) }

// GetStamp returns the stamp at now.
func (c *Clock) GetStamp(now time.Duration) replica.Stamp {
	return replica.Stamp(c.GetTime(now) / replica.StampUnit)
}

// Advance makes c read at least logicalTime at now. Calls must not overlap.
func (c *Clock) Advance(logicalTime, now time.Duration) {
	c.offset.Store(max(c.offset.Load(), int64(logicalTime-now)))
}
