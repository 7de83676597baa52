//go:build !linux

package transport

import (
	"errors"
	"net"
	"syscall"

	"example.com/lodestone/internal/wire"
)

// errOversizedDatagram is WSAEMSGSIZE of Windows. Any sender can cause it, so it must not slow the receiver.
const errOversizedDatagram = syscall.Errno(10040)

type systemSocket struct{ *net.UDPConn }

func adoptSocket(connection *net.UDPConn) (systemSocket, error) { return systemSocket{connection}, nil }

// reportLocalAddresses does nothing, so the kernel chooses the source address of each reply.
func (s *udpSocket) reportLocalAddresses() error { return nil }

// receive calls handle for each datagram until the socket is closed.
func (s *udpSocket) receive(_ int, handle func([]wire.Packet)) {
	buffer, packets := make([]byte, receiveBufferSize), make([]wire.Packet, 1)
	var failures readFailures
	for {
		size, source, err := s.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		failures.recordRead(err != nil && !errors.Is(err, errOversizedDatagram))
		if err == nil && size <= wire.MaxDatagramSize {
			s.counters.datagramsReceived.Add(1)
			s.counters.datagramBatches.Add(1)
			packets[0] = wire.Packet{Endpoint: wire.Endpoint{Address: unmapAddress(source), LocalAddress: s.localAddress}, Data: buffer[:size]}
			handle(packets)
		}
	}
}

// send sends each packet that leaves through s as one datagram.
func (s *udpSocket) send(packets []wire.Packet) {
	for _, packet := range packets {
		if !s.isSenderOf(&packet.Endpoint) {
			continue
		}
		if _, err := s.WriteToUDPAddrPort(packet.Data, packet.Endpoint.Address); err != nil {
			s.recordSendError(packet.Endpoint.Address, err)
		} else {
			s.counters.datagramsSent.Add(1)
		}
	}
}
