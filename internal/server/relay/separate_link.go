package relay

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

// SeparateLink is one end of the link between a separate relay and a server. Like a peer link, it batches frames
// and measures the delay. It is safe for concurrent use, but calls of Tick must not overlap.
type SeparateLink struct {
	link                          link
	network                       linkNetwork
	startedAt, tickedAt, pingedAt time.Duration
}

// linkNetwork is the Network of a link that has only one receiver.
type linkNetwork struct {
	Network
	send func(message []byte, urgent bool)
}

func (n *linkNetwork) SendPeer(_ coin.ServerIndex, message []byte, urgent bool) {
	n.send(message, urgent)
}

// NewSeparateLink returns a link that writes with send, on the clock of network.
func NewSeparateLink(network Network, send func(message []byte, urgent bool)) *SeparateLink {
	return &SeparateLink{network: linkNetwork{network, send}, startedAt: network.Now()}
}

// SendFrames adds frames to the batch, and sends it if waiting would gain nothing.
func (l *SeparateLink) SendFrames(frames ...wire.RelayedFrame) {
	l.link.addFrames(frames...)
	l.link.flush(&l.network, 0, flushIfIdleOrFull, l.network.Now())
}

// Announce sets what the pings say about this end.
func (l *SeparateLink) Announce(queueing time.Duration, status wire.RepairStatus, overload wire.OverloadStatus) {
	l.link.announce(queueing, status)
	l.link.announceOverload(overload)
}

// HandlePing measures the link. The caller has handled the messages that preceded ping.
func (l *SeparateLink) HandlePing(ping *wire.Ping) {
	l.link.handlePing(ping, l.startedAt, l.network.Now())
}

// IsPingDue reports whether a Tick at now will write. Its calls must not overlap with those of Tick.
func (l *SeparateLink) IsPingDue(now time.Duration) bool {
	return l.pingedAt == 0 || now-l.pingedAt >= wire.RelayPingInterval
}

// Tick writes the batch once per FlushInterval, and a ping once per wire.RelayPingInterval.
func (l *SeparateLink) Tick(now time.Duration) {
	switch {
	case l.IsPingDue(now):
		l.pingedAt, l.tickedAt = max(now, 1), now
		l.link.flush(&l.network, 0, flushAlways, now)
	case now-l.tickedAt >= FlushInterval*3/4:
		l.tickedAt = now
		l.link.flush(&l.network, 0, flushIfPending, now)
	}
}

// GetDelay returns the latest measurement.
func (l *SeparateLink) GetDelay() LinkDelay { return l.link.getDelay() }
