package transport

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// systemSocket is a UDP socket outside the runtime's poller. That poller also
// asks for writability, which the kernel signals after each sent datagram, and so
// wakes an idle thread for nothing (journal/transport.md). It watches an epoll
// instance instead, which watches the socket for input only.
type systemSocket struct {
	file, poller   *os.File
	raw, rawPoller syscall.RawConn
}

// adoptSocket takes over the socket of connection, which it closes.
func adoptSocket(connection *net.UDPConn) (s systemSocket, err error) {
	defer connection.Close()
	var descriptor int
	if err := controlSocket(connection, func(original int) (err error) {
		descriptor, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
		return os.NewSyscallError("fcntl", err)
	}); err != nil {
		return s, err
	}
	// os.NewFile polls exactly the descriptors that are non-blocking. Every call on the socket passes MSG_DONTWAIT.
	err = unix.SetNonblock(descriptor, false)
	s.file = os.NewFile(uintptr(descriptor), "UDP socket")
	pollerDescriptor, pollerError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if pollerError != nil {
		return s, errors.Join(os.NewSyscallError("epoll_create1", pollerError), s.file.Close())
	}
	err = errors.Join(err, unix.SetNonblock(pollerDescriptor, true),
		os.NewSyscallError("epoll_ctl", unix.EpollCtl(pollerDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN})))
	s.poller = os.NewFile(uintptr(pollerDescriptor), "UDP poller")
	if err != nil {
		return s, errors.Join(err, s.Close())
	}
	// SyscallConn fails only for a nil file.
	s.raw, _ = s.file.SyscallConn()
	s.rawPoller, _ = s.poller.SyscallConn()
	return s, nil
}

// Close closes the socket once its running system calls and handlers have returned.
func (s *systemSocket) Close() error { return errors.Join(s.poller.Close(), s.file.Close()) }

func controlSocket(socket syscall.Conn, control func(descriptor int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var controlError error
	err = raw.Control(func(descriptor uintptr) { controlError = control(int(descriptor)) })
	return errors.Join(err, controlError)
}

func setSocketOption(socket syscall.Conn, level, option, value int) error {
	return controlSocket(socket, func(descriptor int) error { return unix.SetsockoptInt(descriptor, level, option, value) })
}
