package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	dialTimeout      = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	// settleTime is how long a new connection cannot be replaced, so that both
	// ends keep the same one when they dial at once.
	settleTime = 500 * time.Millisecond
	// maxSilentIntervals is how many keepalive intervals a link may receive nothing.
	maxSilentIntervals = 4
)

// peerConnection is an authenticated connection.
type peerConnection struct {
	raw           *bufferedConnection
	secure        *tls.Conn
	state         tls.ConnectionState
	establishedAt time.Time
	// handshakeStartedAt precedes this end's first flight. The peer has answered that, so its process ran later.
	handshakeStartedAt time.Time
	// hasWritten is cleared once per keepalive interval.
	hasWritten atomic.Bool
}

// peerLink is the queue and the current connection for one peer.
type peerLink struct {
	peers   *Peers
	peer    coin.ServerIndex
	queue   *writeQueue
	address atomic.Pointer[hostAddress]
	// protocol is the ALPN name, a string, of the last handshake.
	protocol atomic.Value
	// isUnreachable is set from a failed dial or a lost connection until the
	// next connection, so that a returning peer receives no stale backlog.
	isUnreachable atomic.Bool
	// connected wakes serveConnections, and disconnected wakes dialConnections.
	connected, disconnected chan struct{}

	// mutex orders the changes of current and isUnreachable, and guards processes.
	// isUnreachable changes first, so that Send agrees with an earlier GetConnectedPeers.
	mutex     sync.Mutex
	current   atomic.Pointer[peerConnection]
	processes processHistory
}

func newPeerLink(peers *Peers, peer coin.ServerIndex) *peerLink {
	link := &peerLink{
		peers: peers, peer: peer, queue: newWriteQueue(peerQueueLimit, &peers.queuedBytes),
		connected: make(chan struct{}, 1), disconnected: make(chan struct{}, 1),
	}
	link.isUnreachable.Store(peer == peers.config.Self)
	return link
}

// establishLink authenticates connection and makes it current for the peer that
// it proves to be, or closes it. The end with the lower index decides: it sends
// an empty message on each connection that it keeps, and the other end waits for that.
func (p *Peers) establishLink(connection net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn) {
	startedAt := time.Now()
	ctx, cancel := context.WithTimeout(p.ctx, handshakeTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() })
	selectCongestionControl(connection)
	raw := newBufferedConnection(connection)
	secure := startTLS(raw, p.tlsConfig)
	if err := secure.HandshakeContext(ctx); err != nil {
		p.config.Logger.Debug("peer handshake failed", "address", connection.RemoteAddr().String(), "error", err)
		return
	}
	peer := p.findPeer(secure.ConnectionState())
	if peer < 0 { // SetKeys ran during the handshake.
		return
	}
	link := p.links[peer]
	if !link.checkProtocol(cmp.Or(secure.ConnectionState().NegotiatedProtocol, raw.refusedProtocol)) {
		return
	}
	if link.peer < p.config.Self {
		if _, err := io.ReadFull(secure, make([]byte, prefixSize)); err != nil {
			return
		}
	}
	if stopClosing() && !link.replaceConnection(&peerConnection{raw: raw, secure: secure, state: secure.ConnectionState(), establishedAt: time.Now(), handshakeStartedAt: startedAt}) {
		_ = connection.Close()
	}
}

// replaceConnection makes connection current and reports whether it did.
func (l *peerLink) replaceConnection(connection *peerConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.current.Load()
	if l.peers.ctx.Err() != nil || !l.isPinned(connection) {
		return false
	}
	if l.peer > l.peers.config.Self {
		if previous != nil && time.Since(previous.establishedAt) < settleTime {
			return false
		}
		// The socket's send buffer is empty, so this write does not block.
		if _, err := connection.secure.Write(make([]byte, prefixSize)); err != nil {
			return false
		}
	}
	if previous != nil {
		_ = previous.raw.Close()
	}
	l.isUnreachable.Store(false)
	l.current.Store(connection)
	l.processes.addConnection(connection)
	signal(l.connected)
	return true
}

// markUnreachable empties the link, unless expected has been replaced as its current connection.
func (l *peerLink) markUnreachable(expected *peerConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current.Load() != expected {
		return false
	}
	l.isUnreachable.Store(true)
	l.current.Store(nil)
	l.queue.discard()
	return true
}

// serveConnections carries messages on each current connection in turn.
func (l *peerLink) serveConnections() {
	for isActive := true; isActive; {
		select {
		case <-l.connected:
		case <-l.peers.ctx.Done():
			isActive = false
		}
		l.mutex.Lock() // After Close, this waits for a replaceConnection that saw an active ctx.
		connection := l.current.Load()
		l.mutex.Unlock()
		if connection == nil {
			continue
		}
		l.peers.config.Logger.Debug("peer connected", "peer", l.peer)
		err := l.serveConnection(connection)
		if l.markUnreachable(connection) && l.peers.ctx.Err() == nil {
			l.peers.config.Logger.Info("peer disconnected", "peer", l.peer, "error", err)
			signal(l.disconnected)
		}
	}
}

func (l *peerLink) serveConnection(connection *peerConnection) (readError error) {
	p := l.peers
	defer context.AfterFunc(p.ctx, func() { _ = connection.raw.Close() })()
	var announced *pinnedKeys
	write := writerFunc(func(batch []byte) error {
		if pinned := p.pinned.Load(); pinned != announced {
			//safeguard:replace succession-it-precedes-later-peer-messages slices.Concat(pinned.announcement, batch) => slices.Concat(batch)
			announced, batch = pinned, slices.Concat(pinned.announcement, batch)
		}
		connection.hasWritten.Store(true)
		return connection.raw.writeBatch(connection.secure, batch)
	})
	p.runStream(p.ctx, connection.raw, l.queue, write, func() {
		readError = p.readMessages(connection.secure, retainedBufferSize, wire.MaxPeerMessageSize, func(messages [][]byte, _ int) {
			if messages = l.takeSuccessions(messages); len(messages) > 0 {
				p.handle(l.peer, messages)
			}
		})
	})
	return readError
}

// dialConnections dials whenever the link has no connection.
func (l *peerLink) dialConnections() {
	p := l.peers
	var dialer redialer
	for delay := (backoff{}); ; {
		attemptedAt := readClock()
		if l.current.Load() == nil {
			dialed := dialer.dialHost(p.ctx, l.address.Load(), dialTimeout)
			if dialed.err == nil {
				p.establishLink(dialed.connection, tls.Client)
			}
		}
		if !l.markUnreachable(nil) {
			connectedAt := time.Now()
			select {
			case <-l.disconnected:
			case <-p.ctx.Done():
			}
			if time.Since(connectedAt) > settleTime {
				delay = backoff{}
			}
			attemptedAt = readClock()
		}
		if !delay.wait(p.ctx, attemptedAt) {
			return
		}
	}
}

// checkLiveness runs once per keepalive interval. It counts intervals, not
// time, so that a pause of this process does not close its links.
func (l *peerLink) checkLiveness() {
	connection := l.current.Load()
	switch {
	case connection == nil:
	case connection.raw.silentIntervals.Add(1) > maxSilentIntervals:
		_ = connection.raw.Close()
	case !connection.hasWritten.Swap(false):
		l.peers.Send(l.peer, nil, false)
	}
}
