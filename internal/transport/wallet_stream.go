package transport

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// streamQueueLimit bounds the unsent bytes of one wallet connection.
	streamQueueLimit = 4 << 20
	// backpressureLimit is the number of unsent bytes above which a connection is not read.
	backpressureLimit = 256 << 10
	// streamWriteTimeout closes a connection that accepts no byte.
	streamWriteTimeout = 15 * time.Second
	// receiptInterval is the time between two receipts while one packet is arriving.
	receiptInterval = 250 * time.Millisecond
)

// walletStream is the server's end of a wallet's TCP connection. While idle it
// has one goroutine and a buffer of idleReadSize.
type walletStream struct {
	table      *streamTable
	connection net.Conn
	endpoint   wire.Endpoint
	source     netip.Prefix
	// activeAt is the monotonicTime of the accept or of the last complete packet.
	activeAt atomic.Int64

	mutex sync.Mutex
	// drained is signalled when unsentBytes falls or the stream closes.
	drained sync.Cond
	queue   []byte
	// unsentBytes counts queue and the batch being written. A writer goroutine runs while it is not 0.
	unsentBytes int
	// readBufferSize is that of the buffer of an incomplete packet, or 0.
	readBufferSize int
	// heldSince is when unsentBytes + readBufferSize last rose from 0.
	heldSince monotonicTime
	isClosed  bool
}

func newWalletStream(table *streamTable, connection net.Conn) *walletStream {
	limitUnsentBytes(connection)
	address := getAddrPort(connection.RemoteAddr())
	s := &walletStream{table: table, connection: connection, endpoint: wire.Endpoint{Address: address}, source: getSource(address.Addr())}
	s.drained.L = &s.mutex
	s.activeAt.Store(int64(readClock()))
	return s
}

// readPackets calls handle with each batch of packets until the connection ends. It
// sends a receipt for each large packet, and repeats it while the next one arrives slowly.
func (s *walletStream) readPackets(options *ListenerOptions, handle func([]wire.Packet)) {
	defer s.table.removeStream(s)
	var packets []wire.Packet
	var largePacketCount uint64
	var receiptDueAt monotonicTime
	_ = s.connection.SetReadDeadline(time.Now().Add(options.IdleTimeout))
	_ = s.table.counters.readMessages(s.connection, idleReadSize, wire.MaxPacketSize, func(messages [][]byte, heldSize int) {
		now, previousCount := readClock(), largePacketCount
		for _, message := range messages {
			switch {
			case s.table.counters.needsVersionReply(message):
				s.enqueuePacket(pongPacket)
			case options.GetSuccession != nil && len(message) > controlHeaderSize && isControlPacket(message, kindSuccessionRequest):
				s.enqueuePacket(buildSuccessionPacket(options.GetSuccession(int(message[controlHeaderSize]))))
			default:
				packets = append(packets, wire.Packet{Endpoint: s.endpoint, Data: message})
			}
			if isLargePacket(message) {
				largePacketCount++
			}
		}
		if largePacketCount > previousCount || receiptDueAt != 0 && now >= receiptDueAt {
			s.enqueuePacket(buildReceipt(largePacketCount))
			receiptDueAt = 0
		}
		if heldSize == 0 {
			receiptDueAt = 0
		} else if receiptDueAt == 0 {
			receiptDueAt = now + receiptInterval
		}
		if len(packets) > 0 {
			s.activeAt.Store(int64(now))
			handle(packets)
			clear(packets)
			packets = packets[:0]
		}
		if cap(packets) > idleReadSize/prefixSize {
			packets = nil
		}
		s.prepareRead(heldSize)
		_ = s.connection.SetReadDeadline(time.Now().Add(options.IdleTimeout))
	})
}

// prepareRead accounts for the read buffer, and waits while the wallet leaves its replies unread.
func (s *walletStream) prepareRead(readBufferSize int) {
	s.mutex.Lock()
	s.setHeldBytes(s.unsentBytes, readBufferSize)
	for s.unsentBytes > backpressureLimit {
		s.drained.Wait()
	}
	s.mutex.Unlock()
	s.table.reclaimMemory()
}

// setHeldBytes updates the stream's and the table's accounts. The caller holds the mutex.
func (s *walletStream) setHeldBytes(unsentBytes, readBufferSize int) {
	if s.isClosed {
		unsentBytes, readBufferSize = 0, 0
	}
	if change := unsentBytes + readBufferSize - s.unsentBytes - s.readBufferSize; change != 0 {
		if s.unsentBytes+s.readBufferSize == 0 {
			s.heldSince = readClock()
		}
		s.table.heldBytes.Add(int64(change))
	}
	s.unsentBytes, s.readBufferSize = unsentBytes, readBufferSize
}

func (s *walletStream) getHeldBytes() (heldBytes int, heldSince monotonicTime) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.unsentBytes + s.readBufferSize, s.heldSince
}

// enqueuePacket copies packet into the queue, and reports whether it fitted.
func (s *walletStream) enqueuePacket(packet []byte) bool {
	defer s.table.reclaimMemory()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unsentBytes := s.unsentBytes + prefixSize + len(packet)
	if s.isClosed || len(packet) > wire.MaxPacketSize || unsentBytes > streamQueueLimit {
		return false
	}
	if s.unsentBytes == 0 {
		go s.writeQueue()
	}
	s.queue = appendMessage(s.queue, packet)
	s.setHeldBytes(unsentBytes, s.readBufferSize)
	return true
}

// writeQueue writes until no byte is unsent.
func (s *walletStream) writeQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.unsentBytes > 0 {
		batch := s.queue
		s.queue = nil
		s.mutex.Unlock()
		if err := s.writeBatch(batch); err != nil {
			s.table.removeStream(s)
		}
		s.mutex.Lock()
		s.setHeldBytes(s.unsentBytes-len(batch), s.readBufferSize)
		s.drained.Signal()
	}
}

// writeBatch fails once the connection has accepted nothing for streamWriteTimeout.
func (s *walletStream) writeBatch(batch []byte) error {
	s.table.counters.streamWrites.Add(1)
	for {
		_ = s.connection.SetWriteDeadline(time.Now().Add(streamWriteTimeout))
		writtenSize, err := s.connection.Write(batch)
		s.table.counters.streamBytesSent.Add(uint64(writtenSize))
		if writtenSize == 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		batch = batch[writtenSize:]
	}
}

// close releases the stream's memory. It waits only for the connection's system calls, never for a handler.
func (s *walletStream) close() {
	s.mutex.Lock()
	s.isClosed, s.queue = true, nil
	s.setHeldBytes(0, 0)
	s.drained.Signal()
	s.mutex.Unlock()
	_ = s.connection.Close()
}
