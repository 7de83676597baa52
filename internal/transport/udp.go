package transport

import (
	"context"
	"net"
	"net/netip"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	// socketBufferSize is requested for each UDP socket; Linux caps it at net.core.rmem_max and wmem_max.
	socketBufferSize = 4 << 20
	// receiveBufferSize has one spare byte, which reveals an oversized datagram.
	receiveBufferSize = wire.MaxDatagramSize + 1
	// maxPromptReadRetries failed reads in a row are repeated at once, since one may only report an ICMP message.
	maxPromptReadRetries = 16
)

// readFailures counts the failed reads in a row of one goroutine.
type readFailures int

// recordRead counts a read, and sleeps if its error seems permanent.
func (f *readFailures) recordRead(hasFailed bool) {
	switch {
	case !hasFailed:
		*f = 0
	case *f < maxPromptReadRetries:
		*f++
	default:
		time.Sleep(minBackoff)
	}
}

// udpSocket sends and receives datagrams in batches.
type udpSocket struct {
	systemSocket
	counters *counters
	isIPv4   bool
	// localAddress is set if the socket is one of several of a Listener.
	localAddress netip.Addr
	// isWildcard makes control messages carry each datagram's Endpoint.LocalAddress.
	isWildcard bool
	// onSendError, if not nil, receives the error of each datagram that the kernel refuses.
	onSendError func(destination netip.AddrPort, err error)
}

// isSenderOf reports whether a packet for endpoint leaves through s.
func (s *udpSocket) isSenderOf(endpoint *wire.Endpoint) bool {
	return endpoint.Stream == 0 && (!s.localAddress.IsValid() || endpoint.LocalAddress == s.localAddress)
}

func (s *udpSocket) recordSendError(destination netip.AddrPort, err error) {
	s.counters.dropped.Add(1)
	if s.onSendError != nil {
		s.onSendError(destination, err)
	}
}

func listenUDP(network string, address *net.UDPAddr, counters *counters) (*udpSocket, error) {
	config, addressText := listenConfig, ""
	if address != nil {
		// The TCP listener of the same address has decided whether this machine must have it.
		config, addressText = nonlocalListenConfig, address.String()
	}
	opened, err := config.ListenPacket(context.Background(), network, addressText)
	if err != nil {
		return nil, err
	}
	connection, _ := opened.(*net.UDPConn)
	// Smaller buffers only drop bursts earlier.
	_ = connection.SetReadBuffer(socketBufferSize)
	_ = connection.SetWriteBuffer(socketBufferSize)
	local, _ := connection.LocalAddr().(*net.UDPAddr)
	socket := &udpSocket{counters: counters, isIPv4: local.IP.To4() != nil}
	if socket.systemSocket, err = adoptSocket(connection); err != nil {
		return nil, err
	}
	return socket, nil
}
