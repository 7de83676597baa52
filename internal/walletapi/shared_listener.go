package walletapi

import (
	"errors"
	"net"
	"sync"
)

// sharedListener keeps a socket open while successive servers accept from it, so that no connection is refused.
type sharedListener struct {
	listener  net.Listener
	results   chan acceptResult
	closed    chan struct{}
	closeOnce sync.Once
}

type acceptResult struct {
	connection net.Conn
	err        error
}

func shareListener(listener net.Listener) *sharedListener {
	s := &sharedListener{listener: listener, results: make(chan acceptResult), closed: make(chan struct{})}
	go s.acceptConnections()
	return s
}

func (s *sharedListener) acceptConnections() {
	for {
		connection, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) && s.isClosed() {
			return // Each server ends by its own shutdown.
		}
		select {
		case s.results <- acceptResult{connection, err}:
		case <-s.closed:
			if err == nil {
				_ = connection.Close() // Nothing was read or written.
			}
			return
		}
	}
}

func (s *sharedListener) close() {
	s.closeOnce.Do(func() {
		close(s.closed)
		_ = s.listener.Close() // The daemon is exiting.
	})
}

func (s *sharedListener) isClosed() bool {
	select {
	case <-s.closed:
		return true
	default:
		return false
	}
}

// lend returns a listener whose Close leaves the socket open.
func (s *sharedListener) lend() *lentListener {
	return &lentListener{shared: s, closed: make(chan struct{})}
}

type lentListener struct {
	shared    *sharedListener
	closed    chan struct{}
	closeOnce sync.Once
}

func (l *lentListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.shared.results:
		return result.connection, result.err
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *lentListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *lentListener) Addr() net.Addr { return l.shared.listener.Addr() }
