package transport

import (
	"context"
	"errors"
	"net"
	"os"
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

// clientStream is the queue for one server's TCP connection, which it dials on demand.
type clientStream struct {
	client *Client
	server *remoteServer
	queue  *writeQueue

	mutex sync.Mutex
	// queuedCount counts the large packets so far, and settledCount those that
	// the server has received or that were lost with a connection.
	queuedCount, settledCount uint64
	// isAwaitingReply is set while the connection has a read deadline.
	isAwaitingReply bool
	// incompleteSince is when the reply that is now arriving started, or 0.
	incompleteSince monotonicTime
}

func (s *clientStream) enqueuePacket(packet []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.queue.push(packet) == 0 {
		s.client.dropped.Add(1)
	} else if isLargePacket(packet) {
		s.queuedCount++
	}
	signal(s.queue.wakeup)
}

// discardQueue settles every packet as lost.
func (s *clientStream) discardQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue.discard()
	s.settledCount, s.isAwaitingReply, s.incompleteSince = s.queuedCount, false, 0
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
	s.mutex.Lock()
	firstCount := s.settledCount
	s.mutex.Unlock()
	write := writerFunc(func(batch []byte) error { return s.writeBatch(connection, batch) })
	read := readerFunc(func(buffer []byte) (int, error) { return s.readBytes(connection, buffer) })
	c.runStream(c.draining, connection, s.queue, write, func() {
		_ = c.readMessages(read, idleReadSize, wire.MaxPacketSize, func(messages [][]byte, heldSize int) {
			hasReply = true
			s.server.clearError()
			s.recordProgress(connection, firstCount, messages, heldSize > 0)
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

// recordProgress applies the receipts among messages, which count from
// firstCount, and restarts or clears the read deadline.
func (s *clientStream) recordProgress(connection net.Conn, firstCount uint64, messages [][]byte, isIncomplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := readClock()
	isSlow := s.incompleteSince != 0 && now-s.incompleteSince >= receiptInterval
	for _, message := range messages {
		if count, ok := parseReceipt(message); ok {
			isSlow = isSlow || firstCount+count == s.settledCount
			s.settledCount = min(firstCount+count, s.queuedCount)
		}
	}
	if isSlow {
		s.client.slowProgressAt.Store(int64(now))
	}
	if !isIncomplete {
		s.incompleteSince = 0
	} else if s.incompleteSince == 0 || len(messages) > 0 {
		s.incompleteSince = now
	}
	var deadline time.Time
	if s.isAwaitingReply = isIncomplete || s.settledCount < s.queuedCount; s.isAwaitingReply {
		deadline = time.Now().Add(streamReplyTimeout)
	}
	_ = connection.SetReadDeadline(deadline)
}

// readerFunc adapts a function to io.Reader.
type readerFunc func(buffer []byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
