package wallets

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

// queuedEnvelopesPerWallet is two pushed notices for each of a wallet's two subscriptions.
const queuedEnvelopesPerWallet = 4

// sockets keeps apart the queues that separate phones would not share. A payment does not wait
// behind other wallets' repairs. If the shard's cores cannot keep up with a storm, envelopes wait
// in memory instead of overflowing a socket, and started repairs go before new ones.
type sockets struct {
	// background carries all but the votes. A relay honors a grant only from the address of its subscription.
	payments, background *transport.Client
	// prelude carries the votes while isInPrelude is set, in shared datagrams.
	prelude          *transport.Client
	isInPrelude      *atomic.Bool
	replies, notices chan queuedEnvelope
	// maxLag is a time.Duration.
	maxLag atomic.Int64
}

type queuedEnvelope struct {
	envelope wire.Envelope
	queuedAt time.Time
}

// openSockets returns sockets that call receive with each envelope, from several goroutines.
func openSockets(s *shard, addresses []string, receive func(wire.Envelope)) (opened *sockets, err error) {
	capacity := max(queuedEnvelopesPerWallet*len(s.wallets), taskQueueSize)
	opened = &sockets{isInPrelude: &s.isInPrelude, replies: make(chan queuedEnvelope, capacity), notices: make(chan queuedEnvelope, capacity)}
	if opened.payments, err = transport.NewClient(addresses, transport.ClientOptions{SocketCount: getCoreCount(), KeepsPorts: true}, receive); err != nil {
		return nil, err
	}
	if opened.prelude, err = transport.NewClient(addresses, transport.ClientOptions{SocketCount: max(getCoreCount()/2, 1), MergePackets: true, KeepsPorts: true}, receive); err != nil {
		return nil, err
	}
	// One core stays free for payments.
	workerCount := max(getCoreCount()-1, 1)
	for range workerCount {
		go opened.deliverEnvelopes(s.ctx, receive)
	}
	opened.background, err = transport.NewClient(addresses, transport.ClientOptions{SocketCount: workerCount, IsBatched: true, KeepsPorts: true}, func(envelope wire.Envelope) {
		queue := opened.notices
		if w := s.findWallet(envelope.Client); w != nil && w.isAwaitingReply.Load() {
			queue = opened.replies
		}
		envelope.Frame = bytes.Clone(envelope.Frame)
		select {
		case queue <- queuedEnvelope{envelope, time.Now()}:
		default:
		}
	})
	return opened, err
}

func (s *sockets) send(r request) {
	switch {
	case r.isPayment && s.isInPrelude.Load():
		s.prelude.Send(r.server, r.packet, r.useStream)
	case r.isPayment:
		s.payments.Send(r.server, r.packet, r.useStream)
	default:
		s.background.Send(r.server, r.packet, r.useStream)
	}
}

func (s *sockets) deliverEnvelopes(ctx context.Context, receive func(wire.Envelope)) {
	for {
		var next queuedEnvelope
		select {
		case next = <-s.replies:
		default:
			select {
			case next = <-s.replies:
			case next = <-s.notices:
			case <-ctx.Done():
				return
			}
		}
		s.maxLag.Store(max(s.maxLag.Load(), int64(time.Since(next.queuedAt))))
		receive(next.envelope)
	}
}

func (s *sockets) takeMaxLag() time.Duration { return time.Duration(s.maxLag.Swap(0)) }

func (s *sockets) close() { _, _, _ = s.payments.Close(), s.prelude.Close(), s.background.Close() }

// getStats returns the total counts of datagrams and of received stream messages.
func (s *sockets) getStats() (total transport.Stats) {
	for _, stats := range []transport.Stats{s.payments.GetStats(), s.background.GetStats()} {
		total.DatagramsSent += stats.DatagramsSent
		total.DatagramsReceived += stats.DatagramsReceived
		total.MessagesReceived += stats.MessagesReceived
	}
	return total
}
