package transport

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/lodestone/internal/protocol/quorum"
	"example.com/lodestone/internal/wire"
)

const (
	// The flows of a socket are stale after staleDatagramCount unanswered datagrams and staleSilence.
	staleDatagramCount = 2
	staleSilence       = 500 * time.Millisecond
)

// clientSocket is a UDP socket of a Client with the evidence that its flows work. A NAT that has
// forgotten a flow, or has kept it for an address that it no longer has, may never deliver its replies.
type clientSocket struct {
	*udpSocket
	// hasOverflowed is set once the send buffer has refused a datagram. Only the sending goroutine uses it.
	hasOverflowed bool

	mutex sync.Mutex
	// answered holds the servers that have answered on this socket, and established those that had before silentSince.
	answered, established quorum.Set
	// unansweredCount datagrams have been sent since silentSince, and no server of established has answered.
	unansweredCount int
	silentSince     monotonicTime
}

// openSocket returns a socket on a new port, whose datagrams c handles until it is closed.
func (c *Client) openSocket() (*clientSocket, error) {
	opened, err := listenUDP(c.network, nil, &c.counters)
	if err != nil {
		return nil, err
	}
	socket := &clientSocket{udpSocket: opened}
	opened.onSendError = func(destination netip.AddrPort, err error) {
		socket.hasOverflowed = socket.hasOverflowed || errors.Is(err, syscall.EAGAIN)
		c.recordDatagramError(destination, err)
	}
	c.receivers.Go(func() { socket.receive(1, func(packets []wire.Packet) { c.handleDatagrams(socket, packets) }) })
	return socket, nil
}

func (s *clientSocket) recordReplies(servers quorum.Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.answered |= servers; s.established == 0 || s.established&servers != 0 {
		s.unansweredCount = 0
	}
}

// recordSend counts datagrams that are about to be sent, and reports whether the earlier ones show the flows to be stale.
func (s *clientSocket) recordSend(datagramCount int, now monotonicTime) (isStale bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A datagram such as a keepalive expects no reply, so an old silence is no evidence.
	if s.unansweredCount == 0 || now-s.silentSince > streamReplyTimeout {
		s.unansweredCount, s.silentSince, s.established = 0, now, s.answered
	}
	isStale = s.established != 0 && s.unansweredCount >= staleDatagramCount && now-s.silentSince >= staleSilence
	s.unansweredCount += datagramCount
	return isStale
}

// socketSet is the socket on which a shard sends, and those that it replaced.
// These receive late replies and pushes for as long as a subscription may name their ports.
type socketSet struct {
	current  *clientSocket
	replaced []replacedSocket
}

type replacedSocket struct {
	*clientSocket
	replacedAt monotonicTime
}

// sendBatch sends batch, from a new port if the flows of the current one are stale.
func (p *socketSet) sendBatch(c *Client, batch []wire.Packet, now monotonicTime) {
	for len(p.replaced) > 0 && now-p.replaced[0].replacedAt > wire.SubscriptionTTL {
		_ = p.replaced[0].Close()
		p.replaced = slices.Delete(p.replaced, 0, 1)
	}
	if len(batch) > 0 && !c.options.KeepsPorts && p.current.recordSend(len(batch), now) && !c.IsBacklogged() {
		if replacement, err := c.openSocket(); err == nil {
			p.current, p.replaced = replacement, append(p.replaced, replacedSocket{p.current, now})
		}
	}
	p.current.send(batch)
}

func (p *socketSet) closeSockets() (err error) {
	if p.current != nil {
		err = p.current.Close()
	}
	for _, socket := range p.replaced {
		err = errors.Join(err, socket.Close())
	}
	return err
}
