package relay

import (
	"sync"
	"time"

	"example.com/lodestone/internal/flow"
	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	// backlogPingInterval is the least time between the pings that only measure a link while repairs wait.
	backlogPingInterval = 50 * time.Millisecond
	// bulkIdleTime is how long wire.ClassBulk is measured after its last message.
	bulkIdleTime = time.Second
	// maxSharedWriteGap is how long after one periodic bulk write a link waits to share the next. It exceeds
	// the interval of a target's ticket checks.
	maxSharedWriteGap = 35 * time.Millisecond
	// droppingDelay is the queueing delay above which requests are dropped, so that
	// the link stays short for certificates, and no frame waits until its wallet retransmits.
	droppingDelay = 500 * time.Millisecond
	// maxUnacknowledgedBytes bounds the requests that the peer is not known to have handled.
	maxUnacknowledgedBytes = 8 << 20
	// maxEchoDelay is how long a peer may keep the echo of a ping that followed requests:
	// a flush interval, a Tick, and some slack.
	maxEchoDelay = 50 * time.Millisecond
)

// LinkDelay is the latest measurement of one peer link.
type LinkDelay struct {
	// RoundTrip is the link's flow.Baseline. PaymentQueueing is the excess over it in wire.ClassPayment, which
	// includes both sockets and the time until the peer has handled the earlier messages of that class.
	// Queueing is the higher of that and the excess in wire.ClassBulk.
	RoundTrip, PaymentQueueing, Queueing time.Duration
	// PeerQueueing, Repair and Overload are from the peer's latest Ping.
	PeerQueueing time.Duration
	Repair       wire.RepairStatus
	Overload     wire.OverloadStatus
}

// link batches the frames for one peer, measures the delay of their classes, and exchanges the servers' status.
type link struct {
	mutex          sync.Mutex
	payments, bulk classBatcher
	// bulkUsedAt is when a message of wire.ClassBulk other than a ping last arrived or a batch left, or 0.
	bulkUsedAt time.Duration
	// bulkWriteExpectedUntil is maxSharedWriteGap after the latest call of sendBulk.
	bulkWriteExpectedUntil time.Duration
	// sentBytes counts the requests since the latest echo. The first of them left at firstSentAt, or that is 0.
	sentBytes   int
	firstSentAt time.Duration
	// baseline has only samples of wire.ClassPayment, since a steady queue of repairs would look like a route.
	baseline flow.Baseline
	// own is the status in each Ping, which isStatusDue if none has carried it. peer is the peer's latest.
	own, peer   wire.Ping
	isStatusDue bool
}

func (l *link) getBatcher(class wire.PeerClass) *classBatcher {
	if class == wire.ClassBulk {
		return &l.bulk
	}
	return &l.payments
}

// addRequest adds frame to the batch, unless the link is overloaded.
func (l *link) addRequest(frame wire.RelayedFrame) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.payments.queueing > droppingDelay || l.sentBytes > maxUnacknowledgedBytes {
		return false
	}
	l.payments.appendFrame(frame)
	l.sentBytes += len(frame.Frame)
	return true
}

func (l *link) addFrames(frames ...wire.RelayedFrame) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, frame := range frames {
		l.getBatcher(frame.Kind.GetClass()).appendFrame(frame)
	}
}

// flush sends each due batch and a ping in one write. The lock keeps them in order.
func (l *link) flush(network Network, peer coin.ServerIndex, mode flushMode, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// An overdue echo shows a queue before the ping has passed it.
	if roundTrip := l.baseline.Get(); l.firstSentAt != 0 && roundTrip != 0 {
		l.payments.queueing = max(l.payments.queueing, now-l.firstSentAt-roundTrip-maxEchoDelay)
	}
	if l.bulk.getSize() > 0 {
		l.bulkUsedAt = now
	}
	isBulkIdle := l.bulkUsedAt == 0 || now-l.bulkUsedAt > bulkIdleTime
	if isBulkIdle {
		l.bulk.queueing = 0
	}
	// While the server sends other bulk messages, the batch waits to share the write of the next.
	awaitsWrite := now < l.bulkWriteExpectedUntil && l.bulk.getSize() < maxBatchSize
	if l.bulk.isDue(mode, now) && !awaitsWrite || mode == flushAlways && !isBulkIdle {
		l.sendBatch(network, peer, wire.ClassBulk)
	}
	// While batches leave, the status waits for the ping of the next.
	isStatusDue := l.isStatusDue && (l.bulk.flushedAt == 0 || now-l.bulk.flushedAt >= maxSharedWriteGap)
	isPingDue := isStatusDue || l.own.Repair.IsBacklogged && now-l.payments.pingedAt >= backlogPingInterval
	if l.payments.isDue(mode, now) || mode == flushAlways || mode == flushIfPending && isPingDue {
		hasFrames := l.payments.getSize() > 0
		l.sendBatch(network, peer, wire.ClassPayment)
		if l.firstSentAt == 0 && l.sentBytes > 0 && hasFrames {
			l.firstSentAt = l.payments.pingedAt
		}
	}
}

// sendBulk sends message, and any bulk batch in the same write.
func (l *link) sendBulk(network Network, peer coin.ServerIndex, message []byte, urgent bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	hasFrames := l.bulk.getSize() > 0
	network.SendPeer(peer, message, urgent && !hasFrames)
	if hasFrames {
		l.sendBatch(network, peer, wire.ClassBulk)
	}
	l.bulkUsedAt = network.Now()
	l.bulkWriteExpectedUntil = l.bulkUsedAt + maxSharedWriteGap
}

func (l *link) sendBatch(network Network, peer coin.ServerIndex, class wire.PeerClass) {
	ping := l.own
	ping.IsBulk, l.isStatusDue = class == wire.ClassBulk, false
	l.getBatcher(class).send(network, peer, &ping)
}

// announce sets the content of the pings. A change makes one due.
func (l *link) announce(queueing time.Duration, status wire.RepairStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isStatusDue = l.isStatusDue || status != l.own.Repair
	l.own.Queueing, l.own.Repair = uint32(queueing.Microseconds()), status
}

func (l *link) announceOverload(status wire.OverloadStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payments.isPingDue = l.payments.isPingDue || status != l.own.Overload
	l.own.Overload = status
}

// noteRequests has the next ping echoed at once. The echo behind fixes can wait for their replies.
func (l *link) noteRequests() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.payments.hasRequests = true
}

func (l *link) noteBulk(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bulkUsedAt = now
}

// handlePing measures the round trip. An echo from before startedAt may be of another boot clock.
func (l *link) handlePing(ping *wire.Ping, startedAt, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A later ping of wire.ClassPayment may have overtaken one of wire.ClassBulk.
	if !ping.IsBulk || ping.SentAt >= l.peer.SentAt {
		l.peer = *ping
	}
	batcher := &l.payments
	if ping.IsBulk {
		batcher = &l.bulk
	}
	batcher.notePing(ping, now)
	sentAt := time.Duration(ping.Echo) * time.Microsecond
	switch {
	case ping.Echo == 0 || sentAt < startedAt || sentAt > now:
	case !ping.IsBulk:
		l.sentBytes, l.firstSentAt, l.payments.queueing = 0, 0, l.baseline.AddSample(now-sentAt, now)
	case l.baseline.Get() != 0:
		l.bulk.queueing = now - sentAt - l.baseline.Get()
	}
}

func (l *link) getDelay() LinkDelay {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return LinkDelay{
		RoundTrip: l.baseline.Get(), PaymentQueueing: l.payments.queueing,
		Queueing:     max(l.payments.queueing, l.bulk.queueing),
		PeerQueueing: time.Duration(l.peer.Queueing) * time.Microsecond,
		Repair:       l.peer.Repair, Overload: l.peer.Overload,
	}
}
