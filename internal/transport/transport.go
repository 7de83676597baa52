package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/flow"
)

const (
	minBackoff = 20 * time.Millisecond
	maxBackoff = time.Second
)

// Stats holds the totals of one Listener, Client or Peers.
type Stats struct {
	DatagramsSent     uint64 `json:"datagrams_sent"`
	DatagramsReceived uint64 `json:"datagrams_received"`
	// DatagramBatches counts the system calls that received at least one datagram.
	DatagramBatches uint64 `json:"datagram_batches"`
	// StreamWrites counts writes to TCP connections, each of one or more messages.
	StreamWrites     uint64 `json:"stream_writes"`
	StreamBytesSent  uint64 `json:"stream_bytes_sent"`
	MessagesReceived uint64 `json:"stream_messages_received"`
	// Dropped counts outgoing packets and messages that a full queue, a closed
	// connection or the operating system refused.
	Dropped uint64 `json:"dropped"`
	// EvictedStreams counts the wallet connections that were closed for lack of a slot or of memory.
	EvictedStreams uint64 `json:"evicted_streams"`
	// OtherVersionPackets counts the packets of other wire versions. OtherVersion is that of the latest.
	OtherVersionPackets uint64 `json:"other_version_packets,omitempty"`
	OtherVersion        uint32 `json:"other_version,omitempty"`
}

type counters struct {
	datagramsSent, datagramsReceived, datagramBatches        atomic.Uint64
	streamWrites, streamBytesSent, messagesReceived, dropped atomic.Uint64
	otherVersion                                             atomic.Uint32
	evictedStreams, otherVersionPackets                      atomic.Uint64
}

// GetStats returns the totals so far.
func (c *counters) GetStats() Stats {
	return Stats{
		c.datagramsSent.Load(), c.datagramsReceived.Load(), c.datagramBatches.Load(),
		c.streamWrites.Load(), c.streamBytesSent.Load(), c.messagesReceived.Load(), c.dropped.Load(), c.evictedStreams.Load(),
		c.otherVersionPackets.Load(), c.otherVersion.Load(),
	}
}

// monotonicTime is a time since clockOrigin. It is never 0.
type monotonicTime = time.Duration

var clockOrigin = time.Now().Add(-time.Nanosecond)

func readClock() monotonicTime { return time.Since(clockOrigin) }

// backoff is a jittered exponential delay. Its zero value starts at minBackoff.
type backoff struct{ retryCount int }

// wait sleeps until the next delay has passed since attemptedAt, and reports whether ctx is still active.
// An attempt that has timed out is thus repeated at once.
func (b *backoff) wait(ctx context.Context, attemptedAt monotonicTime) bool {
	delay := flow.Backoff{Min: minBackoff, Max: maxBackoff}.ComputeDelay(b.retryCount)
	b.retryCount++
	return sleepContext(ctx, attemptedAt+delay/2+rand.N(delay/2)-readClock())
}

// sleepContext sleeps for delay and reports whether ctx is still active.
func sleepContext(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}

// signal wakes the receiver of wakeup, a channel with capacity 1, without blocking.
func signal(wakeup chan<- struct{}) {
	select {
	case wakeup <- struct{}{}:
	default:
	}
}

// acceptConnections calls handle for each connection until listener is closed.
func acceptConnections(listener net.Listener, handle func(net.Conn)) {
	for {
		connection, err := listener.Accept()
		switch {
		case err == nil:
			handle(connection)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(minBackoff) // The process is out of file descriptors or memory.
		}
	}
}
