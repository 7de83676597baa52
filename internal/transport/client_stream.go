package transport

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// clientQueueLimit bounds the queued bytes of one of a Client's TCP connections.
	clientQueueLimit = 16 << 20
	// streamReplyTimeout ends a dial, and closes a connection that has carried a request
	// and no byte back, so that a partition does not leave it in TCP's long backoff.
	streamReplyTimeout = 5 * time.Second
	// maxTimeoutExtensions is how often that timeout restarts while other connections
	// fill the network link, which can starve one of them for many seconds.
	maxTimeoutExtensions = 5
)

var packetHashSeed = maphash.MakeSeed()

// clientStream is the queue for one server's TCP connection, which it dials on demand.
type clientStream struct {
	client *Client
	server *remoteServer
	queue  *writeQueue

	mutex sync.Mutex
	// unacknowledged holds the hashes of the large packets that no receipt has counted, oldest first.
	unacknowledged []uint64
	// acknowledgedCount is the count of the connection's last receipt.
	acknowledgedCount uint64
	// isAwaitingReply is set while the connection has a read deadline.
	isAwaitingReply bool
	// incompleteSince is when the reply that is now arriving started, or 0.
	incompleteSince monotonicTime
	// slowProgressAt is when a packet that took over receiptInterval last advanced, or 0.
	slowProgressAt monotonicTime
}

// enqueuePacket ignores the retransmission of a large packet that is still on its way.
func (s *clientStream) enqueuePacket(packet []byte) {
	var hash uint64
	if isLargePacket(packet) {
		hash = maphash.Bytes(packetHashSeed, packet)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case isLargePacket(packet) && slices.Contains(s.unacknowledged, hash):
	case s.queue.push(packet) == 0:
		s.client.dropped.Add(1)
	case isLargePacket(packet):
		s.unacknowledged = append(s.unacknowledged, hash)
	}
	signal(s.queue.wakeup)
}

// discardQueue forgets the packets of a lost connection or a failed dial.
func (s *clientStream) discardQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.discard()
	s.unacknowledged, s.acknowledgedCount, s.isAwaitingReply, s.incompleteSince, s.slowProgressAt = nil, 0, false, 0, 0
}

// isTransferring reports whether a packet is on its way in either direction, or a slow one has just arrived.
func (s *clientStream) isTransferring() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unacknowledged) > 0 || s.incompleteSince != 0 || isRecentProgress(s.slowProgressAt)
}

// maintainConnection dials whenever the queue has packets and no connection.
func (s *clientStream) maintainConnection() {
	c := s.client
	for delay := (backoff{}); ; {
		select {
		case <-s.queue.wakeup:
		case <-c.draining.Done():
		}
		if s.queue.isEmpty() {
			if c.draining.Err() != nil {
				return
			}
			continue
		}
		connection, err := s.server.host.dialStream(c.aborted, streamReplyTimeout)
		if err != nil {
			s.server.recordError(err)
		}
		hasReply := err == nil && s.useConnection(connection)
		s.discardQueue()
		if hasReply {
			delay = backoff{}
			continue
		}
		s.server.path.recordStreamFailure()
		if !delay.wait(c.draining) {
			return
		}
	}
}

// useConnection carries the queue until connection closes, and reports whether the server sent anything.
func (s *clientStream) useConnection(connection net.Conn) (hasReply bool) {
	c := s.client
	defer context.AfterFunc(c.aborted, func() { _ = connection.Close() })()
	write := writerFunc(func(batch []byte) error { return s.writeBatch(connection, batch) })
	read := readerFunc(func(buffer []byte) (int, error) { return s.readBytes(connection, buffer) })
	c.runStream(c.draining, connection, s.queue, write, func() {
		_ = c.readMessages(read, idleReadSize, wire.MaxPacketSize, func(messages [][]byte, heldSize int) {
			hasReply = true
			s.server.clearError(false)
			s.recordProgress(connection, messages, heldSize > 0)
			for _, message := range messages {
				if !isControlPacket(message, kindReceipt) {
					s.server.path.recordStreamReply()
					c.handlePacket(message)
				}
			}
		})
	})
	return hasReply
}

func (s *clientStream) writeBatch(connection net.Conn, batch []byte) error {
	s.mutex.Lock()
	if !s.isAwaitingReply {
		s.isAwaitingReply = true
		_ = connection.SetReadDeadline(time.Now().Add(streamReplyTimeout))
	}
	s.mutex.Unlock()
	for len(batch) > 0 {
		size := int64(len(batch))
		if !s.client.options.MergePackets {
			size = getFramedSize(batch)
		}
		if _, err := connection.Write(batch[:size]); err != nil {
			return err
		}
		batch = batch[size:]
	}
	return nil
}

func (s *clientStream) readBytes(connection net.Conn, buffer []byte) (int, error) {
	for extensionCount := 0; ; extensionCount++ {
		size, err := connection.Read(buffer)
		if !errors.Is(err, os.ErrDeadlineExceeded) || extensionCount == maxTimeoutExtensions || !s.client.isLinkSaturated() {
			return size, err
		}
		_ = connection.SetReadDeadline(time.Now().Add(streamReplyTimeout))
	}
}

// recordProgress applies the receipts among messages, and restarts or clears the read deadline.
func (s *clientStream) recordProgress(connection net.Conn, messages [][]byte, isIncomplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := readClock()
	isSlow := s.incompleteSince != 0 && now-s.incompleteSince >= receiptInterval
	for _, message := range messages {
		if count, ok := parseReceipt(message); ok {
			isSlow = isSlow || count == s.acknowledgedCount
			s.unacknowledged = s.unacknowledged[min(count-s.acknowledgedCount, uint64(len(s.unacknowledged))):]
			s.acknowledgedCount = count
		}
	}
	if isSlow {
		s.slowProgressAt = now
		s.client.slowProgressAt.Store(int64(now))
	}
	if !isIncomplete {
		s.incompleteSince = 0
	} else if s.incompleteSince == 0 || len(messages) > 0 {
		s.incompleteSince = now
	}
	var deadline time.Time
	if s.isAwaitingReply = isIncomplete || len(s.unacknowledged) > 0; s.isAwaitingReply {
		deadline = time.Now().Add(streamReplyTimeout)
	}
	_ = connection.SetReadDeadline(deadline)
}

// readerFunc adapts a function to io.Reader.
type readerFunc func(buffer []byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
