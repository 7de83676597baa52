package transport

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

const (
	// minSettleTime is the least time for which a new control connection cannot be
	// replaced, so that both ends keep the same one when they dial at once.
	minSettleTime = 500 * time.Millisecond
	// maxSilentIntervals is how many keepalive intervals a connection may receive nothing, beyond two round trips.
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

// getProcess returns the serial number of the peer's certificate, which each process generates at random.
func (c *peerConnection) getProcess() string {
	return c.state.PeerCertificates[0].SerialNumber.String()
}

// getRoundTripBound returns an upper bound of the round trip.
func (c *peerConnection) getRoundTripBound() time.Duration {
	return c.establishedAt.Sub(c.handshakeStartedAt)
}

// getSettleTime returns how long the handshake of a simultaneous dial can end after that of c.
func (c *peerConnection) getSettleTime() time.Duration {
	return max(minSettleTime, 3*c.getRoundTripBound())
}

// classLink is the queue and the current connection for one class of one peer.
type classLink struct {
	queue   *writeQueue
	current atomic.Pointer[peerConnection]
	// connected wakes serveConnections.
	connected chan struct{}
}

// peerLink is the link to one peer. Its control connection decides whether the peer is
// reachable, and which of its processes the link reaches. The other classes' connections end with it.
type peerLink struct {
	peers   *Peers
	peer    coin.ServerIndex
	address atomic.Pointer[hostAddress]
	// protocol is the ALPN name, a string, of the last handshake.
	protocol atomic.Value
	// isUnreachable is set from a failed dial or a lost control connection until the
	// next one, so that a returning peer receives no stale backlog.
	isUnreachable atomic.Bool
	// disconnected wakes dialControl.
	disconnected chan struct{}

	// mutex orders the changes of each current connection and of isUnreachable, and guards processes.
	// isUnreachable changes first, so that Send agrees with an earlier GetConnectedPeers.
	mutex     sync.Mutex
	classes   [wire.PeerClassCount]classLink
	processes processHistory
}

func newPeerLink(peers *Peers, peer coin.ServerIndex) *peerLink {
	link := &peerLink{peers: peers, peer: peer, disconnected: make(chan struct{}, 1)}
	for class := range link.classes {
		link.classes[class].queue = newWriteQueue(peerQueueLimit, &peers.queuedBytes)
		link.classes[class].connected = make(chan struct{}, 1)
	}
	link.isUnreachable.Store(peer == peers.config.Self)
	return link
}

// getControl returns the control connection, or nil.
func (l *peerLink) getControl() *peerConnection { return l.classes[wire.ClassControl].current.Load() }

// adoptControl makes connection the control connection and reports whether it did.
func (l *peerLink) adoptControl(connection *peerConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.peers.ctx.Err() != nil || !l.isPinned(connection) {
		return false
	}
	if previous := l.getControl(); l.peer > l.peers.config.Self {
		if previous != nil && time.Since(previous.establishedAt) < previous.getSettleTime() {
			return false
		}
		// The socket's send buffer is empty, so this write does not block.
		if _, err := connection.secure.Write(make([]byte, prefixSize)); err != nil {
			return false
		}
	}
	l.closeConnections()
	l.isUnreachable.Store(false)
	l.classes[wire.ClassControl].replaceConnection(connection)
	l.processes.addConnection(connection)
	return true
}

// adoptClass makes connection that of class, and reports whether it did.
// It must reach the control connection's process.
func (l *peerLink) adoptClass(class wire.PeerClass, connection *peerConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	control := l.getControl()
	if l.peers.ctx.Err() != nil || !l.isPinned(connection) || control == nil || control.raw.ctx.Err() != nil ||
		control.getProcess() != connection.getProcess() {
		return false
	}
	l.classes[class].replaceConnection(connection)
	return true
}

func (c *classLink) replaceConnection(connection *peerConnection) {
	if previous := c.current.Swap(connection); previous != nil {
		_ = previous.raw.Close()
	}
	signal(c.connected)
}

// closeConnections closes the connection of every class. The caller holds the mutex.
func (l *peerLink) closeConnections() {
	for class := range l.classes {
		if connection := l.classes[class].current.Load(); connection != nil {
			_ = connection.raw.Close()
		}
	}
}

// removeConnection reports whether expected, which is closed or nil, was the connection of class.
// Without a control connection the peer is unreachable, and the whole link is emptied.
func (l *peerLink) removeConnection(class wire.PeerClass, expected *peerConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.classes[class].current.Load() != expected {
		return false
	}
	if class == wire.ClassControl {
		l.isUnreachable.Store(true)
		l.closeConnections()
		for class := range l.classes {
			l.classes[class].queue.discard()
		}
	}
	l.classes[class].current.Store(nil)
	return true
}

// serveConnections carries the messages of class on each of its connections in turn.
func (l *peerLink) serveConnections(class wire.PeerClass) {
	logger := l.peers.config.Logger
	for isActive := true; isActive; {
		select {
		case <-l.classes[class].connected:
		case <-l.peers.ctx.Done():
			isActive = false
		}
		l.mutex.Lock() // After Close, this waits for an adoption that saw an active ctx.
		connection := l.classes[class].current.Load()
		l.mutex.Unlock()
		if connection == nil {
			continue
		}
		logger.Debug("peer connected", "peer", l.peer, "class", class)
		err := l.serveConnection(connection, l.classes[class].queue)
		wasCurrent := l.removeConnection(class, connection)
		if wasCurrent && class == wire.ClassControl && l.peers.ctx.Err() == nil {
			logger.Info("peer disconnected", "peer", l.peer, "error", err)
			signal(l.disconnected)
		}
	}
}

func (l *peerLink) serveConnection(connection *peerConnection, queue *writeQueue) (readError error) {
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
	handle := func(messages [][]byte, _ int) {
		if others := takeSuccessions(l.peer, messages, p.config.HandleSuccession); len(others) > 0 {
			p.handle(l.peer, others)
		}
	}
	p.runStream(p.ctx, connection.raw, queue, write, func() {
		readError = p.readMessages(connection.secure, retainedBufferSize, wire.MaxPeerMessageSize, handle)
	})
	return readError
}

// checkLiveness runs once per keepalive interval. It counts intervals, not
// time, so that a pause of this process does not close its links.
func (l *peerLink) checkLiveness() {
	for class := range wire.PeerClassCount {
		connection := l.classes[class].current.Load()
		if connection == nil {
			continue
		}
		limit := maxSilentIntervals + int32(2*connection.getRoundTripBound()/l.peers.config.KeepaliveInterval)
		silentCount, hasWritten := connection.raw.silentIntervals.Add(1), connection.hasWritten.Swap(false)
		if silentCount > limit {
			_ = connection.raw.Close()
		} else if !hasWritten {
			l.peers.Send(l.peer, class, nil, false)
		}
	}
}
