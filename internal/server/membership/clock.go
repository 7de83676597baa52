package membership

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/protocol/replica"
)

// maxClockLead is how far a clock may be ahead of every peer's. It exceeds the usual delay of a heartbeat.
const maxClockLead = 500 * time.Millisecond

// Clock is a server's copy of the fleet's logical clock. It advances with the
// boot clock and never goes back. It is safe for concurrent use.
type Clock struct{ setting atomic.Pointer[clockSetting] }

// clockSetting makes a Clock read the boot clock plus offset, but at least floor.
type clockSetting struct{ offset, floor time.Duration }

// NewClock returns a Clock that reads the stamp after stored at the boot-clock time now.
func NewClock(stored replica.Stamp, now time.Duration) *Clock {
	c := &Clock{}
	c.setting.Store(&clockSetting{offset: time.Duration(stored+1)*replica.StampUnit - now})
	return c
}

// GetTime returns the logical time at now.
func (c *Clock) GetTime(now time.Duration) time.Duration {
	setting := c.setting.Load()
	return max(now+setting.offset, setting.floor)
}

// GetStamp returns the stamp at now.
func (c *Clock) GetStamp(now time.Duration) replica.Stamp {
	return replica.Stamp(c.GetTime(now) / replica.StampUnit)
}

// Advance makes c read at least logicalTime at now. Calls that change c must not overlap.
func (c *Clock) Advance(logicalTime, now time.Duration) {
	if setting := c.setting.Load(); logicalTime-now > setting.offset {
		c.setting.Store(&clockSetting{logicalTime - now, setting.floor})
	}
}

// limitTo pauses c until a clock that reads logicalTime at now has reached it.
func (c *Clock) limitTo(logicalTime, now time.Duration) {
	if logicalTime-now < c.setting.Load().offset {
		c.setting.Store(&clockSetting{logicalTime - now, c.GetTime(now)})
	}
}

// reset makes c read 0 at now. It is for a disk whose stamps are of another fleet's clock.
func (c *Clock) reset(now time.Duration) { c.setting.Store(&clockSetting{offset: -now}) }

// synchronizeClock advances the clock to the second-highest live peer's, so that one peer cannot move it.
// No peer follows a clock that is alone in the lead, so such a clock pauses once it hears a majority.
func (t *Table) synchronizeClock(now time.Duration) {
	readings := make([]time.Duration, 0, coin.MaxServers)
	for peer := range t.peers.live.Members() {
		readings = append(readings, t.peers.heartbeats[peer].Clock+now-t.peers.heardAt[peer])
	}
	if len(readings) < 2 {
		return
	}
	slices.Sort(readings)
	//safeguard:false one-peer-clock-pauses-in-lead
	if len(readings)+1 >= t.Size.Quorum() {
		t.shared.Clock.limitTo(readings[len(readings)-1]+maxClockLead, now)
	}
	//safeguard:replace one-peer-clock-moves-no-other len(readings)-2 => len(readings)-1
	t.shared.Clock.Advance(readings[len(readings)-2], now)
}
