package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"time"

	"example.com/lodestone/internal/wire"
)

const (
	dialTimeout = 2 * time.Second
	// A dialer's handshake may take minHandshakeTimeout, and two times the duration of its dial for the round trips.
	minHandshakeTimeout = 5 * time.Second
	// acceptedHandshakeTimeout applies to the other end, which does not know the round trip.
	acceptedHandshakeTimeout = maxDialDuration
)

// dialControl dials whenever the link has no control connection.
func (l *peerLink) dialControl() {
	p := l.peers
	var dialer redialer
	for delay := (backoff{}); ; {
		attemptedAt := readClock()
		if l.getControl() == nil {
			l.connectControl(dialer.dialHost(p.ctx, l.address.Load(), dialTimeout))
		}
		isUnreachable := l.removeConnection(wire.ClassControl, nil)
		if !isUnreachable {
			connectedAt := time.Now()
			select {
			case <-l.disconnected:
			case <-p.ctx.Done():
			}
			if time.Since(connectedAt) > minSettleTime {
				delay = backoff{}
			}
			attemptedAt = readClock()
		}
		if !delay.wait(p.ctx, attemptedAt) {
			return
		}
	}
}

// connectControl offers a dialed connection as the control connection. The end that has dialed that also dials the
// other classes. Their TCP handshakes overlap its TLS handshake, so they are ready one round trip after it.
func (l *peerLink) connectControl(dialed dialResult) {
	if dialed.err != nil {
		return
	}
	if l.getControl() != nil { // The peer has connected meanwhile.
		_ = dialed.connection.Close()
		return
	}
	p, decided := l.peers, make(chan struct{})
	control, address := newBufferedConnection(p.ctx, dialed.connection), getAddrPort(dialed.connection.RemoteAddr())
	for class := wire.ClassControl + 1; class < wire.PeerClassCount; class++ {
		p.goroutines.Go(func() { p.dialClass(control.ctx, class, address, decided) })
	}
	p.establishDialed(control, wire.ClassControl, dialed.handshakeDuration)
	close(decided)
}

// dialClass keeps a connection of class to address, from the closing of decided until ctx ends.
func (p *Peers) dialClass(ctx context.Context, class wire.PeerClass, address netip.AddrPort, decided <-chan struct{}) {
	var dialer redialer
	for delay := (backoff{}); ; {
		attemptedAt := readClock()
		dialed := dialer.dialUntilTimeout(ctx, []netip.AddrPort{address}, dialTimeout)
		if dialed.err == nil {
			<-decided
			raw := newBufferedConnection(ctx, dialed.connection)
			p.establishDialed(raw, class, dialed.handshakeDuration)
			<-raw.ctx.Done()
			_ = raw.Close()
		}
		if !delay.wait(ctx, attemptedAt) {
			return
		}
	}
}

// establishDialed is establishConnection for the dialing end, which declares class as the TLS server name.
func (p *Peers) establishDialed(raw *bufferedConnection, class wire.PeerClass, dialDuration time.Duration) {
	config := p.tlsConfig.Clone()
	config.ServerName = class.String()
	p.establishConnection(raw, tls.Client(raw, config), minHandshakeTimeout+2*dialDuration)
}

// establishAccepted is establishConnection for the accepting end.
func (p *Peers) establishAccepted(connection net.Conn) {
	raw := newBufferedConnection(p.ctx, connection)
	p.establishConnection(raw, tls.Server(raw, p.tlsConfig), acceptedHandshakeTimeout)
}

// establishConnection authenticates secure, which lies on raw, and adds it to the link of the peer that it
// proves to be, or closes it.
func (p *Peers) establishConnection(raw *bufferedConnection, secure *tls.Conn, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(raw.ctx, timeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { _ = raw.Close() })
	connection := &peerConnection{raw: raw, secure: secure, handshakeStartedAt: time.Now()}
	selectCongestionControl(raw.Conn)
	err := secure.HandshakeContext(ctx)
	if err == nil && secure.ConnectionState().NegotiatedProtocol == p.getRelayProtocol() {
		err = p.acceptRelay(raw, secure)
		if err == nil {
			stopClosing()
			return
		}
	}
	if err != nil {
		p.config.Logger.Debug("peer handshake failed", "address", raw.RemoteAddr().String(), "error", err)
		_ = raw.Close()
		return
	}
	link, class := p.authenticate(connection)
	isAdopted := link != nil && stopClosing() && link.adoptConnection(class, connection)
	if !isAdopted {
		_ = raw.Close()
	}
}

// authenticate returns a nil link if the connection must be closed. The end with the lower index decides: it
// sends an empty message on each control connection that it keeps, and the other end waits for that.
func (p *Peers) authenticate(connection *peerConnection) (*peerLink, wire.PeerClass) {
	raw, secure := connection.raw, connection.secure
	connection.state = secure.ConnectionState()
	peer := p.findPeer(connection.state)
	if peer < 0 { // SetKeys ran during the handshake.
		return nil, 0
	}
	link := p.links[peer]
	class, isKnown := parseClass(connection.state.ServerName)
	if !link.checkProtocol(cmp.Or(connection.state.NegotiatedProtocol, raw.refusedProtocol)) || !isKnown {
		return nil, 0
	}
	if class == wire.ClassControl && link.peer < p.config.Self {
		if _, err := io.ReadFull(secure, make([]byte, prefixSize)); err != nil {
			return nil, 0
		}
	}
	connection.establishedAt = time.Now()
	return link, class
}

func (l *peerLink) adoptConnection(class wire.PeerClass, connection *peerConnection) bool {
	if class == wire.ClassControl {
		return l.adoptControl(connection)
	}
	return l.adoptClass(class, connection)
}

// parseClass returns the class that the TLS server name declares. An empty name declares wire.ClassControl.
func parseClass(name string) (class wire.PeerClass, isKnown bool) {
	for class := range wire.PeerClassCount {
		if name == class.String() {
			return class, true
		}
	}
	return wire.ClassControl, name == ""
}
