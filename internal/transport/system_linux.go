package transport

import (
	"math"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// kernelUnsentLimit bounds what the kernel queues for one wallet connection beyond the bytes in flight.
const kernelUnsentLimit = 64 << 10

func getDescriptorLimit() int {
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
