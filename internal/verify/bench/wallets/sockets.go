package wallets

import (
	"bytes"
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/walletnet"
	"example.com/lodestone/internal/wire"
)

const (
	// queuedEnvelopesPerWallet is two pushed notices for each of a wallet's two subscriptions.
	queuedEnvelopesPerWallet = 4
	// minReplyBacklog is the number of queued replies at which expired timers wait for them.
	minReplyBacklog = 32
)

// sockets keeps apart the queues that separate phones would not share. A payment does not wait
// behind other wallets' repairs. If the shard's cores cannot keep up with a storm, envelopes wait
// in memory instead of overflowing a socket, and started repairs go before new ones.
type sockets struct {
	// background carries all but the votes. A relay honors a notice only from the address of its subscription.
	payments, background *transport.Client
	// repairs holds the envelopes of repairing wallets, replies those of others that await one, and notices the rest. They are handled in that order.
	repairs, replies, notices chan queuedEnvelope
	timers                    walletnet.TimerQueue
	// maxLag is a time.Duration.
	maxLag atomic.Int64
}

type queuedEnvelope struct {
	reply
	queuedAt time.Time
}

// newSockets returns sockets without a transport, whose queues each hold capacity envelopes.
func newSockets(capacity int) *sockets {
	s := &sockets{repairs: make(chan queuedEnvelope, capacity), replies: make(chan queuedEnvelope, capacity), notices: make(chan queuedEnvelope, capacity)}
	s.timers.IsBacklogged = s.isBacklogged
	return s
}

// openSockets returns sockets that call receive with each envelope, from several goroutines.
func openSockets(
	s *shard, addresses []string, relayNumbers map[netip.AddrPort]uint8, receive func(reply),
) (opened *sockets, err error) {
	awakeCount := int(s.workload.EstimateAwakeShare() * float64(len(s.wallets)))
	awakeCount = max(awakeCount, min(len(s.wallets), maxFinalWakeCount))
	opened = newSockets(max(queuedEnvelopesPerWallet*awakeCount, taskQueueSize))
	options := transport.ClientOptions{SocketCount: getCoreCount(), KeepsPorts: true}
	handle := func(source transport.Source, envelope wire.Envelope) { receive(reply{source, envelope}) }
	if opened.payments, err = transport.NewClientWithSources(addresses, options, handle); err != nil {
		return nil, err
	}
	// One core stays free for payments.
	workerCount := max(getCoreCount()-1, 1)
	for range workerCount {
		go opened.deliverEnvelopes(s.ctx, receive)
	}
	options = transport.ClientOptions{SocketCount: workerCount, IsBatched: true, KeepsPorts: true}
	options.RelayNumbers = relayNumbers
	handle = func(source transport.Source, envelope wire.Envelope) {
		opened.queueEnvelope(s.findWallet(envelope.Client), reply{source, envelope})
	}
	opened.background, err = transport.NewClientWithSources(addresses, options, handle)
	return opened, err
}

func (s *sockets) send(r request) {
	switch {
	case r.relay.IsValid():
		s.background.SendToRelay(r.server, r.relay, r.packet)
	case r.isPayment:
		s.payments.Send(r.server, r.packet, r.useStream)
	default:
		s.background.Send(r.server, r.packet, r.useStream)
	}
}

// queueEnvelope queues a copy of r for w, which may be nil. It drops the envelope if that queue is full.
func (s *sockets) queueEnvelope(w *wallet, r reply) {
	queue := s.notices
	switch {
	case w == nil:
	case w.Now() < time.Duration(w.repairingUntil.Load()):
		queue = s.repairs
	case w.isAwaitingReply.Load():
		queue = s.replies
	}
	r.envelope.Frame = bytes.Clone(r.envelope.Frame)
	select {
	case queue <- queuedEnvelope{r, time.Now()}:
	default:
	}
}

// takeEnvelope waits for the next envelope. It returns false once ctx has ended.
func (s *sockets) takeEnvelope(ctx context.Context) (next queuedEnvelope, ok bool) {
	for _, queue := range [...]chan queuedEnvelope{s.repairs, s.replies} {
		select {
		case next = <-queue:
			return next, true
		default:
		}
	}
	select {
	case next = <-s.repairs:
	case next = <-s.replies:
	case next = <-s.notices:
	case <-ctx.Done():
		return next, false
	}
	return next, true
}

func (s *sockets) deliverEnvelopes(ctx context.Context, receive func(reply)) {
	for next, ok := s.takeEnvelope(ctx); ok; next, ok = s.takeEnvelope(ctx) {
		s.maxLag.Store(max(s.maxLag.Load(), int64(time.Since(next.queuedAt))))
		receive(next.reply)
	}
}

func (s *sockets) isBacklogged() bool {
	return len(s.repairs)+len(s.replies) >= minReplyBacklog
}

// runTimer defers callback behind a backlog of replies, since its timeout would repeat a request whose reply is waiting.
func (s *sockets) runTimer(callback func()) {
	if s.isBacklogged() {
		s.timers.Add(callback)
	} else {
		callback()
	}
}

// takeMaxLag returns the longest that a received envelope waited since its last call.
func (s *sockets) takeMaxLag() time.Duration { return time.Duration(s.maxLag.Swap(0)) }

func (s *sockets) close() { _, _ = s.payments.Close(), s.background.Close() }

// getStats returns the total counts of datagrams and of received stream messages.
func (s *sockets) getStats() (total transport.Stats) {
	for _, stats := range []transport.Stats{s.payments.GetStats(), s.background.GetStats()} {
		total.DatagramsSent += stats.DatagramsSent
		total.DatagramsReceived += stats.DatagramsReceived
		total.MessagesReceived += stats.MessagesReceived
	}
	return total
}
