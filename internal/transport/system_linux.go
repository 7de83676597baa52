package transport

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// kernelUnsentLimit bounds what the kernel queues for one wallet connection beyond the bytes in flight.
const kernelUnsentLimit = 64 << 10

// GetDescriptorLimit returns the most files and sockets that the process may have open.
func GetDescriptorLimit() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // It fails only for an unknown resource.
	return int(min(limit.Cur, math.MaxInt32))
}

// limitUnsentBytes keeps a connection that is not read from filling a send buffer
// of several MiB, which counts against the memory that all TCP sockets share.
func limitUnsentBytes(connection net.Conn) {
	if socket, ok := connection.(syscall.Conn); ok {
		_ = setSocketOption(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, kernelUnsentLimit)
	}
}

// isRetransmitting reports whether the kernel's retransmission timer has expired since the peer last acknowledged data.
// The kernel of a busy or paused server still acknowledges. Beside data in flight, a probe is an earlier keepalive, which may be in flight too.
func isRetransmitting(connection net.Conn) bool {
	return readTCPInfo(connection).Retransmits > 0 || hasUnansweredKeepalive(connection)
}

// hasUnansweredKeepalive reports whether the kernel has sent a keepalive since the peer's last segment.
func hasUnansweredKeepalive(connection net.Conn) bool {
	info := readTCPInfo(connection)
	return info.Probes > 0 && info.Unacked == 0
}

// readTCPInfo returns zeros for a connection that is closed or no socket.
func readTCPInfo(connection net.Conn) (info unix.TCPInfo) {
	if socket, ok := connection.(syscall.Conn); ok {
		_ = controlSocket(socket, func(descriptor int) error {
			current, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil {
				info = *current
			}
			return err
		})
	}
	return info
}

// selectCongestionControl makes connection use a loss-based algorithm. BBR sizes its window by the lowest round trip,
// and so starves a link that shares a queue with datagrams (journal/repair-pipeline.md). On a slow link it leaves
// some of a wallet's connections at a trickle (journal/wallet-connections.md). Every process may select Reno.
func selectCongestionControl(connection net.Conn) {
	if socket, ok := connection.(syscall.Conn); ok {
		_ = controlSocket(socket, func(descriptor int) error {
			if unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") == nil {
				return nil
			}
			return unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
	}
}

// allowNonlocalBind lets socket bind an IPv4 or IPv6 address that no interface has, or that is still tentative.
func allowNonlocalBind(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_FREEBIND, 1) // Otherwise the bind reports the error.
	})
}
