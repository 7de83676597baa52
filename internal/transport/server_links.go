package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/lodestone/internal/protocol/coin"
	"example.com/lodestone/internal/wire"
)

var errProtocolRefused = errors.New("a server uses another wire version or fleet; run the servers' release with their fleet file")

// ServerLinkConfig describes the links of one separate relay. Its functions run concurrently.
type ServerLinkConfig struct {
	Fleet      coin.FleetID
	SigningKey ed25519.PrivateKey
	// ServerCount is the number of links. GetServer returns the current peer address and identity key of server.
	ServerCount int
	GetServer   func(server coin.ServerIndex) (address string, key ed25519.PublicKey)
	// GetCertificate returns the first message of each connection. It precedes each write, which carries any renewal.
	GetCertificate func() []byte
	// HandleSuccession is as in PeerConfig, and must not be nil.
	HandleSuccession func(from coin.ServerIndex, text []byte)
	// Logger receives link events. It may be nil.
	Logger *slog.Logger
}

// ServerLinks keeps one mutual-TLS connection from a separate relay to each server. Only the relay dials.
// Messages arrive in order, with gaps where a queue overflowed or a connection was lost.
type ServerLinks struct {
	counters
	config      ServerLinkConfig
	tlsConfig   *tls.Config
	connections [coin.MaxServers]atomic.Pointer[RelayConnection]
	resolver    resolver
	// cancelDials ends each link's current dial or backoff.
	cancelDials [coin.MaxServers]atomic.Pointer[context.CancelFunc]
	// hasStopped keeps a new connection from undoing AnnounceStop.
	hasStopped atomic.Bool

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// NewServerLinks returns links that drop every message until Start.
func NewServerLinks(config ServerLinkConfig) (*ServerLinks, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	tlsConfig, err := buildLinkTLSConfig(config.SigningKey, fmt.Sprintf(relayProtocolFormat, wire.Version, config.Fleet))
	if err != nil {
		return nil, err
	}
	l := &ServerLinks{config: config, tlsConfig: tlsConfig}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.resolver.ctx, l.resolver.lookUp = l.ctx, LookUpHost
	return l, nil
}

// Start connects the links and calls handle with each batch of messages until Close.
// Calls for one server never overlap. handle must not retain messages.
func (l *ServerLinks) Start(handle func(from coin.ServerIndex, messages [][]byte)) {
	for server := range coin.ServerIndex(l.config.ServerCount) {
		l.goroutines.Go(func() {
			for l.ctx.Err() == nil {
				ctx, cancel := context.WithCancel(l.ctx)
				l.cancelDials[server].Store(&cancel)
				l.maintainLink(ctx, server, handle)
			}
		})
	}
}

// Redial makes the link to server dial at once, unless it has a connection.
func (l *ServerLinks) Redial(server coin.ServerIndex) {
	if cancel := l.cancelDials[server].Load(); cancel != nil {
		(*cancel)()
	}
}

// maintainLink dials server whenever the link has no connection, until ctx ends. A connection outlasts ctx.
func (l *ServerLinks) maintainLink(
	ctx context.Context, server coin.ServerIndex, handle func(coin.ServerIndex, [][]byte),
) {
	var dialer redialer
	var host *hostAddress
	hasLoggedRefusal := false
	for delay := (backoff{}); ; {
		attemptedAt := readClock()
		if address, _ := l.config.GetServer(server); host == nil || host.text != address {
			host = l.resolver.newHostAddress(address)
		}
		dialed := dialer.dialHost(ctx, host, dialTimeout)
		err, hasReceived := dialed.err, false
		if err == nil {
			err = l.serveConnection(server, dialed, func(messages [][]byte) {
				hasReceived = true
				handle(server, messages)
			})
		}
		switch {
		case l.ctx.Err() != nil:
		case hasReceived && readClock()-attemptedAt > minSettleTime:
			l.config.Logger.Info("server disconnected", "peer", server, "error", err)
			delay, attemptedAt, hasLoggedRefusal = backoff{}, readClock(), false
		case errors.Is(err, errProtocolRefused) && !hasLoggedRefusal:
			l.config.Logger.Error(err.Error(), "peer", server, "wire_version", wire.Version)
			hasLoggedRefusal = true
		default:
			l.config.Logger.Debug("no link to a server", "peer", server, "error", err)
		}
		if !delay.wait(ctx, attemptedAt) {
			return
		}
	}
}

// serveConnection returns when the connection of dialed has ended, or has stopped being that of server's key.
func (l *ServerLinks) serveConnection(server coin.ServerIndex, dialed dialResult, handle func([][]byte)) error {
	raw := newBufferedConnection(l.ctx, dialed.connection)
	defer raw.Close()
	selectCongestionControl(raw.Conn)
	config := l.tlsConfig.Clone()
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if _, key := l.config.GetServer(server); !key.Equal(state.PeerCertificates[0].PublicKey) {
			return errUnknownPeer
		}
		return nil
	}
	secure := tls.Client(raw, config)
	ctx, cancel := context.WithTimeout(raw.ctx, minHandshakeTimeout+2*dialed.handshakeDuration)
	defer cancel()
	if err := secure.HandshakeContext(ctx); err != nil {
		return err
	}
	state := secure.ConnectionState()
	if state.NegotiatedProtocol != config.NextProtos[0] {
		return errProtocolRefused
	}
	if l.hasStopped.Load() {
		return errRelayStopped
	}
	connection := newRelayConnection(raw, secure, &l.counters)
	getRenewal := l.sendCertificate(connection)
	l.connections[server].Store(connection)
	defer l.connections[server].Store(nil)
	return connection.serve(getRenewal, func(messages [][]byte) {
		messages = takeSuccessions(server, messages, l.config.HandleSuccession)
		if config.VerifyConnection(state) != nil {
			connection.Close()
		} else if len(messages) > 0 {
			handle(messages)
		}
	})
}

// sendCertificate queues the first message of connection. Its result is the getPrefix that sends each renewal once.
func (l *ServerLinks) sendCertificate(connection *RelayConnection) (getRenewal func() []byte) {
	sent, isFirstWrite := l.config.GetCertificate(), true
	connection.Send(sent, true)
	return func() []byte {
		current := l.config.GetCertificate()
		if isFirstWrite || bytes.Equal(current, sent) {
			isFirstWrite = false
			return nil
		}
		sent = current
		return appendMessage(nil, append([]byte{controlMarker, kindRelayCertificate}, current...))
	}
}

// AnnounceStop tells server that the relay stops on purpose. It waits up to timeout for server to close the connection.
func (l *ServerLinks) AnnounceStop(server coin.ServerIndex, timeout time.Duration) {
	connection := l.connections[server].Load()
	if connection == nil {
		return
	}
	l.hasStopped.Store(true)
	connection.Send([]byte{controlMarker, kindRelayStop}, true)
	select {
	case <-connection.closed:
	case <-time.After(timeout):
	}
}

// Send is RelayConnection.Send on the link to server. It drops message while that has no connection.
func (l *ServerLinks) Send(server coin.ServerIndex, message []byte, urgent bool) {
	if connection := l.connections[server].Load(); connection != nil {
		connection.Send(message, urgent)
	} else {
		l.dropped.Add(1)
	}
}

// Close closes every link and waits until no call of the handler is running.
func (l *ServerLinks) Close() {
	l.cancel()
	l.goroutines.Wait()
}
