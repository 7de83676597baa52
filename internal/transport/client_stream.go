package transport

import (
	"cmp"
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
	// streamDialTimeout ends the wait for a dial soon after a SYN, whether those are sent every second or after 1 and 3 s.
	// The caller's retransmission then starts the next, so that a returning server gets a SYN within 2 s.
	streamDialTimeout = 3500 * time.Millisecond
	// streamReplyTimeout closes a connection that has carried a request
	// and no byte back, so that a partition does not leave it in TCP's long backoff.
	// It is the minimum: see getReplyTimeout.
	streamReplyTimeout = 5 * time.Second
	// maxTimeoutExtensions is how often that timeout restarts while other connections
	// fill the network link, which can starve one of them for many seconds.
	maxTimeoutExtensions = 5
	// maxIncompleteAge is how long a packet may be incomplete before its connection carries no further
	// request. If its length prefix is corrupt, only those add bytes to it, so the connection then times out.
	maxIncompleteAge = 3 * time.Second
	// A connection that awaits a reply is checked for a dead path after staleStreamSilence, and then every staleCheckInterval.
	staleStreamSilence = time.Second
	staleCheckInterval = 250 * time.Millisecond
)

var packetHashSeed = maphash.MakeSeed()

var errStaleConnection = errors.New("the connection no longer reaches the server")

// clientStream is the queue for one server's TCP connection, which it dials on demand.
type clientStream struct {
	client *Client
	server *remoteServer
	queue  *writeQueue
	// dialer and dialDelay belong to maintainConnection.
	dialer    redialer
	dialDelay backoff

	mutex     sync.Mutex
	isRunning bool
	// connection is nil unless one is open. keepaliveEndsAt is 0 unless TCP keepalive is enabled on it.
	connection      *net.TCPConn
	keepaliveEndsAt monotonicTime
	// unacknowledged holds the hashes of the large packets that no receipt has counted, oldest first.
	unacknowledged []uint64
	// acknowledgedCount is the count of the connection's last receipt.
	acknowledgedCount uint64
	// repliedAt is when the connection last delivered bytes, or 0.
	repliedAt monotonicTime
	// unanswered holds the framed packets that were written after repliedAt, if that is not 0.
	unanswered []byte
	// isAwaitingReply is set while the connection has a read deadline.
	isAwaitingReply bool
	// incompleteSince is when the reply that is now arriving started, or 0.
	incompleteSince monotonicTime
	// incompleteRequestSince is when a receipt first showed that the server awaits the rest of a request, or 0.
	incompleteRequestSince monotonicTime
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

// resetConnection forgets a lost connection or a failed dial, and returns its unanswered and its queued packets, framed.
func (s *clientStream) resetConnection() (packets []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	packets, s.unanswered, s.repliedAt = append(s.unanswered, s.queue.discard()...), nil, 0
	s.unacknowledged, s.acknowledgedCount, s.isAwaitingReply, s.slowProgressAt = nil, 0, false, 0
	s.incompleteSince, s.incompleteRequestSince, s.connection, s.keepaliveEndsAt = 0, 0, nil, 0
	return packets
}

// isTransferring reports whether a packet is on its way in either direction, or a slow one has just arrived.
func (s *clientStream) isTransferring() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unacknowledged) > 0 || s.incompleteSince != 0 || isRecent(s.slowProgressAt, saturationMemory)
}

// startIfIdle makes a goroutine run maintainConnection, unless one does.
func (s *clientStream) startIfIdle() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isRunning {
		s.isRunning = true
		s.client.senders.Go(s.maintainConnection)
	}
}

// stopIfIdle reports whether the queue is empty, in which case maintainConnection must return.
func (s *clientStream) stopIfIdle() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRunning = !s.queue.isEmpty()
	return !s.isRunning
}

// maintainConnection dials for as long as the queue has packets and no connection.
func (s *clientStream) maintainConnection() {
	c := s.client
	for !s.stopIfIdle() {
		attemptedAt := readClock()
		dialed := s.dialer.dialHost(c.aborted, s.server.host, streamDialTimeout)
		hasReply, err := false, dialed.err
		if err != nil {
			s.server.recordError(err)
		} else {
			hasReply, err = s.useConnection(dialed.connection, getReplyTimeout(dialed.handshakeDuration))
		}
		if !hasReply && dialed.err == nil {
			s.server.host.reportSilence() // A captive portal may accept any connection.
		}
		if !hasReply || errors.Is(err, errStaleConnection) {
			s.server.path.recordStreamFailure()
		}
		if packets := s.resetConnection(); hasReply {
			// The packets get one new connection, unless the server has received them and is silent.
			for ; len(packets) > 0 && !errors.Is(err, os.ErrDeadlineExceeded) && c.draining.Err() == nil; packets = packets[getFramedSize(packets):] {
				s.enqueuePacket(packets[prefixSize:getFramedSize(packets)])
			}
			s.dialDelay = backoff{}
			continue
		}
		if !s.dialDelay.wait(c.draining, attemptedAt) {
			return
		}
	}
}

// getReplyTimeout returns the multiple of streamReplyTimeout that exceeds two round trips of handshakeDuration.
func getReplyTimeout(handshakeDuration time.Duration) time.Duration {
	return (2 * handshakeDuration).Truncate(streamReplyTimeout) + streamReplyTimeout
}

// useConnection carries the queue until connection closes. It returns whether the server sent anything, and the read error.
func (s *clientStream) useConnection(connection net.Conn, replyTimeout time.Duration) (hasReply bool, err error) {
	c, connectedAt := s.client, readClock()
	selectCongestionControl(connection)
	s.mutex.Lock()
	s.connection, _ = connection.(*net.TCPConn)
	s.mutex.Unlock()
	defer context.AfterFunc(c.aborted, func() { _ = connection.Close() })()
	reading, endReading := context.WithCancel(c.draining)
	defer endReading()
	write := writerFunc(func(batch []byte) error {
		s.awaitOverduePacket(reading)
		return s.writeBatch(connection, batch)
	})
	read := readerFunc(func(buffer []byte) (int, error) {
		return s.readBytes(connection, buffer, hasReply, connectedAt, replyTimeout)
	})
	c.runStream(c.draining, connection, s.queue, write, func() {
		defer endReading()
		err = c.readMessages(read, idleReadSize, wire.MaxPacketSize, func(messages [][]byte, heldSize int) {
			hasReply = true
			s.server.clearError(false)
			s.recordProgress(connection, messages, heldSize > 0)
			for _, message := range messages {
				if !isControlPacket(message, kindReceipt) {
					c.resolver.recordReply()
					s.server.path.recordStreamReply()
					s.server.version.recordPacket(message)
					c.handlePacket(Source{Server: s.server.index, IsStream: true}, message)
				}
			}
		})
	})
	return hasReply, err
}

// awaitOverduePacket returns once no packet in either direction has been incomplete for maxIncompleteAge, or ctx has ended.
func (s *clientStream) awaitOverduePacket(ctx context.Context) {
	for ctx.Err() == nil && s.hasOverduePacket() {
		select {
		case <-time.After(staleCheckInterval):
		case <-ctx.Done():
		}
	}
}

func (s *clientStream) hasOverduePacket() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isOverdue := func(since monotonicTime) bool { return since != 0 && !isRecent(since, maxIncompleteAge) }
	return isOverdue(s.incompleteSince) || isOverdue(s.incompleteRequestSince)
}

func (s *clientStream) writeBatch(connection net.Conn, batch []byte) error {
	s.mutex.Lock()
	if s.repliedAt != 0 && len(s.unanswered)+len(batch) <= clientQueueLimit {
		s.unanswered = append(s.unanswered, batch...)
	}
	// An idle connection has probably died with the one that was found dead meanwhile.
	isStale := !s.isAwaitingReply && s.repliedAt != 0 && int64(s.repliedAt+staleStreamSilence) < s.client.staleStreamAt.Load()
	if !s.isAwaitingReply {
		s.isAwaitingReply = true
		_ = connection.SetReadDeadline(time.Now().Add(staleStreamSilence))
	}
	s.mutex.Unlock()
	if isStale {
		return errStaleConnection
	}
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

func (s *clientStream) readBytes(
	connection net.Conn, buffer []byte, hasReply bool, connectedAt monotonicTime, replyTimeout time.Duration,
) (int, error) {
	isStalled := func() bool { return !s.client.hasSlowProgress(staleStreamSilence) && isRetransmitting(connection) }
	for silence := staleStreamSilence; ; silence += staleCheckInterval {
		size, err := connection.Read(buffer)
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded) || silence == (1+maxTimeoutExtensions)*replyTimeout:
			return size, err
		// A connection that the others have starved stays in TCP's backoff after they have finished, and the link would be idle.
		case hasReply && isStalled():
			s.client.staleStreamAt.Store(int64(readClock()))
			return size, errStaleConnection
		// A new connection may only be slow, unless another has been found dead during its life.
		case int64(connectedAt) < s.client.staleStreamAt.Load() && isStalled():
			return size, errStaleConnection
		case silence%replyTimeout == 0 && !s.client.hasSlowProgress(saturationMemory):
			return size, err
		}
		_ = connection.SetReadDeadline(time.Now().Add(staleCheckInterval))
	}
}

// recordProgress applies the receipts among messages, and restarts or clears the read deadline.
func (s *clientStream) recordProgress(connection net.Conn, messages [][]byte, isIncomplete bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := readClock()
	s.repliedAt, s.unanswered = now, nil
	isSlow := s.incompleteSince != 0 && now-s.incompleteSince >= receiptInterval
	for _, message := range messages {
		if count, ok := parseReceipt(message); ok && count == s.acknowledgedCount {
			isSlow, s.incompleteRequestSince = true, cmp.Or(s.incompleteRequestSince, now)
		} else if ok {
			s.unacknowledged = s.unacknowledged[min(count-s.acknowledgedCount, uint64(len(s.unacknowledged))):]
			s.acknowledgedCount, s.incompleteRequestSince = count, 0
		} else {
			// No receipt shows that a small request is complete, but its reply does.
			s.incompleteRequestSince = 0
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
	if s.isAwaitingReply = isIncomplete || len(s.unacknowledged) > 0 || s.incompleteRequestSince != 0; s.isAwaitingReply {
		deadline = time.Now().Add(staleStreamSilence)
	}
	_ = connection.SetReadDeadline(deadline)
}

// readerFunc adapts a function to io.Reader.
type readerFunc func(buffer []byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
