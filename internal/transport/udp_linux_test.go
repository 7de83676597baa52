package transport

import (
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"example.com/lodestone/internal/wire"
)

// failingSocket is always readable, has an invalid descriptor, and closes after remainingCount system calls.
type failingSocket struct {
	syscall.RawConn
	remainingCount int
}

func (s *failingSocket) Control(callback func(uintptr)) error {
	if s.remainingCount == 0 {
		return net.ErrClosed
	}
	s.remainingCount--
	callback(^uintptr(0))
	return nil
}

func (s *failingSocket) Read(callback func(uintptr) bool) error {
	if s.remainingCount == 0 {
		return net.ErrClosed
	}
	callback(0)
	return nil
}

func TestPermanentReadErrorDoesNotSpin(t *testing.T) {
	const failureCount = 1000
	synctest.Test(t, func(t *testing.T) {
		raw, startTime := &failingSocket{remainingCount: failureCount}, time.Now()
		socket := &udpSocket{systemSocket: systemSocket{raw: raw, rawPoller: raw}}
		socket.receive(1, func([]wire.Packet) { t.Error("a failed read delivered packets") })
		if elapsed := time.Since(startTime); raw.remainingCount != 0 || elapsed < failureCount*minBackoff/2 {
			t.Errorf("%d reads failed in %v of virtual time, expected %d in at least %v", failureCount-raw.remainingCount, elapsed, failureCount, failureCount*minBackoff/2)
		}
	})
}
