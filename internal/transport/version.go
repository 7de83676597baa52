package transport

import (
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// maxWireVersion separates the packets of other releases from other protocols' traffic.
	maxWireVersion = 15
	// versionHintMargin is how long before a request a server's version reply may have arrived, and still explain it.
	versionHintMargin = time.Second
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
	// heardAt is the monotonicTime of the last pong.
	heardAt atomic.Int64
}

func (h *versionHint) recordPacket(packet []byte) {
	if version, isPong := parsePong(packet); isPong {
		h.version.Store(uint32(version))
		h.heardAt.Store(int64(readClock()))
	} else if len(packet) > 0 && packet[0] == wire.Version && h.version.Load() != wire.Version {
		h.version.Store(wire.Version)
	}
}

// GetOtherVersion returns the wire version, other than wire.Version, that the most servers have shown after since, and their number.
func (c *Client) GetOtherVersion(since time.Time) (version, serverCount int) {
	counts, earliest := map[int]int{}, since.Sub(clockOrigin)-versionHintMargin
	for index := range c.servers {
		hint := &c.servers[index].version
		shown := int(hint.version.Load())
		if shown != 0 && shown != wire.Version && monotonicTime(hint.heardAt.Load()) >= earliest {
			if counts[shown]++; counts[shown] > serverCount {
				version, serverCount = shown, counts[shown]
			}
		}
	}
	return version, serverCount
}
