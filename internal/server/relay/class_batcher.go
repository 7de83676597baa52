package relay

import (
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	// idleInterval is the time without a batch after which a frame leaves at once. Otherwise it waits for Tick.
	idleInterval = 50 * time.Millisecond
	// maxBatchSize is the size from which a batch leaves before the next Tick.
	maxBatchSize = 128 << 10
)

// flushMode says what makes link.flush send.
type flushMode uint8

const (
	// flushIfIdleOrFull sends a batch that gains nothing by waiting.
	flushIfIdleOrFull flushMode = iota
	// flushIfPending sends any batch or due ping.
	flushIfPending
	// flushAlways sends at least a ping in each class that is in use.
	flushAlways
)

// classBatcher batches the frames of one wire.PeerClass of a link, and sends a ping behind each batch.
type classBatcher struct {
	// fullBatches precede batch. Splitting keeps each message below wire.MaxPeerMessageSize.
	fullBatches [][]byte
	batch       []byte
	// lastResult is the latest frame if that answers a fix, and otherwise nil.
	lastResult          []byte
	flushedAt, pingedAt time.Duration
	// hasRequests means that the peer has sent requests since its latest ping. The ping behind them sets isPingDue.
	hasRequests, isPingDue bool
	// echoOffset is the peer's latest Ping.SentAt minus the own clock when it was handled.
	echoOffset time.Duration
	// hasEcho is cleared by the echo, so that a peer sees none while its messages are not handled.
	hasEcho bool
	// queueing is the latest round trip's excess over the link's baseline.
	queueing time.Duration
}

func (b *classBatcher) appendFrame(frame wire.RelayedFrame) {
	if len(b.batch) >= maxBatchSize {
		b.fullBatches, b.batch = append(b.fullBatches, b.batch), nil
	}
	b.batch, b.lastResult = wire.AppendRelayedAfter(b.batch, frame, b.lastResult), nil
	// A request's frame aliases the driver's buffer, and is encrypted.
	if frame.Kind == wire.RelayedPassedFixReply {
		b.lastResult = frame.Frame
	}
}

func (b *classBatcher) getSize() int { return len(b.fullBatches)*maxBatchSize + len(b.batch) }

// isDue reports whether a flush in mode must send the batch or a ping.
func (b *classBatcher) isDue(mode flushMode, now time.Duration) bool {
	size := b.getSize()
	if mode == flushIfIdleOrFull {
		return size >= maxBatchSize || size > 0 && now-b.flushedAt >= idleInterval
	}
	return size > 0 || b.isPingDue
}

// send sends the batch and then ping, whose times it sets.
func (b *classBatcher) send(network Network, peer coin.ServerIndex, ping *wire.Ping) {
	now := network.Now()
	if size := b.getSize(); size > 0 {
		for _, batch := range b.fullBatches {
			network.SendPeer(peer, batch, false)
		}
		network.SendPeer(peer, b.batch, false)
		b.fullBatches, b.batch, b.flushedAt = nil, make([]byte, 0, min(size+size/2, maxBatchSize)), now
	}
	ping.SentAt = uint64(now.Microseconds())
	if b.hasEcho {
		ping.Echo = uint64((now + b.echoOffset).Microseconds())
	}
	b.hasEcho, b.isPingDue, b.pingedAt = false, false, now
	network.SendPeer(peer, wire.EncodePeerMessage(ping), true)
}

// notePing prepares the echo of ping.
func (b *classBatcher) notePing(ping *wire.Ping, now time.Duration) {
	b.echoOffset, b.hasEcho = time.Duration(ping.SentAt)*time.Microsecond-now, true
	b.isPingDue, b.hasRequests = b.isPingDue || b.hasRequests, false
}
