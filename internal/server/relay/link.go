package relay

import (
	"sync"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	// idleInterval is the time without a batch after which a frame leaves at once. Otherwise it waits for Tick.
	idleInterval = 50 * time.Millisecond
	// backlogPingInterval is the least time between the pings that only measure a link while repairs wait.
	backlogPingInterval = 50 * time.Millisecond
	// maxBatchSize is the size from which a batch leaves before the next Tick.
	maxBatchSize = 128 << 10
	// droppingDelay is the queueing delay above which requests are dropped, so that
	// the link stays short for heartbeats, and no frame waits until its wallet retransmits.
	droppingDelay = 500 * time.Millisecond
	// maxUnacknowledgedBytes bounds the requests that the peer is not known to have handled.
	maxUnacknowledgedBytes = 8 << 20
	// maxEchoDelay is how long a peer may keep the echo of a ping that followed requests: a flush interval, a Tick, and some slack.
	maxEchoDelay = 50 * time.Millisecond
	// minRoundTripWindow is how long a minimum round trip is remembered.
	minRoundTripWindow = time.Minute
)

// LinkDelay is the latest measurement of one peer link.
type LinkDelay struct {
	// RoundTrip is the recent minimum. Queueing is the excess over it, which includes
	// both sockets and the time until the peer has handled all earlier messages.
	RoundTrip, Queueing time.Duration
	// PeerQueueing, Repair and Overload are from the peer's latest Ping.
	PeerQueueing time.Duration
	Repair       wire.RepairStatus
	Overload     wire.OverloadStatus
}

// link batches the frames for one peer, and measures its delay with a ping behind each batch.
type link struct {
	mutex sync.Mutex
	// fullBatches precede batch. Splitting keeps each message below wire.MaxPeerMessageSize.
	fullBatches         [][]byte
	batch               []byte
	flushedAt, pingedAt time.Duration
	// hasRequests means that the peer has sent requests since its latest ping, and isPingDue that it waits for the echo of the ping behind them.
	hasRequests, isPingDue bool
	// echoOffset is the peer's latest Ping.SentAt minus the own clock when it was handled.
	echoOffset time.Duration
	// hasEcho is cleared by the echo, so that a peer sees none while its messages are not handled.
	hasEcho bool
	// sentBytes counts the requests since the latest echo. The first of them left at firstSentAt, or that is 0.
	sentBytes    int
	firstSentAt  time.Duration
	minRoundTrip windowedMinimum
	delay        LinkDelay
	// ownQueueing, ownRepair and ownOverload go into each Ping.
	ownQueueing time.Duration
	ownRepair   wire.RepairStatus
	ownOverload wire.OverloadStatus
}

// addRequest adds frame to the batch, unless the link is overloaded.
func (l *link) addRequest(frame wire.RelayedFrame) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.delay.Queueing > droppingDelay || l.sentBytes > maxUnacknowledgedBytes {
		return false
	}
	l.appendFrame(frame)
	l.sentBytes += len(frame.Frame)
	return true
}

func (l *link) addFrame(frame wire.RelayedFrame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendFrame(frame)
}

func (l *link) appendFrame(frame wire.RelayedFrame) {
	if len(l.batch) >= maxBatchSize {
		l.fullBatches, l.batch = append(l.fullBatches, l.batch), nil
	}
	l.batch = wire.AppendRelayed(l.batch, frame)
}

// flushMode says what makes flush send.
type flushMode uint8

const (
	// flushIfIdleOrFull sends a batch that gains nothing by waiting.
	flushIfIdleOrFull flushMode = iota
	// flushIfPending sends any batch or due ping.
	flushIfPending
	// flushAlways sends at least a ping.
	flushAlways
)

// flush sends the batch and a ping in one write. The lock keeps them in order.
func (l *link) flush(network Network, peer coin.ServerIndex, mode flushMode, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// An overdue echo shows a queue before the ping has passed it.
	if l.firstSentAt != 0 && l.delay.RoundTrip != 0 {
		l.delay.Queueing = max(l.delay.Queueing, now-l.firstSentAt-l.delay.RoundTrip-maxEchoDelay)
	}
	size := len(l.fullBatches)*maxBatchSize + len(l.batch)
	if mode == flushIfIdleOrFull && (size == 0 || size < maxBatchSize && now-l.flushedAt < idleInterval) ||
		mode == flushIfPending && size == 0 && !l.isPingDue && (!l.ownRepair.IsBacklogged || now-l.pingedAt < backlogPingInterval) {
		return
	}
	now = network.Now()
	if size > 0 {
		for _, batch := range l.fullBatches {
			network.SendPeer(peer, batch, false)
		}
		network.SendPeer(peer, l.batch, false)
		l.fullBatches, l.batch, l.flushedAt = nil, make([]byte, 0, min(size+size/2, maxBatchSize)), now
	}
	if l.firstSentAt == 0 && l.sentBytes > 0 && size > 0 {
		l.firstSentAt = now
	}
	ping := &wire.Ping{SentAt: uint64(now.Microseconds()), Queueing: uint32(l.ownQueueing.Microseconds()), Repair: l.ownRepair, Overload: l.ownOverload}
	if l.isPingDue, l.pingedAt = false, now; l.hasEcho {
		ping.Echo, l.hasEcho = uint64((now + l.echoOffset).Microseconds()), false
	}
	network.SendPeer(peer, wire.EncodePeerMessage(ping), true)
}

// announce sets the content of the pings. A change makes one due.
func (l *link) announce(queueing time.Duration, status wire.RepairStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isPingDue = l.isPingDue || status != l.ownRepair
	l.ownQueueing, l.ownRepair = queueing, status
}

func (l *link) announceOverload(status wire.OverloadStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isPingDue, l.ownOverload = l.isPingDue || status != l.ownOverload, status
}

func (l *link) noteRequests() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.hasRequests = true
}

// handlePing measures the round trip. An echo from before startedAt may be of another boot clock.
func (l *link) handlePing(ping *wire.Ping, startedAt, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.echoOffset, l.hasEcho = time.Duration(ping.SentAt)*time.Microsecond-now, true
	l.isPingDue, l.hasRequests = l.isPingDue || l.hasRequests, false
	l.delay.PeerQueueing, l.delay.Repair = time.Duration(ping.Queueing)*time.Microsecond, ping.Repair
	l.delay.Overload = ping.Overload
	sentAt := time.Duration(ping.Echo) * time.Microsecond
	if ping.Echo == 0 || sentAt < startedAt || sentAt > now {
		return
	}
	roundTrip := max(now-sentAt, 1)
	l.sentBytes, l.firstSentAt, l.delay.RoundTrip = 0, 0, l.minRoundTrip.add(roundTrip, minRoundTripWindow, now)
	l.delay.Queueing = roundTrip - l.delay.RoundTrip
}

// windowedMinimum is the lowest sample of the current window and of the one before.
type windowedMinimum struct {
	current, previous time.Duration
	endsAt            time.Duration
}

// add returns the minimum with sample.
func (m *windowedMinimum) add(sample, window, now time.Duration) time.Duration {
	switch {
	case m.endsAt == 0 || now >= m.endsAt+window:
		m.current, m.previous, m.endsAt = sample, sample, now+window
	case now >= m.endsAt:
		m.current, m.previous, m.endsAt = sample, m.current, now+window
	default:
		m.current = min(m.current, sample)
	}
	return min(m.current, m.previous)
}

func (l *link) getDelay() LinkDelay {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.delay
}
