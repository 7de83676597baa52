package transport

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// maxWireVersion separates the packets of other releases from other protocols' traffic.
	maxWireVersion = 15
	// versionPingInterval is the least time between two pings that ask a server for its wire version.
	versionPingInterval = time.Second
)

// needsVersionReply reports whether packet is of another wire version, and counts it if so.
// The reply, pongPacket, is never larger than packet.
func (c *counters) needsVersionReply(packet []byte) bool {
	if len(packet) < len(pongPacket) || packet[0] == wire.Version || packet[0] == controlMarker || packet[0] > maxWireVersion {
		return false
	}
	c.otherVersionPackets.Add(1)
	c.otherVersion.Store(uint32(packet[0]))
	return true
}

// versionHint is the wire version that a server last showed. Anyone can forge it, so it only explains a failure.
type versionHint struct {
	version atomic.Uint32
	// heardAt and pingDueAt are monotonicTimes. heardAt is kept only for another version than wire.Version.
	heardAt, pingDueAt atomic.Int64
}

func (h *versionHint) recordPacket(packet []byte) {
	if version, isPong := parsePong(packet); isPong {
		h.version.Store(uint32(version))
		h.heardAt.Store(int64(readClock()))
	} else if len(packet) > 0 && packet[0] == wire.Version && h.version.Load() != wire.Version {
		h.version.Store(wire.Version)
	}
}

// needsPing reports whether a ping should accompany a packet. A server of wire version 2 answers nothing else.
func (h *versionHint) needsPing() bool {
	if h.version.Load() == wire.Version {
		return false
	}
	now, dueAt := readClock(), h.pingDueAt.Load()
	if dueAt == 0 {
		h.pingDueAt.Store(int64(now + retransmissionAge))
		return false
	}
	return int64(now) >= dueAt && h.pingDueAt.CompareAndSwap(dueAt, int64(now+versionPingInterval))
}

// GetOtherVersion returns the wire version, other than wire.Version, that the most servers have shown after since, and their number.
func (c *Client) GetOtherVersion(since time.Time) (version, serverCount int) {
	counts := map[int]int{}
	for index := range c.servers {
		hint := &c.servers[index].version
		if shown := int(hint.version.Load()); shown != 0 && shown != wire.Version && monotonicTime(hint.heardAt.Load()) >= since.Sub(clockOrigin)-versionPingInterval {
			if counts[shown]++; counts[shown] > serverCount {
				version, serverCount = shown, counts[shown]
			}
		}
	}
	return version, serverCount
}
