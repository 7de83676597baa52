package wallets

import (
	"bytes"
	"context"
	"runtime"
	"time"

	"example.com/lodestone/internal/transport"
	"example.com/lodestone/internal/wire"
)

// trafficClass selects the sockets of a request and its replies.
type trafficClass uint8

const (
	classPayment trafficClass = iota
	classRepair
	classDiscovery
	classCount
)

func getTrafficClass(op wire.Op) trafficClass {
	switch op {
	case wire.OpVote:
		return classPayment
	case wire.OpPoll:
		return classDiscovery
	default:
		return classRepair
	}
}

// sockets keeps apart the queues that separate phones would not share. A payment
// does not wait behind other wallets' repairs. If the shard's cores cannot keep
// up with a storm, notices wait in memory until they can, and do not overflow a
// socket or start repairs that time out. That wait counts as heal time.
type sockets struct {
	transports [classCount]*transport.Client
	notices    chan wire.Envelope
}

// openSockets returns sockets that call receive with each envelope, from several goroutines.
func openSockets(s *shard, addresses []string, receive func(wire.Envelope)) (*sockets, error) {
	// A wallet has two subscriptions, and this holds two pushed notices for each.
	opened := &sockets{notices: make(chan wire.Envelope, 4*len(s.wallets))}
	coreCount := min(runtime.GOMAXPROCS(0), runtime.NumCPU())
	for class, socketCount := range [classCount]int{classPayment: coreCount, classRepair: coreCount - 1, classDiscovery: 1} {
		options := transport.ClientOptions{SocketCount: socketCount, IsBatched: trafficClass(class) != classPayment}
		handle := receive
		if trafficClass(class) == classDiscovery {
			handle = func(envelope wire.Envelope) {
				// The reply to a poll does not wait, or the wallet would repeat the poll.
				if w := s.findWallet(envelope.Client); w != nil && w.isPolling.Swap(false) {
					receive(envelope)
				} else {
					opened.queueNotice(envelope)
				}
			}
		}
		var err error
		if opened.transports[class], err = transport.NewClient(addresses, options, handle); err != nil {
			return nil, err
		}
	}
	// One core stays free for payments.
	for range max(coreCount-1, 1) {
		go opened.deliverNotices(s.ctx, receive)
	}
	return opened, nil
}

func (s *sockets) send(r request) { s.transports[r.class].Send(r.server, r.packet, r.useStream) }

func (s *sockets) queueNotice(envelope wire.Envelope) {
	envelope.Frame = bytes.Clone(envelope.Frame)
	select {
	case s.notices <- envelope:
	default:
	}
}

func (s *sockets) deliverNotices(ctx context.Context, receive func(wire.Envelope)) {
	for {
		select {
		case envelope := <-s.notices:
			for s.transports[classRepair].IsBacklogged() {
				time.Sleep(time.Millisecond)
			}
			receive(envelope)
		case <-ctx.Done():
			return
		}
	}
}

func (s *sockets) close() {
	for _, client := range s.transports {
		_ = client.Close()
	}
}

// getStats returns the total counts of datagrams and of received stream messages.
func (s *sockets) getStats() (total transport.Stats) {
	for _, client := range s.transports {
		stats := client.GetStats()
		total.DatagramsSent += stats.DatagramsSent
		total.DatagramsReceived += stats.DatagramsReceived
		total.MessagesReceived += stats.MessagesReceived
	}
	return total
}
