package transport

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/lodestone/internal/wire"
)

// batchSize is the most datagrams in one system call.
const batchSize = wire.MaxDatagramBatch

// messageHeader is struct mmsghdr.
type messageHeader struct {
	header unix.Msghdr
	size   uint32
}

// datagramBatch holds the arguments of recvmmsg or sendmmsg. It replaces
// x/net's batch API, which allocates an address for each datagram.
type datagramBatch struct {
	headers [batchSize]messageHeader
	vectors [batchSize]unix.Iovec
	// addresses holds a struct sockaddr_in or sockaddr_in6 each.
	addresses [batchSize][unix.SizeofSockaddrInet6]byte
	controls  [batchSize]packetInfoMessage
}

// packetInfoMessage is a control message that holds a struct in_pktinfo or in6_pktinfo.
type packetInfoMessage struct {
	header unix.Cmsghdr
	data   [unix.SizeofInet6Pktinfo]byte
}

// reportLocalAddresses makes a socket with a wildcard address fill in Endpoint.LocalAddress.
// A dual-stack socket reports IPv4 addresses in their mapped form.
func (s *udpSocket) reportLocalAddresses() error {
	s.isWildcard = true
	if s.isIPv4 {
		return setSocketOption(s.file, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	}
	return setSocketOption(s.file, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

// Offsets in struct sockaddr_in and sockaddr_in6.
const (
	portOffset = 2
	ipv4Offset = 4
	ipv6Offset = 8
	// specificDestinationOffset is that of ipi_spec_dst in struct in_pktinfo.
	specificDestinationOffset = 4
)

func newDatagramBatch() *datagramBatch {
	batch := new(datagramBatch)
	for index := range batch.headers {
		batch.headers[index].header = unix.Msghdr{
			Name: &batch.addresses[index][0], Namelen: unix.SizeofSockaddrInet6, Iov: &batch.vectors[index], Iovlen: 1,
			Control: (*byte)(unsafe.Pointer(&batch.controls[index])),
		}
	}
	return batch
}

func (b *datagramBatch) setBuffer(index int, buffer []byte) {
	b.vectors[index].Base = unsafe.SliceData(buffer)
	b.vectors[index].SetLen(len(buffer))
}

func (b *datagramBatch) getAddress(index int) netip.AddrPort {
	raw := b.addresses[index][:]
	port := binary.BigEndian.Uint16(raw[portOffset:])
	if binary.NativeEndian.Uint16(raw) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(raw[ipv4Offset:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(raw[ipv6Offset:])).Unmap(), port)
}

// setAddress stores address. The kernel refuses an IPv6 address on an IPv4 socket.
func (b *datagramBatch) setAddress(index int, address netip.AddrPort, isIPv4Socket bool) {
	raw, ip := b.addresses[index][:], address.Addr().As16()
	binary.BigEndian.PutUint16(raw[portOffset:], address.Port())
	if isIPv4Socket && address.Addr().Is4() {
		binary.NativeEndian.PutUint16(raw, unix.AF_INET)
		copy(raw[ipv4Offset:], ip[12:])
		return
	}
	binary.NativeEndian.PutUint16(raw, unix.AF_INET6)
	clear(raw[ipv4Offset:ipv6Offset])
	copy(raw[ipv6Offset:], ip[:])
}

// takeLocalAddress returns the destination of a received datagram, and resets its control message.
func (b *datagramBatch) takeLocalAddress(index int) (address netip.Addr) {
	switch control := &b.controls[index]; {
	case b.headers[index].header.Controllen == 0:
	case control.header.Level == unix.IPPROTO_IP:
		address = netip.AddrFrom4([4]byte(control.data[specificDestinationOffset:]))
	default:
		address = netip.AddrFrom16([16]byte(control.data[:])).Unmap()
	}
	b.headers[index].header.SetControllen(int(unsafe.Sizeof(b.controls[index])))
	return address
}

// setLocalAddress makes address the source of a datagram. The kernel chooses one if address is zero.
func (b *datagramBatch) setLocalAddress(index int, address netip.Addr, isIPv4Socket bool) {
	size := 0
	if control, ip := &b.controls[index], address.As16(); address.IsValid() {
		clear(control.data[:])
		if isIPv4Socket {
			control.header.Level, control.header.Type, size = unix.IPPROTO_IP, unix.IP_PKTINFO, unix.CmsgLen(unix.SizeofInet4Pktinfo)
			copy(control.data[specificDestinationOffset:], ip[12:])
		} else {
			control.header.Level, control.header.Type, size = unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.CmsgLen(unix.SizeofInet6Pktinfo)
			copy(control.data[:], ip[:])
		}
		control.header.SetLen(size)
	}
	b.headers[index].header.SetControllen(size)
}

// transfer runs recvmmsg or sendmmsg on the headers from start to end and
// returns how many it transferred. The call cannot block, so it is a raw system
// call, which skips the runtime's bookkeeping (journal/transport.md).
func (b *datagramBatch) transfer(systemCall, descriptor uintptr, start, end int) (int, unix.Errno) {
	count, _, errno := unix.RawSyscall6(systemCall, descriptor,
		uintptr(unsafe.Pointer(&b.headers[start])), uintptr(end-start), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

// datagramReader is the storage of one receiving goroutine.
type datagramReader struct {
	batch    *datagramBatch
	buffers  [batchSize][receiveBufferSize]byte
	packets  [batchSize]wire.Packet
	failures readFailures
}

func newDatagramReader() *datagramReader {
	reader := &datagramReader{batch: newDatagramBatch()}
	for index := range reader.buffers {
		reader.batch.setBuffer(index, reader.buffers[index][:])
		reader.batch.takeLocalAddress(index)
	}
	return reader
}

// receiveBatch handles the datagrams of one system call and reports whether
// more may be queued. If so, it first wakes a receiver of backlog.
func (s *udpSocket) receiveBatch(reader *datagramReader, descriptor uintptr, backlog chan<- struct{}, handle func([]wire.Packet)) bool {
	count, errno := reader.batch.transfer(unix.SYS_RECVMMSG, descriptor, 0, batchSize)
	if reader.failures.recordRead(errno != 0 && errno != unix.EAGAIN); count == 0 {
		return errno != unix.EAGAIN
	}
	if count == batchSize {
		signal(backlog)
	}
	packets := reader.packets[:0]
	for index := range count {
		endpoint := wire.Endpoint{Address: reader.batch.getAddress(index), LocalAddress: s.localAddress}
		if s.isWildcard {
			endpoint.LocalAddress = reader.batch.takeLocalAddress(index)
		}
		if size := reader.batch.headers[index].size; size <= wire.MaxDatagramSize {
			packets = append(packets, wire.Packet{Endpoint: endpoint, Data: reader.buffers[index][:size:size]})
		}
	}
	s.counters.datagramsReceived.Add(uint64(count))
	s.counters.datagramBatches.Add(1)
	handle(packets)
	return count == batchSize
}

// receive calls handle with batches of datagrams until the socket is closed.
// One goroutine waits for the socket. The other readerCount-1 run only while
// batches are full, so a lightly loaded socket wakes one thread per batch.
func (s *udpSocket) receive(readerCount int, handle func([]wire.Packet)) {
	backlog, closed := make(chan struct{}, 1), make(chan struct{})
	var extraReaders sync.WaitGroup
	for range readerCount - 1 {
		extraReaders.Go(func() {
			reader, hasMore := newDatagramReader(), false
			receiveOnce := func(descriptor uintptr) { hasMore = s.receiveBatch(reader, descriptor, backlog, handle) }
			for {
				select {
				case <-backlog:
				case <-closed:
					return
				}
				for hasMore = true; hasMore; {
					if s.raw.Control(receiveOnce) != nil {
						return
					}
				}
			}
		})
	}
	// A partial batch emptied the socket, so the callback waits for the next
	// edge-triggered event without a system call that returns EAGAIN.
	reader, hasMore := newDatagramReader(), false
	receiveOnce := func(descriptor uintptr) { hasMore = s.receiveBatch(reader, descriptor, backlog, handle) }
	receiveOrWait := func(uintptr) bool { return s.raw.Control(receiveOnce) != nil || hasMore }
	for err := error(nil); err == nil; {
		err = s.rawPoller.Read(receiveOrWait)
	}
	close(closed)
	extraReaders.Wait()
}

var sendBatchPool = sync.Pool{New: func() any { return newDatagramBatch() }}

// send sends each packet that leaves through s as one datagram. It drops
// those that the kernel refuses, and is safe for concurrent use.
func (s *udpSocket) send(packets []wire.Packet) {
	batch, _ := sendBatchPool.Get().(*datagramBatch)
	defer sendBatchPool.Put(batch)
	// Control fails only on a closed socket.
	_ = s.raw.Control(func(descriptor uintptr) {
		count := 0
		for index := range packets {
			packet := &packets[index]
			if !s.isSenderOf(&packet.Endpoint) {
				continue
			}
			var source netip.Addr
			if s.isWildcard {
				source = packet.Endpoint.LocalAddress
			}
			batch.setLocalAddress(count, source, s.isIPv4)
			batch.setAddress(count, packet.Endpoint.Address, s.isIPv4)
			batch.setBuffer(count, packet.Data)
			if count++; count == batchSize {
				s.sendBatch(batch, descriptor, count)
				count = 0
			}
		}
		s.sendBatch(batch, descriptor, count)
	})
}

func (s *udpSocket) sendBatch(batch *datagramBatch, descriptor uintptr, count int) {
	for start := 0; start < count; {
		sentCount, errno := batch.transfer(unix.SYS_SENDMMSG, descriptor, start, count)
		s.counters.datagramsSent.Add(uint64(sentCount))
		if sentCount == 0 {
			s.recordSendError(batch.getAddress(start), errno)
		}
		start += max(sentCount, 1)
	}
	clear(batch.vectors[:count])
}
